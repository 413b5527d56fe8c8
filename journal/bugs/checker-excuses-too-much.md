# The checker excused three things that break a promise

Found by a model-run review of the checker's allowances. Each was then planted in a made-up record, and the old checker passed it.

| What it passed | Cause | Now | Test in `TimedRunTest` |
|---|---|---|---|
| In a long fault of one store group, waiters who expired on another | The allowance never asked where the fault was | A fault's record names its store groups. Only a request with a party there, or at a faulty gateway, is excused. | `waitersWhoExpireOnAHealthyGroupAreSlowRefusals` |
| 15 s without goodput, one good second, and then the next fault | One window that reached the next fault was a proof | Goodput must have stayed for 3 s. Otherwise the faults are one episode, or the first is broken if its 15 s are over. | `oneGoodSecondBeforeTheNextFaultIsNoRecovery` |
| `recovery_999_s` of 0 while reads failed | It counted only checkouts | Reads are one more cohort. | `readsThatStillFailSetTheTimeToNearlyAll` |

Each fault of an episode also reports `own_recovery_s`, from its own end.

## Why 3 s

With the full 10 s, a system that is back after 8 s, and stays so until a fault at 16 s, would be called broken.
Three windows that do not overlap are a choice, not a derived figure.

## What is left

A long fault of a ledger or a pricing node still excuses every waiter, since the record does not say which of them an attempt reached.
So does any long fault in a run with `apply`, where owners change groups.
