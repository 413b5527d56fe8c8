# Abandoned writes

## The problem

Two histories of a group [cannot be merged](catching-up-from-the-archive.md#a-group-that-has-gone-another-way), so `accept-loss --give-up` keeps one. It said only up to what time the other went.
Its writes had been confirmed to their callers, and stayed in the archive in a form that no operator can read, until retention deleted them.

## Options

| Option | Verdict |
|---|---|
| Merge histories whose owners differ | No. It needs a command that posts one side of a payment, and helps only if no shopper, merchant or product is in both. Every other case still needs a list. |
| Each replica lists them while it compares | No. The file would be on a store's host, three times over, and a replica sees neither a group that only the lost history had, nor the keys of other groups. |
| Compare the two end states | No. It reads all history, and finds nothing beyond a damaged object. |
| **The command reads the archived log, and asks the group what it has of it** | Built. |

## How it works

For each timeline, the command reads chunks from the end until the group's leader knows one's last entry by its checksum, or has [given its term up before](marks-and-the-token-floor.md). So a group that abandons nothing costs a listing, and one chunk for each timeline.
A log holds commands and no answers. So the rest is replayed from a base, which tells a payment from its replay or its decline. Beyond a damaged object the commands are still listed, with the outcome `unknown`, until a later base takes over.
A group that the cluster's view never founded has its whole log listed. Keys are looked up 256 at a time.

The list is made on every path to an acceptance, and also before a refusal, since the operator needs it to choose a history.
If a replica has seen anything in the archive that it lacks, a failure to list ends the command, with `--give-up` too. Otherwise `--give-up` would no longer get past an archive that is gone.

JSON lines were chosen over CSV: a key such as `=1+1` is a formula to a spreadsheet, and quoting does not stop that.

## Limits

- Credits are not listed. Their payers' writes stand, and whether a credit comes again is known only after the acceptance. Those that do not are the sum in the account of losses.
- `kept` is as of the listing. A key of a [lost slot](slots-from-the-archive.md) is `unknown` then, and may come back with the slot.
- A group's shipping begins a few entries after its founding. Nothing shows that those were empty, so the list of a group that is given up whole begins with a line that says so.
- It was not timed on a long history.

## Tests

`AbandonedLogTest`, and `FolderGoneBackTest` on real processes.
