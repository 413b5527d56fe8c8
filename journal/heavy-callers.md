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
