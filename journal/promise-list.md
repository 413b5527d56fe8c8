# What Tallowpay promises

A checklist for outside tests, compiled by a model from the project's requirements and from the manuals of 0.5.0 (commits 9305d1e7 and f10eb4fd) to 0.6.0.
It says what is owed, not what holds: a promise stays here when it is broken. [Known issues](../docs/known-issues.md) has the breaks, and each page has its limits.
"Earlier" marks what only 9305d1e7's version of the page says.

## Requirements

These hold while nodes crash, pause, restart or are cut off. [promises], [README]

- B1 An acknowledged write is durable on a majority of replicas.
- B2 A key has at most one effect.
- B3 What is answered "not applied" never takes effect.
- B4 No tier gets over 1.2 times the organic rate.
- B5 No tier starts expired work.
- B6 Goodput is at 90% within 15 s of the end of a fault of up to 10 s.
- B7 Meanwhile the excess is refused fast, with a hint.
- B8 A 4 s ledger stall costs 4 s, at 2 million clients, 80,000 requests a second and 250 nodes. Short runs reach 1,000 nodes.
- B9 Tiers share a retry budget, carry deadlines, retry at one layer, shed early and adapt their limits.
- B10 50,000 clients in lockstep cause no waves, no lasting collapse, and no false signal to autoscalers or health checks.
- B11 The system is original Java, rests on research, comes with a harness that proves it, and scales far past a single outbox poller.

## Money and keys

- M1 Money is conserved, a charge equals the accepted total, and only operators go below 0, to -10^15. [promises], [money]
- M2 A replay has the first status and body and is marked, even while the merchant's shard is down. Another request under the key gets 422. [api], [money]
- M3 Keys belong to their caller, have 1 to 255 ASCII characters, and last for good; those of applied cart and catalog edits at least 24 h. [api]
- M4 A write's answer has an `Outcome`. `refused` attempts and `not_applied` keys never act, whatever the clocks say. [api], [promises]
- M5 A close is final, never says `open`, and succeeds within 15 s of the store being reachable. [api], [promises]
- M6 Each obstacle either leaves a key open or declines it, as tabled. [money]
- M7 Refunds stay within what was captured. An unsettled order gets 503 and a ticket. [money], [CHANGELOG]
- M8 A top-up's 201 means that it can be spent. `applied` from a look-up means that it will arrive. [api]
- M9 A credit arrives once, in 1 s when healthy. A stalled destination delays only its own, and gets 429 at 1,000,000. [api], [money]
- M10 A balance is its opening value plus its events, at any size. Each party gets one event, with the same time. [money], [api]
- M11 A new price works at once and a change in 1 s. None is used 30 s after it was replaced. A differing total is read again before a decline. [api], [money]
- M12 A checkout leaves the cart alone, unless `clear_cart` empties it in the step that pays. Declines and replays never do. [api]
- M13 Both parties see a `reference`, and can read an order once it is paid. Others get 404. [api]
- M14 A payout needs the balance, and shows among its operator's events. [api]
- M15 No event after a page is dated before its `complete_through`, which trails by a second or two when all is well. [api]
- M16 `wait_ms` holds an empty page until an event or the time comes. A gateway holds 10,000, and 1,000 for one caller. [api]
- M17 A refund's 201 means that it can be spent. `credit_lost` is said only of a credit that went with lost history. [api]
- M18 `"clear_cart": "bought"` takes out only the units that are bought. Any caller can read a price, and whether the product is sold out. [api]
- M19 An events cursor gets 400 once its event is lost. [api]

## Stock and holds

- K1 A product never sells more than its stock. A checkout gets all its units or none, and a 409 names the SKU. [api]
- K2 Units of failed checkouts and of voided or expired orders return, unless a later `PUT` has set the stock. Those of refunds and partial captures do not. [api]
- K3 A retry gets its reservation again. An unpaid one is fenced and freed after 3 s, if the shopper's shard is up. [money]
- K4 A change of stock applies once and never passes below zero. Once a seller has a 200 for a stock, a removal or another hold, no later checkout escapes it, whatever becomes of pricing nodes or clocks. Earlier, it spread like a price. [api], [money]
- K5 While a merchant's shard is down, new checkouts of its limited products get 503. [money]
- K6 Held money cannot be spent or refunded. Exactly one capture, void or expiry ends the hold, and the shopper gets the rest. [api]
- K7 A hold that is due cannot be captured, even before a tick. An open one is captured or voided without the archive, and is not due until five minutes after an outage of the archive last turned its merchant away. [storage-format], [archive]
- K8 A group's time never goes back, and follows its voters' median if the leader's clock is off. No promise of money or stock depends on it. Hosts' clocks need not agree. [storage-format], [deployment]
- K9 After a cold start that has waited for the archive, all open holds last five more minutes. [archive]

