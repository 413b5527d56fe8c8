import assert from "node:assert/strict";
import { test } from "node:test";
import { all } from "./kit/results.js";
import { broken, inTurn, problem, type Reply, type Server, silence, World } from "./kit/world.js";

const page = (body: object): Reply => ({ status: 200, body });
const cursors = (world: World): unknown[] => world.sent.map(({ url }) => url.searchParams.get("after"));

test("paging goes on past an empty page, and throws where a page fails", async () => {
  const pages = [[1], [], [2]].map((orders, at) => page({ orders, next: `${at} +`, more: at < 2 }));
  const world = new World(inTurn(...pages, problem(503, "overloaded")));

  assert.deepEqual(await world.run(all(world.client().allOrders({ order: "newest" }))), [1, 2]);
  assert.deepEqual(cursors(world), ["", "0 +", "1 +"]);
  assert.ok(world.sent.every(({ url }) => url.searchParams.get("order") === "newest"));
  await assert.rejects(world.run(all(world.client().allProducts())), /overloaded/);
});

test("events are followed through outages and the ends of tokens, until the signal", async () => {
  const expires: Server = (_, world) => world.pause(20_000).then(() => problem(401, "expired_token"));
  const events = (sequence: number): Reply => page({ events: [sequence], next: `c${sequence}`, more: false });
  const outage = [problem(503, "stalled"), { status: 502, body: "" }, () => broken()];
  const world = new World(inTurn(events(1), expires, expires, ...outage, events(2), silence));
  const stop = new AbortController();
  world.after(200_000, () => stop.abort());

  const pages = await world.run(all(world.client().followEvents({ after: "c0", signal: stop.signal })));

  assert.deepEqual(
    pages.flatMap((each) => each.events),
    [1, 2],
  );
  assert.deepEqual([...new Set(cursors(world))], ["c0", "c1", "c2"]);
  assert.equal(world.sent[0]?.url.searchParams.get("wait_ms"), "24000");
  assert.equal(world.steadyMs(), 200_000);
});

test("the feed is followed from a time, and then by its cursor, in the same part", async () => {
  const world = new World(inTurn(page({ events: [], next: "c1", more: true }), silence));
  const stop = new AbortController();
  world.after(100, () => stop.abort());

  await world.run(all(world.client().followFeed({ since: "then", part: 0, parts: 2, signal: stop.signal })));

  assert.deepEqual(
    world.sent.map(({ url }) => url.search),
    ["?part=0&parts=2&wait_ms=24000&since=then", "?part=0&parts=2&wait_ms=24000&after=c1"],
  );
});

test("following throws where waiting cannot help", async () => {
  for (const [status, code] of [
    [400, "invalid_field"],
    [401, "expired_token"],
  ] as const) {
    const world = new World(() => problem(status, code));
    await assert.rejects(world.run(all(world.client().followEvents())), new RegExp(code));
    assert.ok(world.sent.length <= 2);
  }
});

test("empty pages that come at once do not make a busy loop", async () => {
  const world = new World(() => page({ events: [], next: "c", more: false }));
  const stop = new AbortController();
  world.after(990, () => stop.abort());

  assert.equal((await world.run(all(world.client().followEvents({ signal: stop.signal })))).length, 4);
});
