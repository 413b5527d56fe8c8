import assert from "node:assert/strict";
import { test } from "node:test";
import { all } from "./kit/results.js";
import { tokenOf } from "./kit/tokens.js";
import { booked, broken, EPOCH_MS, inTurn, problem, type Reply, type Server, World } from "./kit/world.js";

const EMPTY: Reply = { status: 200, body: { events: [], next: "c", more: false } };
const SALE: Reply = { status: 200, body: { events: [1], next: "c", more: false } };
const WAIT_MS = 24_000;

for (const [name, token, server] of [
  ["a token function that fails", () => Promise.reject(new Error("away")), () => SALE],
  ["a token function that hangs", () => new Promise<string>(() => {}), () => SALE],
  ["a token function that has none", () => "", () => SALE],
  ["tokens that are renewed late", undefined, () => problem(401, "expired_token")],
  ["a portal's page", undefined, () => ({ status: 200, body: "<html>" })],
  ["a portal's JSON", undefined, () => ({ status: 200, body: {} })],
  ["a proxy's 404", undefined, () => ({ status: 404, body: "<html>" })],
] as [string, (() => string | Promise<string>) | undefined, Server][]) {
  test(`a follower outlasts ${name}`, async () => {
    const away = (): boolean => world.steadyMs() < 100_000;
    const world: World = new World((sent) => (away() ? server(sent, world) : SALE));
    const client = world.client({ token: () => (away() && token ? token() : tokenOf("shopper:ann")) });

    assert.deepEqual((await world.run(client.followEvents().next())).value?.events, [1]);
    assert.ok(world.steadyMs() < 160_000 && world.sent.length < 15);
  });
}

test("a repeated poll says that it is a retry, keeps its booking, and has its whole wait", async () => {
  const world = new World(inTurn(() => broken(), booked(4_000), SALE));
  const pages = world.client().followEvents();
  await world.run(pages.next());
  await world.run(pages.next());

  assert.deepEqual(world.header("Attempt"), ["1", "2", "3", "1"]);
  assert.deepEqual(world.header("Began-Ms").slice(0, 3).map(Number), [EPOCH_MS, EPOCH_MS, EPOCH_MS]);
  assert.equal(world.header("Retry-Ticket")[2], "ticket");
  assert.equal((world.sent[2]?.atMs ?? 0) - (world.sent[1]?.atMs ?? 0), 4_000);
  assert.deepEqual([...new Set(world.header("Deadline-Ms"))], ["29750"]);
});

test("polls do not wait in a browser's cache for those of other tabs", async () => {
  const world = new World(() => SALE);
  await world.run(world.client().followEvents().next());

  assert.equal(world.sent[0]?.cache, "no-store");
});

for (const [name, outageMs, fail] of [
  ["a crash", 0, () => broken()],
  ["10 s of refusals", 10_000, () => problem(503, "stalled", { "Retry-After-Ms": "1000" })],
  ["a minute of broken connections", 60_000, () => broken()],
] as [string, number, () => Reply][]) {
  test(`through ${name}, idle followers send at most 1.2 times their usual polls, and all return`, async () => {
    const [followers, faultAtMs, windowMs] = [1_000, 3 * WAIT_MS, WAIT_MS / 2];
    const arrivals: number[] = [];
    for (let seed = 1; seed <= followers; seed++) {
      const world = new World(async ({ atMs }, here) => {
        const caught = atMs + WAIT_MS > faultAtMs && atMs < faultAtMs + outageMs;
        await here.pause(caught ? Math.max(0, faultAtMs - atMs) : WAIT_MS);
        return caught ? fail() : EMPTY;
      }, seed);
      const stop = new AbortController();
      world.after(10 * WAIT_MS, () => stop.abort());
      await world.run(world.pause((seed * WAIT_MS) / followers));
      await world.run(all(world.client().followEvents({ signal: stop.signal })));
      const times = world.sent.map(({ atMs }) => atMs);
      assert.ok(times.some((atMs) => atMs >= faultAtMs + outageMs && atMs <= faultAtMs + outageMs + 30_000));
      arrivals.push(...times);
    }
    for (let fromMs = 0; fromMs < 9 * WAIT_MS; fromMs += 1_000) {
      const polls = arrivals.filter((atMs) => atMs >= fromMs && atMs < fromMs + windowMs).length;
      assert.ok(polls <= (1.2 * followers * windowMs) / WAIT_MS, `${polls} polls from ${fromMs} ms`);
    }
  });
}
