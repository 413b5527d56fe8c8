# Rotating keys without an outage

## The problem

Replacing a key took `down` on every host. Accepting two keys is the easy part. Three things were not.

**Who may use the new key first.** A token made a moment after the file changed can reach a gateway that has not read it yet. So a key is accepted as `.next` before it is used, and the command
promotes it only when every node, on every host, has confirmed it.

**Links that are already open.** They last for months.

| Option | Verdict |
|---|---|
| Leave them | Whoever had the leaked key keeps their connections. |
| Close them when their key is retired | The calls in flight end as unknown. |
| **Prove the keys again on the open link** | Chosen. A proof has one signature for each key held, and is sent anew when they change. Retiring closes only links whose latest proof has no key left. |

One key in common is then enough to link, so link keys need no order among hosts at all.

**What was derived from the keys.** Pricing nodes hashed product names with the link key, and gateways hashed callers with the token key. After a rotation a restarted node would have disagreed
with its neighbours, silently. Both now use `salt.key`, which never changes.

A node follows its files only if they keep a key that it holds. Otherwise one wrong `cp` would close every link on the host within a second.

## Measured

[backup.md](backup.md#measured) has the run: no failure in 68,661 checkouts while both keys were rotated and retired.
