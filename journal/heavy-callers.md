# A crowd gives way first

## The problem

In `flash-crowd` one merchant brings twice the capacity. On 0.3.0 the other shoppers finished 62% of their requests but 90% of their checkouts (8 cores, one run), so it was mostly their
quotes that suffered. Fairness was judged within each flow. The crowd's checkouts held a queue at the payments' target, which is above that of quotes, so the quotes' limit fell to its floor for everybody.

## Options

| Option | |
|---|---|
| Let light callers fill five limits beside a hog (0.3.0) | Five times the floor is ten calls. And it applied only while the hog got a quarter of that flow's calls. |
| Call a merchant heavy by its share of arrivals | Reasoned. In an even overload the largest honest merchant would get nothing. |
| **A second, stricter limit for what a caller holds beyond a sixteenth** | Kept. Its target is 0.4 of the flow's, and so under every flow's own. It replaced two rate meters and a special case. |

## The gateway's own queue

That is not enough when the gateway is the bottleneck. No limit sees the wait in its own sockets, which grows until requests are refused unread, whoever sent them. The outside audit's
bystanders were 58 to 62% good beside a hog on a gateway with one core. While that wait stands over 15 ms, heavy callers now get only their sixteenth.
We did not feed it into the light callers' limit: a gateway that is full of refusals alone would then shed everything.

## What was and was not shown

With the cluster on two machines and the load on a third, at 125,000 requests a second, the others finished 95.1% before this last change and 99.9% after it. That is weak evidence: those runs
were 45 minutes apart, the store had become cheaper, and the cluster now carried nearly all of the crowd. On one 8-core machine the generator cannot offer the crowd on time, and the runs are void.
`flash-crowd` has not passed as a whole.

A refusal that knows its merchant costs 3.2 µs of HTTP work against 4.4 for serving, since the body must be parsed. Only a crowd that can be recognised by its headers could be refused much more cheaply.

## The end of a queue

A queue must shrink once its path is open. Beside a lasting crowd that limit came to bind some 15 s after a stall, and then refused whoever came next: up to a third of the bystanders, in 4 simulated seeds of 7.
A heavy caller now stops half a second's traffic short of the limit, and no bystander was refused in any of them.

## The crowd took the slots too

We sorted every lost request of `flash-crowd` by caller, merchant and last answer. All runs had two gateways and one shard, on four cores with the generator, and each ran once.
On bc56b39e the bystanders at other merchants lost their checkouts in one way only: a hiccup of the full machine refused them as `stalled` or `overloaded`, and the crowd had filled the book, so they got no slot.

A crowd whose `unfair` refusals have overflowed the book now takes no slot for a second, whatever it is refused for. `Crowds` decides that, since a closed route refuses before the body names a merchant.
It costs the crowd the last few seconds of slots, which it could have used after its own end.

| Build; 100% | Offered/s | Others' checkouts | Those at other merchants |
|---|--:|--:|--:|
| bc56b39e; 20,000 | 50,000 | 98.3% | 98.9% |
| bc56b39e; 30,000 | 75,000 | 94.0% | 98.5% |
| c58ca991; 30,000 | 75,000 | 94.3% | 98.5% |
| 9894cb13; 20,000, while the machine served a quarter less than in the first row | 50,000 | 96.1% | 98.5% |

**That is no measured gain, and 99% is missed.** The loss has moved. In the third run, three in four of the refused bystanders were given a slot, where none had been. But over a hundred of some 450 were refused `retry_budget` on their return.
We take it that on a full machine, overdue calls and late reads use up the spare. The book also filled again twice. A likely reason is that verdicts on requests over 150 ms old do not renew the second.

The next thing to try is to let a first attempt that is shed as `unfair` give its send to a booked retry. It is organic and reaches no tier, so the bound has room for that.
The hot merchant's usual shoppers, who are 5.7% of the others, would still be refused with its crowd.
