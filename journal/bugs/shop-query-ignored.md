# A query was ignored, and the answer was about somebody else

**How it showed.** An operator asked for `/v1/account?owner=merchant:m1`, and got 200 with its own balance.

**Cause.** Only the two lists read their query. They too ignored `?limit` without a value.

**Fix.** Each route names its parameters, and the gateway checks the query as soon as it has the route. A name that is unknown or repeated, lacks its equals sign, or is badly encoded gets 400, on `/readyz` and `/openapi.json` too.
An empty value still counts as left out. The admin port is no part of the API, and is as it was.

**Test.** `BadRequestTest` sends an unknown parameter to every route, over each protocol.
