import assert from "node:assert/strict";
import { test } from "node:test";
import { gist } from "./kit/results.js";
import { BASKET, broken, PAID, problem, type Server, silence, World } from "./kit/world.js";

const gateways = ["http://a.test", "http://b.test/", "http://c.test"];

/** Makes a checkout each second. Whichever gateway gets the first one is faulty. Gives the seconds of its calls. */
async function callsToFaulty(fault: Server, seed: number, all = false): Promise<{ at: number[]; lost: number }> {
  const isFaulty = (url: URL): boolean => all || url.host === world.sent[0]?.url.host;
  const world: World = new World((sent) => (isFaulty(sent.url) ? fault(sent, world) : PAID), seed);
  const client = world.client({ gateways });
  const calls = Array.from({ length: 30 }, (_, second) =>
    world.pause(1_000 * second).then(() => client.checkout(BASKET).send()),
  );
  const results = await world.run(Promise.all(calls));
  const home = world.sent.filter(({ url, method }) => method === "POST" && url.host === world.sent[0]?.url.host);
  return { at: home.map(({ atMs }) => atMs / 1_000), lost: results.filter((each) => gist(each) !== "applied").length };
}

for (const seed of [1, 2, 3]) {
  test(`a dead gateway is left at once, and loses no call (seed ${seed})`, async () => {
    assert.deepEqual(await callsToFaulty(() => broken(), seed), { at: [0], lost: 0 });
  });

  test(`new calls leave a frozen gateway after 14 s (seed ${seed})`, async () => {
    assert.equal((await callsToFaulty(silence, seed)).at.at(-1), 14);
  });

  test(`a gateway that is cut off is left once another has served (seed ${seed})`, async () => {
    assert.deepEqual(await callsToFaulty(() => problem(503, "unavailable"), seed), { at: [0, 1], lost: 2 });
  });

  test(`a stall of all gateways moves nobody (seed ${seed})`, async () => {
    const { at } = await callsToFaulty(() => problem(503, "stalled"), seed, true);
    assert.ok(at.length >= 15 && at.includes(29), String(at));
  });
}

test("a busy client comes to use every gateway", async () => {
  const world = new World(() => PAID);
  const client = world.client({ gateways });
  for (let call = 0; call < 1_000; call++) {
    await world.run(world.pause(5_000).then(() => client.checkout(BASKET).send()));
  }

  assert.equal(new Set(world.sent.filter(({ method }) => method === "POST").map(({ url }) => url.href)).size, 3);
});
