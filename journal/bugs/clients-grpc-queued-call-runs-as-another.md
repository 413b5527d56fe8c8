# The gRPC guard ran a queued call as another user

**Found by** a model-run outside test, before any release had the cause.

**How it showed.** An interceptor started Bob's call where Alice's ended, and Bob's handler read Alice as its user.

**Cause.** The guard attached a fork of the starting context, with its values, around every later event.

**Fix.** The fork lasts only while the call starts. [The whole account](adapters-three-leads.md#the-fork-ran-a-queued-call-as-another-user) has the rest.

**Test.** The script, and `QueuedCallTest`.
