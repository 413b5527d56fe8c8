# Streaming gRPC methods pass the bound after a freeze

**Found by** a model-run outside test of the adapters. It is open.

**How it showed.** A chain made 200 short server streams a second, and its last service was frozen for 4 s. On waking, that service started 1.81 times the organic calls of a window, in three runs. With a unary method it was 1.14 and 1.08. Every call was answered rightly.

**Cause.** A stream [gives its place back as it opens](../library-adapters.md#streams), so its route never stalls, and nothing is refused.

**Tried.** With streams counted like unary calls, the same run reached 1.19x. But quiet subscriptions to a healthy service were then refused, and `quietStreamsAreNeitherAStallNorALoad` failed. That is worse.

**Why it is hard.** A grpc-java stub sends no headers before its first message, so a quiet stream and a frozen peer look the same, and an interceptor cannot ping.
A guarded server could send headers at once, but gRPC never retries a call that has had them, and a handler could no longer send its own.

**Test.** `GrpcGuardTest.streamsStillPileUpAtAPeerThatAnswersNothing` is expected to fail.
