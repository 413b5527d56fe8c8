# `replace` started the new holder on a folder that was refused

Found by a model-run outside test. A replica had another's folder, and refused it. `replace`, which the runbook suggests, waited 3 minutes and failed.

**Cause.** The new holder uses the same `data_dir`, and the command took its refusal for something to wait for.

**Fix.** Once the group has a leader without it, the folder is renamed to `NAME.refused-GENERATION` and the holder starts empty. Nothing is deleted. A link or a mount point is left alone, and the command says at once what to do.

**Test.** `ForeignFolderTest.aFolderFromAnotherLifeOfTheShardIsRefused`.

**Cost and limits.** None.
