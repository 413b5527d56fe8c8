import type { Outcome, Problem, Result } from "./result.js";

const OUTCOMES: readonly Outcome[] = ["applied", "not_applied", "refused", "unknown"];

/** The members that can pass 2^53. Node 20's `JSON.parse` does not show a number's digits, so they are quoted first. */
const BALANCES = /("(?:balance|held)"\s*:\s*)(-?\d+)/g;

/** What one attempt was told. */
export interface Answer<T> {
  result: Result<T>;
  ticket: string | undefined;
  /** The gateway's clock. */
  nowMs: number | undefined;
}

export async function readAnswer<T>(response: Response, changes: boolean): Promise<Answer<T>> {
  const { headers } = response;
  const result = resultOf<T>(response, outcomeOf(response, changes), parse(await response.text()), changes);
  const retryAfterMs = wholeNumber(headers.get("Retry-After-Ms"));
  return {
    result: result.outcome === "applied" || retryAfterMs === undefined ? result : { ...result, retryAfterMs },
    ticket: headers.get("Retry-Ticket") ?? undefined,
    nowMs: wholeNumber(headers.get("Now-Ms")),
  };
}

/** An answer to a write that has no `Outcome` came from a proxy, which cannot know what happened behind it. */
function outcomeOf({ ok, headers }: Response, changes: boolean): Outcome {
  if (!changes) {
    return ok ? "applied" : "refused";
  }
  return OUTCOMES.find((outcome) => outcome === headers.get("Outcome")) ?? "unknown";
}

function resultOf<T>({ status }: Response, outcome: Outcome, json: object | undefined, changes: boolean): Result<T> {
  const unreadable: Problem = { status, code: "unreadable_answer", detail: "the answer is not the API's JSON" };
  if (outcome !== "applied") {
    return { outcome, problem: json !== undefined && "code" in json ? ({ ...json, status } as Problem) : unreadable };
  }
  return json === undefined
    ? { outcome: changes ? "unknown" : "refused", problem: unreadable }
    : { outcome, value: json as T };
}

/** Undefined unless the text is a JSON object whose numbers can all be given exactly. */
function parse(text: string): object | undefined {
  try {
    const json: unknown = JSON.parse(text.replace(BALANCES, '$1"$2"'), (name, value: unknown) => {
      if (typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER) {
        throw new RangeError(`${name} would be rounded`);
      }
      return (name === "balance" || name === "held") && typeof value === "string" ? BigInt(value) : value;
    });
    return typeof json === "object" && json !== null ? json : undefined;
  } catch {
    return undefined;
  }
}

function wholeNumber(header: string | null): number | undefined {
  return header !== null && /^\d{1,15}$/.test(header) ? Number(header) : undefined;
}
