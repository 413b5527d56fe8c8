# A store's resident memory crept up

**Found by** [a soak of one state machine](K16-run-contents.md).

**Cause.** It is no leak. glibc's allocator keeps memory that has been freed. With a heap of 32 MiB and new prices, `mallinfo2` gave, in MiB:

| Million writes | 2 | 8 | 11 | 14 | 23 |
|---|--:|--:|--:|--:|--:|
| In use | 23 | 23 | 25 | 23 | 24 |
| Free, and kept | 19 | 26 | 45 | 53 | 52 |
| Resident | 151 | 158 | 178 | 184 | 184 |

`jcmd PID System.trim_native_heap` then brought it back to 156. It rises in steps, probably with the largest merge so far; that was not shown, nor that the steps end.

**Fix.** Store nodes run with `-XX:TrimNativeHeapInterval=5000`.

**Tests.** A script ran the state machine without Raft or links, and took that flag from a real store node's command line. Its limit was unchanged: a rise of 8 MiB from the second million to the last. One run each, in MiB:

| Million writes | 2 | 4 | 6 | 8 | 10 | 12 | 14 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 158 | 159 | 159 | 168 | 173 | 173 | 173 |
| After | 140 | 138 | 140 | 136 | 152 | 145 | 144 |

Memory still rises between trims, as at 10 million, so the script failed if its last sample fell on such a peak. Its control was not run. `JvmCommandTest` checks the flag, and failed before.

**Cost.** A trim holds the allocator's locks. In a drill at 300 requests a second, on a busy machine, 36 trims took 2.4 ms at the median and 12 ms at most. It also splits huge pages. Neither was measured at capacity.

The script went with format 3's state machine. [A soak of format 4](store-memory-rises-in-a-soak.md) has later figures.
