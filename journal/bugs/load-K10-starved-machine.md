# A full machine stays knocked over

**Found by** the drills ([full-size](../full-size.md), [thousand](../thousand.md)).

**How it showed.** Recovery took 31 s after a trigger of 1.5 s, and `starved-machine` failed.

**Cause.** Not known.

**Still open.** No fix was tried with this test.

**Test.** [The script](../../harness/finds/load-K10-starved-machine/run) runs `starved-machine`, and reads its goals for recovery and for good answers afterwards.

**Runs.** **It did not show** in one run on 8 cores, with a capacity of 104,041 a second from one search: back in 0.1 s, and every answer from 10 s on was good.
The control was not run.

Nor did it show on 5 cores of a busy machine, at a set rate of 30,600 a second: back in 0.1 s.
