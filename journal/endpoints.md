# Every endpoint, before and after the hot path was rebuilt

The rebuild was aimed at checkouts, and could have made rarer requests slower. `bench/endpoints/run 100000` on 12 cores, in clear text, with 32 callers who each wait for their answer.
Each cell is 0.3.0 / `84e0a6e`. **It is one run of each**, so small differences mean nothing. CPU is that of all six nodes.

| Request | Input | p50 ms | p99 ms | Requests/s | CPU us a request |
|---|---|--:|--:|--:|--:|
| account | 10 orders | 8.1 / 1.6 | 9.6 / 3.4 | 3,911 / 18,608 | 174 / 128 |
| orders, page of 10 | 10 orders | 8.2 / 2.2 | 13.1 / 4.0 | 3,887 / 13,811 | 249 / 167 |
| events, page of 10 | 10 orders | 8.2 / 2.2 | 13.0 / 4.3 | 3,875 / 13,726 | 247 / 165 |
| account | 100,000 orders | 8.1 / 1.5 | 10.1 / 3.5 | 3,922 / 19,353 | 211 / 115 |
| orders, page of 10 | 100,000 orders | 8.2 / 2.5 | 14.9 / 5.7 | 3,850 / 12,198 | 247 / 183 |
| events, page of 10 | 100,000 orders | 8.2 / 2.2 | 15.9 / 5.1 | 3,775 / 13,925 | 235 / 156 |
| orders, page of 500 | 100,000 orders | 32.6 / 17.5 | 41.2 / 21.3 | 1,130 / 1,811 | 1301 / 650 |
| events, page of 500 | 100,000 orders | 32.3 / 18.2 | 40.8 / 23.2 | 947 / 1,798 | 1311 / 643 |
| quote | 1 lines | 2.0 / 1.3 | 3.4 / 3.9 | 15,142 / 22,298 | 49 / 44 |
| checkout | 1 lines | 8.1 / 2.7 | 9.5 / 5.4 | 3,910 / 11,311 | 269 / 308 |
| cart | 1 lines | 8.1 / 1.6 | 9.4 / 4.1 | 3,917 / 18,383 | 224 / 117 |
| remove from cart | 1 lines | 8.2 / 2.5 | 10.3 / 5.6 | 3,904 / 12,014 | 416 / 408 |
| add to cart | 1 lines | 8.2 / 2.8 | 15.3 / 5.6 | 3,863 / 10,989 | 325 / 362 |
| quote | 100 lines | 4.8 / 3.3 | 7.8 / 6.8 | 6,539 / 9,191 | 202 / 205 |
| checkout | 100 lines | 8.7 / 4.3 | 16.9 / 7.8 | 3,201 / 7,210 | 408 / 356 |
| cart | 100 lines | 11.9 / 4.8 | 19.1 / 7.7 | 2,672 / 6,595 | 364 / 304 |
| remove from cart | 100 lines | 17.9 / 17.9 | 29.2 / 23.2 | 1,719 / 1,821 | 1739 / 2095 |
| add to cart | 100 lines | 8.1 / 2.6 | 15.7 / 5.9 | 3,819 / 11,479 | 245 / 270 |
| refund | the large merchant | 8.3 / 3.3 | 16.5 / 7.1 | 3,629 / 8,946 | 366 / 347 |
| replay | a checkout | 8.2 / 3.1 | 16.4 / 7.0 | 3,671 / 9,476 | 329 / 314 |
| look up key |  | 8.3 / 1.7 | 16.1 / 3.4 | 3,717 / 17,845 | 219 / 131 |
| close key |  | 8.2 / 2.8 | 15.1 / 5.3 | 3,797 / 10,856 | 260 / 273 |
| set price |  | 8.2 / 2.9 | 16.8 / 7.7 | 3,699 / 10,104 | 297 / 287 |
| top-up |  | 8.7 / 2.7 | 19.4 / 4.7 | 3,306 / 11,511 | 372 / 263 |

No median is slower. Most of the gain is that a node which is not busy no longer [pauses](batching.md) to gather a batch. The same change makes batches smaller, so CPU for a request at
this light load says little of its cost at capacity, and several writes take more of it.

