# After its callers pause, a healthy cluster refuses fresh keys

**Found by** a model-run outside test.

**How it showed.** 2,000 shoppers paused for 10 s and came back at twice their rate. 3,045 of 6,000 new checkouts got 429 `retry_budget`.

**Cause.** `SilenceWatch` tells a pause from a cut only for few callers, or by an HTTP/2 ping. So `SurgeHold` keeps the total at the old rate.

**Still open: no fix keeps the bound.** Put a pooling proxy between the same shoppers and the gateways, cut the shoppers from it for 10 s, and let the 3,000 checkouts that failed be sent again over the next 10 s.
The gateways then get the same bytes at the same times as in the script: idle, healthy connections, and then 600 unmarked requests a second with keys that they have never seen. There, half are retries, and
passing them is 2.0x. Whatever rule serves the script breaks `amplification` in that case. The 3,045 refusals are the 3,000 that may be retries, and the hold ends when they are counted.

TCP keep-alives were considered as a stand-in for HTTP/2's ping. They prove only the link to the proxy, and HTTP/1.1 is what proxies speak to the gateway, so they would give up the bound behind `ops/nginx.conf`. They were not built.

`harness/finds/core-pause-of-callers-refuses-fresh-keys/run` shows it.

**Since [the admission controller](../admission-core.md).** Fixed for callers who connect directly: `KeepAliveWatch` probes one resting connection, and the script refused 0 of 6,000. A connection with `X-Forwarded-For` or `Forwarded` is not probed, so behind a proxy the bound still wins. The first version failed the script, because the kernel counted its second from when keep-alive was turned on.
