# The feed's 400s could not be told apart

**Found by** a model-run review of 0.6.0.

**How it showed.** By reading: a lost cursor, a part that was too wide and a mistyped parameter all had the code `invalid_field`. A reader who went back after the second failed again without end.

**Cause.** They shared one problem.

**Fix.** A part that is too wide gets `part_too_wide`. A lost cursor keeps its code, which existing readers go by, and has `"lost": true` and a text of its own.

**Tests.** The gateway's `FeedProblemsTest`.
