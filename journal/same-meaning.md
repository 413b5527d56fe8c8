# A request means the same over both protocols

## The problem

`Idempotency-Key: order-7 ` was `order-7` over HTTP/1.1, whose decoder drops the white space around a value, and `order-7 ` over HTTP/2, where nothing did. A
shopper whose retry changed protocol paid twice, and closing `order-7%20` said `not_applied` after a payment. The cause was general: Netty checked
HTTP/1.1's syntax, and nobody checked HTTP/2's.

Now `Inbound` applies one grammar (`Syntax`) to both. `SameMeaningTest` sends 4,000 seeded, oddly spelled requests over each and compares status, problem code and
the attempt that reached the edge. By reading we had found padding, control characters in values and targets, names that are no tokens, two ways of
counting the header limit, and 431 for a long target. The test found one more: a value that began with a control character got different problem codes.

## Keys that 0.3.0 stored with their padding

| Option | A retry across the upgrade | A caller who always pads |
|---|---|---|
| Trim | Pays twice | Works |
| Refuse padding over HTTP/2, as RFC 9113, 8.2.1 asks | Safe | Stops working, over one protocol only |
| Rewrite stored keys | Safe, but `"order-7 "` in quotes is a legitimate key that looks the same on disk | Works |
| **Trim, unless the padded spelling is already settled** (`PaddedKey`) | Replays | Works, for one more look-up a write |

In a path no guess is safe. `order-7%20` may mean a key that was sent bare and trimmed, or one that was sent in quotes and is still in flight, which a look-up
would not find. Closing the wrong one says `not_applied` of a payment. So it gets 400, with both unambiguous spellings in the message.

## The MUSTs that bind a server

"Was broken" is 0.3.0's behaviour. `Http1RulesTest`, `BadRequestTest` and `TokenVerifierTest` hold the cases.

| RFC 7519 | Requirement | Verdict |
|---|---|---|
| 4 | Repeated claims: reject, or take the last | Held: the last |
| 4 | Ignore claims that are not understood | Held |
| 4.1.3 | Reject a token whose `aud` does not name us | **Was broken.** We are `tallowpay` |
| 4.1.4, 4.1.5 | Not at or after `exp`, not before `nbf`; both are numbers | Held |
| 7.2 | Base64url without added characters | **Was broken:** `=` passed |
| 7.2 | Header and claims are complete JSON objects in UTF-8 | **Was broken:** text after the object, and overlong UTF-8, passed |
| 7.2 | Only understood header parameters (`crit`); encrypted and nested tokens | Held: all are rejected |
| 7.3 | Compare strings exactly | Held |
| 8 | Implement HS256 and `none` | HS256 only, on purpose; 7.2 lets an application reject any algorithm |

| RFC 9110 | Requirement | Verdict |
|---|---|---|
| 4.2.1 | Reject an `http` URI without a host | **Was broken.** Now 404, as is any other scheme |
| 5.3 | Act only on the whole header section | Held |
| 5.4 | 4xx for fields that are too large | Held |
| 5.5 | Leave out the white space around a value; reject CR, LF and NUL in one | **Was broken** over HTTP/2 |
| 6.5 | Do not merge trailers into headers | Held: they are dropped |
| 6.6.1 | Send `Date` | Held |
| 7.4 | Reject `https` targets on a connection without TLS, unless from a trusted gateway | A port in clear text is taken to be behind one |
| 7.8 | Ignore `Upgrade` in HTTP/1.0 | **Was broken** |
| 7.8 | 100 before 101; `Upgrade` in a 101 | Held |
| 8.6 | No overflow in `Content-Length` | Held |
| 9.1, 9.3.2 | Support GET and HEAD; no content for HEAD | Held. `Allow` now names HEAD too |
| 10.1.1 | Answer `Expect: 100-continue` at once; ignore it in HTTP/1.0 | Held |
| 13.1.1, 13.1.2 | Do not perform a request whose `If-Match` or `If-None-Match` is false | **Was broken:** a conditional price change was made regardless. Now 412. We do not evaluate `*`, and fail it even where it would be true or call for 304 |
| 13.1.3 to 13.1.5, 14.2 | Ignore dates and ranges that a resource does not have | Held |
| 15.5.2, 15.5.6 | `WWW-Authenticate` with 401; `Allow` with 405 | Held |

| RFC 9112 | Requirement | Verdict |
|---|---|---|
| 2.2 | Parse octets; reject a bare CR, and white space before the first header | Held |
| 3 | 414 for a target that is too long | **Was broken:** 431 |
| 3.2 | 400 for no `Host`, two, or an invalid one | **Was broken** |
| 3.2.2 | Accept the absolute form | Held |
| 5.1 | 400 for white space before a colon | Held |
| 5.2 | Reject or unfold a folded line | Held: unfolded |
| 6.1, 6.3 | 400 and close for `Transfer-Encoding` in HTTP/1.0, beside `Content-Length`, or not ending in `chunked`; the same for an invalid length | Held, by Netty |
| 6.1 | (SHOULD) 501 for an unknown coding before `chunked` | Now 400 and close: a 5xx would invite retries |
| 7.1 | Decode chunks without overflow; ignore extensions | Held |
| 9.3, 9.6 | Read the whole body or close; nothing is served after `close`; answers in order | Held |

A major version other than 1 was served as HTTP/1.1, and now gets 400.

## A slow body is no queue

At 50 checkouts a second whose bodies followed their headers by 200 ms, an idle gateway refused 80%. It dated a request by its headers, and took the caller's
slowness for its own backlog. A request now has two dates: its deadline counts from its headers, and its wait from its last byte, or from the answer to the request
that was pipelined before it.
