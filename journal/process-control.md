# Running clusters from a folder, with no supervisor

**Problem.** Tests and drills run many clusters on one machine at once, kill their nodes with `kill -9`, and expect them
back on the same ports. The command that starts a cluster must be free to exit. Nothing may signal the wrong process.

**No daemon.** A supervisor process would know its children exactly, but it is one more thing to crash, and the harness
would have to stop it from undoing each fault. So all state is in files, under one lock. Nodes get their own session
(`setsid`), so that Ctrl-C on `up` does not reach them.

**Which process is ours.** A pid file holds the pid, the boot id and the clock tick at which the process started. Java's
`ProcessHandle.Info.startInstant` was not used, because it is derived from the wall-clock time of boot, which moves when
the clock is set. Two states needed care: a zombie counts as alive until its last thread has gone, since its ports are
still bound; and a process with SIGKILL pending is waited for, so that `kill -9` followed at once by `start` does start it.

**Ports.**

| Option | Verdict |
|---|---|
| Let the kernel pick, with port 0 | The roster must be known before anything starts, and those ports are ephemeral: while a node is down, any outgoing connection can take its port. |
| A registry of claims in a shared folder | Needs permissions between users, knows nothing of network namespaces, and goes stale. |
| **Probe a random run outside the ephemeral range, and hold one UDP port in each 32 until the nodes listen** | The kernel is the lock. It works between users, and ends with the process. |

What remains is that a cluster that is wholly down holds nothing. If its ports are taken in the meantime, `up` moves it and
rewrites `cluster.json`. A cluster that must keep its addresses sets `base_port`.

**What failed.** The first version chose ports under the folder's lock, let go, and took the lock again to launch. A test
that races two `up` commands for one folder then left two of six nodes silent for three minutes, in a cluster that was
otherwise serving. Reading the code gave the cause: the second command could find the ports held, by the first, and move the
cluster, and each then rewrote the configuration of nodes that were still starting. Now both steps share one hold, and only
the nodes being launched have their files written.

**When is it up?** Asking each node for `/readyz` is not enough, since by design that ignores dependencies, and on several
machines the admin ports are out of reach. Writing a key on each shard would leave records behind. So `up` looks up a key on
every shard through every local gateway. That takes a checkout's path, and only a leader with a majority can answer it.

**Topologies that would lose data.** Changing the number of shards was refused from the start. Writing the manual showed a
second way: store nodes are dealt to hosts in turn, so reordering the hosts moves all three replicas of a group to machines
with no folder for them, and three empty replicas agree that they are a new store. The folder now records each group's hosts,
and refuses to move more than one replica of a group at a time.

**Builds.** Maven rewrites jars in place, and a JVM that loads a class late from a rewritten jar crashes. The launcher
therefore builds each state of the sources into a folder of its own, and deletes only those that no process names.
