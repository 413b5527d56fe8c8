# An apply that gives the store's host another address cannot be repeated

**Found by** a model-run outside test, trying to break the latest fixes.

**How it showed.** Killed at "Restarting store-0", the repeated command exited 2 with "no node answers on s", though two replicas ran there.

**Cause.** `Canvass.nodesOf` lets only nodes at the address of a host's first seat vote, and that node was down. `Agreement.attempt` also allows an empty electorate.

**Fix.** A voter is a host's name together with an address (`Voter`), and has the votes of the seats at that address. If the name is passing to a new machine, those are two
folders, and each casts its own votes. If one folder has both addresses, it casts both, as a folder that plays several hosts always has.
`--without` counts only if somebody is left to ask, and is no longer advised when the silent hosts have every replica.

**Tests.** `StoreHostTest.anApplyThatEndsWithTheReplicasAtTwoAddressesCanBeRepeated`, which failed before, and `AgreementTest.anOperatorsWordNeverLeavesNobodyToAsk`.

**Cost.** None. Considered and dropped: letting any node of the name vote. Two machines would then be one acceptor with two memories.
