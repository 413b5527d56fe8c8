# A segment that a move had trimmed could not be logged as archived

**Found by** a model-run reading of the formats' gate, and confirmed by a unit test. It was not run on real processes.

**Cause.** Such a segment's `Archived` command lists its gaps, which protobuf packs. The gate expected the wire type of a single number, and so refused the command as unknown. By the code, the archiver then tries that segment for ever, and later ones stay on the local disk. The history's own tests archive trimmed segments, but do not pass the gate.

**Fix.** The gate knows packed lists from format 8. Before that it must still refuse them, since a replica of 0.6.0 would end at such an entry.

**Test.** `FormatGateTest.aSegmentWithGapsCanBeLoggedAsArchivedOnceEveryReplicaWouldTakeThat`.
