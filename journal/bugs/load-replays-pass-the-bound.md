# Replays pass the bound

**Found by** a comparison of the documents with the contract. The documents listed it as a limit, but the contract binds all traffic behind the gateway.

**How it showed.** Callers who send each paid checkout twice more bring the ledger three times the organic calls. No fault is needed.

**Cause.** Gateways remember the keys that they refused or left unknown, and no others. A key that is sent again after a definite answer, or twice at once, looks new.

**Still open. A fix was built, run and thrown away.** A gateway remembered the keys that it had answered, and paced their repeats like any retry. The script then held, with 1.15. But an idle cluster refused 1,846 of the 2,000 replays,
and a caller who replayed 200 paid keys one after another needed 46 s. A replay is how a caller learns of a lost answer, so that is worse than the bug. It also covered only one gateway, and 90 s.

**Considered, and not built.** A gateway could keep its answers and serve replays itself, with no refusal and no call. Behind a balancer most replays reach another gateway, so it would need the others' answers too. And it would go on saying `applied` of a key whose
shard has lost history, where the store says so.

**No fix with a limited memory is complete.** Keys of money writes are kept for good, and may be sent again at any age. Beyond its memory a gateway cannot tell such a key from a new one. It must pass both or refuse both, since a look-up
counts as a call too. So each gateway would have to know every key ever used: 7 billion more each day at the peak.

`harness/finds/load-replays-pass-the-bound/run` shows it.
