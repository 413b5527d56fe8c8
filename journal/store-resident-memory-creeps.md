# A store's resident memory creeps up

**Found by** [a soak of one state machine](K16-run-contents.md).

**Cause.** It is no leak. glibc's allocator keeps memory that has been freed. With a heap of 32 MiB and new prices, `mallinfo2` gave, in MiB:

| Million writes | 2 | 8 | 11 | 14 | 23 |
|---|--:|--:|--:|--:|--:|
| In use | 23 | 23 | 25 | 23 | 24 |
| Free, and kept | 19 | 26 | 45 | 53 | 52 |
| Resident | 151 | 158 | 178 | 184 | 184 |

`jcmd PID System.trim_native_heap` then brought it back to 156. It rises in steps, probably with the largest merge so far; that was not shown, nor that the steps end.

**Still open.** `-XX:TrimNativeHeapInterval` in the store's JVM flags is the likely fix. A trim holds the allocator's locks and splits huge pages, and what that costs under load was not measured.

**Test.** [The script](../harness/finds/store-resident-memory-creeps/run) runs the state machine without Raft or links. Its one run rose from 163 to 179 MiB, just short of its first limit, a tenth of all that is resident. Most of that is the JVM itself, so the limit is now a quarter of the heap. It was not run again, nor was its control.
