# The example's page hid how a payment had gone

**Found by** a model-run outside test of the example.

**How it showed.** A guest signed out in one tab while another was paying. The card was charged and the order paid, but the paying tab said only "the token has been revoked".

**Cause.** The page read its cart again in a `finally`, whose error replaced the payment's result.

**Fix.** `busy` shows what each of its actions has to say.

**Test.** `marketplace.test.ts` refuses the read that follows a payment.
