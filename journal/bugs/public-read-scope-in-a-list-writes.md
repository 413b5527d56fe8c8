# A token whose scope was the list `["read"]` issued money

**Found by** a model-run outside test of other systems' public bug reports.

**How it showed.** An operator's token with `"scope": ["read"]` got 201 for a top-up, whether a provider or the cluster had signed it. So did `"scp": "read"` and `"scope": "openid read"`.

**Cause.** Two readers of tokens each compared `scope` with one string, and gave full rights for anything else. A restriction that was not understood was dropped in silence.

**Fix.** `Scopes` has the one rule for both. Either claim, as words or as a list, makes a token read-only if it has `read` and lacks `write`. If a token has both claims, the stricter counts. Any other type gets 401.

**Test.** `TokenVerifierTest`, whose row for the list had the bug as its expected value, and `SignInTest.aScopeOfReadStopsWritesHoweverItIsWritten`.

**Cost.** A break: a token with `openid read` that used to write now needs `write` too. A token without either claim costs nothing more.
