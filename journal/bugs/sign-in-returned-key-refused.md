# A key that one fetch lacked got 401 for 30 s

**How it showed.** A model-run outside test's provider left a key out of one answer, as a stale cache would. Its tokens got 401 until the next regular fetch, though the key was listed again.

**Cause.** A withdrawn key counted as known, so its tokens asked for no fetch.

**Fix.** The list of withdrawn keys is deleted. Such a token waits for a fetch, like one with any unknown key.

**Test.** `SignInTest.aKeyThatOneFetchLackedWorksAsSoonAsItIsListedAgain`.
