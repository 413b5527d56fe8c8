# Two ways in which a stall still gave a 500 with no hint

**Found by** reading the fixes for [Spring's read timeout](api-spring-read-timeout-gives-500.md) and [Jersey](api-jersey-refusal-becomes-500.md).

| Case | Calls with a bare 500 | Cause, from the code |
|---|--:|---|
| Spring's read timeout falls within a body | 20 of 20 | Spring closes the stream, which looks like a reader that has had enough. |
| A Jersey resource is asynchronous, or reached by a forward | 100 of 100 each | Jersey sends the 500 before the filter can see the exception, and there it cannot be held back. |

Both are fixed: see [Spring](api-spring-timeout-in-body-gives-500.md) and [Jersey](api-jersey-async-refusal-becomes-500.md).
