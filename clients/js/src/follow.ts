import { Attempts } from "./attempts.js";
import { Errand, type Link, type SendOptions } from "./errand.js";
import { sleep } from "./host.js";
import type { Page } from "./pages.js";
import type { Request } from "./request.js";
import { type Failed, type Result, TallowpayError } from "./result.js";
import { PollPace } from "./retry-plan.js";

/** An empty page can come at once, as from a gateway that is stopping. */
const LEAST_POLL_MS = 250;

/** Two polls in a row whose tokens did not last so long show that they are not being renewed. */
const SHORTEST_TOKEN_LIFE_MS = 5_000;

type EventPage = Page & { events: unknown[] };

export interface Polls {
  after: string;
  /** How long a poll waits for an event. */
  waitMs: number;
  from(cursor: string): Request;
}

/** Every page from the cursor on, through outages, until the signal ends it. It alone repeats a poll that has failed. */
export async function* follow<P extends EventPage>(
  link: Link,
  polls: Polls,
  { signal }: SendOptions,
): AsyncGenerator<P, void> {
  const { host, settings } = link;
  const pace = new PollPace(polls.waitMs, host);
  let cursor = polls.after;
  let call: { attempts: Attempts<P>; endsAtMs: number } | undefined;
  let expiredAtOnce = false;
  while (!signal?.aborted) {
    const askedAt = host.steadyMs();
    const errand = new Errand(link, { signal });
    const poll = polls.from(cursor);
    // Like any call, a poll is given up when its patience ends, and so does not wait for the retry budget for ever.
    if (call === undefined || askedAt >= call.endsAtMs) {
      call = { attempts: new Attempts(errand, poll), endsAtMs: askedAt + settings.patienceMs };
    }
    const token = poll.flaw ?? (await errand.token());
    const tried = typeof token === "string" ? await call.attempts.once(errand, token) : { result: token };
    const result = asPage(tried.result);
    const ageMs = host.steadyMs() - askedAt;
    const expired = result.outcome !== "applied" && result.problem.code === "expired_token";
    const quick = ageMs < SHORTEST_TOKEN_LIFE_MS;
    if (result.outcome === "applied") {
      const { next, more, events } = result.value;
      cursor = next;
      call = undefined;
      pace.answeredAfter(ageMs);
      yield result.value;
      await sleep(host, more || events.length > 0 ? 0 : askedAt + LEAST_POLL_MS - host.steadyMs(), signal);
    } else if (expired && !(expiredAtOnce && quick)) {
      // A wait ends with its token, and the next is asked with a new one.
      call = undefined;
    } else if (mayPass(result, settings.renewsToken)) {
      await sleep(host, tried.dueMs ?? pace.afterFailure(ageMs, result.retryAfterMs), signal);
    } else if (!signal?.aborted) {
      throw new TallowpayError(result);
    }
    expiredAtOnce = expired && quick;
  }
}

/** A captive portal can answer 200, even with JSON. */
function asPage<P extends EventPage>(result: Result<P>): Result<P> {
  return result.outcome !== "applied" || (Array.isArray(result.value.events) && typeof result.value.next === "string")
    ? result
    : { outcome: "refused", problem: { status: 200, code: "unreadable_answer", detail: "the answer is not a page" } };
}

function mayPass({ problem: { code, status } }: Failed, renewsToken: boolean): boolean {
  return code === "no_token" || code === "expired_token"
    ? renewsToken
    : code === "no_answer" || code === "unreadable_answer" || status === 408 || status === 429 || status >= 500;
}
