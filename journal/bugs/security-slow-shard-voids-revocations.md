# A shard with slow clocks answered 201 to revocations that ended nothing

**Found by** a model-run check of [warrants](../warrants.md), which had brought it in.

**How it showed.** Two of a shard's three replicas were 10 minutes behind. Tokens that its operators revoked went on paying, and its own once-revoked callers got 401 for every new token.

**Cause.** That shard's clock alone dated revocations, and said which tokens were ahead. The logged time, which was used before, had been pulled forward by the other shards.

**Fix.** [No one clock decides](../clocks.md) either.

**Test.** `WrongClocksTest.aRevocationEndsJustTheEarlierTokensWhileAClockIsWrong`. The first tests had tried revocations only after the clocks were right again.
