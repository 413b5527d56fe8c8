# A listing that was cut short restored old data

**Found by** a model-run outside test of the public interfaces.

**How it showed.** A bucket marked a page `IsTruncated`, and gave no continuation token, as servers without ListObjectsV2 do. `restore` exited 0 and lacked 44 of 55 paid keys.

**Cause.** The SDK's paginator looks only at the token. The same kind of fault had three more forms: the SDK takes an empty answer or any XML page with status 200 for an empty listing,
a server may cap a page without saying so, and 16 stray files in `marks/` hid every mark from a cold start.

**Fix.** `S3Listing` is the one reader of listings, for restores, marks, `accept-loss` and pruning alike. It follows a token, or else goes on after the last key, and ends only at an empty page that is not truncated.
Names must rise and lie in the folder, so a server that ignores `start-after` is an error that names the folder. `S3Answers` refuses an answer that is no listing. `MarkArchive` reads on past strays.

**Cost.** One more call for each listing that ends before its limit.

**What it cannot show.** A server that hides the newest objects from every listing looks just like an archive that never got them. `restore` prints the time of its cut.

**Tests.** `FaultyBucketTest`, `MarkArchiveTest`.
