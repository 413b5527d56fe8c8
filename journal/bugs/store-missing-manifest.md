# A missing MANIFEST ended every start

**Found.** A model-run outside test flipped a bit in `CURRENT`, and removed the MANIFEST. The replica exited at each start.

**Cause.** RocksDB reports "path not found", and only its "corruption" counted as damage.

**Fix.** Both count. The replica keeps its log and fetches a state. A missing `CURRENT` beside tables is now caught before RocksDB sees it, since RocksDB would begin an empty database there.

**Test.** `StateFilesTest.aMissingListingIsDamageAndNoFileIsDeletedForIt`, seen to fail on the old code.

**Cost.** None.
