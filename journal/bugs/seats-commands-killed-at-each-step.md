# Killing each command at each of its steps

`harness/finds/seats-commands-killed-at-each-step/run --all` has 17 cases: six of `apply`, two of `replace`, three of `rotate`, three of `up`, `restore`, `accept-loss` and `down`.
Several commands print nothing until they end, so a step is also a file that comes or goes in the folder, or a node that starts or ends. One cluster serves for all of a case's steps:
each repetition is killed at the first step that none before it reached. Ten checkouts a second run meanwhile, except in `restore`, `accept-loss` and the first `up`.

**Result.** All 17 held, each in one run, with over 300 kills in all. So did `add-group`, `swap-host` and `new-address` with `--cold`, which puts `down` and `up` after every kill.
It found no bug beyond [the one that was known](seats-killed-apply-cannot-be-repeated.md), which had been fixed by then.

**What was wrong in the script at first.** It counted the note about unused data folders as work left to do, and paid without a price after a first `up`.
And it never ended for `replace`: each repetition declares the seat lost anew, in a new version of the map, so versions do not count as steps there.

**Limits.** It looks every 4 ms, so steps that follow faster are killed as one. It kills only the command, and cuts no power.
