# nginx gave up after three dead gateways

**Found.** A model-run outside test stopped three of six gateways. The same 13 of 600 checkouts failed on every try, and 20 shoppers could neither read nor close a
key.

**Cause.** The hash gives each key a fixed order of gateways, none is ever skipped, and `proxy_next_upstream_tries 3` ended the search.

**Fix.** The limit on tries is gone. nginx walks on through closed ports for 5 ms, and then starts again at a random gateway, up to eight times
([clients-nginx-restarts-deadline](clients-nginx-restarts-deadline.md)). So no key is tied to an order that fails.

**Test.** `BalancerRulesTest.everyKeyFindsTheOneGatewayThatLives`, with 39 of 40 dead. Seen to fail on the old code.

**Cost.** A request may wait 500 ms for each silent host that it draws. A gateway that is frozen, and not dead, still holds its keys until it wakes.
