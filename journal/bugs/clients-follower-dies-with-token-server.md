# Followers ended when their token function failed once

**Found by** a model-run outside test of the clients.

**How it showed.** A token server was away for 4 s, and `followEvents` and `followFeed` threw `no_token`.

**Cause.** Only silence, 429 and 5xx counted as passing.

**Fix.** With a token function, `no_token` and `expired_token` pass too. So do 408 and any answer that is not the API's, such as a portal's 200.

**Test.** `follow.test.ts`, with seven such failures.

**Cost.** A function that never renews its token keeps its follower waiting until the signal.
