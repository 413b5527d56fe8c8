# The demo with deadlines of 2 s

**Found by** a [review of the tests](tests-made-strict.md): the demo's shoppers were given 21 s when the client's default changed, and its old form was no longer run.

**Test.** [The script](../../harness/finds/load-demo-with-short-deadlines/run) runs it with 2 s, and requires the five promises as the demo does.

**Runs.** Two, on four cores that were shared with much other load. `recovery` broke in both and `refusal_final` in one. But 51 and 14% of the checkouts were refused before the fault, so that says little. It stays open until it has held on a quiet machine.
