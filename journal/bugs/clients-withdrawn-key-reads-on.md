# A poll went on delivering sales after its token's key was withdrawn

**Found by** a model-run outside test of the clients.

**How it showed.** Two polls got a sale 15 s after their tokens had begun to get 401. After an issuer's removal, polls ended in 503 and not 401.

**Cause.** A verified token did not keep its signer, so a wait saw only its expiry and its revocation.

**Fix.** It keeps its signer. Waits are reviewed each second, and an answer is withheld once the key or the issuer has gone.

**Test.** `SignInTest.aReadIsWithheldIfItsTokensKeyIsWithdrawnMeanwhile`.
