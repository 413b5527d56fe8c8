import type { Schemas } from "./operations.js";

/** What became of one attempt, or of all the attempts of a call taken together. */
export type Outcome = "applied" | "not_applied" | "refused" | "unknown";

/** The codes of problems that no gateway has sent. Their `status` is 0, unless something answered. */
export type OwnCode = "aborted" | "no_answer" | "no_token" | "not_stored" | "other_account" | "unreadable_answer";

/** The last thing that went wrong. `code` is for programs, and `detail` for people. */
export interface Problem extends Partial<Pick<Schemas["Problem"], "total" | "sku" | "request_id">> {
  status: number;
  code: Schemas["Problem"]["code"] | OwnCode;
  detail: string;
}

export interface Applied<T> {
  outcome: "applied";
  value: T;
}

export interface Failed {
  outcome: Exclude<Outcome, "applied">;
  problem: Problem;
  /** When the last answer said to come back, if it did. */
  retryAfterMs?: number;
}

export type Result<T> = Applied<T> | Failed;

export class TallowpayError extends Error {
  override readonly name = "TallowpayError";
  readonly outcome: Failed["outcome"];
  readonly problem: Problem;

  constructor({ outcome, problem }: Failed) {
    super(`${outcome}: ${problem.code}: ${problem.detail}`);
    this.outcome = outcome;
    this.problem = problem;
  }
}

/** Whether no later attempt can change this result. */
export function isSettled({ outcome }: { outcome: Outcome }): boolean {
  return outcome === "applied" || outcome === "not_applied";
}

/** The value, or a thrown {@link TallowpayError}. */
export function orThrow<T>(result: Result<T>): T {
  if (result.outcome !== "applied") {
    throw new TallowpayError(result);
  }
  return result.value;
}

export function notSent(status: number, code: Problem["code"], why: string): Failed {
  return { outcome: "refused", problem: { status, code, detail: `not sent: ${why}` } };
}
