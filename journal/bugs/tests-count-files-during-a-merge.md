# A test counted files while a merge ran

**Found by** model-run repeats of the tests on four overloaded cores.

**How it showed.** `ArchiverTest.errorsAndCrashesAtEveryStepLoseNothing` found two segment files after all were archived, in 1 run of 2.

**Cause.** The test was wrong. A crash between a save and its sweep leaves files that no manifest names. `SavedFiles` deletes those only while no merge runs, since they could be the merge's.
A reopened history merges its runs in the background, and the test assumed that this had ended by its last save.

**Fix.** The test saves and counts until there is none, for up to a minute. It archives nothing more meanwhile, so a segment that was missed still fails it.

**Test.** With merges slowed by 3 s and each change by 5 ms, it failed 1 time of 2 before, and passed 2 of 2 after.