## Offers and card orders

- F1 A checkout with an offer pays exactly its total: the lines plus tax and shipping, less discounts. Otherwise it gets 409. [api]
- F2 An offer pays at most once, and only under its id. Another key gets 400, and closing that key is truthful. [api]
- F3 Another shopper's offer or an altered one gets 403. A token never passes for an offer, nor an offer for a token. [api]
- F4 An expired offer gets 409, and one whose key is retired 403. A paid one still replays, as does a plain checkout that paid before `offers: required`. [api]
- F5 The merchant never has the fee. The operator has it within a minute, and refunds and partial captures return it in proportion. [api]
- F6 Neither an offer nor its checkout waits on the operator's shard, and an offer's age does not make its checkout a stale request. [api]
- F7 A card order takes its units and moves none of its shopper's money. It is funded once or expires with its offer, never both, and its refunds go to its funder. [api]
- F8 While an older release runs, offers get 503, and `apply` refuses `offers: required`. No term is ever dropped. [api]
- F9 After `accept-loss`, a lost card order returns unfunded, and one whose funding was lost expires unless it is funded again. The books take the difference in fees. [disasters]

## The feed

- E1 Every merchant's order event comes at least once, with its lines, under an `id` that never changes. Repeats follow only a restore, lost history or a group's removal. After a loss an order can come under a new `id`. [feed]
- E2 A merchant's events come in order, and in one part. A cursor serves any part within its own. [feed]
- E3 When `more` is false, the reader has all that had reached the merchants when it asked. [feed]
- E4 A cursor lasts at any gateway, and through restarts, moves, archiving, upgrades and restores. It has at most 6,000 characters. [feed]
- E5 It gets 400 once an event before it is lost, and never skips one, whatever the clocks say. [feed]
- E6 While a shard is down the others' events come, and a reader who keeps up needs no archive. Only operators may read. [feed]
- E7 `since` leaves out what had reached the merchants by then. Orders from before format 7 are in the feed. [feed]

## Store

- S1 Reads are linearizable. Crashes, power cuts and one empty, old or foreign disk lose no acknowledged write. [store]
- S2 Writes stop for about 0.5 s when a leader fails, under 0.8 s if it is deaf, 2 s if its reads hang, and 3.5 s if callers reach only followers. A follower's failure stops none. [store]
- S3 One slow or full disk stops nothing. Two full ones stop writes only until there is room. A replica starts on a full disk. [store]
- S4 A voter that is silent for 30 s is voted out, and taken back when it returns. A fenced one never is. [store]
- S5 A foreign folder is refused while the others serve. A second process on a data folder exits. [store]
- S6 Two empty disks stop a shard. It begins empty only once, within an hour of `init`. [store], [deployment]
- S7 A rolled-back group answers `history_lost` for open keys and prices, and fails `up`, `books` and `backup`, if any witness remembers. Its newest data, put back, loses nothing. A folder that goes back across a growth takes its shape from the replicas' volumes, or names the `apply` to run. [money]
- S8 Reads and a scrub find damage. Peers, the log or parity mend it. [store], [history]
- S9 A replica that differs from a majority alerts and is rebuilt, keeping its old state. Without a majority it is `disputed`. [store]
- S10 A snapshot resumes after a broken link, restart or election. A replica that needs one is not ready. [store]
- S11 An unknown format or field ends a replica and leaves its folder whole. The format rises only once every node knows it. [storage-format]
- S12 Old history holds up no checkout. Excess reads and refunds get 503. [store], [CHANGELOG]
- S13 The locale changes nothing, and a clock set back freezes no merge or stop. [CHANGELOG]
- S14 A checkout takes about 210 bytes (earlier 190), and a replica 2.5 times its heap (earlier 2.4). [deployment]
- S15 Five replicas serve with two down, start with one down, and survive two old disks. [store]
- S16 Archived payments answer as before. Checkouts need no archive. A local copy goes only once the object has been compared with it, and a bad object gives 503. [archive] A cold start is the exception, and a stated limit. No setting or answer of the archive ends a replica, and `init`, `up` and `apply` refuse a new one that the nodes cannot use. `init` of a new cluster on several machines needs `archive`, or `none`.

