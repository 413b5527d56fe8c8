import { type Host, within } from "./host.js";
import type { Problem } from "./result.js";

/** The problems of a gateway that gets no answers from behind. Those of overload are not among them. */
const UNANSWERED: readonly Problem["code"][] = ["stalled", "unavailable", "expired", "unreadable_answer"];

/** More than one, or after a long stall most callers would shake hands with a new gateway. */
const FAILURES_PER_SCOUT = 2;

/** When a stall ends, every gateway serves again within this time of the first. */
const GRACE_MS = 1_000;

/** Longer than the stalls that requests wait out, so that those bring no probes. */
const SUSPECT_AFTER_MS = 12_000;

const PROBE_MS = 2_000;

/** Drawing a home anew now and then is what gives a restarted gateway its share of callers back. */
const LEAST_STAY = { ms: 120_000, calls: 40 };

export interface Gateway {
  readonly url: string;
  /** Its clock less ours. Each has its own, so that one with a wrong clock spoils no date that another reads. */
  offsetMs: number;
  heardAtMs: number;
}

/**
 * A client's gateways, and the home at which its calls begin. One that is cut off from the tier behind it answers just as
 * all do in a stall, so the client leaves it only once another has served a scout: a call that was to be made anyway.
 */
export class Gateways {
  readonly #host: Host;
  readonly #all: Gateway[];
  #home: Gateway;
  #failures = 0;
  #scoutAtMs = 0;
  #refuge: { gateway: Gateway; fromMs: number } | undefined;
  #stay: { untilMs: number; calls: number };
  #probing = false;

  constructor(urls: string[], host: Host) {
    this.#host = host;
    this.#all = urls.map((url) => ({ url, offsetMs: 0, heardAtMs: Number.NEGATIVE_INFINITY }));
    this.#home = this.#any();
    // Clients that start together must not move together.
    this.#stay = this.#newStay(host.random());
  }

  get count(): number {
    return this.#all.length;
  }

  /** Where a new call begins. */
  start(): Gateway {
    const now = this.#host.steadyMs();
    if (this.#refuge !== undefined && now >= this.#refuge.fromMs) {
      this.#moveTo(this.#refuge.gateway);
    }
    if (--this.#stay.calls < 0 && now >= this.#stay.untilMs) {
      this.#stay = this.#newStay(1);
      void this.#moveIfReady(this.#any());
    }
    if (this.#failures < FAILURES_PER_SCOUT || now < this.#scoutAtMs) {
      return this.#home;
    }
    this.#failures = 1;
    this.#scoutAtMs = now + GRACE_MS;
    return this.#another([this.#home]);
  }

  /** A call was served by the tiers behind this gateway. */
  served(by: Gateway): void {
    if (by === this.#home) {
      this.#moveTo(by);
    } else if (this.#failures > 0) {
      this.#refuge ??= { gateway: by, fromMs: this.#host.steadyMs() + GRACE_MS };
    }
  }

  /** A call has ended in this answer. */
  failed(at: Gateway, problem: Problem): void {
    if (at === this.#home && UNANSWERED.includes(problem.code)) {
      this.#failures++;
    }
  }

  /** Where a call goes on that these gateways have left without an answer. New calls go there too. */
  leave(silent: readonly Gateway[]): Gateway {
    if (silent.includes(this.#home)) {
      this.#moveTo(this.#another(silent));
    }
    return this.#home;
  }

  /** Looks whether a gateway that keeps an attempt waiting is frozen, so that new calls need not wait there too. */
  watch(gateway: Gateway): () => void {
    const since = this.#host.steadyMs();
    return this.#host.after(SUSPECT_AFTER_MS, async () => {
      if (this.count > 1 && gateway === this.#home && gateway.heardAtMs < since && !this.#probing) {
        this.#probing = true;
        if (!(await this.#isReady(gateway))) {
          await this.#moveIfReady(this.#another([gateway]));
        }
        this.#probing = false;
      }
    });
  }

  async #moveIfReady(gateway: Gateway): Promise<void> {
    if (gateway !== this.#home && (await this.#isReady(gateway))) {
      this.#moveTo(gateway);
    }
  }

  async #isReady(gateway: Gateway): Promise<boolean> {
    const probe = await within(this.#host, PROBE_MS, undefined, async (signal) => {
      const response = await this.#host.fetch(`${gateway.url}/readyz`, { signal, cache: "no-store" });
      await response.text();
      gateway.heardAtMs = this.#host.steadyMs();
      return response.ok;
    });
    return probe.how === "done" && probe.value;
  }

  #moveTo(gateway: Gateway): void {
    this.#home = gateway;
    this.#failures = 0;
    this.#refuge = undefined;
  }

  #newStay(part: number): { untilMs: number; calls: number } {
    return { untilMs: this.#host.steadyMs() + part * LEAST_STAY.ms, calls: part * LEAST_STAY.calls };
  }

  #another(than: readonly Gateway[]): Gateway {
    const others = this.#all.filter((gateway) => !than.includes(gateway));
    return this.#any(others.length > 0 ? others : this.#all);
  }

  #any(among = this.#all): Gateway {
    return among[Math.floor(this.#host.random() * among.length)] as Gateway;
  }
}
