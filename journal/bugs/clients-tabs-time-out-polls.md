# With several tabs, idle polls timed out

**Found by** a model-run outside test of the clients.

**How it showed.** Three tabs of Chromium followed one account, and 17 of 20 idle polls timed out.

**Cause.** The browser's cache lets one GET of a URL out at a time, and holds the others for up to 20 s of their deadlines.

**Fix.** Every GET has `cache: "no-store"`. None of 27 polls then timed out, and a sale reached all tabs in 0.1 s.

**Test.** `follow.test.ts` checks the option. The fault itself takes a minute of real time to show.

**Cost.** A browser may repeat the preflight of such a GET. Writes are sent as before.
