# Backups held the certificates' private keys in the clear

**Found by** reading the defaults.

**How it showed.** Whoever could read `backup.json` had the authority's key, and that of the user's own certificate, and could pose as a gateway.

**Fix.** `SealedKeys` encrypts them with `wrapping.key`, which no backup has. A restore looks for that in the new folder, and then where it lay at the backup. Earlier backups' plain keys are read as before.

| Option | Why not |
|---|---|
| Leave the keys out | Every restore would need new trust, even beside the old folder. |
| A passphrase | Another setting, and another secret for cron. |
| Refuse a restore without the key | A lost key would cost the data. It gets new certificates instead, and says so. |
| Let each of several hosts look in the old folder | A replaced host has none, and the hosts would [split the authority](restore-splits-the-authority.md). |

**Cost.** A restore on several hosts has a step more, which `ops-restore-on-several-hosts-loses-trust` now takes. An earlier release restores such a backup without its keys.

**Test.** `BlueprintTest`.
