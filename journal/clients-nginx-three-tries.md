# nginx gave up after three dead gateways

**Found.** An independent tester stopped three of six gateways. The same 13 of 600 checkouts failed on every try, and 20 shoppers could neither read nor close a
key.

**Cause.** The hash gives each key a fixed order of gateways, none is ever skipped, and `proxy_next_upstream_tries 3` ended the search.

**Fix.** The limit on tries is gone. nginx tries each gateway once at most, within 30 s.

**Test.** `BalancerRulesTest.everyKeyFindsTheOneGatewayThatLives`, with 39 of 40 dead. Seen to fail on the old code.

**Cost.** A request may wait 500 ms for each dead host before it in its order. A gateway that is frozen, and not dead, still holds its keys until it wakes.
