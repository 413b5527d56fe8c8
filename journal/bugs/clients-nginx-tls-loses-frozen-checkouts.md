# With TLS, nginx gave up on frozen gateways

**Found by** a model-run outside test of the connectors.

**How it showed.** Both gateways were frozen for 9 s under 50 checkouts a second. 220 of those 450 ended `unknown` after at most 7.3 s of their 30 s. Without TLS, none did.

**Cause.** `proxy_connect_timeout`, which is brief for the sake of dead machines, covers the TLS handshake. That needs the gateway's process, so nginx took a frozen gateway for a dead machine, and used up its rounds.

**Fix.** With TLS, the rounds after the brief one go through a relay in the same nginx, `ops/nginx-relay.conf`. The relay makes the TCP connection with the old timeouts, and the round waits 32 s for the handshake through it. The gateway already counts that wait against the deadline. All 450 checkouts were then applied.

| Not chosen | Why |
|---|---|
| One more round of 10 s at the end | Tried first. nginx still gave up on 164 of 450, at about the thaw. Not traced. |
| A long connect timeout in the later rounds | Tried: it cures [the storm](clients-nginx-tls-handshake-storm.md) as well. But a dead machine would hold a request as long, and nobody would count the time that a SYN waits behind a cut, so a write could begin after its deadline. |
| The relay from the second round on | Not tried. The brief round spares short deadlines, and leads past one frozen gateway to one that is awake. |

**Test.** `BalancerTest.withTlsRequestsWaitOutAFreezeOnFewDialsPastADeadMachineAndKeepTheirDeadlines`. The outside test's script was rerun with the new set-up steps.

**Cost.** TLS needs nginx's stream module, a loopback port and a third list of addresses. A relayed request takes four connections. The relay cannot tell a frozen gateway from one that is awake, so a request that gets that far may wait 32 s at the wrong one, as any may without TLS.