Removing an absent line from a full cart is no faster, and is still the dearest request by far: the store takes 1,921 us where it took 1,538. TLS was not timed.

## With TLS

The same again on an 8-core virtual machine, one run of each. Each cell is 0.3.0 / a little after a192cc7f. Removals no longer write a tombstone for a row that is not there.

| Request | Input | p50 ms | p99 ms | CPU us | TLS: p50 ms | p99 ms | CPU us |
|---|---|--:|--:|--:|--:|--:|--:|
| account | 10 orders | 8.2 / 2.2 | 9.7 / 4.5 | 194 / 150 | 8.2 / 2.6 | 15.8 / 4.7 | 335 / 177 |
| orders, page of 10 | 10 orders | 8.2 / 3.1 | 16.1 / 6.2 | 263 / 216 | 8.1 / 3.2 | 10.2 / 6.3 | 240 / 224 |
| events, page of 10 | 10 orders | 8.3 / 3.3 | 16.0 / 6.9 | 267 / 230 | 8.2 / 3.2 | 11.7 / 6.2 | 223 / 227 |
| account | 100,000 orders | 8.2 / 2.5 | 9.8 / 5.1 | 173 / 166 | 8.1 / 2.0 | 9.6 / 3.9 | 209 / 137 |
| orders, page of 10 | 100,000 orders | 8.4 / 3.0 | 16.9 / 6.0 | 304 / 206 | 8.3 / 2.7 | 16.0 / 5.3 | 271 / 185 |
| events, page of 10 | 100,000 orders | 8.4 / 3.0 | 16.9 / 6.1 | 261 / 194 | 8.2 / 2.3 | 14.8 / 4.1 | 239 / 152 |
| orders, page of 500 | 100,000 orders | 34.5 / 19.7 | 41.9 / 25.0 | 1298 / 776 | 32.4 / 19.5 | 42.3 / 26.0 | 1255 / 795 |
| events, page of 500 | 100,000 orders | 31.9 / 19.1 | 53.5 / 48.6 | 1239 / 755 | 39.5 / 19.8 | 53.6 / 24.1 | 1336 / 758 |
| quote | 1 lines | 1.9 / 1.6 | 3.4 / 4.0 | 42 / 50 | 2.6 / 1.5 | 4.3 / 3.5 | 72 / 50 |
| checkout | 1 lines | 8.2 / 3.7 | 16.3 / 7.7 | 317 / 287 | 8.4 / 4.1 | 16.5 / 7.8 | 381 / 382 |
| cart | 1 lines | 8.2 / 2.2 | 9.7 / 4.7 | 239 / 128 | 8.1 / 2.6 | 11.1 / 5.6 | 255 / 173 |
| remove from cart | 1 lines | 8.2 / 6.3 | 11.7 / 10.5 | 432 / 560 | 8.1 / 5.5 | 10.2 / 9.7 | 506 / 603 |
| add to cart | 1 lines | 8.2 / 5.7 | 15.6 / 10.1 | 376 / 623 | 8.2 / 5.8 | 16.1 / 9.9 | 361 / 701 |
| quote | 100 lines | 4.2 / 3.5 | 7.5 / 8.4 | 176 / 145 | 5.0 / 4.3 | 8.4 / 17.3 | 222 / 169 |
| checkout | 100 lines | 9.2 / 5.4 | 17.7 / 10.3 | 434 / 493 | 9.2 / 5.9 | 18.0 / 10.7 | 422 / 507 |
| cart | 100 lines | 12.8 / 5.1 | 20.0 / 10.8 | 433 / 354 | 12.1 / 5.4 | 18.6 / 10.5 | 405 / 406 |
| remove from cart | 100 lines | 18.8 / 7.2 | 28.9 / 17.1 | 1694 / 847 | 17.8 / 7.8 | 38.0 / 15.4 | 1778 / 935 |
| add to cart | 100 lines | 8.2 / 4.2 | 15.8 / 9.2 | 279 / 376 | 8.2 / 3.6 | 10.2 / 7.3 | 265 / 327 |
| refund | the large merchant | 8.4 / 6.0 | 17.0 / 10.8 | 420 / 606 | 8.1 / 5.5 | 14.0 / 10.6 | 345 / 615 |
| replay | a checkout | 8.3 / 4.8 | 15.5 / 9.2 | 371 / 514 | 8.1 / 5.8 | 10.4 / 9.5 | 311 / 622 |
| look up key |  | 8.1 / 2.2 | 9.4 / 4.3 | 199 / 147 | 8.1 / 3.2 | 9.4 / 6.2 | 196 / 217 |
| close key |  | 8.2 / 3.6 | 16.1 / 8.2 | 330 / 329 | 8.2 / 4.9 | 13.0 / 8.1 | 286 / 533 |
| set price |  | 8.2 / 3.7 | 16.0 / 9.1 | 336 / 308 | 8.2 / 4.4 | 16.4 / 17.8 | 358 / 399 |
| top-up |  | 8.6 / 3.7 | 17.1 / 8.0 | 395 / 309 | 8.3 / 4.7 | 16.6 / 7.9 | 356 / 394 |

