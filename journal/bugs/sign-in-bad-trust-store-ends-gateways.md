# An unreadable trust store ended every gateway

Found by a model-run outside test of sign-in. With a wrong `trustStorePassword` in `jvm_flags`, the cluster ran well until `apply` added an issuer. Then all gateways exited.

**Cause.** The JDK's `HttpClient` builder throws `UncheckedIOException` if the default TLS context fails. `KeySet.fetch` caught only checked exceptions, and a thread that dies ends its node.

**Fix.** It counts as a failed fetch: the cause is logged, and only that provider's tokens get 503.

**Test.** `ProviderSignInTest.aTrustStoreThatCannotBeReadCostsOnlyTheProvidersTokens`.
