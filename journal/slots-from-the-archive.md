# Lost slots from the archive

## The problem

A group goes back to before it got some slots. If their source has freed them or been removed, `accept-loss` [opened them empty](bugs/record-rollback-across-removal-strands-slots.md).
All their keys could pay again, although the archive had them, and often the removed group's folders too.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse, and advise a restore | It was the first step. But a restore takes every other group back as well. |
| Restore a cut, and copy from that | There is no cut while a group is down or being removed, which is just when slots are lost. |
| The source's log at the handover | A removed group exits without a last upload, so its log may lack 2 s. It also gives up all that followed the move, which the target's own log has. |
| Put the whole group back to its archived log | It would also save the slots that the group had all along. But it must seed the folders of all replicas, on several hosts. A restore keeps those writes, and the runbook has it before `accept-loss`. |
| **Search each group's log by itself** | |

## The search

The command replays a base and its log, as a restore does, and notes the last state that has each slot. The loser's logs come first, newest first, and mostly end the search. Among groups, and among one group's timelines, the highest epoch wins.
In a tie a running group or a folder wins, since those have the slot as it left. The chosen state is then made again, and ships its slots as a source of a move would, with limited products in doubt.

A failed call, a wrong object or a gap ends the command with the slots closed, and so does a slot that is nowhere. Only `--give-up` goes on.

## Credits that would count twice

The lost log may have a credit whose receipt never reached its sender. The sender delivers it again after the acceptance. So each link records how far it stood then (`resumed_after`), and a slot is taken from just before its first later credit.
A base that has such a credit is passed over, and the one before it is replayed further. The slot's keys after that point are given up, and the command names the time.

## Later

Slots that the old copy holds were not sought, so their lost writes were given up. The whole group now [goes to the end of its archived log](catching-up-from-the-archive.md) first, and this search is for the slots that it lacks even then.

## Cost

Two replays of one group's log since its last base, and its size on the operator's disk. If the loser's log lacks the slots, all of its logs are read, and the other groups' back to the handover. That was not timed on a large store.
`LinkRecord` has one more number, and `Shipment` a flag. `accept-loss` now needs the archive even where a source still keeps the slots.
