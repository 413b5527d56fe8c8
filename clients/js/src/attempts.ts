import { type Answer, readAnswer } from "./answer.js";
import { correctedOffset, dateOf } from "./dates.js";
import { ABORTED, type Errand } from "./errand.js";
import type { Gateway } from "./gateways.js";
import { type Ending, sleep, within } from "./host.js";
import { changes, quoted, type Request } from "./request.js";
import { type Failed, isSettled, type Problem, type Result } from "./result.js";
import { afterBreak, afterHint, afterSilence } from "./retry-plan.js";

const MOST_GATEWAYS_IN_A_ROW = 8;

/** What gateways may have seen of a request, by which they know its retries. */
export interface History {
  /** The device's Unix time at the first attempt. */
  beganMs: number;
  attempts: number;
}

/** Sends one request, and again whenever that is due, and folds what becomes of the attempts into one result. */
export class Attempts<T> {
  #errand: Errand;
  readonly #request: Request;
  readonly #history: History;
  #gateway: Gateway;
  #ticket: string | undefined;
  /** The gateways whose connections have failed since the last answer or long wait. */
  #broken: Gateway[] = [];
  #inDoubt = false;
  #result: Result<T> = failure({ status: 0, code: "no_answer", detail: "the patience ended before an attempt left" });

  /** A history is that of earlier sends, and is carried on. */
  constructor(errand: Errand, request: Request, history?: History) {
    this.#errand = errand;
    this.#request = request;
    this.#history = history ?? { beganMs: errand.link.host.wallMs(), attempts: 0 };
    this.#gateway = errand.link.gateways.start();
  }

  async run(firstToken: string): Promise<Result<T>> {
    const errand = this.#errand;
    let token: string | Failed = firstToken;
    while (typeof token === "string") {
      const waitMs = errand.patienceMs() > 0 ? await this.#attempt(token) : undefined;
      if (waitMs === undefined) {
        return this.#folded(this.#result);
      }
      await sleep(errand.link.host, waitMs, errand.signal);
      token = await errand.renewed(firstToken);
    }
    return this.#folded(token);
  }

  /**
   * Makes one attempt, with a new patience. `dueMs` is the wait until the next, if that adds no load of its own: it is
   * booked, or this one found a closed port and another gateway is left.
   */
  async once(errand: Errand, token: string): Promise<{ result: Result<T>; dueMs?: number | undefined }> {
    const { attempts } = this.#history;
    this.#errand = errand;
    const waitMs = await this.#attempt(token);
    const due = this.#ticket !== undefined || this.#history.attempts === attempts;
    return { result: this.#result, dueMs: due ? waitMs : undefined };
  }

  /** A refusal speaks for its own attempt only, so it cannot clear an earlier doubt. */
  #folded(last: Result<T>): Result<T> {
    return last.outcome === "refused" && this.#inDoubt ? { ...last, outcome: "unknown" } : last;
  }

