# New machines from the first hand-out found the cluster again

**Found by** the developer of the permit to begin empty.

**How it showed.** Every machine is lost, and new ones get a copy from before the first start. The shards begin empty, and paid keys are `open`.

**Cause.** Nothing is left that the first start has changed.

**Fix.** The founding needs a permit (`FoundingPermit`). A folder from `init` has it for an hour, and after that only by `init --renew` on one host. With an archive, the founder also
puts an object there under the folder's name, which succeeds for one copy alone. It does that only once every host answers, so a first start that is given up spends nothing.

| Option that lost, on paper | Why |
|---|---|
| A flag or a command for every founding on several hosts | `init`, a copy and `up --host` are promised to start a cluster. A script that sets up machines would give the flag both times. |
| A permit that stays on the machine that ran `init` | That may be a laptop, a container or another user. |
| Refuse any archive that holds a cluster | Several clusters may share one, and a new `init` is a deliberate act. |
| No expiry, as [argued before](record-K4-early-copies-on-every-host.md) | It was turned down for missing an early second start. But the real case is an image that is months old, and a late first start costs one command. |

**A limit:** no archive, and the second start within that hour. Take two runs: in one the folder is first started after 30 minutes; in the other it was also started after 5, on machines that are gone.
At minute 30 every file, clock and answer is the same in both. The first must begin, so the second does. A shorter limit only moves the line.

**Tests.** `FoundingPermitTest`, and for the limit [the script](../../harness/finds/record-K4-early-copies-on-new-machines/run).
