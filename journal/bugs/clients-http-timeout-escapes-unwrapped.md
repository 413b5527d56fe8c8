# A timeout just as the answer came escaped the guard

**Found by** a model-run outside test of the clients and adapters.

**How it showed.** About one in a thousand such calls threw the JDK's exception, and not an `UnansweredException`.

**Cause.** A body that had ended without breaking off counted as given up by its reader, even if it had ended whole. So the guard took the failure for the application's own.

**Fix.** A reader that took the whole body without failing is not blamed.

**Test.** `TimedBodyTest`, which failed before.

**Cost.** None.
