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
The command then fails, and says how far the archive's history goes; `--give-up` keeps the group's own. Either way it [lists the archive's writes](abandoned-writes.md).

A cold start [no longer forks](bugs/record-late-archive-lets-keys-pay-again.md). Machines that go back with their memory still can, until their next read of the archive: they see no start, so only a read of the archive before every answer would stop them.

That proof does not cover all histories. No merge was built or tried, and these are the cases, from the code:

| The two histories | Can both be kept? |
|---|---|
| Spent one balance or unit, or settled one key, each in its own way | No |
| Gave one owner different events, as in the test, where two shoppers pay one merchant | The payments could. The answers cannot: each history has shown its own payment as that merchant's event 2, and sequences have no gaps. A cursor with a digest would get 400, and one that is only a number would miss an event. |
| Touched different owners on both sides of every payment | Perhaps. It is not shown to be impossible. |

Deciding the lost writes again on top of the group's state is no safe way to it. A lost payment's credit may already have reached its merchant's group, and would be sent again under a new number, so the merchant would be paid twice.
The two histories have also given the same numbers to different sends and reservations. A merge needs a command that posts one side of a payment with its first time, and so a new format.
So no histories are merged, and the manual states that as a limit.

## Cost

Each replica downloads a base and replays the log since, with 32 MiB of memory, and needs room for a second state. That was not timed on a large store. The group answers nothing between the halt and its next election.
With an archive that has something to bring back, `accept-loss` needs all of the group's replicas, on this release or a later one.
