import { setImmediate } from "node:timers/promises";
import { type Host, type Settings, TallowpayClient } from "../../src/index.js";
import { tokenOf } from "./tokens.js";

export const BASKET = { merchant: "m1", items: [{ sku: "a", quantity: 1 }], expected_total: 1299 };
export const EPOCH_MS = 1_800_000_000_000;

export interface Sent {
  atMs: number;
  url: URL;
  method: string;
  headers: Record<string, string | undefined>;
  body: string | null;
  cache: string | undefined;
}

export interface Reply {
  status: number;
  headers?: Record<string, string>;
  body: object | string;
}

export type Server = (sent: Sent, world: World) => Reply | Promise<Reply>;

export const PAID: Reply = { status: 201, headers: { Outcome: "applied" }, body: { order_id: "o1", total: 1299 } };
export const silence = (): Promise<never> => new Promise(() => {});

export function broken(code = "ECONNRESET"): never {
  throw new TypeError("fetch failed", { cause: { code } });
}

export function problem(status: number, code: string, headers: Record<string, string> = {}): Reply {
  return { status, headers: { Outcome: "refused", ...headers }, body: { status, code, detail: "" } };
}

export function booked(afterMs: number, outcome = "refused"): Reply {
  return problem(503, "stalled", { Outcome: outcome, "Retry-After-Ms": String(afterMs), "Retry-Ticket": "ticket" });
}

/** Gives each request the next of these, and the last for ever. */
export function inTurn(...steps: (Reply | Server)[]): Server {
  return (sent, world) => {
    const step = (steps.length > 1 ? steps.shift() : steps[0]) as Reply | Server;
    return typeof step === "function" ? step(sent, world) : step;
  };
}

/** A client's surroundings, with simulated time, seeded chance and a mock in place of the network. */
export class World implements Host {
  readonly sent: Sent[] = [];
  readonly #server: Server;
  #timers: { atMs: number; task: () => void }[] = [];
  #nowMs = 0;
  #state: number;

  constructor(server: Server, seed = 1) {
    this.#server = server;
    this.#state = Math.imul(seed, 0x9e3779b1) || 1;
  }

  client(settings: Partial<Settings> = {}): TallowpayClient {
    return new TallowpayClient({ gateways: ["http://a.test"], token: tokenOf("shopper:ann"), ...settings }, this);
  }

  async fetch(url: string, init: RequestInit): Promise<Response> {
    const { method = "GET", headers = {}, body = null, cache } = init;
    const sent = { atMs: this.#nowMs, url: new URL(url), method, headers, body, cache } as Sent;
    this.sent.push(sent);
    const reply = await this.#server(sent, this);
    const text = typeof reply.body === "string" ? reply.body : JSON.stringify(reply.body);
    // A real body would be read in turns of the event loop, in which simulated time would move on.
    return Object.assign(new Response(null, reply), { text: async () => text });
  }

  wallMs(): number {
    return EPOCH_MS + this.#nowMs;
  }

  steadyMs(): number {
    return this.#nowMs;
  }

  random(): number {
    this.#state ^= this.#state << 13;
    this.#state ^= this.#state >>> 17;
    this.#state ^= this.#state << 5;
    return (this.#state >>> 0) / 2 ** 32;
  }

  after(delayMs: number, task: () => void): () => void {
    const timer = { atMs: this.#nowMs + delayMs, task };
    this.#timers.push(timer);
    return () => {
      this.#timers = this.#timers.filter((other) => other !== timer);
    };
  }

  get timers(): number {
    return this.#timers.length;
  }

  pause(delayMs: number): Promise<void> {
    return new Promise((resolve) => this.after(delayMs, resolve));
  }

  /** Moves time on until the work is done. */
  async run<T>(work: Promise<T>): Promise<T> {
    let done = false;
    const end = (): void => {
      done = true;
    };
    work.then(end, end);
    for (await setImmediate(); !done; await setImmediate()) {
      const next = this.#timers.sort((one, other) => one.atMs - other.atMs).shift();
      if (next === undefined) {
        throw new Error("the work waits for nothing that can happen");
      }
      this.#nowMs = next.atMs;
      next.task();
    }
    return work;
  }

  /** This header of each request so far. */
  header(name: string): (string | undefined)[] {
    return this.sent.map((sent) => sent.headers[name]);
  }
}
