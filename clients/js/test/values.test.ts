import assert from "node:assert/strict";
import { test } from "node:test";
import { orThrow } from "../src/index.js";
import { gist } from "./kit/results.js";
import { tokenOf } from "./kit/tokens.js";
import { BASKET, PAID, World } from "./kit/world.js";

test("a balance is exact however large", async () => {
  const world = new World(() => ({ status: 200, body: '{"balance":9007199254740993,"held":5}' }));

  assert.deepEqual(orThrow(await world.run(world.client().account().send())), { balance: 2n ** 53n + 1n, held: 5n });
});

test("no other number is rounded, and no text is taken for a balance", async () => {
  const rounded = new World(() => ({ status: 200, body: '{"total":9007199254740993}' }));
  const order = { reference: '"balance":1', sku: "balance", total: 5 };
  const world = new World(() => ({ status: 200, body: order }));

  assert.equal(gist(await rounded.run(rounded.client().order("o").send())), "refused unreadable_answer");
  assert.deepEqual(orThrow(await world.run(world.client().order("o").send())), order);
});

test("what would be sent as something else is refused unsent", async () => {
  const world = new World(() => PAID);
  const client = world.client();
  for (const call of [
    client.putProduct("a", { price: 1, stock: Number.NaN }),
    client.payout({ operator: "bank", amount: 2 ** 53 + 2 }),
    client.capture("o", 12.99),
    client.removeFromCart({ merchant: "m1", sku: ".." }),
    client.product(""),
    client.product("\ud800"),
    client.products({ after: "\ud800" }),
    client.checkout({ ...BASKET, reference: "\udc00" }),
    client.checkout(BASKET).withKey("é"),
    client.closeKey(""),
    world.client({ token: "a\nb" }).cart(),
  ]) {
    const result = await world.run<{ outcome: string; problem?: { detail: string } }>(call.send());
    assert.equal(result.outcome, "refused");
    assert.match(result.problem?.detail ?? "", /^not sent/);
  }
  assert.equal(world.sent.length, 0);
});

test("a body is fixed when it is prepared, and a token may end in a line break", async () => {
  const world = new World(() => PAID);
  const basket = structuredClone(BASKET);
  const write = world.client({ token: `${tokenOf("shopper:ann")}\n` }).checkout(basket);
  basket.items.pop();

  assert.equal(gist(await world.run(write.send())), "applied");
  assert.equal(world.sent[0]?.body, JSON.stringify(BASKET));
});

test("bad settings throw, and name the setting", () => {
  const world = new World(() => PAID);

  assert.throws(() => world.client({ gateways: [] }), /gateways/);
  assert.throws(() => world.client({ gateways: ["localhost:8080"] }), /http:\/\//);
  assert.throws(() => world.client({ patienceMs: Number.NaN }), /patienceMs/);
  assert.throws(() => world.client({ budgetMs: 0 }), /budgetMs/);
});