All 48 medians are quicker. Four tails are slower: three of quotes, by up to 9 ms, and with TLS that of setting a price. Small writes take up to twice the CPU at this light load, as their batches are smaller.
In an earlier pair in clear text, on a busy machine, adding to a short cart was slower at the median too: 10.2 ms against 9.8.

## After the flat store

`bench/endpoints/run 30000` in clear text, on five cores of a very busy machine. Each cell is bc56b39e / 41e0a65c. It is one run of each, and **runs there differ by up to a half.**

| Request | Input | p50 ms | p99 ms | CPU us a request |
|---|---|--:|--:|--:|
| account | 10 orders | 1.9 / 2.4 | 3.1 / 7.9 | 47 / 53 |
| orders, page of 10 | 10 orders | 3.4 / 4.2 | 5.8 / 8.6 | 158 / 147 |
| events, page of 10 | 10 orders | 2.9 / 3.8 | 4.9 / 8.4 | 111 / 118 |
| account | 30,000 orders | 1.9 / 2.5 | 2.9 / 5.2 | 48 / 52 |
| orders, page of 10 | 30,000 orders | 23.6 / 15.5 | 34.8 / 25.3 | 1,329 / 964 |
| events, page of 10 | 30,000 orders | 2.7 / 3.6 | 5.7 / 6.9 | 114 / 118 |
| orders, page of 500 | 30,000 orders | 42.0 / 33.4 | 1176.6 / 1087.5 | 7,190 / 5,603 |
| events, page of 500 | 30,000 orders | 12.9 / 26.9 | 1349.6 / 51.2 | 2,037 / 2,126 |
| quote | 1 lines | 1.4 / 1.6 | 2.4 / 3.2 | 23 / 23 |
| checkout | 1 lines | 2.5 / 3.3 | 6.6 / 7.5 | 135 / 113 |
| cart | 1 lines | 1.7 / 3.0 | 2.9 / 3.9 | 49 / 45 |
| remove from cart | 1 lines | 3.5 / 4.0 | 9.0 / 11.0 | 285 / 378 |
| add to cart | 1 lines | 3.2 / 3.6 | 10.7 / 11.4 | 188 / 339 |
| quote | 100 lines | 3.3 / 3.9 | 5.6 / 7.8 | 133 / 125 |
| checkout | 100 lines | 7.1 / 5.9 | 20.8 / 22.3 | 737 / 486 |
| cart | 100 lines | 4.1 / 4.0 | 12.2 / 6.9 | 158 / 141 |
| remove from cart | 100 lines | 10.6 / 6.0 | 24.0 / 13.4 | 548 / 486 |
| add to cart | 100 lines | 7.5 / 3.4 | 28.0 / 9.1 | 331 / 191 |
| refund | the large merchant | 7.7 / 8.2 | 15.3 / 17.2 | 423 / 720 |
| replay | a checkout | 6.5 / 3.3 | 18.5 / 10.0 | 194 / 168 |
| look up key |  | 3.0 / 2.7 | 8.6 / 8.4 | 63 / 67 |
| close key |  | 2.8 / 3.2 | 11.8 / 10.2 | 123 / 111 |
| set price |  | 4.7 / 5.8 | 14.7 / 13.6 | 156 / 352 |
| top-up |  | 8.0 / 8.0 | 68.2 / 14.7 | 341 / 393 |

