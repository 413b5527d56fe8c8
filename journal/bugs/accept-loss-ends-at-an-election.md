# An election ends `accept-loss`

**Found by** a run of `ops-restore-after-removal-never-serves` on busy cores.

**How it showed.** "the loss is not booked yet, because the request ended as Refused[cause=UNAVAILABLE]; run this again". Lost slots stayed closed until it was run again.

**Cause.** The booking's cuts wait for a leader, but each of its own commands went once, to the replica that had led at the last look.

**Fix.** After a command that no leader answered, the booking looks again and repeats its work, for a minute from the first such failure.
The entry in the account of losses is repeated alone, under its key. To read the books again would report a loss of 0 if the entry had been taken.

**Cost.** If a group stays down, the command fails a minute later. A line about slots may be printed twice.

**Tests.** `PatienceTest`, for the deadline. The command itself was checked by hand, by pausing the group's followers for 7 s as it names the source of the slots.
