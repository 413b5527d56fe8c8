# The baseline

Commit `0f69446`, "Add the benchmark that later versions are measured by", is the first on which a checkout ran end to end
and `ledger-stall` passed. Later versions are measured against it with:

```sh
bench/checkout            # capacity, then the 4 s stall at 70% of it; add a topology in place of compact
```

Its last line gives checkouts a second, CPU per checkout and recovery time.

The first passing drill, a few commits earlier, was `small` on 16 shared cores at 21,000 checkouts/s: recovery 0.09 s,
all 84,141 stalled checkouts finished, amplification 1.176, 286 CPU-us a checkout. The comparison with later code on a quiet
machine is in [results-0.3.0.md](results-0.3.0.md#capacity-beside-postgresql), and an earlier one in [full-size.md](full-size.md).
