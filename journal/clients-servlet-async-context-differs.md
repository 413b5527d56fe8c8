# The filter changed what plain servlets do

**Found by** an independent tester. No fault was needed.

| How it showed | Cause | Fix |
|---|---|---|
| After a forward in Tomcat, `startAsync().dispatch()` went to the forward's target. | The filter passed its own request, which held the forward's path. | In a forward it passes one around the container's original. |
| A long poll never found its context in a set, and leaked it. | Listeners got the container's context, and the handler a wrapper. | Both get the one wrapper. |
| In Jetty, `printf` ignored the response's locale. | The filter's writer did the formatting. | The container's does. |

**Test.** `GuardFilterTest.whatTheContainerDoesIsUnchanged`, whose three cases failed before. The script holds, also with Jetty.

**Cost.** `printf` without a locale formats twice, once to learn the length.
