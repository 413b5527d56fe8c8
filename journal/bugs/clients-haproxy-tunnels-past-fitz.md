# Behind HAProxy, the JDK's client stayed with a frozen gateway

**Found by** a model-run outside test of the clients.

**How it showed.** A third of all checkouts timed out for as long as one gateway of three was frozen, although HAProxy had marked it down.

**Cause.** The client's first request asks for HTTP/2 with `Upgrade`. The gateway agreed, and HAProxy then tunnelled that connection.

**Fix.** The shipped file removes those headers. For other balancers, a gateway ignores `Upgrade` beside `X-Forwarded-For` or `Forwarded`.

**Tests.** `HaproxyRulesTest.noCallerGetsATunnelToOneGateway`, `UpgradeTest.aRequestThatCameThroughABalancerStaysInHttp1`.
