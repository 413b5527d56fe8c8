# In S3, the continuous backup slowed down as the cluster aged

**Found by** a model-run outside test of the public interfaces.

**How it showed.** With the marks of 180 days, 70 s brought 2 uploads of the log and 4,891 listings, where a new cluster has 35 and 140.

**Cause.** The folders `marks/after-…/` sort before the marks, and S3 counts each against a page's size, which was 16.

**Fix.** `MarkArchive` begins its listing behind those folders. The layout is unchanged, so old archives gain as much.

**Test.** `MarkArchiveTest.theCallsToABucketDoNotGrowWithItsOldMarks`.
