# Network faults are routes in a private namespace

## The problem

A partition has to be silent, so that TCP's own backoff is felt; it has to hit connections that are already open, in one direction if asked; and it must not
touch the machine's firewall. The kernel that we develop on has no netem.

## Dropping

The plan was nftables. It is not on a stock image, and drills have to run on machines where nothing can be installed, so routing rules were tried: `ip` is everywhere.
One byte was sent on an open connection as the fault began, and a new connection was tried:

| Option | A new connection | Byte arrives, 4 s fault | 10 s fault |
|---|---|--:|--:|
| A blackhole route | fails at once, with EINVAL | at 6.5 s | at 13.1 s |
| A route into a veth pair whose far end discards | times out | at 6.8 s | at 13.4 s |

The blackhole tells the caller at once that the peer is gone, which is just what a real partition does not do, so the veth pair was chosen. Its packet counter also shows that
the fault took hold.

The table says something about the product too. TCP doubles its timer from 200 ms, so a connection that waits out a partition comes back about 3 s after the network does. A
recovery goal of 2 s cannot be met without giving up on silent connections and dialling again.

## Delaying and holding

A TCP proxy would have to carry every link from the start of the run, adding two system calls and a wake-up to each hop of a system whose cost is mostly wake-ups; and it acknowledges
bytes that it has not delivered. It was not built. The same routing rule sends packets into a TUN device instead, and one thread of the harness writes them back later. That costs nothing
until the fault starts.

## The namespace

Every node gets its own 127.x address and binds its outgoing links to it. The load generator must share the nodes' loopback, and a JVM with running threads cannot enter a user namespace, so the run is
recorded by a second JVM under `unshare --user --net`. That needs no root, and nothing has to be cleaned up: rules and devices go when the last process does.

## Freezing many processes

Not a network matter, but measured the same day. Stopping 60 processes took 214-284 ms with one `kill` command each, 5-9 ms with one command for all, and 2-6 ms with the system call through
`java.lang.foreign`. The system call was kept because CPU starvation sends two signals to each process every 50 ms.
