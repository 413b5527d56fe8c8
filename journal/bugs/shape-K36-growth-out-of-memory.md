# A growth ended the new group's replicas with an out-of-memory error

**Found.** A model-run outside test moved 3.6 million keys to a group with heaps of 40 MiB. Two of its replicas died.

**Cause, fix and test.** Those of [the catalog uploads](engine-imports-fill-store-heap.md): a growth brings one slot after another, and each kept the memory of its burst. The growth now ends.
