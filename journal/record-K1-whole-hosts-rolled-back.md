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
| A ledger or gateway that passed the answers on, and has not restarted | Yes | **Open** |
| Nothing else | No | |

**Where nothing can know.** Take a cluster that loses power at the moment of the copy, and one that runs on, is stopped, and has all its hosts put back. Every file is the same in both, and no process is left.
The first has lost nothing and must serve. So no rule stops only the second.

**Still open: the running ledgers.** This was designed and not built. To be a witness without a window, a ledger must get the watermark with every answer and hand it back with its first call to a new leader.
That changes the frame of every call. And one ledger's word is not enough: it may have restarted, or not have carried the lost writes, so a restarted group would have to wait for all of them, and a dead ledger would stop it.
A poll would catch most rollbacks but not all, since the first new write raises the watermark past the lost ones. `harness/finds/record-K1-whole-hosts-rolled-back/run` shows it.
