# Behind nginx a resent checkout got its deadline afresh

**Found.** A model-run outside test hung a gateway and killed it 8 s later. Checkouts with a deadline of 2 s were then started at the other gateway, and charged.

**Cause.** nginx resent the same headers, and `Deadline-Ms` is a duration.

**Fix.** nginx says how long it has had the request in a new header, `Spent-Seconds`, and the gateway takes that off the deadline and the patience. Stock nginx
cannot subtract, and writes the headers once for all its tries. So its own tries end after 5 ms, and a later failure goes through `error_page` to another round
with new headers and a random gateway.

A first version only stopped resending after 30 s, which left the bug as it was. Not resending after a short time would lose every checkout that waits at a
dying gateway. A time of day would need clocks that agree.

**Test.** `BalancerRulesTest.aCopyThatIsSentLateIsTheSameRequestAndSaysHowLate` and `AttemptTest.takesOffTheTimeThatAProxyHasSpent`. Seen to fail on the old
code.

**Cost.** One more request header. A deadline can still slip by a round's 5 ms. If no host replies at all, nginx says so after 4.5 s. Gateways of 0.4.0 ignore
the header.
