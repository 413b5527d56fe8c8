# Catching up from the archive

## The problem

`accept-loss` [gave up writes that the archive had](bugs/archive-accept-loss-gives-up-archived-writes.md).

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Put the lost entries through the group's log again | An entry's effect depends on its index, term and log time, so it needs a new command and a new format. |
| Drop the slots, and [ship them from the archive](slots-from-the-archive.md) | A slot's data leaves out the outbox and the links. Credits on their way would be lost, and a slot must stop before any credit that is sent again. |
| The leader installs the state, and the others fetch it | Nothing commits a snapshot. If the leader dies first, the others go on without it. |
| The command seeds the folders | They are on several hosts. |
| **Each replica makes the state itself, and all restart from it** | |

That is the runbook's first way out, putting the newest data back, with the archive as the copy. So the witnesses judge the result as they do any start, and only what they still miss is accepted as lost. No command, log entry or stored format changes.

## The steps

1. **Prepare.** A replica replays the newest timeline whose end it lacks, passing over those that an earlier acceptance gave up. It may take the result only if that has its own last write, and every credit that it has taken.
2. **Halt.** It stops, checks that it took no write meanwhile, and renames the result into its data folder. From then on it starts halted.
3. **Resume,** once all have halted. A replica that started beside the old history would be overruled, and refuse its folder.

The voters of the new state are those of the view, since replicas may have been replaced after the log ended.
A replica restarts inside its process, so the step is the same under `up`, systemd and containers. My first try kept the folder's lock across that, and the replica locked itself out.

## A group that has gone another way

If no witness was heard in time, both histories have confirmed writes. They cannot both be kept in general: each may have spent the same balance, sold the same last unit, or settled one key in its own way.
The command then fails, and says how far the archive's history goes; `--give-up` keeps the group's own.

A cold start [no longer forks](bugs/record-late-archive-lets-keys-pay-again.md). Machines that go back with their memory still can, until their next read of the archive: they see no start, so only a read of the archive before every answer would stop them.

**Open:** that proof does not cover histories that touch different owners. Merging them was not built: the lost writes would have to be decided again, and merchants' event numbers, which callers have seen, would differ. Different payers do not make two histories disjoint: in the test both pay one merchant, so each has given its own payment the same event number, and a reader whose cursor is past it would miss the other.
`ArchivedTailTest.expectedToFailHistoriesThatTouchDifferentShoppersAreMerged` shows it.

## Cost

Each replica downloads a base and replays the log since, with 32 MiB of memory, and needs room for a second state. That was not timed on a large store. The group answers nothing between the halt and its next election.
With an archive that has something to bring back, `accept-loss` needs all of the group's replicas, on this release or a later one.
