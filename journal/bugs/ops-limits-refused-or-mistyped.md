# The documented 500 limits were refused, and a mistyped one passed in silence

**Found by** model-run outside tests of the operator's tools, and of other products' public bug reports.

**How it showed.** 500 limits with ids of 120 bytes got "the settings are too long". `"merchant: m1"` was taken, and held nobody.

**Cause.** The control group took 64 KiB of topology. And an id may begin with a space, so the second is a valid name.

**Fix.** It takes 256 KiB, and its refusal gives the sizes. `init`, `up` and `apply` name a limit with a space at an end of its id, a `*`, or a second subject.
Refusing those would leave such a caller beyond any limit, and trimming them would hold another caller than the one that is named.

**Tests.** Two in `AccessReaderTest`.
