# The simulations missed planted bugs

**Found by:** A review of the journal's own tables.

**How it showed:** The Raft simulation missed three planted bugs in 4,000 seeds, and the growth simulation three. The membership simulation found some only on picked seeds. No disk was lost during a replacement, and none was ever full.

## Cause

The judges waited for damage. Most broken rules do damage only if several more faults follow in the right order.

## Fix

- `Judge` and `Obligations` check each step of the argument for safety as it is taken: two disks have an entry when it commits; a leader commits only in its own term; a replica has heard every member, and synced its term, before it takes part; votes were given to this run; members change by way of a witness. These restate the rules, so they catch a slip in the code, and not a flaw in the argument. The checks for damage are all still there.
- Two checks had been made narrow. A fenced witness may get a vote only if a voter was declared lost. What a replica keeps as the committed members is checked from its start, not from its rejoin.
- The membership simulation fills disks, declares a leader lost while there is a witness, and loses a second disk during a replacement. Its operator then tells nobody, as [`replace`](record-K2-replace-trusts-old-disk.md) does when the ages show the loss, and puts the disk back later. The ages themselves are not simulated.
- The growth simulation has a second run, which holds up grants, thaws their slices, and then replays the old copy or takes a cut across it. The first run's seeds are as they were.
- All 37 bugs are planted by the tests, and must be found in the seeds that the real code gets: 1,000 for Raft, 6 for growth.

**What failed:** "The match index never goes back" was not found by losing one more disk in a healthy group, probably because the next snapshot hides it. A check that a leader skips no entry within a pipeline found it.
Votes for an earlier run are found only through pre-votes.

The real core passed 15,000 seeds of each Raft simulation, just before a last change to how a stuck follower is recognised.
