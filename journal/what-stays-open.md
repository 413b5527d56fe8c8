# The wrong answers that stay open

Each has a test that is expected to fail, and a line in [the known issues](../docs/known-issues.md#lost-data-or-a-wrong-answer). A proof here is two runs that the cluster cannot tell apart, and that need different answers.

## No design can cure these

| Issue | One run | The other |
|---|---|---|
| A pause of the whole cluster | A price is replaced, and a quote comes 10 ms later. The old price is allowed. | Between the two, every clock of every machine stands still for an hour. No bit differs. A wall clock that is put right [is noticed](bugs/paused-vm-charges-old-price.md), but only once it is. |
| Clocks that step forward for good | The group was down for a day, and a hold must end. | [Most clocks were set a day ahead](clocks.md#what-cannot-be-had) meanwhile. |
| A bare mount point on the only host | The operator names an empty local folder, which is allowed. | A share was meant to be there. `fstab` would tell for some mounts, but not for a container's or an automounter's. |
| A mistyped operator | `operator:bnak` is new, and has yet to make a call. Operators exist only in tokens, so there is no list. | It is a typing error. Refusing operators without events would break the first, which the API promises. |
| Steps from before format 8 | Key A captured the order, in what is lost, and key B never arrived. | B captured it, and A never arrived. The surviving side has no key, so a close of A sees the same. |
| Keys with quoted spaces | The caller meant the spaces. | It had padded the header. [0.3.0 stored both alike](../docs/converting.md#keys-with-spaces). |

Such a close could get 503 for as long as any step without a key is unclaimed. A merchant who had its 201 never replays, so all its closes would then fail for good.

## These have a cure, at a price that we refused

- **Unreachable witnesses.** Replicas that restart on current disks while a ledger is dead see just what those on old disks see while a ledger that remembers is cut off. Only waiting for every witness is safe, and then any dead ledger, or an archive that is down, turns two restarts into an outage. A ledger that has died would also never answer. Two old disks lose writes for the same reason that a majority suffices.
- **A wrong replica.** An answer would have to wait until a second replica has applied its entry and agrees, on every checkout. Against two that are wrong alike, three replicas cannot vote. A replay of the log would tell bad memory, but not a shared bug. Neither was built.

## This one is cured in part

A host from a history that was given up [no longer undoes a later `apply`](bugs/given-up-host-undoes-settings.md), unless that history had five replicas in each group and this one has three. Their number cannot be lowered, and the control group cannot rewrite a topology's text.

A key that was retired after a folder's copy cannot be helped if every later secret is gone.

## Not examined

`status` calling the newest data old after two runs of `replace`, and a snapshot that is installed after its replica has become the leader.
