import assert from "node:assert/strict";
import { test } from "node:test";
import { gist } from "./kit/results.js";
import { MemoryStorage } from "./kit/storage.js";
import { tokenOf } from "./kit/tokens.js";
import { BASKET, booked, EPOCH_MS, inTurn, PAID, problem, type Reply, silence, World } from "./kit/world.js";

const closedAs = (state: string): Reply => ({ status: 200, headers: { Outcome: "applied" }, body: { state } });

test("a new key is a UUID of version 7 with the time in it", () => {
  const client = new World(silence).client();
  const { key } = client.checkout(BASKET);

  assert.match(key, /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
  assert.equal(Number.parseInt(key.slice(0, 13).replace("-", ""), 16), EPOCH_MS);
  assert.notEqual(client.checkout(BASKET).key, key);
});

for (const [replies, expected] of [
  [[closedAs("not_applied")], "not_applied key_closed"],
  [[closedAs("applied"), PAID], "applied"],
  [[closedAs("applied"), problem(503, "overloaded")], "unknown overloaded"],
  [[closedAs("applied"), problem(422, "key_reused")], "refused key_reused"],
  [[problem(429, "unfair")], "unknown unfair"],
] as [Reply[], string][]) {
  test(`a close can end as ${expected}`, async () => {
    const world = new World(inTurn(...replies));

    assert.equal(gist(await world.run(world.client().checkout(BASKET).withKey('a/"b').close())), expected);
    assert.equal(decodeURIComponent(world.sent[0]?.url.pathname ?? ""), '/v1/keys/"a\\/\\"b"/close');
  });
}

test("a write keeps to its account, and takes that account's newer tokens", async () => {
  const tokens = [tokenOf("shopper:ann", 1), tokenOf("shopper:ann", 2), tokenOf("shopper:bob")];
  const [first, renewed] = tokens;
  const world = new World(inTurn(booked(1), booked(1, "unknown"), problem(429, "unfair")));
  const write = world.client({ token: async () => tokens.shift() ?? tokenOf("shopper:bob") }).checkout(BASKET);

  assert.equal(gist(await world.run(write.send())), "unknown unfair");
  assert.equal(gist(await world.run(write.send())), "unknown other_account");
  assert.equal(gist(await world.run(write.close())), "unknown other_account");
  assert.deepEqual(
    world.header("Authorization"),
    [first, renewed, first].map((token) => `Bearer ${token}`),
  );
});

test("a token that fails, hangs or is empty ends the call", async () => {
  for (const token of [() => Promise.reject(new Error("signed out")), silence, () => ""]) {
    const world = new World(() => PAID);
    assert.equal(gist(await world.run(world.client({ token }).checkout(BASKET).send())), "refused no_token");
  }
});

test("a new page finds its own account's unsettled writes, and is in doubt about them", async () => {
  const storage = new MemoryStorage();
  storage.setItem("tallowpay:write:damaged", "{");
  const world = new World(inTurn(silence, problem(422, "key_reused"), problem(429, "unfair"), PAID));
  const before = world.client({ storage });
  const sent = before.checkout(BASKET);
  await world.run(sent.send());
  await world.run(
    before
      .checkout({ ...BASKET, expected_total: 1 })
      .withKey(sent.key)
      .send(),
  );

  assert.deepEqual(await world.client({ storage, token: tokenOf("shopper:bob") }).unfinished(), []);
  const [found, ...others] = await world.client({ storage }).unfinished();
  assert.ok(found?.operation === "checkout");
  assert.deepEqual([found.key, found.body, others], [sent.key, BASKET, []]);
  assert.equal(gist(await world.run(found.send())), "unknown unfair");
  assert.equal(gist(await world.run(found.send())), "applied");
  assert.equal(storage.length, 1);
});

test("a write that cannot be stored is not sent", async () => {
  const storage = Object.assign(new MemoryStorage(), { setItem: () => assert.fail("full") });
  const world = new World(() => PAID);

  assert.equal(gist(await world.run(world.client({ storage }).checkout(BASKET).send())), "refused not_stored");
  assert.equal(world.sent.length, 0);
});
