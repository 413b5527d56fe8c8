# The upgrade dropped settings that only a tier's own hosts had

**Found by** a model-run review of [the fix for issuers](ops-upgrade-takes-one-hosts-settings.md).

**How it showed.** In a test of the upgrade from a release without a control group, only the gateways' hosts had their `heap_mib`, `cpus` and `jvm_flags`. A third host's charter and topology had the defaults, which its next `apply` would give to all.

**Cause.** The hosts compared only the settings that nodes take from the view.

**Fix.** They exchange their topologies. Each keeps the settings of the tiers that it runs, and takes the others' from a host that runs them, or from the view if it comes late. The gateways' settings include `gateway_certificate`, if the host has those files.

**Limit.** A topology has one set of settings for a tier. If its hosts differ, `up` names the tier, and each keeps its own until the next `apply`.

**Test.** `MigrationTest.everyHostTakesATiersSettingsFromOneThatRunsIt`.
