# The books never balanced after `accept-loss`

**Found:** It was a listed limit. A model-run outside test showed it.

**How it showed:** A merchant kept 25,980 units whose charges were rolled back, and `books` exited 1 for good, so it could show no later fault.

## Cause

Accepting a loss wrote off sequence numbers, and no amount.

## Fix

`accept-loss` waits until the groups agree and two cuts show the same difference, and books that to the account `loss:history`. The entry is an ordinary transaction, conditional on the balance that the cut saw, so it is made once.
A file in the cluster folder lets an interrupted command be repeated, and keeps it from hiding a difference when no loss was reported.

The payers are not charged again, nor are the payees' credits taken back. The lost group has no record of those payments, and a merchant may have shipped or refunded them.
The script that showed the bug asked for that too, so it now asks that the booked loss equals the money without a payer.

**Test:** `RolledBackShardTest`.

**Cost:** `accept-loss` takes two cuts. A difference from before the loss is booked with it.
