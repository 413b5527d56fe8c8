# Store hosts that go back as a whole

**Found by** the developer who added [watermarks](record-K1-only-group-rolled-back.md).

**How it showed.** All three data folders of a cluster's only group went back together with their watermarks, as when machines are restored from images. A paid key was `open`.

**Cause.** No witness is left on the store's hosts, and there is no other group.

| What survives | Can it know? | Now |
|---|---|---|
| One replica's cluster folder, from after the writes | Yes | The group stops. |
| Another group, from half a second after them | Yes | The group stops. |
| A third replica that has the writes | Yes | Nothing is lost. |
| A third replica that was down meanwhile | Not of the writes. If the copies are from over 5 s before it went down, its [ages](record-K2-replace-trusts-old-disk.md) show two old disks, though not whether anything is missing. | Only `replace` asks it. |
| A ledger or pricing node that passed the answers on, and has not restarted | Yes | The group stops, if it is within reach. |
| The folder of one on another machine, though it has restarted | Yes | The group stops, by a [later fix](seats-copy-on-other-hosts.md). |
| Only a gateway | Yes | Not asked: it has no link to the store. |
| Nothing else | No | |

**Where nothing can know.** Take a cluster that loses power at the moment of the copy, and one that runs on, is stopped, and has all its hosts put back. Every file is the same in both, and no process is left.
The first has lost nothing and must serve. So no rule stops only the second.

`harness/finds/record-K1-no-witness-survives/run` shows that case.

**Fix: callers as witnesses.** A replica sends its watermark in a frame of its own ahead of its answers, whenever it has changed. The caller hands the latest back in every ping, and so before its first call on a new connection.
One ledger's word is not enough, since another may write first and raise the watermark past the loss. So a replica that starts hears all ledgers before it speaks to its peers, and gives up on a dead one after 1.25 s (`Hearing`).

Rejected on paper: a poll, which leaves the last writes out; a field in every call, which release 0.4.0 could not read. It ignores the end of a ping, and is never sent the new frame.

**Test.** `RolledBackShardTest.theLedgerBearsWitnessWhenEveryStoreHostGoesBack`, and the script. Tests and scripts of the other witnesses now restart the callers, or these would hide a fault there.

**Cost.** 29 bytes for each batch of answers on a link, and 0.25 to 1.25 s at each start of a replica.
