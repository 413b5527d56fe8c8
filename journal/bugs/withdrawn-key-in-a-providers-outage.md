# A provider's withdrawn key is trusted while its fetches fail

**Found by** a model-run reading of the manual.

**What happens.** If a provider withdraws a key and its key set cannot be fetched, gateways trust that key for up to an hour.

**Why it stays.** A gateway sees the same failed fetches whether or not a key was withdrawn. So it either trusts a withdrawn key for some time, or signs out every caller of that provider as soon as an outage begins. The manual promises the hour. An operator who knows of a leak can remove the issuer, or revoke its subjects, and neither needs the provider.
