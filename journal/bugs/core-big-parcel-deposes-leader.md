# One parcel deposed its destination's leader again and again

**Found by:** A model-run outside test.

**How it showed:** With 40 Mbit/s between replicas, a backlog of 24,000 credits caused over 100 elections in 76 s.

## Cause

A parcel of up to 3 MiB is one log entry and one frame. Heartbeats waited behind it for longer than an election timeout, and the same parcel then went to the next leader.

## Fix

Parcels [grow only while that adds little to their trip](core-big-parcel-never-settles.md), which includes their replication. The test and the cost are the same.
