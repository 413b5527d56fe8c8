# A rotation to a chosen key dropped the key before last

**Found by** a model-run outside test: a second rotation with no `--retire` in between exited 0, and unexpired tokens got 401.

**Cause.** The check for a key that is still accepted was made only when the command generated the next one.

**Fix.** It is made for every key. `--retire` then has to work while a next key waits, or each would have asked for the other first.
The same overwrite happened when `token.key.next` was copied again to a host that had rotated already; that now changes nothing.

**Tests.** `KeyRotationTest`.
