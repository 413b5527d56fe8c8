# When an issuer's removal has ended

Once `apply` has returned, no store group may serve a removed issuer's tokens. [A group that was cut off did](bugs/ops-removed-issuer-returns.md). The options do not differ in speed, and only the last was built.

| Option | Verdict |
|---|---|
| Log the count of removals in each group, like the token keys' floor | It changes the group's record, so it needs a new format, and does nothing until that is in force. |
| Wait until every replica has saved the view | One dead replica would hold up an urgent removal. |
| Wait for a majority, and let views spread over the links | A stale replica can win an election before it has fetched the view. |
| Refuse providers' calls while a peer has a later view | Every change of the view would cost callers a 503. |
| **Wait until most voters have saved the view, and put the count on every message between replicas** | Every majority then has a replica that knows, and its vote carries the count. |

The count costs no byte until the first removal, and then 3 bytes a message. The state holds the version of a removal until it has ended, so a repeated `apply` waits too, and later changes do not.
Release `1120b0c4` ignores both fields, so the guarantee begins when the upgrade is complete.

A group has at least two voters, so an ended removal is on two replicas' disks in every group. If some group has lost fewer, the survivors know of every removal, and `recover` keeps the issuers.
Otherwise they cannot tell, as a backup cannot, and it leaves them out and prints them.
