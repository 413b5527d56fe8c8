# A flood over many connections crowds out new tokens

**How it shows.** With one bad token waiting on each of 1,024 connections, a good token that is not cached gets 503 `overloaded`.

**Cause.** The checker's queue makes room at the cost of the longest line. When all lines hold one token, the newcomer loses. Nothing tells it from a forgery before its signature is checked.

**Still open.** No fix was tried; [the design](../sign-in.md#bounding-strangers-work) says why turns go by connection. `CheckerTest.aFloodOverManyConnectionsStillCrowdsOutANewToken` is expected to fail.
