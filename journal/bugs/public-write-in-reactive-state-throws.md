# A write behind a proxy object threw

**Found by** a model-run outside test of bugs that other projects have reported.

**How it showed.** `TypeError: Cannot read private member`, for a client or a write that was kept as Vue keeps its state.

**Cause.** A method that is called through a `Proxy` gets the proxy as `this`, which has no private members.

**Fix.** The three public classes bind their members to the instance.

**Test.** `writes.test.ts`, with a plain `Proxy`.

**Cost.** A few bound functions for each call.

**What failed.** Freezing the object, or giving it a type tag, satisfies only Vue's rule.
