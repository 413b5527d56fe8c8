# A control group that had gone back across a growth did not notice

**Found by** a model-run outside test of the operator's tools.

**How it shows.** On one host, each replica has a volume of its own. The cluster's folder goes back to a copy from before a growth. `up` waits, `status` shows nothing, and the owners in the added group get no answer. An `apply` of the larger topology brought that group back with its data.

**Cause.** A control member that is alone believes its old disk. It learns the slot table from the store, although that names a group which it lacks.

**`restore`.** Group 0 ships its log with that view, and `restore` exited 0 without the other group. It now fails if a restored group has given slots to one that the cut's view never founded: `ShippingTest.aCutWhoseViewsLackAGroupThatHasSlotsIsAnError`.
The state is checked and not the view, since a view from before the control group has learnt the table looks sound.

**Fix.** The control group already catches up with any node that has a newer view, but all views lay in the cluster's folder and went back with it. Now each replica also keeps its view in its data folder, without the keys' secrets (`KeptView`).
A start takes that up before it launches anything, if it is later than the folder's and knows of a group that was added or removed since. The secrets come from the folder's view, so the result is exactly a state that the control group once committed.

If a key has changed too, or the replicas ran only an earlier release, there is no such state. `up` then fails, and it and `status` say which `apply` brings the group back.

| Option | Why not |
|---|---|
| Found the missing group from the slot table | The table has no hosts, ports or replaced replicas, and the control group cannot write the topology's text. |
| Take the view from the store's log | It is known only after an election, by when the control group has made versions of its own. A file is read before either starts. |
| Keep the secrets in the file too | Whoever has a snapshot of a data volume would have the link key. |
| Take up any later view | Versions repeat after a rollback. A disk from a history that was given up could then undo the changes since. With a group more, it still can until the cluster has grown again, as can a host that returns with that view. |

**Cost.** A replica writes and syncs one small file for each view.

**Test.** `FolderGoneBackTest.aGroupThatOnlyTheReplicasDisksKnowOfServesAgain`, with and without the file.
