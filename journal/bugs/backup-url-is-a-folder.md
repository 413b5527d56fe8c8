# `backup --out s3://...` wrote to a local folder

**Cause.** `s3://bucket/prod` is a valid relative path. The command reported success, and the only copy was in `./s3:/bucket/prod`.

**Fix.** One converter reads every path on the command line, and refuses whatever begins with a scheme and `:/`. That happens before any command runs, so it exits 2 and creates nothing. A local folder of such a name is reached with `./`.

**Test.** `StoreFilesTest.aUrlIsNoFolder`.
