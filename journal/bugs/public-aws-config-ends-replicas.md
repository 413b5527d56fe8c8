# Another program's `~/.aws/config` ended each leader

**Found by** a model-run outside test of the public interfaces.

**How it showed.** The user's `~/.aws/config` had an indented line. Each replica that became leader ended "after an error on thread marks".

**Cause.** The SDK parses that file as it builds a client, and throws `IllegalArgumentException`. `S3Store` built its client outside the guard of its calls, and the guard let that exception through as well.

**Fix.** The client is built within the first call, and every unchecked exception of a call becomes an `IOException`. A folder that the node's locale cannot name is an archive that is down too.
Answers that the SDK parses are cut off at 2 MiB, and a listing at a quarter of the heap, so that no server can fill the heap. An unfinished download is aborted, not read to its end.

**A wrong guess.** An empty `defaultProfileFile` does not help: SDK 2.59.7 works out its defaults, that file included, before it merges them with ours. So the two system properties for those files name `/dev/null`.

**Tests.** `FaultyBucketTest`, `MarkArchiveTest`.