## Overload and time

- O1 B4 holds in every second, widened to 1,000 calls. [promises]
- O2 B5 covers handlers, calls and log appends, to within 5 ms. [promises]
- O3 B7 means a p99 of 100 ms. The backlog clears in about six times the stall. [promises]
- O4 In a stall, a deadline of up to 11 s is refused at once and booked. A longer one waits in order, and 30 s loses nothing to a 10 s stall. [overload-control]
- O5 A booking is good at any gateway from 100 ms before until 3 s after, within `Patience-Ms`. A write's retry needs no mark or ticket. [overload-control], [overload-reference]
- O6 8 calls and 150 ms show a stall. One answer ends it, with the limit unchanged. A gateway never resends an unknown attempt. [overload-control], [overload-reference]
- O7 A stalled ledger stops no quote, and a stalled shard no other shard. [overload-control]
- O8 Quotes are shed before carts, and those before payments. No flow starves. Whoever holds over a sixteenth yields first. [overload-reference]
- O9 After a silence, traffic is held under 1.2x for at most 30 s (earlier 20). A graceful restart refuses no marked first attempt. [overload-control]
- O10 Load alone makes no gateway hang up. [overload-reference]
- O11 Goodput is back 0.1 s after a 4 s stall. 32 cores carry 174,000 to 222,000 checkouts a second (earlier 315,000 to 377,000), or 30,000 of one limited product. Earlier, 250 processes carry 80,000 at a p99 under 50 ms. [README], [money]
- O12 A woken gateway answers each request that has more time left than the pause took, and over 2 s. [api]
- O13 A busy machine keeps rehearsed standbys for dead nodes. Rehearsals know nothing of the real cluster, and `down` ends them. [standbys]
- O14 A healthy cluster with room loses no request that is truly dated. A cut of only some dated callers keeps the bound. A false date never affects money. [overload-control]
- O15 Polls or an import that stop put no ceiling on other flows. [overload-control]
- O16 Callers and leaders leave a slow, frozen or dead machine in about 2 s, and return. `/fitz` fails meanwhile. At most a third of the gateways are left. [sick-machines]
- O17 `limits` holds a caller to its rate over all gateways, with 429 and a hint. [operations]

## HTTP API

- A1 Routes, roles, bodies and statuses are as listed, over HTTP/1.1 and HTTP/2. `/openapi.json` and `/readyz` need no token. [api]
- A2 Errors follow RFC 9457, with stable codes. 429, 503 and 504 carry both hints. [api]
- A3 Bodies are UTF-8 JSON under any type. Unknown or repeated members, compression, conditions and a missing `Host` are errors. [api]
- A4 So are unknown, repeated or malformed query parameters. [api]
- A5 Lists are oldest first unless asked otherwise, with 1 to 500 items. Sequences have no gap. A cursor past the end gets 400. [api]
- A6 Deadlines, `Spent-Seconds`, request ids and `traceparent` work as tabled. `request_id` names the deciding attempt. [api]
- A7 The tabled limits of sizes, streams and idle times hold. [api]
- A8 Callers who pipeline or half-close get every answer, and keep their place in a stall, as do those whom a stopping gateway has begun to read. HTTP/2 passes strict h2spec. [api], [CHANGELOG]
- A9 `ops/nginx.conf` loses no checkout as gateways stop or die, passes ten dead machines, keeps deadlines, and calls a resent refusal `unknown`. [deployment]

## Sign-in and security

- I1 Own tokens are HS256, with `exp`, `nbf` and `aud` checked. Callers see and spend only their own. No read is answered after its token's `exp`. [api]
- I2 A provider's token that misses any listed condition gets 401 with the reason. No claim changes its role. [sign-in]
- I3 Its account id follows from issuer and `sub` by a fixed rule. `account_namespace` keeps it over a move. [sign-in]
- I4 Keys are fetched at the start, every 30 s and for a new `kid`, at a bounded rate, by https and without redirects. A removed key then fails, cached or not. [sign-in]
- I5 Known keys outlast a provider's outage and a restart. Since a withdrawn key must end too, the manual now limits that to an hour. What cannot be checked gets 503 or 504, never 401. [sign-in]
- I6 Bad tokens hold up no own or cached ones. [sign-in]
- I7 Listed origins can read every answer. Others get no CORS headers. A page is never told `refused` where a copy that its browser resent may have paid. [sign-in]
- I8 Nodes use loopback or else TLS, links prove `link.key`, and files are private. The link key alone gives no token key. [deployment]
- I9 No node starts with an expired or mismatched certificate, and warnings come 14 days ahead. Renewed files are in use within 5 s. [deployment], [operations]
- I10 Old tokens work until `--retire`. Then the store refuses them through any gateway. Earlier, a gateway with another key exits with 2. [operations], [deployment]
- I11 Within 2 s of a revocation's 201, the subject's earlier tokens get 401, and later ones work. It survives restarts, moves and restores. [sign-in]
- I12 A token whose `scope` is `read` gets 403 for every write, close and offer. [api]

