// When to send again. Each function gives the milliseconds to wait, or undefined if the caller should give up.

import type { Host } from "./host.js";

/** Ten seconds of silence come back over this span as 13% more traffic, which leaves room for chance under 20%. */
const SILENCE_SPAN_MS = 75_000;
const SPANNED_SILENCE_MS = 10_000;

/** The least patience with which an attempt has a chance, and outlasts the link. */
const LAST_CALL_MS = 400;

/** Even the busiest follower leaves so long between a poll and its repeat. */
const LEAST_PERIOD_MS = 1_000;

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
  return ifInTime(random * spanOfBreak(ageMs), patienceMs);
}

/**
 * When a follower repeats a poll that has failed: when it would have sent its next one anyway. So a fleet of followers
 * neither sends more in an outage than before, nor comes out of it in step.
 */
export class PollPace {
  readonly #longestMs: number;
  readonly #host: Host;
  /** The time from one poll to the next. It is that of the last answer, and grows with each failure. */
  #periodMs = LEAST_PERIOD_MS;

  constructor(waitMs: number, host: Host) {
    this.#longestMs = Math.max(waitMs, LEAST_PERIOD_MS);
    this.#host = host;
  }

  answeredAfter(ageMs: number): void {
    this.#periodMs = Math.max(ageMs, LEAST_PERIOD_MS);
  }

  afterFailure(ageMs: number, hintMs = 0): number {
    const random = this.#host.random();
    const leftMs = this.#periodMs - ageMs;
    this.#periodMs = Math.min(this.#periodMs * (1 + 2 * this.#host.random()), this.#longestMs);
    // One that has outlived its period, or was told to stay away for longer, has no place in the rhythm, and draws one.
    return leftMs > hintMs ? leftMs : hintMs + random * Math.min(spanOfBreak(ageMs + hintMs), this.#longestMs);
  }
}

function spanOfBreak(ageMs: number): number {
  return SILENCE_SPAN_MS * Math.min(1, ageMs / SPANNED_SILENCE_MS);
}

function ifInTime(waitMs: number, patienceMs: number): number | undefined {
  return waitMs + LAST_CALL_MS <= patienceMs ? waitMs : undefined;
}
