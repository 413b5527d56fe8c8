# The Java client stays with a gateway that is cut off from the pricing tier

**Found by** an independent tester. Open.

**How it shows.** One of two gateways loses its links to the pricing node, and its `/readyz` stays 200. In two runs, 9 and 7 of 16 clients failed all their calls for over 20 s. With that gateway killed instead, none did.

**Cause.** A client leaves a gateway that is silent or closed, and otherwise draws again only every 2 minutes. This one answers. Neither it nor the client can tell its cut from a stall of the whole tier.

**Considered, and not built.**

- Failing `/readyz` would empty a balancer's pool when the whole tier stalls. A gateway would have to know that others are served.
- Moving after a refusal would take a ticket away from the gateway that booked it. Moving only new calls would shift load between gateways in every stall. Either needs the drills of the 1.2x bound first.

**Test.** [The script](../harness/finds/clients-stay-with-cut-off-gateway/run).
