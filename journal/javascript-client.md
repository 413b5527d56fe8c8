# The JavaScript client

**The problem.** Most shoppers are in a browser, and the manual gave them one `fetch`. It kept no key over a reload, obeyed no ticket, and left the folding of outcomes to each shop.

| Decision | Chosen | The other option, and why not |
|---|---|---|
| Types | Generated from `openapi.json` at each build. A test maps every operation to a method, so a new one fails to compile. | A committed copy with a check for staleness. It would make every edit of the description need Node. |
| Money | `number`, but `bigint` for `balance` and `held`. Any other integer over 2^53 makes the answer unreadable. | `bigint` throughout. Amounts are at most 10^12, and `JSON.stringify` refuses a `bigint`. Node 20's `JSON.parse` cannot show a number's digits, so those two members are quoted before parsing. |
| Silence | A return spread over 75 s, as for the Java client behind a proxy. | Asking for room, which is an HTTP/2 setting that `fetch` cannot send. With 30 s of patience, about three in five calls that meet a silence give up. An HTTP form of the question would mend that, and has not been tried. |
| Aborting | A result with the code `aborted`. | Throwing, as `fetch` does. That would lose whether the write is in doubt. |
| Reloads | One stored item for each write, named by its account, key and request. | One list, which two tabs would overwrite. A name of the key alone would let a second request under that key replace the first. |

Three traps of JavaScript shaped the checks of input. `JSON.stringify` sends `NaN` as `null`, which as a stock means no limit. `fetch` resolves `..` in a path however it is escaped. `crypto.randomUUID` is missing from pages that are not served securely.

**Tests.** 1,000 seeded runs send, close, abort and reload against a mock store whose network loses, delays and garbles requests. Each outcome is compared with the store, after every late copy has arrived. Chromium then runs the built modules against six real processes, through a stall of 4 s with two reloads.
On shared cores the mock's tests take 6 s, and the cluster's 26 s, of which 15 s start and stop it.

**Not measured:** the amplification of a fleet of these clients, and any browser but Chromium.
