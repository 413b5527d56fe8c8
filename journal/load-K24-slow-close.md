# Closing a key takes over 15 s

**Found by** the runs at a million requests a second ([million](million.md)).

**How it showed.** In two overloaded runs, 5 and 30 keys took over 15 s to close.

**Cause.** Not known.

**Still open.** No fix was tried with this test.

**Test.** [The script](../harness/finds/load-K24-slow-close/run) stalls the ledger for 4 s at 130% of capacity, and reads the check of closes.

**Runs.** One run on 8 cores, with a capacity of 104,041 a second from one search: of 17,898 keys, one took 44.6 s to close. The generator stalled in that run,
which voided the check of recovery but not this one. The control was not run.
