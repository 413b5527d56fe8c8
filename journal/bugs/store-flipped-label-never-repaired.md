# A flipped bit in a replica's label is never repaired

**Found by** a model-run outside test, trying to break the latest fixes.

**How it showed.** With one bit flipped in `state/db/identity`, the folder was refused as another cluster's.

**Cause.** A damaged label is not told from a foreign one.

**Fix.** Each label has a copy, `identity.copy`. A label that differs from the replica's own in one byte passes if its copy is right. Both are written again once the shard has admitted the folder.
A checksum inside the label was not used, because 0.4.0 would take such a snapshot for damaged during an upgrade. Guessing from the one bit alone would take replica 0's folder for replica 1's.

**Test.** `LabelTest.aFlippedBitAnywhereInEitherFileIsMended`.

**Cost.** One more small file in the log, the state and each snapshot or backup. A folder of 0.4.0 gets its copies at its first start, and a flip before that is still refused.
