# Format 5, and waiting for reserved units

## The problem

Fixes of [repricing](bugs/record-repricing-oversells.md), [returning units](bugs/shop-held-units-top-up-a-new-stock.md) and [reserved units](bugs/record-replay-takes-last-unit.md) change what commands do. Even a changed answer counts, since answers are in the digest.
Options were weighed on paper.

## The gate

A flag in each command would make pricing and the ledger learn each group's format. So the state machine goes by the format in force, which every entry carries (`Step.format`). `EarlierFormatTest` applies the same commands under both.

Two things had to be safe among nodes of both builds:

- A shortage is a rejection that format 4 has. An earlier ledger would have read a new kind of `Reserved` as "nothing is limited", and paid.
- An earlier pricing node throws at an operation that it does not know. So a new price travels in a change of stock whose amount no store takes, and such a node's attempt is refused.

## A checkout that lacks only reserved units

| Option | Why not |
|---|---|
| Refuse at once | Most of a crowd gets 503, and their retries must fit the bound's spare. |
| Each waiter reserves again until it knows | It multiplies the calls to the store, and its log. |
| Look the key up before reserving | A third call for all, and only replays are cured. |
| **Waiters share reads** | |

A waiter makes a further call only if a read has shown free units for it. While any wait, the ledger carries settlement to the merchant's shard out of turn, at pauses that grow from 5 to 80 ms.
In `StockTest`, 200 buyers of 3 units get 197 declines in their first attempts, with no more than 200 reservations asked for.

## On real processes

One `small` cluster ran `1120b0c4`, and was then restarted node by node with this build. Format 5 came into force, the scans agreed, and the books balanced.

| | Before | After |
|---|---|---|
| A buyer of the last unit, 2 ms after a replay | 17 of 20 declined | All 20 paid |
| 300 units, repriced ten times (before by `PUT`) | 346 sold | 300 sold |
| Stock after a `PUT` of 0 and an expiry | 1 | 0 |
| 40 buyers of 5 units, one attempt each | 35 declined | 32 declined, and 3 got 429, whose cause was not traced |

With only the gateway upgraded, a new price got 503 `refused`.
