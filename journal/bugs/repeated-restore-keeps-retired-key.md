# A repeated restore kept the retired key of its first try

**Found by** a model-run outside test, from the code. The test below reproduced it.

**How it showed.** A restore was interrupted, the key was retired, and the newer key was lost. The repeat said that the folder had a new key, but it had the retired one.

**Cause.** With no key to give, a restore leaves the folder's own, which it took for the work of `init`.

**Fix.** It drops the folder's retired keys too, and makes a new one if none is left.

**Test.** `RestoreTest.aRestoreThatIsRepeatedAfterARetirementDropsTheKeyOfItsFirstTry`, which failed before.

**Cost.** On several hosts, that new key must be copied to the others.
