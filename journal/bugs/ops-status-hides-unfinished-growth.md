# `status` showed no change under way after a growth was interrupted

**Found by** a model-run outside test.

**How it showed.** `apply` was killed at its first move of slots. The last group then held none for good, and `status` said nothing.

**Cause.** `status` looked at the nodes in the map, and not at its slots.

**Fix.** It asks the same `Plan` as `apply` whether a move is left.

**Test.** `GrowthTest.aGatewayLearnsOfAMoveThatNoCommandSawEnd` now reads `status`, and failed before. So does the script.

**Cost.** None.
