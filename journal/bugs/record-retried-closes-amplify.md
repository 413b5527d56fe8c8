# Retried closes passed the retry budget

**Found by** a model-run outside test.

**How it showed.** Shoppers who closed their refused keys through a 4 s ledger stall, and came back when told, brought 4.6 to 4.9 times the organic calls to pricing and the ledger.

**Cause.** A close without an `Attempt` header always counted as a first attempt, and all were told to return in 1 s. That had been the cure for closes that waited behind the whole book, and [a close that counts its attempts](record-counted-close-waits-in-book.md) still did.

**Fix.** One rule for both. A refused close is remembered, and its return is paced. The spare cannot serve a whole stall's closes in 15 s (4,800 at 210 a second), but the promise is about keys in doubt. So `Doubts` marks each write that ended `unknown`, whose caller had timed out, or that came as a retry which no gateway remembers. A close is urgent unless its key is known to have been refused and has no such mark. An urgent close takes the spare first, and is booked within 10 s or told to return in 1 to 2 s.

**Test.** `ClosingTest`: before, four of six cases failed, three on the bound (up to 3.9x) and one on the 15 s. The script now measures 1.17x, and its control 1.13x.

**Cost.** A close of a key that was merely refused can take as long as the backlog: in the test's worst case, nearly a minute. A caller who sends no `Attempt`, met silence and was then refused looks merely refused too. Its close gets what booked retries leave.

**What failed.** A book of their own for closes would have spent the spare twice. The new test at first ran for 80 s, which ended before the last unhurried close; it runs for 120 s, and its limits for keys in doubt did not change.
