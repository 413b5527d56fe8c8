# What the checker may excuse

**Problem.** The promises allow for time on the device's link, for a frozen gateway, and for a generator that lags. The first checker
granted these by the clock: anything near such a fault was excused. In one pass of the matrix it let off 104,149 late starts without looking at
one of them, and no refusal could be too slow while the clients' link was delayed or a gateway was starved.

## Time on the link

A start is late by its own attempt's fault only for as long as that attempt had not arrived. Who knows when that was?

| Option | Why it was or was not taken |
|---|---|
| Work it out from the fault: 200 ms, or until the end | Wrong for a drop, where TCP's backoff decides, and for a delay, where the congestion window adds round trips. Kept only for faults inflicted from outside. |
| The gateway's first sight of the request | Includes the wait in the gateway's socket, which is the very thing to be judged. Not built. |
| The acknowledgement, at the client | Includes the way back, and never comes if only that way is cut. Not built. |
| Capture packets in the namespace | Exact, but needs TCP reassembly. Not built. |
| **Ask the kernel about the gateway's end of the connection** | `sock_diag` gives the bytes that it has received in order, and those that its process has written. One lookup a connection a millisecond. |

Only time in which a write was *seen* to be under way counts, so a generator that looks late excuses less and never more. Answers are handed on in
the pieces in which the gateway wrote them, so each has its own time on the way back. Nodes now keep every late start, where they kept eight.

With two drops, a hold and a delay at 25,000 checkouts a second, 9,328 of 12.4 million starts were late, and each was covered by its own attempt's
time. These mistakes of the meter showed on the way:

- Drills reported 7,000 late starts as a drop healed, and 1,192 during a delay. The first guess was a connection that the meter had given up on after one
  failed lookup; it now keeps looking, but the starts came back. Attempts were matched to writes by their time alone, and a busy generator writes to
  several connections in one millisecond, of which one may be seconds behind. They are now matched by port too.
- Requests that waited for a handshake as a delay ended were charged to the gateway: p99 152 ms, of which the gateway's part was about 24.

## Several faults

Read to the letter, a fault that is followed within 10 s by another never recovers, however well the system does. The first rule restarted the clock
at the later fault's end, and so timed only the last of a series: a fault could take 14 s, be interrupted, and take 14 s more. Now each is timed from
its own end, and its clock only stops while another is in force. If goodput was back and the next fault cut the 10 s short, they must be seen after
that one. What this cannot see is a relapse that the next fault happened to hide. The stopping of the clock was [later removed](verdicts.md#recovery-beside-a-later-fault).

## Which refusals count

They were counted by when they arrived, in half seconds. With recovery in 0.1 s, a refusal that took 1.9 s arrived after the period and was not counted:
the slower, the safer. Now any attempt that was under way in the period counts. That takes a second pass over the history, as the period's end is known
only after the first; the same pass divides the slow ones by cause.

## A generator that stalls

After a stall it sends what it owed in a bunch, and reads answers late. That can look like amplification, slow refusals or a dip in goodput.
Voiding every run with a stall would hide real breaches on a busy machine. So each event loop records its stalls, each check is made again with exactly
that time taken out, and the run is void only if nothing is left. A void run still does not pass. Whatever the bunch itself provokes in the cluster stays
a breach, since the record cannot say what would have happened without it.
