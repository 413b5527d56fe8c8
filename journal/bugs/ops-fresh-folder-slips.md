# Two small faults before a first start

**Found by** a model-run outside test, first as a lead and then with a script.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `store-N` had mode 755 after the first `up` | It was made after the folder had been closed to others | It is closed as it is made | `FoundingTest.aNewClusterBeginsOnceEvenIfEveryRecordOfThatIsLost` |
| A second `init` with another store count was refused, with no data | Nothing showed that the cluster had never run | The [permit](record-K4-copied-folder-founds-again.md) shows it | `SetupTest.aClusterThatHasNeverStartedMayHaveAnotherNumberOfShards` |

The second stays refused for several hosts: copies may have been handed out and have run, and their data would be read with the wrong number of shards.
