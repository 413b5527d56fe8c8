# Logged views

## The problem

A cut needs the view under which each group's leader proposed its entries. Only that leader's memory [paired the two](continuous-backup.md#which-view-goes-with-a-cut). So an election during an outage of the archive [left the outage without a cut](bugs/ops-election-in-outage-leaves-no-cuts.md).

## Options

| Option | Verdict |
|---|---|
| Followers note their own views | Unsound. A follower may hear of a move before its leader does, or after. |
| The leader tells its list of views to the followers | Not built. It is a second replicated log, and a restart loses it. |
| The view is part of the state, in a new format | Not built. It would have to be in digests, snapshots and the model, and the old way would have to stay for earlier formats. |
| **The view is a field of an entry that changes no state** | Chosen. |

A leader logs its view, without keys, before the first command of its term and whenever the version changes. It holds to the next such entry or the end of the term. If the leader stops trusting its history, or the archive is taken away, it logs that none holds.
The shipper ends a chunk at each of those places. A new shipper takes the view from the name of the archive's last chunk. Where it has none, as on a new timeline, it has the leader log its view again.

No format is needed for this, since earlier builds skip the field and reach the same state. The leader's list of views is gone, and with it the limit of 64.

The first plan carried on the last chunk's view in any case. That is wrong while the group has replicas of an earlier release: such a leader names views in its chunks, but logs none, so it may have had a newer one since. A chunk now says whether its view came from the log.

## The other half

Views alone would have mended only an idle group. Followers kept just 256 MiB of log, so under load a new leader no longer had the outage's entries, and began a new timeline. Followers now learn from the leader's state report how far it has shipped, and keep the same 4 GiB at most.

## What it costs

A cluster with an archive logs one entry in each group for each version of the view, of the size of the object that it already uploaded. A checkout's entry is unchanged. This was not measured on a cluster of full size.

## What remains of timelines

The aim is one logged record for each fork of a history, as PostgreSQL has. None of that is built. It needs the next format, since the record must be part of the state:

- A timeline's id, parent and reason, logged at founding, `restore`, `accept-loss` and `recover`. It would replace the leap of terms, `recoveries/` and `isOfThisSide`, and let `restore` follow parents in place of `Origin`.
- One type of position, with its timeline, and one rule for every witness.
- The newest view in the state, so that `recover` can take it from the store.

Two special cases looked as if they would go with this step, and did not. `NO_VIEW` still names the entries of a leader in doubt, whose view may be newer than its data, and those in old archives.
`hasOutgrownView` guards against a control group that has gone back, and can go only once `recover` takes the store's view.
