# A slow token passed for a late connection

**Found.** A model-run outside test let a token renewal take 3 s. Half the calls that waited for it took up to 26 s more, and some were lost.

**Cause.** The attempt's clock started before the token was asked for. So the request was called off as late, and came back as a retry that had to ask for room.

**Fix.** The clock starts when the token is there. If the patience has ended by then, nothing is sent.

**Test.** `WhatLeftTest.aWaitForTheTokenIsNoLateConnectionButUsesUpPatience`. Seen to fail on the old code.

**Cost.** None. A supplier that never returns still holds its call.
