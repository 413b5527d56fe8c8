import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import type { Result } from "../src/index.js";
import { gist } from "./kit/results.js";
import { MemoryStorage } from "./kit/storage.js";
import { providersToken, tokenOf } from "./kit/tokens.js";
import {
  BASKET,
  booked,
  EPOCH_MS,
  inTurn,
  PAID,
  problem,
  type Reply,
  type Server,
  silence,
  World,
} from "./kit/world.js";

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

test("a storage that cannot forget does not hide the receipt", async () => {
  const storage = Object.assign(new MemoryStorage(), { removeItem: () => assert.fail("broken") });
  const world = new World(inTurn(PAID, closedAs("applied"), PAID));
  const write = world.client({ storage }).checkout(BASKET);

  assert.equal(gist(await world.run(write.send())), "applied");
  assert.equal(gist(await world.run(write.close())), "applied");
});

test("a client, a call and a write work behind a proxy", async () => {
  const world = new World(inTurn(PAID, PAID, closedAs("not_applied")));
  const client = new Proxy(world.client(), {});
  const write = new Proxy(new Proxy(client.checkout(BASKET), {}).withKey("k"), {});

  assert.deepEqual(write.body, BASKET);
  assert.equal(gist(await world.run(new Proxy(client.cart(), {}).send())), "applied");
  assert.equal(gist(await world.run(write.send())), "applied");
  assert.equal(gist(await world.run(write.close())), "not_applied key_closed");
});

test("a second send is a retry with the first one's date, also after a reload", async () => {
  const storage = new MemoryStorage();
  const world = new World(silence);
  const write = world.client({ storage }).checkout(BASKET);
  await world.run(world.pause(5_000));
  await world.run(write.send());
  await world.run(write.send());
  const [found] = await world.client({ storage }).unfinished();
  await world.run<unknown>(found?.send() ?? assert.fail());

  assert.deepEqual(world.header("Attempt"), ["1", "2", "2"]);
  assert.deepEqual([...new Set(world.header("Began-Ms"))], [String(EPOCH_MS + 5_000)]);
});

const OLD = providersToken("https://login.example/", ["shop", "x"], "auth0|abc");
const MOVED = providersToken("https://new.example/", ["shop", "x"], "auth0|abc");
const OTHER_AUDIENCES = providersToken("https://login.example/", ["shop", "y"], "auth0|abc");
const OLD_ID = "oidc-25e2e0e06c3def245e855ce03f10cbb6";

/** An account whose keys close in this state, and that gives this answer to a write. */
function accountWith(id: string, state: string, answer: Reply): Server {
  return ({ url: { pathname }, headers }) => {
    if (pathname === "/v1/account") {
      return { status: 200, body: { id } };
    }
    if (pathname.endsWith("/close")) {
      return closedAs(state);
    }
    return headers["Idempotency-Key"] === undefined && answer.status !== 403 ? problem(400, "missing_key") : answer;
  };
}

for (const [name, before, after, id, state, listed] of [
  ["its provider has moved", OLD, MOVED, OLD_ID, "never asked", 1],
  ["its provider has moved back, and it has paid", MOVED, OLD, OLD_ID, "applied", 1],
  ["its audiences have changed, and it has paid", OLD, OTHER_AUDIENCES, OLD_ID, "applied", 1],
  ["another provider has the same `sub`", OLD, MOVED, "oidc-other", "not_applied", 0],
] as const) {
  test(`a stored write is ${listed ? "found" : "left to its owner"} if ${name}`, async (context) => {
    // The real digest would take turns of the event loop, in which simulated time moves on.
    const digest = async (_: string, data: Uint8Array) =>
      Uint8Array.from(createHash("sha256").update(data).digest()).buffer;
    context.mock.method(crypto.subtle, "digest", digest);
    const storage = new MemoryStorage();
    const world = new World(inTurn(silence, problem(503, "overloaded"), accountWith(id, state, PAID)));
    await world.run(world.client({ storage, token: before }).checkout(BASKET).send());
    const load = (token: string) => world.run(world.client({ storage, token }).unfinished());

    await assert.rejects(load(after), /overloaded/);
    assert.equal((await load(after)).length, listed);
    const asked = world.sent.length;
    const found = await load(after);
    assert.deepEqual([found.length, world.sent.length], [listed, asked]);
    for (const write of found) {
      assert.equal(gist(await world.run<Result<unknown>>(write.send())), "applied");
    }
    assert.equal((await load(before)).length, 1 - listed);
  });
}

for (const [name, answer, closes] of [
  ["has another role, or only reads", problem(403, "forbidden"), 0],
  ["has used the same key for another request", problem(422, "key_reused"), 1],
] as const) {
  test(`a stored write is left to its owner if an account with the same \`sub\` ${name}`, async () => {
    const storage = new MemoryStorage();
    const world = new World(inTurn(silence, accountWith(OLD_ID, "applied", answer)));
    await world.run(world.client({ storage, token: OLD }).checkout(BASKET).withKey("1").send());

    assert.deepEqual(await world.run(world.client({ storage, token: OTHER_AUDIENCES }).unfinished()), []);
    assert.equal(world.sent.filter(({ url }) => url.pathname.endsWith("/close")).length, closes);
    const asked = world.sent.length;
    const found = await world.run(world.client({ storage, token: OLD }).unfinished());
    assert.deepEqual([found.length, world.sent.length], [1, asked]);
  });
}
