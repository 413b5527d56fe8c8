# A refusal in a Spring converter became 400

**Found by** a model-run outside test.

**How it showed.** A converter looked a product up during a stall. The device got 400 with no hint, and so never came back.

**Cause.** Spring wraps the exception and sends 400 itself. The filter looked behind a 500 only.

**Fix.** It looks behind a 400 too. Other statuses are left alone, since an application may choose one for this exception.

**Test.** `GuardFilterTest.everyOtherWayToSayBusyIsBooked`, and the script.

**Cost.** The request's attributes are searched on each 400.

[Forms](clients-spring-form-refusal-is-400.md) needed a fix of their own.