**The aim that none be slower is not met:** 15 of the 24 medians are. Reading an account or a short cart took 0.5 to 1.3 ms longer here, and no less in an earlier run.
We suspect the store's wait for a throng, which 32 callers who all wait set off in vain. A patch for 1bc1dd05 spared them it.
It was not kept, since its one run showed nothing: even quotes, which it cannot touch, were 40% slower then.

A refund now waits for its credit. Before 18b05003, refunds of one order could wait for 38 s in this benchmark. Pages of 500 have a p99 of a second in both builds, for a reason that we did not look for.

## Two causes mended

**The wait for a throng was the cause.** Each round of 32 callers who all wait spent a further millisecond waiting for more. Now two rounds in a row whose wait brings nobody switch it off, but for one round in 32.
Rounds of over 128 requests still wait, since theirs come in bunches. It costs a group whose callers change from the one kind to the other up to 32 short rounds.

**A page of 10 orders read 110 events, and searched the history for the status of each.** The ledger looks 100 events ahead, in case few are orders. It now also says how many orders it wants, and the store stops there. An earlier store ignores that, and the page is the same.

`bench/endpoints/run 100000`, one build at a time on eight cores of a busy machine. Cells are the median in ms, and the CPU-µs of all nodes. The last build, a2d58951, had its data in memory, so its writes do not compare with the others'.

| Request | Input | bc56b39e | 9b535791 | a2d58951 |
|---|---|--:|--:|--:|
| account | 10 orders | 1.7; 39 | 2.7; 55 | 1.7; 45 |
| account | 100,000 orders | 1.6; 38 | 2.8; 54 | 1.5; 38 |
| orders, page of 10 | 10 orders | 2.4; 108 | 3.1; 91 | 2.4; 68 |
| orders, page of 10 | 100,000 orders | 16.9; 935 | 11.4; 721 | 3.9; 179 |
| events, page of 10 | 10 orders | 1.7; 48 | 3.1; 80 | 2.1; 59 |
| events, page of 10 | 100,000 orders | 2.2; 61 | 2.8; 77 | 2.9; 76 |
| orders, page of 500 | 100,000 orders | 21.2; 5,563 | 40.8; 3,887 | 41.9; 3,109 |
| events, page of 500 | 100,000 orders | 14.4; 1,461 | 20.6; 1,204 | 13.8; 1,600 |
| cart | 1 line | 1.5; 37 | 2.8; 41 | 7.8; 116 |
| look up key | | 1.9; 51 | 2.5; 60 | 3.3; 72 |
| order | 1 line | | 2.8; 65 | 1.4; 35 |
| products | page of 100 | | 5.5; 164 | 4.5; 219 |

Each is one run, and **one build's rows differ by up to three times between runs:** the 7.8 was 4.5 and 2.9 in two others. So we also ran the last two builds at the same time, twice, with both in memory. The machine was overloaded by then.

| Of 33 rows, a2d58951's median was | Rows |
|---|---|
| Lower in both runs | 15, among them accounts, events, keys' look-ups, replays and payouts. Checkouts of a limited product took 4.8 and 4.3 ms, against 13.2 and 11.6 |
| Higher in both | Checkouts of one line (5.5 and 3.5 ms, against 3.8 and 3.4), refunds (12.2 and 6.4, against 8.6 and 5.6), closes (3.3 and 3.6, against 3.0 and 2.8), pages of 100 products (8.5 and 10.7, against 7.8 and 5.3), offers of one line (2.1 and 1.1, against 1.5 and 1.0), and orders of 100 lines (5.8 and 3.8, against 5.3 and 3.6) |

**So it is not shown that none is slower than in 9b535791.** That takes a quiet machine. Pages of products are the likeliest real loss: the store took 167 to 319 µs for one in four runs, against 103 to 180 in three. We did not find why.
A refund stays slower than in bc56b39e, since it takes a second round to see its credit. We did not trace the p99 of a second that pages of 500 have in some runs of every build.
