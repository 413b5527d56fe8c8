# A roll call tells a dip from a cut

This was deleted once [requests were dated](dated-requests.md).

## Problem

A dip by two thirds and a cut of most callers bring the same requests at the same times. Gateways took both for a cut, and [held back the next surge](bugs/dip-starts-ceiling.md). Only the link can tell them apart.

## Options

| Option | Result |
|---|---|
| Delete the rule on falls | Not tried. Many light gateways would miss every short delay of the callers' link. |
| Excuse a fall without a gap | A cut of three callers in four reached 1.8x. |
| Excuse it once one quiet connection answers | 2.0x |
| **Probe a sample from before the fall, and require all to answer** | Kept. On real processes, 0 refusals after a dip, where there were 2,041. After the same cut, 2,052 of 5,600 were refused, as the bound demands. |

## The design

- Each loop draws one request from each of its last 32 spans of 100 ms (`Roll`). Requests are drawn, and not connections, so a cut of two thirds of the traffic escapes with a chance of 3^-32.
- Each gateway judges only its own callers (`Dip`). One that doubts goes on asking for the ceiling, which binds all. So the reports are unchanged, and a gateway of an earlier release simply doubts.
- One failed call ends the excuse for that fall. So does a gateway that is away, or a token that cannot be checked. A gateway that has just started or woken excuses nothing.
- A close is no answer, since a dying balancer closes its connections too. A connection that has answered once may close.
- Only the reply to an HTTP/2 PING is an answer. It comes from the caller itself, and shows that no requests are stuck ahead of it.

## Checks

800 HTTP/2 devices with a connection each sent one checkout a second to real processes, on busy cores. Ratios count the answers that they got, which a hiccup of the store can bunch.

| Three in four devices | 1120b0c4 | With the roll call |
|---|---|---|
| Rest for 4 s, and then all send twice as much | 2,265 got `retry_budget` | No refusal |
| Lose their packets for 4 s | Not run | 1.08x |
| Lose them for 1 s | 1.16x, 1.17x | 1.18x, 1.19x. A first run, whose windows held 800 calls and not 1,000, had 1.24x. |

Of 180 simulated drills with new seeds, two broke a promise, and both do so on 1120b0c4. Those drills have no roll call.

## Wrong guesses

- **That answers prove a dip.** All answer at the moment when a short cut ends, a tick before the traffic shows that it is back. The fall must now outlast the answers by three ticks.
- **That TCP's acknowledgement is an answer.** It let HTTP/1.1 and idle clients take part, and [let 4.2x through behind a TCP balancer](bugs/balancer-answers-roll-call.md). The figures under Options are from that version.
- That a flow under the ceiling cannot be excused. The first real run, on starved cores, still refused 1,855. We take it that a hiccup had left a ceiling, as in [this case](bugs/rests-add-to-an-earlier-pause.md), which was traced.

## Cost

A counter for each request, and up to 32 probes for each loop, four times a second, during a fall.
One device in the sample that is out of reach spoils the excuse: if 2% are, about half of a loop's roll calls fail (calculated). So does one that uses HTTP/1.1, has just changed its token, or does not read its idle connection. A proxy can answer in its callers' place if it adds no `X-Forwarded-For`, and keeps an HTTP/2 connection to a gateway for each of them.
