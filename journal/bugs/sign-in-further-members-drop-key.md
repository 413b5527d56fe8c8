# A further member made a provider's key unusable, and a revocation did not

**Found by** a model-run review.

**How it showed.** Tokens got 401 if their key had a string as `exp` or `iat`, an odd `x5c`, or `"revoked": false`. The log did not say that a key was passed over. A key with `"revoked": {"revoked_at": 1}` was accepted.

**Cause.** Nimbus parses those members, and refuses the key if their form is not its own. The gateway used none of them.

**Fix.** Nimbus gets only the members that verifying needs. Any `revoked` but `false` rules the key out. The log gives the places of the keys that are passed over.

**Test.** `SignInTest.ofAKeysFurtherMembersOnlyARevocationCounts`, which failed before. No test reads the log line.
