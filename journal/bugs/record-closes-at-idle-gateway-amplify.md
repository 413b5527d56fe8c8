# Retried closes at an idle gateway pass the bound

**Found by** a model-run outside test.

**How it showed.** While one gateway carried 1,000 checkouts a second, a job at another closed 2,000 keys through a stall. The ledger got 2.3 to 2.4x; under 0.4.0, 2.6x.

**Cause.** A gateway without first attempts lets every urgent close through, whatever the others carry.

**At first nothing was built.** That gateway earns no spare, and the busy one's is promised to its book. The 2% that fit beside it would close these keys in 100 s, which only breaks `refusal_final` instead.
Keeping both takes a spare that gateways share for each flow, and that the busy one gives up to the closes.
The [account of light traffic](record-closes-starve-in-light-traffic.md) does not reach this rate, and leaves a gateway without first attempts as it was.

**Since [the admission controller](../admission-core.md).** The bound holds: a flow is idle only if it is so at every gateway. Such closes borrow what the others leave. While the others cleared a backlog they left nothing, and the closes waited for its end.

**Fixed.** Queues now leave up to half of the spare to closes that any gateway has had to refuse. 200 keys close within 15 s (`DesertedGatewayTest`).
