# Three ways in which the API behind nginx differed from the manual

**Found by** a model-run comparison of ops/nginx.conf with the manual.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| nginx's own errors had no `X-Request-Id`. | It was forgotten. | They echo a valid one, or make one. | Two in `BalancerRulesTest` |
| `Spent-Seconds` could have three terms, and the OpenAPI document allowed two. | The document was not changed when gateways began to take any number. | It allows any number. | `BalancerRulesTest.whatAnOuterBalancerHasSpentIsPassedOn` |
| A key such as `../../../../../x` could pay, but not be read or closed. | nginx decodes `%2F`, and refuses a path that climbs above the root before it reads a header. So no setting can help. | In a path, a quoted key may have `\/` for a slash. | `BalancerTest` |

**Cost.** The Java client escapes only keys with four or more `..` between slashes. A gateway of an earlier release answers 400 to that spelling.
