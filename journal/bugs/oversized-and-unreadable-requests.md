# Three gaps in how bad requests are answered and described

**Found by** model-run outside tests, as leads that they had no time for.

| How it showed | Cause | Fix | Test, seen to fail before |
|---|---|---|---|
| 40 KB of headers over HTTP/2 ended the connection, with no 431, and with it the answers to other requests. | A header block over 32 KiB is not decoded, and that was an error of the connection. | Its stream gets the 431. The header table is out of step by then, so no more requests are read: whole requests are answered, unfinished ones get 408, and the connection closes. | `Http2RulesTest.aHeaderBlockTooLargeToDecodeIsRefusedLikeAnyOther` |
| Closing the key `../../../x` behind ops/nginx.conf gave a page of HTML, with no `Outcome`. | nginx decodes `%2F` and rejects a path that climbs above the root. Its own 413, 414 and 431 were HTML too. | They are problem documents with the API's codes, and `Outcome: refused`. | `BalancerRulesTest.whatNginxItselfRefusesIsAProblemDocument`; 413 is not tested |
| The OpenAPI document lacked `Spent-Seconds`. | It was forgotten when the header was added. | Every operation that takes a deadline lists it. | `DocumentedHeadersTest` |

**What remains.** Such a key still cannot be read or closed through nginx, which rejects the request line before it has read the token. It can be sent again, or closed at a gateway's own address.

**Cost.** None.
