import assert from "node:assert/strict";
import { type ChildProcess, fork } from "node:child_process";
import { once } from "node:events";
import { request } from "node:http";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { buffer } from "node:stream/consumers";
import { type Listening, listen } from "../kit/listen.js";
import { CHECKOUT } from "../kit/places.js";
import { type Cluster, until } from "./cluster.js";

/** A request that is lost arrives after all, once everything else is over. */
export const FAULTS = ["request lost", "answer lost", "crash before", "crash after"] as const;
export type Fault = (typeof FAULTS)[number];

export interface Shown {
  id: string;
  merchant: string;
  total: number;
  offer?: string;
}

/** The marketplace example's server, as a process whose calls to the gateway and the card processor can be made to fail. */
export class ShopServer {
  /** The ids of the orders that it has asked to ship. */
  readonly shipped = new Set<string>();
  /** It is awaited before each call is passed on. */
  beforeCall: (call: string) => Promise<unknown> | undefined = () => undefined;
  #trap: { call: RegExp; fault: Fault } | undefined;
  #lost: (() => Promise<unknown>)[] = [];
  #relays: Listening[] = [];
  #settings = "";
  #child: ChildProcess | undefined;
  #url = "";

  static async start(cluster: Cluster, processor: string, dataDir: string): Promise<ShopServer> {
    const shop = new ShopServer();
    shop.#relays = await Promise.all([cluster.gateways[0] ?? "", processor].map((url) => shop.#relay(url)));
    const [gateway, processorUrl] = shop.#relays.map(({ url }) => url);
    shop.#settings = JSON.stringify({ port: 0, gateways: [gateway], keyFile: cluster.keyFile, processorUrl, dataDir });
    await shop.#launch();
    return shop;
  }

  /** The next call that matches, as in "POST /capture", meets the fault. */
  failNext(call: RegExp, fault: Fault): void {
    this.#trap = { call, fault };
  }

  async deliverLostRequests(): Promise<void> {
    assert.equal(this.#trap, undefined, "the fault never happened");
    await Promise.all(this.#lost.splice(0).map((deliver) => deliver()));
  }

  async ask<T>(path: string, token: string, body: object = {}): Promise<{ status: number; body: T }> {
    await until(() => this.#url !== "");
    const headers = { Authorization: `Bearer ${token}`, Connection: "close" };
    const init = { method: "POST", headers, body: JSON.stringify(body) };
    const answer = await fetch(`${this.#url}/api/${path}`, init);
    return { status: answer.status, body: (await answer.json()) as T };
  }

  async signIn(): Promise<string> {
    return (await this.ask<{ token: string }>("sign-in", "")).body.token;
  }

  /** Asks again if a busy machine has turned it away. */
  async review(token: string, merchant: string, sku: string, quantity = 1): Promise<Shown> {
    for (;;) {
      const { status, body } = await this.ask<Shown>("offers", token, { merchant, items: [{ sku, quantity }] });
      if (status === 200) {
        return body;
      }
      assert.ok(status === 429 || status >= 503, JSON.stringify(body));
    }
  }

  /** Asks once, and does not come back if the server crashes. */
  async pay(token: string, { id, merchant }: Shown, card = "4242"): Promise<void> {
    await this.ask("payments", token, { offers: [{ id, merchant }], card }).catch(() => undefined);
  }

  async stop(): Promise<void> {
    await this.#kill();
    for (const relay of this.#relays) {
      relay.close();
    }
  }

  async #launch(): Promise<void> {
    const program = join(CHECKOUT, "examples/marketplace/server/shop.js");
    const child = fork(program, [this.#settings], { stdio: ["ignore", "pipe", "inherit", "ipc"], execArgv: [] });
    this.#child = child;
    createInterface(child.stdout ?? assert.fail()).on("line", (line) => {
      const [name, rest = ""] = line.split(/ {2,}/);
      if (name === "Shop") {
        this.#url = rest;
      } else if (name === "Ship") {
        this.shipped.add(rest);
      }
    });
    await until(() => this.#url !== "" || child.exitCode !== null);
    assert.equal(child.exitCode, null);
  }

  async #kill(): Promise<void> {
    this.#url = "";
    if (this.#child?.kill("SIGKILL")) {
      await once(this.#child, "exit");
    }
  }

  #relay(target: string): Promise<Listening> {
    return listen(async (incoming, outgoing) => {
      const { method, url, headers, socket } = incoming;
      const call = `${method} ${url}`;
      try {
        const body = await buffer(incoming);
        const deliver = async () => {
          const [answer] = await once(request(target + url, { method, headers, agent: false }).end(body), "response");
          return { status: answer.statusCode, headers: answer.headers, body: await buffer(answer) };
        };
        await this.beforeCall(call);
        const fault = this.#trap?.call.test(call) ? this.#trap.fault : undefined;
        if (fault === undefined) {
          const answer = await deliver();
          outgoing.writeHead(answer.status, answer.headers).end(answer.body);
          return;
        }
        this.#trap = undefined;
        if (fault === "request lost" || fault === "crash before") {
          this.#lost.push(deliver);
        } else {
          await deliver();
        }
        if (fault.startsWith("crash")) {
          await this.#kill();
          await this.#launch();
        }
      } catch {
        // The caller has crashed, or the test is over.
      }
      socket.destroy();
    });
  }
}
