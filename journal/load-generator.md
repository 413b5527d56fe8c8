# Two million devices on a few connections

**Problem.** A connection for each device does not fit one machine, but sharing connections can flatter the system (one device's timeout
warns the rest) or wrong it (one connection deep in TCP's backoff keeps thousands out).

**Choice.** A few event loops write HTTP/2 frames straight into one buffer a connection, once a millisecond, and Netty decodes the
answers. A device that meets a silent gateway always sends and times out; a quiet connection is replaced in the background. Netty's
channel for each stream was not built or measured as an alternative.

At 80,000 checkouts/s from 2 million devices, on a 32-core AMD EPYC virtual machine shared with a `compact` cluster, three runs: 19-20
CPU-us an attempt in the event loops, lag of 4-7 ms at p99, and at most 158 connections. The aim was a few CPU-us, and was missed. Rates
above 80,000/s were not tried against a cluster that could carry them.

## What failed

| Seen | Cause | Change |
|---|---|---|
| The final read gave up on `429 retry_budget`. | Gateways admit retries in proportion to first attempts, and the audit's window had filled with retries. | The window narrows at a refusal, and a waiting retry gives up its place. |
| Closing a key took 26 s after a 4 s stall. | The product: a refused close counted as a retry, on a path with no first attempts to fund it. | Fixed in the gateway. The harness still sends its closes unmarked, as curl would. |
| The generator stood still for up to 7.5 s at 80,000/s on 16 busy cores, with a heap of 17 GB. | Never isolated. Suspects were first touches of fresh heap, and history writes on the loops (up to 14 ms in a 10 s profile). | A young collection every second, and a writer thread. It did not recur on `compact`, on an idle machine. |
| 20,000 open files with 250 nodes on a full machine. | Slow gateways made connections look quiet or full, so more were opened, which slowed everything further: a metastable loop in the harness itself. | About 2,000 connections, plus ten replacements for each loop and gateway; idle ones are closed. |
| The gateway tier saw 1.27x as a partition healed. | Requests waited up to 250 ms for a replacement dial, and left together. | After 20 ms they go down the old connection, and are lost like a real device's. |
| Inner tiers saw 1.8x after the same partition. | The product: TCP resent requests that their callers had abandoned, and they looked like first attempts. | Fixed in the gateway, whose hold on surges now covers first attempts. |
