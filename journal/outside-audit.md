# An audit that has not read the code

## The problem

The harness and the product were written together, so they share assumptions: devices that speak HTTP/2 on a few connections,
run the client library's logic, and meet stalls of 4 or 10 s. `audit/` was written from the documents alone. Its only look at the
source was for the lines that its planted defects replace.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Client | HTTP/1.1 on asyncio, a connection for each request in progress, 600 requests/s a process | HTTP/2 was left to the harness, until the gateway got framing of its own (below). |
| Power loss | An ext4 image on a loop device, shut down without a flush, with an unsynced file as witness | `kill -9` keeps the page cache. |
| Cutting a node off | nftables on the ports that `ss` shows for its pid | A namespace for each node needs a multi-host topology and a command for each node. The price is that new connections within each side are blocked too. |
| Telling a starved machine | The generator's own lag in the same span | Nothing else was tried. On 12 cores shared with builds it reached 1 s; on 8 cores of its own the p99 is 2 to 20 ms. |
| Keeping the generator on time while 15 JVMs start | A session for each load process: lag p99 8 to 13 ms | Niceness alone left it at 86 to 449 ms, since Linux shared the CPUs by session. That lag had turned a real break into void runs. |

## Reaching further

The first audit left out HTTP/2, several machines, upgrades and checkpoints. Its limits and its rate have stayed as they were,
so that results can be compared across commits.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| An HTTP/2 client | The `h2` library, at 300 requests/s a process. It shares nothing with the gateway or the harness, and polices flow control. | curl cannot leave a stream unfinished or close a window. Framing of our own would share our reading of the RFC. `h2` treats `GOAWAY` as the end, so that one frame is taken out before it. |
| Protocol corners | Trials on a quiet cluster, 30 s | Under load, a missing answer cannot be told from shedding. |
| Several machines | The audit sends load and judges; the operator makes the faults and lists their times | Making faults from afar needs a remote shell or an agent. The price is that the audit cannot know that a fault took hold. |
| A rebuild from a checkpoint | Replays of one top-up with the longest names, sent by `h2load`, until the log is trimmed: 25 s with three rebuilds | Shorter segments would not be the default settings. |
| Upgrades | The same run goes on across `kill -9` of the old build, so its writes are checked like any others | A stored folder shows only the states that someone thought of. |

## Overload, and the bound at the gateways

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Reaching three times capacity from Python | All inner nodes on one CPU, and HTTP/2 frames from prepared bytes: 39,000 requests/s from three processes, without lag | `h2` manages 300 a process. `h2load` cannot vary a key or a token, so it would send only replays. A CPU quota needs root, and adds its period to every latency. |
| Capacity, on that CPU | The lower of a search before the overload and one after | The store's compactions share the CPU: in one run goodput fell from 16,000 to 7,000 a second, and 7,700 was then too much. With 10 s of warm-up, compiling halved it too. |
| Showing that a false ticket gains nothing | Walk-ins at twice the organic rate, so that one has a chance in twelve and a true ticket all of it | Without them 60 to 90% of every kind passed, as the budget had room. |
| The client | Written again from client.md, each call a device of its own | The Java library would test the code, but not the page that other languages must follow. |
| The crowds in the default run | No: they are an option | They add 2 minutes to 6, and need six quiet CPUs. |

## Old keys

The usual load replays only its last 2,000 writes, on a store too small to merge, so it could not have caught a key filter that forgets.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Remembering millions of requests | Each follows from its number; a checksum of its first answer is kept | The usual record takes 1 KB a request. |
| Reaching merges and full filters in minutes | Heaps of 128 MiB, and shoppers with a few, a hundred and tens of thousands of keys | Default heaps need four times as many keys. |

Besides the documented runs, one went from 0.2.0 to `4f7c2b3`, back, and forward again, to leave keys without stored hashes: 1.9 million keys, none forgotten.

