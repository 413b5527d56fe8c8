# `apply` left a tier's only node on a drained host

**Found by** a model-run outside test of the operator's tools.

**How it showed.** After `drain a`, an `apply` that lowered the ledgers to one kept that on a. A second `drain a` said that the host may be stopped.

**Cause.** No step that places nodes read the mark, and `drain` checked only when the mark changed.

**Fix.** Growth, moves, spares and repairs pass over drained hosts. A tier that would be left to them first gets a node elsewhere, and keeps its surplus until that serves. A topology in which only drained hosts take a tier is refused. Every `drain` checks.

**Cost.** With three hosts, a new store group waits until the drain is undone. `apply` says so.

**Tests.** Four in `DrainTest`.
