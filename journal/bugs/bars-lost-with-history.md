# A checkout could escape a removal after a loss

**Found by** a model-run reading of the project's own caveats.

**How it showed.** A pricing node that could not reach the merchant's shard went on selling a removed product, once the shopper's shard had gone back to before its bar.

**Cause.** Bars are state of the shopper's shard, and were lost with it.

**Fix.** An acceptance bars all that was priced before it. It is later than every lost bar, because the group has first compared its history with all others.

**Tests.** `RestrictionsTest.norDoesOneOnAShardThatHasLostItsBars`.

**Cost.** Each pricing node reads its products again once.
