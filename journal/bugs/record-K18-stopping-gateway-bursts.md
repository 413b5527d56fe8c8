# A gateway that lost its callers sent all its waiters at once

**Found by** the outside audit, and reproduced by a model-run outside test.

**How it showed.** A gateway that was stopped 2 s after a stall, with 1,600 requests waiting in it, brought 2.3 times the organic calls to the tiers behind it.

**Cause.** With no first attempt for 500 ms, the backlog took it that there was no traffic left to amplify. The traffic had only moved to the other gateways.

**Fix.** The gateways of a row already report their traffic to each other. If nothing comes here while another still reports, the waiters are refused and booked. They return to the gateways whose first attempts pay for them.

**Test.** `DesertedGatewayTest`: 2.30x before. It also requires that every booked waiter is served, and that waiters are not refused when all callers have stopped.

**Cost.** Those waiters get a late refusal, and one that does not retry loses its checkout.

**What failed.** Letting them leave at the deserted gateway's former share would pass the bound too: the others earn that share again from the callers who moved.
