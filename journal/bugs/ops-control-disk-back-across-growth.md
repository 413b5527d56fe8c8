# Open: a control group that has gone back across a growth does not notice

**Found by** a model-run outside test of the operator's tools.

**How it shows.** On one host, each replica has a volume of its own. The cluster's folder goes back to a copy from before a growth. `up` waits, `status` shows nothing, and the owners in the added group get no answer. An `apply` of the larger topology brought that group back with its data.

**Cause.** A control member that is alone believes its old disk. It learns the slot table from the store, although that names a group which it lacks.

**Fixed in part.** Group 0 ships its log with that view, and `restore` exited 0 without the other group. It now fails if a restored group has given slots to one that the cut's view never founded: `ShippingTest.aCutWhoseViewsLackAGroupThatHasSlotsIsAnError`, and the script with `--restore`.
The state is checked and not the view, since a view from before the control group has learnt the table looks sound.

**Not tried.** Having the control group take the missing group back by itself.

**Test.** The script of this name, which is expected to fail.