## Java client

- C1 It covers the API on Java 17, is thread-safe and needs no closing. [client]
- C2 `REFUSED` covers every send of a `Write`, and sending again is safe. [client]
- C3 `close()` gives the first answer or a final `NOT_APPLIED`. `withKey` and `closeKey` outlast a restart. [client]
- C4 A call ends within its patience, and an attempt within its budget plus 250 ms. [client]
- C5 It retries only as tabled, asks for room after silence, and leaves a dead, frozen or cut-off gateway. [client]
- C6 Bad keys, tokens and text are not sent. The token is asked for at each attempt, and a throw gives `no_token`. [client]
- C7 The JavaScript client gives the same four outcomes, retries only as tabled, and rounds no sum. With `storage`, a reloaded page finds each write that is not settled. [javascript]
- C8 The Java client dates every attempt by its call's start. An answer corrects its clock for that gateway alone, and never makes it worse. [client]

## Library

- L1 It installs with JDK 17 and Maven, has no dependencies, and needs no tuning. [library]
- L2 A guarded chain keeps B4 and B6 through a 4 s freeze. `EDGE` books retries, and `INNER` forbids them. [library]
- L3 Overload, stalls, expiry and bad numbers have the tabled statuses. Deadlines and marks go down, and the least retry share up. [library]
- L4 gRPC handlers need no change and keep their pushback. Each method has a limit, refused calls never run, and channels never retry. [library]
- L5 A servlet's 429, 503 and 504 have hints, through Spring, Jersey, forwards and asynchronous requests. [library], [CHANGELOG]
- L6 Each HTTP host has a limit, one deadline bounds a whole call, and `wrap` throws until hidden retries are decided. [library]
- L7 An escaping `UnansweredException` is a refusal with a hint. Metrics are as listed. An observing server refuses nothing. [library]

## Operating

- P1 Commands exit with 0, 1, 2 or 3 as documented, and refuse a URL where a path belongs. [operations]
- P2 `up` returns once all shards take writes, or gives up after 3 minutes. `down` keeps data. SIGTERM drains, and exits with 143. [operations]
- P3 [first-checkout] runs as written, `demo` in 3 minutes and `test --quick` in 5. A release runs read-only, as any user, without Maven. [README], [deployment]
- P4 A copied folder never acts on the original's nodes, and a renamed one keeps them. Hosts with other secrets or credit do not link. [operations], [deployment]
- P5 Probes fail for no other tier or overload. A 10 s fault pages nobody, each alert has a runbook row, and retries do not count as first attempts. [operations]
- P6 `apply` works under load and outlives its command. Exit 2 means no change. Nodes that stay keep their processes and ports, and groups their number of copies. [changing-shape]
- P7 Fewer replicas, another opening credit and two store hosts are refused, as are live changes of TLS and ports. Earlier, so were fewer groups, and moving two replicas of a stopped group. [changing-shape], [deployment]
- P8 `replace` deletes nothing, can be repeated, and acts only if the group can go on. A known old disk needs `--accept-loss`. [changing-shape]
- P9 Changes need a majority, and each version of the configuration has one text. Earlier, commands without one refuse after 10 s. [changing-shape], [architecture]
- P10 Adding or removing groups evens out the slots. Every answer stays the same whoever dies, and `books` and `backup` work meanwhile. [growth]
- P11 A replica or control member that is silent for `repair_after` is rebuilt in its zone, but not without a majority. [changing-shape]
- P12 Checkouts and restarts go on without the control group. `recover` keeps the remaining hosts' data. [architecture], [changing-shape]
- P13 `host` writes only to its volume, restarts processes in about 5 s, fills an empty folder from its peers, and never founds a cluster. `restart: true` restarts nodes within 30 s. [containers], [deployment]
- P14 Spans hold no subject, key or amount. A gateway traces at most 100 attempts a second, and none waits for the collector. [tracing]
- P15 `stop` takes a serving shard's majority only with `--force`, and `status --check` exits with 1 unless the cluster serves. [operations]
- P16 A drained host loses its callers and leaders, and brings no alert or repair. `top` names the busiest and the most refused callers. A total outage pages within 45 s. [operations]

