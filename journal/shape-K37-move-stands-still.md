# After a leader is killed late in a large move, apply gives up

**Found by** an independent tester.

**How it showed.** With 1.5 million prices in the moving slot, `apply` exited 1 after 75 s, with every node up. A second `apply` ended the move.

**Cause.** From the code: the copy starts again, and the target must first discard the old one. `Unloading.collect` scans the slot from its start each time, and `Growth.see` sees no progress meanwhile.

**Still open.** No fix has been tried. `harness/finds/shape-K37-move-stands-still/run` shows it.
