# Telling a later view from a given-up one

**The problem.** A cluster's folder holds the control group's data, so a rollback of it undoes every later `apply`. The replicas' disks and the archive still have the later view.
It was taken only if it knew of more groups, because versions repeat after a rollback. That rule failed both ways: [a removed issuer came back](bugs/ops-rollback-undoes-settings.md), and [a disk from a given-up growth was believed](bugs/ops-given-up-disk-undoes-settings.md).

| Option | Result |
|---|---|
| Take any later version | Any disk of a given-up history undoes the changes since. |
| Ask a majority of the group's disks | A host has one replica of a group, and must decide before the others answer. |
| A trail of specs in the view | If the history that goes on has had no `apply`, the given-up one still descends from it. It also needs every control member to be new. |
| **Stamps on both sides** | Local, and no node sends anything new. |

These were compared on paper; only the last was built.

A replica draws a random stamp at each start and with each spec, and adds it to a list beside its data and to one in the folder. A disk is believed only if it has the folder's last stamp.
After a rollback the folder's next stamp is one that no disk of the other history has. A folder without stamps, as 0.6.0 leaves it, believes any later view until that replica has run once.

**When the view cannot be taken whole.** The archive's has no keys, and a kept one is useless if a key has changed. Then the topology is narrowed to what both allow, as an edit of a stopped cluster, which gateways obey from their start. `up` applies it.
Nothing is widened, so the right to write to the archive is no right to add an issuer. Refusing to start was the other choice, but it would leave only a restore after any rollback across any `apply`.

**Cost.** Two more small synced files for each start of a replica and each spec. A start with nothing running, and `accept-loss`, read the first group's last view from the archive, and wait up to 5 s for it.

**Not covered.**

- A whole host of a given-up history has matching stamps, and the control group takes its view if the version is higher. It now [keeps the later spec and token keys](bugs/given-up-host-undoes-settings.md).
- A key that was retired after the folder's copy comes back with that copy, since no later secret survives.
- If every disk goes back and the archive cannot be read, nothing knows of the later settings.
