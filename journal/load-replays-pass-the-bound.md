# Replays pass the bound

**Found by** a comparison of the documents with the contract. The documents listed it as a limit, but the contract binds all traffic behind the gateway.

**How it showed.** Callers who send each paid checkout twice more bring the ledger three times the organic calls. No fault is needed.

**Cause.** Gateways remember the keys that they refused or left unknown, and no others. A key that is sent again after a definite answer, or twice at once, looks new.

**Still open.** No fix was tried. Gateways would have to share every key that they see, 7 million in the 90 s for which they keep the refused ones at the peak. And a merchant who reconciles
by replaying a day's orders would be held to a sixth of the traffic. `harness/finds/load-replays-pass-the-bound/run` shows it.