  /** Returns how long to wait before the next, if there is to be one. */
  async #attempt(token: string): Promise<number | undefined> {
    const { link, signal, graceMs } = this.#errand;
    const { host, gateways } = link;
    if (signal?.aborted) {
      this.#result = ABORTED;
      return undefined;
    }
    const gateway = this.#gateway;
    const { method, target, body = null } = this.#request;
    const deadlineMs = Math.min(link.settings.budgetMs, this.#errand.patienceMs());
    const headers = this.#headers(token, deadlineMs);
    // A browser's cache holds a GET back while another tab's is under way, for up to 20 s of its deadline.
    const cache = method === "GET" ? "no-store" : "default";
    const sentAt = host.steadyMs();
    this.#history.attempts++;
    const stopWatching = gateways.watch(gateway);
    const ending = await within(host, deadlineMs + graceMs, signal, async (stop) => {
      const init = { method, headers, body, cache, signal: stop, credentials: "omit", redirect: "error" } as const;
      return readAnswer<T>(await host.fetch(gateway.url + target, init), changes(this.#request));
    });
    stopWatching();
    const ageMs = host.steadyMs() - sentAt;
    return ending.how === "done" ? this.#answered(ending.value, ageMs) : this.#unanswered(ending, sentAt, ageMs);
  }

  #headers(token: string, deadlineMs: number): Record<string, string> {
    const { key, body } = this.#request;
    const whole = (ms: number): string => String(Math.max(1, Math.floor(ms)));
    return {
      Authorization: `Bearer ${token}`,
      "Deadline-Ms": whole(deadlineMs),
      "Patience-Ms": whole(this.#errand.patienceMs()),
      Attempt: String(this.#history.attempts + 1),
      "Began-Ms": String(dateOf(this.#history.beganMs + this.#gateway.offsetMs)),
      ...(body !== undefined && { "Content-Type": "application/json" }),
      ...(key !== undefined && { "Idempotency-Key": quoted(key) }),
      ...(this.#ticket !== undefined && { "Retry-Ticket": this.#ticket }),
    };
  }

  #answered({ result, ticket, nowMs }: Answer<T>, roundTripMs: number): number | undefined {
    const { host, gateways } = this.#errand.link;
    const gateway = this.#gateway;
    gateway.heardAtMs = host.steadyMs();
    if (nowMs !== undefined) {
      gateway.offsetMs = correctedOffset(gateway.offsetMs, nowMs, host.wallMs(), roundTripMs);
    }
    this.#result = result;
    if (result.outcome === "applied" || isSettled(result)) {
      gateways.served(gateway);
      return undefined;
    }
    this.#inDoubt ||= result.outcome === "unknown";
    this.#ticket = ticket;
    this.#broken = [];
    const hintMs = result.retryAfterMs ?? 0;
    const waitMs =
      result.problem.code === "unread"
        ? afterSilence(this.#errand.patienceMs(), host.random(), hintMs)
        : afterHint(ticket !== undefined, hintMs, this.#errand.patienceMs());
    if (waitMs === undefined) {
      gateways.failed(gateway, result.problem);
    }
    return waitMs;
  }

  #unanswered(ending: Exclude<Ending<unknown>, { how: "done" }>, sentAt: number, ageMs: number): number | undefined {
    const { host, gateways } = this.#errand.link;
    const gateway = this.#gateway;
    const mayHaveLeft = ending.how !== "failed" || !wasTurnedAway(ending.error);
    this.#inDoubt ||= mayHaveLeft && changes(this.#request);
    if (ending.how === "aborted") {
      this.#result = ABORTED;
      return undefined;
    }
    const why = ending.how === "failed" ? describe(ending.error) : `no answer in ${Math.round(ageMs)} ms`;
    this.#result = failure({ status: 0, code: "no_answer", detail: `${gateway.url}: ${why}` });
    this.#ticket = undefined;
    this.#broken.push(gateway);
    if (ending.how === "failed" || gateway.heardAtMs < sentAt) {
      this.#gateway = gateways.leave(this.#broken);
    }
    if (ending.how === "failed" && this.#broken.length <= Math.min(gateways.count, MOST_GATEWAYS_IN_A_ROW)) {
      this.#history.attempts -= mayHaveLeft ? 0 : 1;
      return afterBreak(mayHaveLeft ? ageMs : 0, this.#errand.patienceMs(), host.random());
    }
    this.#broken = [];
    return afterSilence(this.#errand.patienceMs(), host.random());
  }
}

function failure(problem: Problem): Failed {
  return { outcome: "refused", problem };
}

/** Node says when no connection came about. A browser never tells why a request failed. */
function wasTurnedAway(error: unknown): boolean {
  const code = (error as { cause?: { code?: unknown } } | undefined)?.cause?.code;
  return code === "ECONNREFUSED" || code === "ENOTFOUND" || code === "UND_ERR_CONNECT_TIMEOUT";
}

function describe(error: unknown): string {
  return error instanceof Error && error.cause !== undefined ? `${error.message}: ${error.cause}` : String(error);
}
