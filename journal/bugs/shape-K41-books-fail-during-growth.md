# `books` and `backup` failed while groups were being listed

**Found by:** A model-run outside test.

**How it showed:** 3 of 190 calls during a growth ended with "the cluster has grown".

## Cause

`Cuts.with` read the number of groups once, for all its attempts.

## Fix

Each further attempt asks for the newest map. A backup's topology and slots are those of the attempt that succeeded.

**Test:** `GrowthTest`, of the system, takes the books through a cluster object from before the growth.

**Cost:** None.
