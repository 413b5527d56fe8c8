# A ledger that cannot reach the store keeps getting calls

**Found by** a model-run outside test. It is open.

**Steps.** On `small`, send 300 checkouts a second. For 35 s, drop the packets between one ledger of three and the store. It still answers pricing. Count the good first answers from 15 s after the cut began.

**Expected.** At least 99%. Two sound ledgers are nearly idle, and the docs say that traffic leaves a node that fails fast.

**Got.** 97.0%, and failures went on until the cut ended. Retries finished all the checkouts. That is under the 5% of `PaymentsFailing`, and the drill reports a recovery of 0.1 s.

`--control` cuts the ledger off from everybody, and gets 100%.
