# One broken download ended a whole restore

**Found by** a model-run outside test of the public interfaces.

**How it showed.** One connection was reset in mid-body, or the bucket answered `SlowDown` for 5 s. `restore` exited 1, and did not name the object.

**Cause.** The SDK makes three quick attempts, and none once the headers have come.

**Fix.** A restore reads through `PatientBucket`, which repeats a step for two minutes, and takes a download up where it broke. A refusal fails at once, and so does a server that has never answered, since those are usually typing mistakes.
Replicas do not use it: they have their own rounds, and callers who wait.

**Test.** `FaultyBucketTest`.
