// When to send again. Each function gives the milliseconds to wait, or undefined if the caller should give up.

/** Ten seconds of silence come back over this span as 13% more traffic, which leaves room for chance under 20%. */
const SILENCE_SPAN_MS = 75_000;
const SPANNED_SILENCE_MS = 10_000;

/** The least patience with which an attempt has a chance, and outlasts the link. */
const LAST_CALL_MS = 400;

/** Without a ticket, the retry budget has no room for this caller. */
export function afterHint(booked: boolean, hintMs: number, patienceMs: number): number | undefined {
  return booked && patienceMs - hintMs > LAST_CALL_MS / 2 ? hintMs : undefined;
}

/** No gateway could book a return, and `fetch` cannot ask for room, so the callers spread themselves. */
export function afterSilence(patienceMs: number, random: number, notBeforeMs = 0): number | undefined {
  return ifInTime(notBeforeMs + random * SILENCE_SPAN_MS, patienceMs);
}

/** A broken connection catches only the calls of that moment. The age of this one tells how many those are. */
export function afterBreak(ageMs: number, patienceMs: number, random: number): number | undefined {
  return ifInTime(random * SILENCE_SPAN_MS * Math.min(1, ageMs / SPANNED_SILENCE_MS), patienceMs);
}

function ifInTime(waitMs: number, patienceMs: number): number | undefined {
  return waitMs + LAST_CALL_MS <= patienceMs ? waitMs : undefined;
}
