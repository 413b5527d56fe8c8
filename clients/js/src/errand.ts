import { bearerOf, sameAccount } from "./bearer.js";
import type { Gateways } from "./gateways.js";
import { type Host, within } from "./host.js";
import { type Failed, notSent } from "./result.js";
import type { CheckedSettings } from "./settings.js";
import type { Unfinished } from "./unfinished.js";

/** How long past an attempt's deadline to listen for its answer, which may hold a ticket. */
const ANSWER_GRACE_MS = 250;

export const ABORTED: Failed = {
  outcome: "refused",
  problem: { status: 0, code: "aborted", detail: "the caller's signal ended the call" },
};

/** What all the calls of one client share. */
export interface Link {
  host: Host;
  settings: CheckedSettings;
  gateways: Gateways;
  unfinished: Unfinished | undefined;
}

export interface SendOptions {
  /** Ends the call with the code `aborted`. A write that has left is then `unknown`, and may still take effect. */
  signal?: AbortSignal | undefined;
}

/** The patience and the tokens of one send or close. */
export class Errand {
  readonly link: Link;
  readonly signal: AbortSignal | undefined;
  /** The end of the patience, which is kept out of all plans and headers. */
  readonly graceMs: number;
  readonly #giveUpAtMs: number;

  constructor(link: Link, { signal }: SendOptions) {
    const { patienceMs } = link.settings;
    this.link = link;
    this.signal = signal;
    this.graceMs = Math.min(ANSWER_GRACE_MS, patienceMs / 8);
    this.#giveUpAtMs = link.host.steadyMs() + patienceMs - this.graceMs;
  }

  patienceMs(): number {
    return this.#giveUpAtMs - this.link.host.steadyMs();
  }

  async token(): Promise<string | Failed> {
    const asked = await within(this.link.host, this.patienceMs(), this.signal, () => this.link.settings.token());
    switch (asked.how) {
      case "aborted":
        return ABORTED;
      case "late":
        return notSent(0, "no_token", "the patience ended before the token came");
      case "failed":
        return notSent(0, "no_token", `the token function failed: ${asked.error}`);
      case "done":
        return usable(asked.value);
    }
  }

  /** The token for a retry. Keys belong to an account, so in another the same write would pay again. */
  async renewed(first: string): Promise<string | Failed> {
    const token = await this.token();
    return typeof token !== "string" || sameAccount(bearerOf(first), bearerOf(token)) ? token : first;
  }
}

/** A token that was read from a file or a command ends in a line break. */
function usable(given: unknown): string | Failed {
  const token = typeof given === "string" ? given.trim() : "";
  if (token === "") {
    return notSent(0, "no_token", "there is no token");
  }
  return /^[ -~]+$/.test(token) ? token : notSent(401, "invalid_token", "a token is printable ASCII");
}
