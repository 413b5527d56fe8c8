import assert from "node:assert/strict";
import { test } from "node:test";
import { gist } from "./kit/results.js";
import { BASKET, booked, broken, EPOCH_MS, inTurn, PAID, problem, type Server, silence, World } from "./kit/world.js";

const pay = async (world: World, settings = {}): Promise<string> =>
  gist(await world.run(world.client(settings).checkout(BASKET).send()));

test("a call is sent once with its whole patience, waits out a stall, and leaves no timer", async () => {
  const world = new World((_, slow) => slow.pause(20_000).then(() => PAID));

  assert.equal(await pay(world), "applied");
  assert.deepEqual(world.header("Deadline-Ms"), ["29750"]);
  assert.deepEqual(world.header("Patience-Ms"), ["29750"]);
  assert.equal(world.timers, 0);
});

test("a booked retry comes when told, with its ticket, its key and its first date", async () => {
  const world = new World(inTurn(booked(4_000), PAID));

  assert.equal(await pay(world), "applied");
  assert.equal(world.sent[1]?.atMs, 4_000);
  assert.deepEqual(world.header("Attempt"), ["1", "2"]);
  assert.deepEqual(world.header("Retry-Ticket"), [undefined, "ticket"]);
  assert.deepEqual(world.header("Began-Ms"), [String(EPOCH_MS), String(EPOCH_MS)]);
  assert.equal(new Set(world.header("Idempotency-Key")).size, 1);
});

const ENDINGS: [string, Server, string, number][] = [
  ["a hint without a ticket", () => problem(503, "overloaded", { "Retry-After-Ms": "9" }), "refused overloaded", 1],
  ["a slot beyond the patience", () => booked(29_600), "refused stalled", 1],
  ["a refusal after a doubt", inTurn(booked(10, "unknown"), problem(429, "unfair")), "unknown unfair", 2],
  [
    "a decline after a break",
    inTurn(() => broken(), problem(409, "out_of_stock", { Outcome: "not_applied" })),
    "not_applied out_of_stock",
    2,
  ],
  ["a page's 401", () => problem(401, "expired_token", { Outcome: "unknown" }), "unknown expired_token", 1],
  ["a proxy's error page", () => ({ status: 502, body: "<html>" }), "unknown unreadable_answer", 1],
  ["a portal's 200", () => ({ status: 200, body: {} }), "unknown unreadable_answer", 1],
  ["a garbled receipt", () => ({ ...PAID, body: "{" }), "unknown unreadable_answer", 1],
  ["silence", silence, "unknown no_answer", 1],
];
for (const [name, server, expected, attempts] of ENDINGS) {
  test(`${name} ends as ${expected}`, async () => {
    const world = new World(server);

    assert.equal(await pay(world), expected);
    assert.equal(world.sent.length, attempts);
  });
}

test("closed ports leave no doubt, and nor does a read", async () => {
  assert.equal(await pay(new World(() => broken("ECONNREFUSED"))), "refused no_answer");
  const world = new World(silence);
  assert.equal(gist(await world.run(world.client().cart().send())), "refused no_answer");
});

for (const [name, first] of [
  ["silence", silence],
  ["`unread`", () => problem(503, "unread")],
] as [string, Server][]) {
  test(`after ${name}, callers return evenly over 75 s`, async () => {
    const returns = [0, 0, 0];
    for (let seed = 1; seed <= 300; seed++) {
      const world = new World(inTurn(first, PAID), seed);
      assert.equal(await pay(world, { budgetMs: 100, patienceMs: 100_000 }), "applied");
      const third = Math.floor(world.steadyMs() / 25_200);
      returns[third] = (returns[third] ?? 0) + 1;
    }
    assert.ok(returns.length === 3 && returns.every((count) => count > 70), String(returns));
  });
}

test("a signal ends a call at once, and leaves a doubt only if an attempt has left", async () => {
  for (const [server, expected] of [
    [silence, "unknown"],
    [() => booked(9_000), "refused"],
  ] as [Server, string][]) {
    const world = new World(server);
    const stop = new AbortController();
    world.after(500, () => stop.abort());
    const send = () => world.run(world.client().checkout(BASKET).send({ signal: stop.signal }));

    assert.equal(gist(await send()), `${expected} aborted`);
    assert.equal(gist(await send()), "refused aborted");
    assert.deepEqual([world.steadyMs(), world.sent.length, world.timers], [500, 1, 0]);
  }
});

test("a wrong clock is corrected for the retry and for later calls", async () => {
  const dated: Server = (_, world) => {
    const reply = booked(1_000);
    return { ...reply, headers: { ...reply.headers, "Now-Ms": String(world.wallMs() - 60_000) } };
  };
  const world = new World(inTurn(dated, PAID));
  const client = world.client();
  await world.run(client.checkout(BASKET).send());
  await world.run(client.cart().send());

  assert.deepEqual(world.header("Began-Ms").map(Number), [EPOCH_MS, EPOCH_MS - 60_000, EPOCH_MS - 59_000]);
});

test("an answer that was held for seconds does not move a right clock", async () => {
  const held: Server = async (_, world) => {
    await world.pause(5_000);
    const nowMs = String(world.wallMs());
    await world.pause(700);
    return { ...PAID, headers: { ...PAID.headers, "Now-Ms": nowMs } };
  };
  const world = new World(held);
  const client = world.client();
  await world.run(client.checkout(BASKET).send());
  await world.run(client.cart().send());

  assert.equal(world.header("Began-Ms")[1], String(EPOCH_MS + 5_700));
});
