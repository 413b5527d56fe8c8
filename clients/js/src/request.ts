import type { Operation } from "./operations.js";
import { type Failed, notSent } from "./result.js";

/** A path and query with the caller's texts in it, or why there can be none. */
export interface Target {
  text: string;
  flaw?: Failed | undefined;
}

/** What every attempt of one call has in common. It is plain data, so that it can be stored. */
export interface Request<Op extends Operation = Operation> {
  operation: Op;
  method: "GET" | "POST" | "PUT" | "DELETE";
  target: string;
  body?: string | undefined;
  key?: string | undefined;
  /** Why it must not be sent, apart from its key. */
  flaw?: Failed | undefined;
}

export function request<Op extends Operation>(
  operation: Op,
  method: Request["method"],
  target: Target,
  body?: object,
): Request<Op> {
  let flaw = target.flaw;
  const text = JSON.stringify(body, (name, given: unknown) => {
    const value = typeof given === "bigint" ? Number(given) : given;
    // NaN would be sent as null, which as a stock means no limit.
    if (typeof value === "number" && !Number.isSafeInteger(value)) {
      flaw ??= notSent(400, "invalid_field", `${name} must be a whole number below 2^53, and is ${given}`);
    }
    flaw ??= typeof value === "string" ? flawOfText(value) : undefined;
    return value;
  });
  return { operation, method, target: target.text, body: text, flaw };
}

/** Whether it changes anything, so that silence leaves its outcome unknown. */
export function changes({ key, operation }: Request): boolean {
  return key !== undefined || operation === "closeKey";
}

/** The tag of a template whose every value is one segment of a path. */
export function path(parts: TemplateStringsArray, ...segments: string[]): Target {
  const flaw = segments.map(flawOfSegment).find(Boolean);
  return flaw ? { text: "", flaw } : { text: String.raw(parts, ...segments.map(encodeURIComponent)) };
}

export function withQuery(pathOnly: string, query: Record<string, string | number | undefined>): Target {
  const given = Object.entries(query).flatMap(([name, value]) => (value == null ? [] : [[name, String(value)]]));
  return {
    text: given.length === 0 ? pathOnly : `${pathOnly}?${new URLSearchParams(given)}`,
    flaw: given.flat().map(flawOfText).find(Boolean),
  };
}

export function keyLookUp(key: string): Request<"lookUpKey"> {
  return request("lookUpKey", "GET", keyPath(key, ""));
}

export function keyClose(key: string): Request<"closeKey"> {
  return request("closeKey", "POST", keyPath(key, "/close"));
}

/** Keys are sent quoted, or their own quotes and outer spaces would be lost. */
export function quoted(key: string): string {
  return `"${key.replace(/["\\]/g, "\\$&")}"`;
}

export function flawOfKey(key: string): Failed | undefined {
  return typeof key === "string" && /^[ -~]{1,255}$/.test(key)
    ? undefined
    : notSent(400, "invalid_header", "a key is 1 to 255 printable ASCII characters");
}

/** Slashes are escaped, since a proxy refuses a path that seems to climb above the root. */
function keyPath(key: string, rest: string): Target {
  const flaw = flawOfKey(key);
  return flaw ? { text: "", flaw } : { text: path`/v1/keys/${quoted(key).replaceAll("/", "\\/")}`.text + rest };
}

/** However it is escaped, `fetch` takes a segment of dots for a step in the path. */
function flawOfSegment(segment: string): Failed | undefined {
  return typeof segment !== "string" || /^\.{0,2}$/.test(segment)
    ? notSent(400, "invalid_field", 'an id in a path must be a string other than "", "." and ".."')
    : flawOfText(segment);
}

function flawOfText(text: string): Failed | undefined {
  return /\p{Surrogate}/u.test(text) ? notSent(400, "invalid_field", "a text has half a surrogate pair") : undefined;
}
