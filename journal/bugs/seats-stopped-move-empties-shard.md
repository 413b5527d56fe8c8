# A stopped cluster's replicas could all be moved at once

**Found by** a model-run outside test, with no fault: other store hosts were put in a stopped cluster's topology, every `up` exited 0, and 20 paid keys were `open`.

**Cause.** The check for moves and for `opening_credit` asked whether *this machine* had a data folder. A new host, or one without the store tier, had none, and so checked nothing.
The new hosts then had no record of having run their seats, which was taken as leave to begin empty.

**Fix.** Both questions are turned round. A folder takes it that there is data unless it holds the [permit](record-K4-copied-folder-founds-again.md) of a cluster that has never started,
and a shard begins only with that permit. So every host refuses the edit, and a way round the check gives idle replicas, not an empty shard.
Edits with no launch in between are counted together: two `init`s of one move each got past the old check as well.

**Tests.** `SetupTest.aHostWithoutDataRefusesWhatAHostWithDataWould` and `movesThatHaveNotRunCountTogetherAndCanBeTakenBack`.
The script could not pass as it was found: after the refusal that it expects, nothing runs, and it counted unreadable keys as lost. It now takes the edit back once `up` has [failed on every host](../eased-tests.md#five-scripts-that-were-ported-just-before-bc56b39e), and then wants all 20 keys.

**Cost and limits.** None at run time. A launch, not a finished rebuild, ends the counting: a second move after an `up` that was cut short leaves two empty replicas, and the shard waits until the edit is taken back.
