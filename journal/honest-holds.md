# Holds and honest traffic

## The problem

A hold keeps traffic near its usual rate after a silence. If that rate is too low, the hold refuses honest callers for up to 20 s, and every window is well under the bound, so only recovery shows it.
`NetworkFaultsTest` once took 15.4 s to recover.

| How the rate came to be wrong | Cure |
|---|---|
| Each gateway added its neighbours' reports to its own rate, and a second silence left its own out | The row's total is measured as one rate, which failing over does not change |
| A pause between two kinds of work kept the first one's rate for 20 s | Two seconds of more marked first attempts end a hold |
| A hiccup during a climb used the median of seconds ago | The rate is the higher of the median and the last two seconds |
| A gateway that was behind did not count what it refused unread, and took it for missing | It counts them |

That run's record was not kept, so we do not know which of these it met. Afterwards its scenario recovered within 0.5 s on each of 18 seeds, on two builds.

## Growth or backlog

Under a 10 s delay TCP delivered 5% over the usual rate for seconds. That passed for growth, the hold ended, and the bunch at the delay's end reached pricing at 1.204. While the link may be slow, growth must now be 30%.
A hold at 1.17 still serves nine in ten of a smaller rise.

## A batch on an idle cluster

The audit read 309,000 accounts after a pause of 2 s. The hold refused half, and their resends passed at four a second without end, because each refusal renewed the memory of the request and nothing funded retries.

| Option | Result |
|---|---|
| Let retries use a sixth of the flow's last known rate | Not built. With no organic requests it breaks the bound outright, at any rate. |
| Never renew the memory | Not built. In an outage of over 90 s, a crowd that keeps retrying would pass as new. |
| **Do not renew it while the flow has no first attempts** | 5,000 refused keys are all through within 125 s, where they needed 20 minutes. |