## Waiting, wrong disks and chores

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Callers who wait, roam, hang up or obey only `Retry-After` | A mix of their own, `mixed`, at half the rate a process | Adding them to `plain` would end the comparison with 0.3.0. At 300 requests/s a process, the generator ran 473 ms late when a gateway died and all who waited there acted at once. |
| Showing that a hang-up leaves the queue | The write must not be applied, if it was sent and given up within a stall | The queue's gauge is the product's own opinion. |
| Harming a folder | As files: a flipped bit in the largest, a copy cut short, a part put back | Knowing the format would find only the damage that its authors thought of. |
| Reading a harmed replica's data | Freezing leaders until it leads | A follower with wrong data answers nobody, so the run would pass. |
| Restores and shards of different times | A cluster of their own, with checkouts of 1 and a reckoning after each chore | Both rewrite history on purpose, which the rounds' checker must never excuse. |
| The upgrade | `down` and `up` under load, then every write of the earlier release again | The load's own replays reach only its last 2,000 writes. |
| False tickets, now that a caller who is on time needs none | Forgers come 250 ms early; those on time without a ticket must pass | On time, a forger is let in by right. |

The trial of waiting failed on the commit before the queue, with 28 of 120 probes, and passed on the one after.
With the new callers, 10 of 12,993 tickets were booked beyond their caller's patience: identical reads of one subject shared a slot. That is mended.
For 20 s after a gateway's freeze or start, about two thirds of the booked retries that came on time were refused again, with or without a ticket. The hold that follows a silence does it.

Once the confined cluster carried 32,000 checkouts a second, the crowds sent 115,000 at a gateway on one CPU. A quarter of the good answers then took over 100 ms, and bystanders beside a hog got 58 to 62%. The limits were left as they are.

## Changes of shape

The rounds were written from the contract before `apply` and `replace` existed, and then aimed by the manual.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Hosts that come and go | A folder and a loopback address for each, with each command run once for each host | Real machines cannot be harmed at a chosen moment without an agent. They get one run with `--attach`. One folder that plays all hosts would never test a stale map. |
| Hitting the middle of a move | Up to 0.8 s after the command first speaks of slots | Waiting for the new group's leader came too early: three kills in a row landed before any slot had moved. |
| Whether a change may cost goodput | Every second must hold 90%, except within 15 s of a fault done to a node | Treating the change as a fault would excuse any outage until the command returned. |
| Old state after a move | 20,000 replays from each load process, refunds of orders that were refunded long ago, and each backup restored and asked the same | The load's own replays and refunds reach back only seconds, so a move that dropped old keys or refunded amounts would have passed. |
| One run or three | `members`, `hosts` and `growth` | Together they outlast the record's 20 minutes, and end with 42 store nodes on eight cores. |

## Checks that were too kind

A second reading of the audit against the documents found these. Each is now stricter.

| Check | What was wrong |
|---|---|
| The final reads | Each waited 60 s, so a store that answered `history_lost` ran the read-back out of time, and the build without syncs came out void. One run of three met that again, and now fails on 4,768 lost writes. |
| A failed command, or a node that does not return | It made the run void. It now fails it. |
| Forged tickets | They came early, when a true ticket is refused too. They would have been turned away even if nobody had checked them. They now come on time, with a key that has no slot. |
| Tickets at their own gateway | No row judged them, so the default run missed that 37 to 60% were let in after any fault of a gateway, a gentle restart included. |
| Coming when told | Any fault of any gateway excused it. Now only the loss of all of them does. |
| Waiting | Any answer within the deadline passed. The manual says that nobody waits much longer than the stall. |
| Private files | A closed cluster folder covered for everything in it. Backups, and a start after a careless copy, were not looked at. |
| The crowds | Compiling ended the first search at half the capacity, so "three times" was under two. Three senders could not have sent more. Up to eight now send, and a search is thrown away first. That does not always help: the next one still found 26,748 a second in one run, and the last 55,465. |

One check became more exact instead. The old keys expected every key to be paid in the end, so a starved sender also showed as thousands of wrong balances. A key that was only ever
refused must now be unpaid, and one in doubt may be either. Going unanswered is still a break.

## It can fail

