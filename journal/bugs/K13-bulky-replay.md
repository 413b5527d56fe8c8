# A backlog of bulky entries could fill a replica's memory

**Found.** A known limit, from the code. A command of 100 bytes can keep hundreds of kilobytes of reads.

**Cause.** Room in the write buffers was checked between jobs, and a job of a backlog has up to 4,096 entries.

**Fix.** It is checked before each entry for which no caller waits. The job ends there, and the rest is given again from the log. Jobs with callers have at most 16 entries.

**Test.** `BulkyReplayTest`, seen to fail on the old code, which applied about 100 MB while no flush could succeed.

**Cost.** Entries that were put off are read from the log twice. A read that misses the caches still holds up the apply thread.
