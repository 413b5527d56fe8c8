/** The part of `localStorage` and `sessionStorage` that the client uses. */
export interface WriteStorage {
  readonly length: number;
  key(index: number): string | null;
  getItem(name: string): string | null;
  setItem(name: string, value: string): void;
  removeItem(name: string): void;
}

export interface Settings {
  /** The URLs of all gateways, or of a balancer. The client starts at a random one. */
  gateways: readonly (string | URL)[];
  /** The bearer token, or a function that is asked for it at each attempt. */
  token: string | (() => string | Promise<string>);
  /** How long a call may take in all: 30,000 by default. */
  patienceMs?: number;
  /** The longest deadline of one attempt: 30,000 by default, so that a call is sent once and waits out a stall. */
  budgetMs?: number;
  /** Where each write is kept from its first send until it is settled, so that a reloaded page can finish it. */
  storage?: WriteStorage;
}

export interface CheckedSettings {
  urls: string[];
  token: () => string | Promise<string>;
  /** Whether asking again can give another token. */
  renewsToken: boolean;
  patienceMs: number;
  budgetMs: number;
}

/** A gateway cuts longer deadlines. */
const LONGEST_BUDGET_MS = 30_000;

/** A longer timer would fire at once. */
const LONGEST_PATIENCE_MS = 2 ** 31 - 1;

export function checked({ gateways, token, patienceMs = 30_000, budgetMs = 30_000 }: Settings): CheckedSettings {
  if (!Array.isArray(gateways) || gateways.length === 0) {
    throw new TypeError("gateways must be a list of at least one URL");
  }
  if (typeof token !== "string" && typeof token !== "function") {
    throw new TypeError("token must be a string, or a function that gives one");
  }
  return {
    urls: gateways.map(baseOf),
    token: typeof token === "string" ? () => token : token,
    renewsToken: typeof token === "function",
    patienceMs: Math.min(positive("patienceMs", patienceMs), LONGEST_PATIENCE_MS),
    budgetMs: Math.min(positive("budgetMs", budgetMs), LONGEST_BUDGET_MS),
  };
}

function baseOf(gateway: string | URL): string {
  if (!/^https?:\/\/[^/?#@]+[^?#]*$/i.test(String(gateway).trim())) {
    throw new TypeError(`a gateway's URL begins with http:// or https://, and has no user or query: ${gateway}`);
  }
  return new URL(gateway).href.replace(/\/+$/, "");
}

function positive(name: string, ms: number): number {
  if (!(ms >= 1)) {
    throw new RangeError(`${name} must be at least 1, and is ${ms}`);
  }
  return ms;
}