The results with planted defects are in [the audit's page](results-0.3.0.md#broken-builds). With `no-key-check`, the old keys found 95% of their returns wrong.

The later checks were tried on a real record with seven answers altered, such as a gap in a polled page, a decline without cause and a
ticket beyond the caller's patience. Each was reported, in its own row.

## What it found

Its first three full runs, of about 290,000 requests each, found no lost, doubled or refused-but-applied write. They did find these:

| Fault | Measured |
|---|---|
| A refused close was booked behind the backlog | Hints of up to 30 s; a caller who obeyed them waited up to 35 s. After "Hold unseen retries across gateways and restarts, and never queue a close": 4.1 s. |
| After a freeze shorter than the deadline, the calls in the frozen node's socket were refused, late | Refusal p99 961 ms for a 1 s stall. A 4 s stall hid this, because there the same calls end as timeouts. Later: 3 ms. |
| Retries of what a frozen gateway had swallowed, or that restarted gateways had forgotten, passed as new | 1.23 and 1.46 at the store. Under 1.2 after the same commit as the closes. |
| A cold or thawed gateway refuses slowly | Refusal p99 of 120 to 880 ms |
| Calls that wait at a node whose route then fails are refused late | 53 of 793 refusals took up to 550 ms when a store leader was cut off. |
| When one of two gateways gets its clients back, callers that were still connecting arrive on top of new ones | 1.3 to 1.4 for a second |

Trying the API by hand found three more. A key sent in quotes was another key when closed in quotes, so a paid order could be
reported `not_applied`. A top-up for `shopper:ann` paid an account of that whole name. A cursor beyond the end of a feed was accepted.

The longer reach found no wrong answer either. It found these:

| Fault | Measured |
|---|---|
| After a real power cut `cluster.json` and the files in `run/` were empty: they had been renamed without a sync. | `status` took every host's nodes for its own, and `start` launched a gateway on ports 1, 5 and 6. The one-machine round had missed it, because only the stores' folders lose power there. Mended by "Make a folder's own records outlast a power cut". |
| A close that met a frozen gateway was booked behind the backlog. | A hint of 19 s |
| A thawed gateway left its backlog unanswered for 300 ms. | Refusal p99 469 ms; 117 ms once that was mended |
| A gateway that started while all pricing was down took connections and held their requests. | Refusal p99 1,017 ms; then 14 ms |
| With TLS, a gateway stood still for 200 to 500 ms at a time after a thaw or a restart. The suspect was the handshakes of HTTP/1.1 callers who reconnect. | Refusal p99 of 144 to 365 ms in five of nine rounds on three machines. With handshakes limited in each turn: 101 to 202 ms in three. One run each. |

Before release 0.3.0 it found these, and again no wrong answer:

| Fault | Measured |
|---|---|
| Callers with no open connection arrived together when a cut healed. | 1.42 to 1.83 at the gateways; with the client's rule for a connection that had to wait, under 1.2 in 15 runs of 16, and 1.32 in one |
| A gateway's record of its usual rate did not outlast a power cut, so it held nothing back afterwards. | 1.42 at pricing on three machines; 1.06 after "Let the usual rate outlast a power cut" |
| Honest callers were refused as a hog arrived, and about 1% of them for as long as it stayed. | 98.8% and 98.96% good. The second was a shared counter. |
| A batch job's refused requests, sent again with no other traffic, passed at 4 a second for as long as it kept trying. | 155,278 reads still waiting after 120 s on an idle cluster. They are now forgotten within 90 s. |
| Gateways refuse slowly when every node of the machine starts at once. | Refusal p99 of up to 312 ms. Not mended. |

## Wrong guesses

Two probes of healthy ledgers timed out, and it looked like the product. The pattern that read `ss` ran on past the end of a line without a pid,
so a cut took in the port of a socket that belonged to nobody.

The crowds first held all 20 s of the overload to a p99 that is documented for ten minutes, and failed on its first second. Leaving out 2 s was too kind; they now weigh them as in ten minutes.

The first check of closes counted from the end of the last fault before the answer. With a fault every 13 s, that excused any
wait: it reported 10.3 s for a run in which a close took 45 s. It now adds up all the time between the rounds.
That was still too kind: a later round that began during a 19 s wait was taken off it. A hint is now also judged by itself.

The HTTP/2 client first noted an answer's time after parsing it. Behind a burst of 600 that added 100 ms, which was blamed on the
gateway until a process that spoke HTTP/1.1 showed the difference. It now notes when the bytes were read.

After a power cut a replica would not start, over empty table files. They were exactly the files of the backup from which it had
been restored a minute before, with `cp` and no `sync`. All that the node had written itself was whole. The audit's own old disks did the same once, and are now synced.

On several machines, 21 writes seemed to have been applied behind frozen ledgers. One machine's clock was 25 ms off; with the faults' times corrected, none was.

A new host would not start after a power cut, over an empty key. The audit had copied its folder without a `sync`, as the manual's recipe did.

A record that was judged while its accounts were still being read back showed thousands of lost writes. `--check` now refuses an unfinished record.
