# The filter changed what plain servlets do

**Found by** a model-run outside test. No fault was needed.

| How it showed | Cause | Fix |
|---|---|---|
| After a forward in Tomcat, `startAsync().dispatch()` went to the forward's target. | The filter passed its own request, which held the forward's path. | In a forward it passes one around the container's original. |
| A long poll never found its context in a set, and leaked it. | Listeners got the container's context, and the handler a wrapper. | Both get the one wrapper. |
| In Jetty, `printf` ignored the response's locale. | The filter's writer did the formatting. | The container's does. |

**Test.** `GuardFilterTest.whatTheContainerDoesIsUnchanged`, whose three cases failed before. The script holds, also with Jetty.

**The first fix** formatted twice, once to learn the length. A model-run outside test showed that an argument with state then printed `row 2` for `row 1`
(`harness/finds/clients-servlet-answered-call-counts-as-lost/run --printf`). Now the text is formatted once and counts as long. `GuardFilterTest.printfReadsEachArgumentOnce` failed before.

**Cost.** A 429, 503 or 504 that is written with `printf` gets its hint early, and has it taken back if the application changes its mind.
