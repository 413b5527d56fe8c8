# Some valid shoppers could not be topped up

**Found by** a model-run outside test, without a script.

**How it showed.** A shopper whose id starts with `shopper:`, `merchant:` or `operator:` can hold a token and pay, but a top-up for it got 400.

**Cause.** A guard against an operator who writes a token's subject in place of an id. It made the rule for ids differ between tokens and bodies.

**Fix.** The guard is gone, and an id has one rule everywhere.

**Test.** `AttemptTest.anyShopperWhoCanHoldATokenCanBeToppedUp`, which failed before. It replaces the case of `BadRequestTest` that required the refusal.

**Cost.** An operator who writes `shopper:ann` for `ann` now credits another account, as with any other mistyped id.

**What failed.** Reading `shopper:ann` as `ann` was rejected: it would send the money of the shopper whose id is `shopper:ann` to somebody else.
