# Goodput dips in a change of shape

**Found by** the scenario `resize`, which has never passed.

**How it showed.** Goodput falls to 44 to 89% for a second or two. Removing a stateless node can leave attempts `unknown`.

**Cause.** Cold nodes join a busy machine. The rest is not known.

**Still open.** No fix was tried with this test.

**Test.** [The script](../../harness/finds/load-K30-resize-dips/run) runs `resize`. It does not count attempts that are left `unknown`, only checkouts that never
finish.

**Runs.** One run on 8 cores, with a capacity of 104,041 a second from one search: the worst second had 72%, and every checkout finished. The control was not
run.
