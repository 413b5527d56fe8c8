# Verdicts that the record cannot support

**Problem.** With the ledgers' records deleted from a drill's folder, `check` counted none of their calls and said `held`. And a generator that
ran out of file descriptors could no longer inflict or undo faults, and the run failed with amplifications of 8 to 14 that said nothing of the
cluster. Both are one kind of mistake: trouble in the harness was read as news about the product.

## Missing records

A node's record is a memory-mapped file that ends at its first zero, so that `kill -9` loses nothing. A file that is cut short is therefore a
well-formed record of less work.

| Option | Why not, or why |
|---|---|
| Compare each tier's counts with the good answers | It was there for one tier, with 10% of slack. One node among 120, or the end of a file, hides in any slack. |
| Have each node end its file with a mark | A killed node cannot. |
| **The harness seals the files once all nodes are dead** | A checksum for each file, and the list of the part's nodes. It finds lost, cut and changed files, and a missing machine. |

A breach among the intact records still stands. A machine that runs plain `up` leaves no record, so its runs are now void; they had been passing
on counts that left its calls out.

## Descriptors

Moving fault injection to a process of its own would also have worked, at the price of a protocol between the two. Instead the generator counts
its sockets and stops an eighth short of the limit, or a sixteenth for the shared connections that the final read needs. At 20,000 HTTP/1.1
requests a second under a limit of 20,000, it stopped at 17,417 connections, the freeze was made and undone, and the run was void with that cause.

The slow closing of a key was counted with the wrong answers, which fail even a void run. It is the only one of them that a harness in trouble
can cause, so it is now apart.

## Recovery beside a later fault

A fault's clock used to stop while a later one was in force. The promise is about elapsed time, so that is gone. One allowance remains: if goodput
was back and the next fault cut the 10 s of proof short, they are seen after that fault. Without it `flapping-link`, with a fault every 4 s, could
not be passed by any system, however quick.

## Not solved: the device's link between machines

The promise on expired work allows time on the device's own link. On one machine the generator asks the kernel what the gateway's socket has
received. Across machines only the fastest trip is allowed, so an attempt that is slow on the network and has little deadline counts as a breach.
That fits the late starts seen on six machines, of retries with 20 ms left, but was not shown to be their cause. Two ways to time the link were
considered and not built:

- The sender's TCP acknowledgements. A busy gateway delays them by 40 ms or more, so they would excuse the very starts that the check is for.
- The gateway's own note of when a request arrived. Then the node would be judged by its own opinion.

The check stays stricter than the promise. Timing the link soundly needs a probe of the sockets on the gateway's machine, joined afterwards with
the offset of every write.
