import assert from "node:assert/strict";
import { test } from "node:test";
import { type AnyWrite, isSettled, type Outcome, type Result } from "../src/index.js";
import { MemoryStorage } from "./kit/storage.js";
import { BASKET, booked, broken, PAID, problem, type Reply, type Sent, silence, World } from "./kit/world.js";

const PATIENCE_MS = 30_000;
const LATEST_COPY_MS = 60_000;

/** A store that settles each key once, behind a network that loses, holds and garbles what it can. */
class Shop {
  readonly keys = new Map<string, "applied" | "not_applied">();
  healthy = false;

  serve = async (sent: Sent, world: World): Promise<Reply> => {
    const faults: (() => Reply | Promise<Reply>)[] = [
      () => this.#decide(sent),
      () => booked(Math.ceil(world.random() * 20_000)),
      () => problem(429, "retry_budget"),
      () => problem(503, "unread"),
      () => broken("ECONNREFUSED"),
      ...[silence, () => broken(), () => booked(500, "unknown"), () => ({ status: 502, body: "" })].map(
        (hide) => () => {
          if (world.random() < 0.7) {
            world.after(world.random() ** 4 * LATEST_COPY_MS, () => this.#decide(sent));
          }
          return hide();
        },
      ),
    ];
    await world.pause(world.random() * 50);
    return faults[this.healthy ? 0 : Math.floor(world.random() * faults.length)]?.() ?? assert.fail();
  };

  #decide({ url, headers }: Sent): Reply {
    const closing = url.pathname.endsWith("/close");
    const key = JSON.parse(headers["Idempotency-Key"] ?? decodeURIComponent(url.pathname.split("/")[3] ?? '""'));
    const state = this.keys.get(key) ?? (closing ? "not_applied" : "applied");
    this.keys.set(key, state);
    if (closing) {
      return { status: 200, headers: { Outcome: "applied" }, body: { state } };
    }
    return state === "applied" ? PAID : problem(410, "key_closed", { Outcome: state });
  }
}

test("whatever the network does, each outcome is true, and a new page finds every write that is not settled", async () => {
  const seen = new Set<Outcome>();
  for (let seed = 1; seed <= 1_000; seed++) {
    const shop = new Shop();
    const world = new World(shop.serve, seed);
    const gateways = ["http://a.test", "http://b.test"].slice(seed % 2);
    const settings = { gateways, storage: new MemoryStorage(), budgetMs: seed % 3 ? 2_000 : PATIENCE_MS };
    let write: AnyWrite = world.client(settings).checkout(BASKET);
    const { key } = write;

    for (let step = 0, settled = false; !settled; step++) {
      const where = `seed ${seed}, step ${step}`;
      shop.healthy = step > 4;
      const stop = new AbortController();
      const options = { signal: stop.signal };
      world.after(shop.healthy ? PATIENCE_MS : world.random() ** 2 * 4 * PATIENCE_MS, () => stop.abort());
      const began = world.steadyMs();
      const result: Result<unknown> = await world.run<Result<unknown>>(
        step > 0 && world.random() < 0.4 ? write.close(options) : write.send(options),
      );
      assert.ok(world.steadyMs() - began <= PATIENCE_MS + 0.001, where);

      // Copies that are still on their way have then arrived.
      await world.run(world.pause(result.outcome === "unknown" ? 0 : LATEST_COPY_MS + 100));
      if (result.outcome === "refused") {
        assert.notEqual(shop.keys.get(key), "applied", where);
      } else if (result.outcome !== "unknown") {
        assert.equal(shop.keys.get(key), result.outcome, where);
      }
      seen.add(result.outcome);
      settled = isSettled(result);
      const found = await world.client(settings).unfinished();
      assert.deepEqual(
        found.map((each) => each.key),
        settled ? [] : [key],
        where,
      );
      write = (world.random() < 0.5 ? found[0] : undefined) ?? write;
    }
    assert.deepEqual([...shop.keys.keys()].filter(Boolean), [key]);
  }
  assert.equal(seen.size, 4);
});
