# Callers of a gateway that was silent for good stayed down

**Found by** the drill that loses a site.

**How it showed.** With one of three gateways silent, goodput stayed at two thirds. On the real client, new callers lost 1,089 of 4,000 checkouts to a frozen gateway and 993 to a dead machine, with no sign of an end.

**Causes.**

1. *The client.* A call whose dial had timed out had sent nothing, yet returned as a retry, and had to ask for room. That rule guards against all callers returning together after a cut. But the spare is a sixth at most, and a third of all new callers draw the silent gateway for ever.
2. *The generator.* A device on shared connections drew a gateway for each call, even one that it had left. The real client remembers.
3. *The client, in HTTP/1.1.* The draw after two minutes moved as soon as TCP connected, which a frozen peer's kernel allows.

**Fixes.** `Bypass` tells one silent gateway from a fault of all that has ended: another opens promptly, and the first still does not when dialed afresh. Its traffic is then missing from the fleet, so the call stays a first attempt.
Only calls that began with the dial go so, since each is late by the same time and they form no bunch. While all gateways are silent it adds no dial. A generator's device keeps to the gateway that it moved to. A dial that would move the client sends the HTTP/2 preface, which draws a reply in either version.
New callers now lose nothing; [the manual](../../docs/client.md#connections) has the table.

**What the bound forbids.** A connected device sends before it can know. While a third of the calls go into the silence, 1.2 attempts for each call serve at most 2/3 + 1/5, or 87%.
So [the drill](../../harness/finds/load-silent-gateway-holds-devices/run), whose 100,000 devices are connected and call once in 333 s, cannot be at 90% after 8 s, and still fails. It is also below that limit, at about 76%, since gateways give less room than a fifth.
Its devices have the generator's default deadline of 2 s, where the client's is 30 s.

| Not built | Why |
|---|---|
| A PING before each call on an idle connection | In a brief freeze of all gateways, no call would be in their queues. All would need room, and many be lost that finish today. |
| Dialing a second gateway after 1 s of handshake | It doubles the handshakes just when they are slow. |
| Room for a silent peer's share | For calls that were sent, it passes the bound. |

**Wrong guess.** The generator's test first failed with the fix too. Its devices had deadlines of 2 s, and leave by their questions for room, a path that the fix had missed.

**Tests.** Four in `ConnectionsTest`, one in `IntentionTest`, `MovingTest`, and `LoadGeneratorTest.aDeviceThatHasLeftAFrozenGatewayBeginsNoCallThere`. [The script](../../harness/finds/clients-new-callers-lose-to-silent-gateway/run) failed before, and holds.

**Cost.** One more dial of the silent gateway, and 150 ms, for each new caller that drew it. In HTTP/1.1 a move takes two connections.
