# `java.net.http` failed now and then on a long first answer

**Found by** `UpgradeTest.theRestFollowsOnceItHas`, on busy cores.

**How it showed.** "Frame type(32) length(2886176) exceeds MAX_FRAME_SIZE": the client took a piece of the body for a frame's header. So ended 199 of 4,863 fetches of `/openapi.json` over `Upgrade: h2c`, by six threads on busy cores.

**Cause.** The client loses bytes while it switches. A plain socket that replayed well-formed frames left it waiting in 30 of 668 fetches. By its source (JDK 25), it reads into buffers of 16 KiB and queues them one by one, while another thread may already take over the queue for HTTP/2. The gateway sent 16,606 bytes before the caller had switched, which is two buffers.

**Fix.** Until the caller's first `SETTINGS`, the gateway sends 12 KiB of body and not 16, so that all fits one buffer. All of 10,904 fetches then passed.

**Test.** `UpgradeTest.littleFollowsThe101UntilTheCallerHasSwitched` now allows 16 KiB in all, and not 32.

**Cost.** One round trip, if the first answer on an upgraded connection is between 12 and 16 KiB.