## Backup and upgrade

- R1 A backup is one cut with all that was acknowledged before its printed time. Checkouts do not wait for it. [backup]
- R2 A repeat fetches only new files and changes none. The old cut stays until the new is whole, and never yields to older or other history. [backup]
- R3 Backup and restore check hashes and the cut's entry. A half-restored folder does not start. [backup]
- R4 A restored cluster keeps its certificates, prints its issuers, and shuts out old nodes and disks. Earlier, tokens still worked. [backup], [sign-in]
- R5 A restore revives no retired token key. Earlier it took the newest, or exited in doubt; now a backup holds none. [backup]
- R6 `books` fails on wrong sums, overdrafts and disagreeing shards. `accept-loss` balances them, recounts stock, and can be repeated. It first lists, durably, every archived write that it gives up. [backup], [money]
- R7 Data and backups of formats 1 to 3 open with every answer unchanged, and stay until their conversion is durable. Earlier, 0.4.0 upgraded node by node. [converting], [CHANGELOG]
- R8 The archive alone restores any time within `keep_days`, but for the last seconds: every write dated up to the cut, and none later. A wrong or missing object is an error, and so is a listing that cannot be finished. Throttling or a broken download is ridden out. The leader finds one that the latest time needs, and sends a base that does without it. The lag outlasts elections and restarts, and an election in an outage of the archive costs no cuts. [continuous-backup]
- R9 Later upgrades go host by host, and can be taken back until the last node. [operations]
- R10 With the kit, callers keep their trust and tokens when every machine is lost. [disasters]
- R11 A cluster of bc56b39e upgrades under load. Its backups and archives restore, and programs that follow its manual compile and run. [CHANGELOG]

## Harness

- H1 A run passes only if every check and threshold held on something measured. `check` needs only the record. [measuring], [scenarios]
- H2 Every `broken-*` policy fails, as do `supervised-naively` and the audit's `--broken no-sync`. [measuring], [scenarios], [audit]
- H3 A lagging generator, a missed fault or a damaged record voids a run. A lost write, wrong answer or slow close still fails it. [measuring]
- H4 Recovery must hold for 10 s. Faults in a row get a verdict, and each its `recovery_999_s`. [measuring]
- H5 A scenario's mistakes are named by line before it starts. No fault needs root, and a drill leaves no process. [scenarios]
- H6 Load is open-loop and seeded. Capacity is 10 s at 99.9% and a p99 of 50 ms, as the median of three searches. [measuring]
- H7 `compare` gives each policy the same load. It exits with 1 if `coordinated` fails, or else 3 for a void run. [measuring]
- H8 The audit shares no code with the product or the drills, and leaves nothing running. [audit]

[README]: ../README.md
[CHANGELOG]: ../CHANGELOG.md
[api]: ../docs/api.md
[architecture]: ../docs/architecture.md
[archive]: ../docs/archive.md
[audit]: ../harness/audit/README.md
[backup]: ../docs/backup.md
[changing-shape]: ../docs/changing-shape.md
[client]: ../docs/client.md
[containers]: ../docs/containers.md
[continuous-backup]: ../docs/continuous-backup.md
[converting]: ../docs/converting.md
[deployment]: ../docs/deployment.md
[disasters]: ../docs/disasters.md
[feed]: ../docs/feed.md
[first-checkout]: ../docs/first-checkout.md
[growth]: ../docs/growth.md
[history]: ../docs/history.md
[javascript]: ../docs/javascript.md
[library]: ../docs/library.md
[measuring]: ../docs/measuring.md
[money]: ../docs/money.md
[operations]: ../docs/operations.md
[overload-control]: ../docs/overload-control.md
[overload-reference]: ../docs/overload-reference.md
[promises]: ../docs/promises.md
[scenarios]: ../docs/scenarios.md
[sick-machines]: ../docs/sick-machines.md
[sign-in]: ../docs/sign-in.md
[standbys]: ../docs/standbys.md
[storage-format]: ../docs/storage-format.md
[store]: ../docs/store.md
[tracing]: ../docs/tracing.md
