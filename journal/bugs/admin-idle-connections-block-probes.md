# Idle connections at an admin port blocked `/livez`

**Found by** a model-run review.

**How it showed.** With 300 connections open and silent, a probe's connection was closed unanswered. A supervisor takes that for a dead node.

**Cause.** At its limit of 256, the port closed the newcomer.

**Fix.** It closes the oldest connection.

**Test.** `AdminPortTest`, which failed before.

**Cost.** A slow scrape is cut once 256 younger connections are open.
