import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Page } from "playwright-core";
import { gist } from "../kit/results.js";
import { BASKET } from "../kit/world.js";
import { answered, Cluster, OPENING, until, value } from "./cluster.js";
import { type Relayed, relay } from "./relay.js";
import { Storefront } from "./storefront.js";

describe("against a real cluster", { timeout: 600_000 }, () => {
  let storefront: Storefront;
  let cluster: Cluster;

  before(async () => {
    storefront = await Storefront.start();
    cluster = await Cluster.up(storefront.origin);
    await value(cluster.client("merchant:m1").putProduct("a", { price: BASKET.expected_total }));
  });

  after(async () => {
    await storefront?.stop();
    await cluster?.down();
  });

  const open = (shopper: string): Promise<Page> =>
    storefront.open({ gateways: cluster.gateways, token: cluster.token(shopper) });

  async function assertBought(shopper: string, references: string[]): Promise<void> {
    const client = cluster.client(shopper);
    const { orders } = await value(client.orders());
    assert.deepEqual(orders.map((order) => order.reference).sort(), references);
    assert.equal((await value(client.account())).balance, OPENING - BigInt(references.length * BASKET.expected_total));
  }

  /** Returns once the page has sent them, and waits for no answer. */
  async function beginPurchases(page: Page, references: string[]): Promise<void> {
    let sent = 0;
    page.on("request", (request) => {
      sent += request.method() === "POST" ? 1 : 0;
    });
    await page.evaluate(
      ({ basket, references }) => {
        for (const reference of references) {
          void client.checkout({ ...basket, reference }).send();
        }
      },
      { basket: BASKET, references },
    );
    await until(() => sent >= references.length);
  }

  /** As a page does when it loads. Gives the references of those that were paid. */
  function finish(page: Page, how: "send" | "close"): Promise<unknown[]> {
    return page.evaluate(async (how) => {
      const paid = (await client.unfinished()).map(async (write) => {
        let result = await write[how]();
        while (!tallowpay.isSettled(result)) {
          await new Promise((resolve) => window.setTimeout(resolve, 1_000));
          result = await write[how]();
        }
        return write.operation === "checkout" && result.outcome === "applied" ? [write.body.reference] : [];
      });
      return (await Promise.all(paid)).flat().sort();
    }, how);
  }

  test("Node runs a shop's day, with ids and keys that need escaping", async () => {
    const [merchant, sku] = ["café/1", "a/../b ?#%"];
    const seller = cluster.client(`merchant:${merchant}`);
    const buyer = cluster.client("shopper:node");
    const basket = { merchant, items: [{ sku, quantity: 2 }] };

    await value(seller.putProduct(sku, { price: 100, stock: 3, hold_s: 600 }));
    assert.equal((await value(seller.changeStock(sku, 2))).stock, 5);
    await value(buyer.addToCart({ merchant, sku, quantity: 1 }));
    await value(buyer.setCartLine({ merchant, sku, quantity: 2 }));
    assert.deepEqual((await value(buyer.cart())).items, [{ merchant, sku, quantity: 2 }]);
    assert.deepEqual((await value(buyer.removeFromCart({ merchant, sku }))).items, []);
    const expected_total = (await value(buyer.quote(basket))).total;
    const payment = buyer.checkout({ ...basket, expected_total }).withKey(' "../../../../\\ ');
    const { order_id } = await value(payment);
    assert.equal((await value({ send: () => payment.close() })).order_id, order_id);
    assert.equal((await value(buyer.lookUpKey(payment.key))).state, "applied");
    assert.equal(gist(await answered(buyer.checkout({ ...basket, expected_total: 1 }))), "not_applied total_differs");
    for await (const page of seller.followEvents()) {
      if (page.events.some((event) => event.order_id === order_id)) {
        break;
      }
    }
    await value(seller.capture(order_id, 150));
    await value(seller.refund({ order_id, amount: 50 }));
    await value(seller.payout({ operator: "bank", amount: 30 }));
    assert.equal((await value(seller.account())).balance, 70n);
    assert.equal((await value(seller.order(order_id))).refunded, 50);
    assert.equal(gist(await answered(seller.voidHold(order_id))), "not_applied hold_ended");
    await value(seller.changePrice(sku, { price: 7 }));
    assert.equal((await value(seller.product(sku))).price, 7);
    await value(seller.removeProduct(sku));
    assert.deepEqual((await value(seller.products({ limit: 1 }))).products, []);
    await value(cluster.client("operator:bank").topUp({ shopper: "topped", amount: 5 }));
    assert.equal((await value(cluster.client("shopper:topped").account())).balance, OPENING + 5n);
    assert.equal((await value(buyer.closeKey("unused"))).state, "not_applied");
  });

  test("through a 4 s stall of the ledger and a reload, each purchase is charged once", async () => {
    const references = ["first", "second"];
    const [waits, resends, closes] = [
      await open("shopper:waits"),
      await open("shopper:resends"),
      await open("shopper:closes"),
    ];
    const inStorage = (page: Page): Promise<number> => page.evaluate(() => localStorage.length);

    cluster.signalLedgers("SIGSTOP");
    const stall = setTimeout(4_000);
    await Promise.all([waits, resends, closes].map((page) => beginPurchases(page, references)));
    await setTimeout(500);
    await Promise.all([resends.reload(), closes.reload()]);
    assert.deepEqual(await Promise.all([waits, resends, closes].map(inStorage)), [2, 2, 2]);
    const finishing = Promise.all([finish(resends, "send"), finish(closes, "close")]);
    await stall;
    cluster.signalLedgers("SIGCONT");
    const [resent, paidBeforeClosed] = await finishing;
    await finish(waits, "send");

    assert.deepEqual(resent, references);
    await assertBought("shopper:waits", references);
    await assertBought("shopper:resends", references);
    await assertBought("shopper:closes", paidBeforeClosed as string[]);
    assert.deepEqual(await Promise.all([waits, resends, closes].map(inStorage)), [0, 0, 0]);
  });

  test("a page whose browser resends a paid write after its token has expired is not told `refused`", async () => {
    // On a slow machine the token may expire before the first copy has paid. It is then tried with a longer life.
    for (let lifeS = 3; ; lifeS *= 2) {
      const shopper = `shopper:resent-${lifeS}`;
      const expiry = Math.floor(Date.now() / 1_000) + lifeS;
      const copies: Relayed[] = [];
      const firstPaid = (): boolean => copies[0]?.status === 201 && copies[0].kept;
      const link = await relay(cluster.gateways[0] ?? "", async (relayed) => {
        if (relayed.method !== "POST" || copies.push(relayed) > 1 || !firstPaid()) {
          return true;
        }
        await until(() => Date.now() > expiry * 1_000);
        return false;
      });
      const page = await storefront.open({ gateways: [link.url], token: cluster.token(shopper, expiry) });
      const result = await page.evaluate((basket) => client.checkout({ ...basket, reference: "r" }).send(), BASKET);
      link.close();
      if (firstPaid()) {
        assert.deepEqual(
          copies.slice(0, 2).map(({ headers }) => headers.attempt),
          ["1", "1"],
        );
        assert.equal(gist(result), "unknown expired_token");
        await assertBought(shopper, ["r"]);
        return;
      }
    }
  });

  test("a page whose clock is an hour ahead dates its calls by the gateway's", async () => {
    const errorsMs: number[] = [];
    const link = await relay(cluster.gateways[0] ?? "", ({ method, headers }) => {
      if (method === "GET") {
        errorsMs.push(Number(headers["began-ms"]) - Date.now());
      }
      return true;
    });
    const page = await storefront.open({ gateways: [link.url], token: cluster.token("shopper:early") });
    await page.evaluate(() => {
      const trueNow = Date.now;
      Date.now = () => trueNow() + 3_600_000;
    });
    const readCart = { send: () => page.evaluate(() => client.cart().send()) };
    await value(readCart);
    await value(readCart);
    link.close();

    assert.deepEqual(
      [errorsMs[0], errorsMs.at(-1)].map((ms = Number.NaN) => Math.round(Math.abs(ms) / 600_000)),
      [6, 0],
    );
  });
});
