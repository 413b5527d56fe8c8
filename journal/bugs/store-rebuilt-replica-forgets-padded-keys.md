# A replica that was rebuilt from the log forgot the padded keys of 0.3.0

**Found by** a model-run outside test, trying to break [the fix for padded keys](ops-padded-key-pays-twice.md).

**How it showed.** After an upgrade one replica was emptied, and came to lead. A paid key then paid again without its space, and another was closed as `not_applied`.

**Cause.** Whether a key was old was taken from the format in which the replica's own state began. A short log is replayed into a new state, with no snapshot.

**Fix.** It is taken from the log. Format 1 opened each term with an empty entry, so the keys of such a term are old on every replica, and later ones are not. A replica that 0.4.0 has already rebuilt learns from its lineage, at the next election, that the history began in format 1.

Marking new commands was rejected, since keys that were quoted under 0.4.0 have no mark. So was cutting the log, which mends no replica that is already rebuilt.

**Test.** `PaddedKeysTest.replicasThatAreRebuiltFromTheLogTellOldKeysFromQuotedOnes`. Without the fix it fails before the rebuild, as a newly quoted key answers for the bare one. With that assertion taken out it fails after the rebuild: the paid key `after` is `open`. The script, which failed 4 of 4 times for the tester, holds. No test has a replica that 0.4.0 rebuilt.

**Cost.** One field, which 0.4.0 ignores.

**Later.** Telling keys by the term made replicas [differ on keys that were quoted under 0.4.0](store-quoted-key-differs-by-replica.md), and a mark replaced it and its field. The log still says whether a history began in format 1.
