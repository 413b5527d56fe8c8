# A stand-in answered before nginx had asked

**Found by** CI, which failed once in `BalancerRulesTest.anIdleConnectionToAGatewayIsSoonClosed` after three runs had passed.

**How it showed.** The test read no bytes from the connection that nginx had made to its stand-in gateway.

**Cause.** The test was wrong. Its stand-in wrote the answer as soon as it had accepted. If nginx lost the CPU just after `connect`, it found the answer first,
passed it on, and never sent the request. With each `connect` of nginx delayed by 20 ms (`strace -e inject=connect:delay_exit=20000`), the test failed in the same words.

**Fix.** The stand-in reads the request's head, checks its first line, and then answers. It passes under that delay. With `keepalive_timeout 60s` it still fails, as it should.

**Also seen.** Under the same delay `everyKeyFindsTheOneGatewayThatLives` fails: 39 dead gateways at 20 ms each outlast the last round's 550 ms.
Without the delay that round takes a few milliseconds, so that test was left as it is.
