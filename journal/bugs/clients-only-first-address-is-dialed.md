# The Java client dialed only a name's first address

**Found by** a model-run outside test of the clients and adapters.

**How it showed.** With that address down and another up, 20 of 20 checkouts failed.

**Cause.** `InetAddress.getByName`.

**Fix.** A dial that is refused goes on to the next address at once. After any other failure, the next dial begins there.

**Test.** `SeveralAddressesTest`, which failed before.

**Cost.** None.
