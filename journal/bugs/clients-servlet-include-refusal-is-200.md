# A refusal inside an include became 200 with a cut page

**Found by** a model-run outside test.

**How it showed.** With the filter mapped to `INCLUDE` too, a page whose included part lost a call was answered 200 with only its end.

**Cause.** The filter refused at the include's dispatch. There the container ignores the status but empties the buffer, and the outer handler goes on.

**Fix.** Only the outermost dispatch refuses, and never an include.

**Test.** `GuardFilterTest.everyOtherWayToSayBusyIsBooked` with `/refused-in-include`, which failed before. The script holds, also with Jetty.

**Cost.** None.
