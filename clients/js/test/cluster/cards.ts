import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { bearerOf } from "../../src/bearer.js";
import type { Schemas } from "../../src/index.js";

import { type Cluster, until, value } from "./cluster.js";
import { FAULTS, ShopServer, type Shown } from "./shop-server.js";

export interface Charge {
  id: string;
  amount: number;
  state: string;
  refunded: number;
}

interface Example {
  cluster: Cluster;
  processor: string;
  folder: string;
  charges(): Promise<Charge[]>;
}

const STEPS = {
  authorisation: /^POST \/authorise/,
  checkout: /^POST \/v1\/checkouts/,
  funding: /^POST \/v1\/orders\/.*\/fund/,
  capture: /^POST \/capture/,
  "read of the order": /^GET \/v1\/orders\/.*SHOPPER/,
  refund: /^POST \/refund/,
};

/** A product at 1,000 with its tax and shipping. */
const TOTAL = 1_600;

/** Fails each step of the example's server in turn, ends orders in every way, and then compares the books. */
export function cardTests(example: () => Example): void {
  const shops: ShopServer[] = [];
  const anyShop = (): ShopServer => shops[0] ?? assert.fail();
  const seller = () => example().cluster.client("merchant:cards");
  const operator = () => example().cluster.client("operator:marketplace");
  let products = 0;

  before(async () => {
    const { cluster, processor, folder } = example();
    for (const fault of FAULTS) {
      shops.push(await ShopServer.start(cluster, processor, join(folder, fault)));
    }
  });

  after(() => Promise.all(shops.map((shop) => shop.stop())));

  async function review(shop: ShopServer, terms: { stock?: number; hold_s?: number } = {}, quantity = 1) {
    const sku = `p${products++}`;
    await value(seller().putProduct(sku, { price: 1_000, ...terms }));
    const token = await shop.signIn();
    return { sku, token, shown: await shop.review(token, "cards", sku, quantity) };
  }

  async function orderOf(sku: string): Promise<Schemas["Order"] | undefined> {
    const { orders } = await value(seller().orders({ limit: 500 }));
    return orders.find(({ items }) => items[0]?.sku === sku);
  }

  async function cardOf({ id }: Shown): Promise<string> {
    const charge = (await example().charges()).find((each) => each.id === id);
    return charge?.state === "captured" ? `paid ${charge.amount - charge.refunded}` : String(charge?.state);
  }

  const cardComesTo = (shown: Shown, expected: string) => until(async () => (await cardOf(shown)) === expected);

  async function buy(shop: ShopServer, { sku, token, shown }: Awaited<ReturnType<typeof review>>) {
    await shop.pay(token, shown);
    await until(async () => (await cardOf(shown)).startsWith("paid"));
    return { shown, order_id: (await orderOf(sku))?.order_id ?? assert.fail() };
  }

  describe("with a fault in one step", { concurrency: true }, () => {
    for (const [index, fault] of FAULTS.entries()) {
      test(fault, async (context) => {
        const shop = shops[index] ?? assert.fail();

        for (const [step, call] of Object.entries(STEPS)) {
          await context.test(step, async () => {
            const reviewed = await review(shop);
            const { sku, token, shown } = reviewed;
            // Earlier orders are still being read. An order's id has its shopper's in it.
            const shopper = bearerOf(token)?.subject.replace("shopper:", "") ?? "";
            shop.failNext(new RegExp(call.source.replace("SHOPPER", shopper)), fault);
            if (step === "authorisation" && fault === "crash before") {
              // The card's number went with the server.
              await shop.pay(token, shown);
              await cardComesTo(shown, "released");
              await shop.deliverLostRequests();
              assert.deepEqual([await cardOf(shown), await orderOf(sku)], ["released", undefined]);
              return;
            }
            const { order_id } = await buy(shop, reviewed);
            await until(() => shop.shipped.has(order_id));
            for (const left of [TOTAL - 400, TOTAL - 800]) {
              await value(seller().refund({ order_id, amount: 400 }));
              await cardComesTo(shown, `paid ${left}`);
            }
            await shop.deliverLostRequests();
            assert.equal(await cardOf(shown), `paid ${TOTAL - 800}`);
          });
        }

        await context.test("release", async () => {
          const { sku, token, shown } = await review(shop, { stock: 1 });
          await value(seller().changeStock(sku, -1));
          shop.failNext(/^POST \/release/, fault);
          await shop.pay(token, shown);
          await cardComesTo(shown, "released");
          await shop.deliverLostRequests();
          assert.equal(await orderOf(sku), undefined);
        });
      });
    }
  });

  test("a held order ships only once it is captured, and the card gets back what the seller does not keep", async () => {
    const shop = anyShop();
    const hold = async (hold_s: number) => buy(shop, await review(shop, { hold_s }));
    const [kept, captured, voided, expired] = [await hold(600), await hold(600), await hold(600), await hold(1)];
    await value(seller().capture(captured.order_id, 1_000));
    await value(seller().voidHold(voided.order_id));
    await cardComesTo(captured.shown, "paid 1000");
    await until(() => shop.shipped.has(captured.order_id));
    await value(seller().refund({ order_id: captured.order_id, amount: 1_000 }));

    await Promise.all([captured, voided, expired].map(({ shown }) => cardComesTo(shown, "paid 0")));
    assert.equal(await cardOf(kept.shown), `paid ${TOTAL}`);
    assert.ok([kept, voided, expired].every(({ order_id }) => !shop.shipped.has(order_id)));
  });

  test("an order that ends before its funding is not charged", async (context) => {
    const shop = anyShop();
    const { sku, token, shown } = await review(shop);
    context.after(() => Object.assign(shop, { beforeCall: () => undefined }));
    const voidIt = async (): Promise<void> => {
      await until(async () => (await orderOf(sku)) !== undefined);
      await value(
        seller()
          .voidHold((await orderOf(sku))?.order_id ?? "")
          .withKey(`void-${sku}`),
      );
    };
    shop.beforeCall = (call) => (STEPS.funding.test(call) ? voidIt() : undefined);
    await shop.pay(token, shown);

    await cardComesTo(shown, "released");
  });

  test("a guest whose card is no good gets no offer to take the stock with", async () => {
    const { sku, token, shown } = await review(anyShop(), { stock: 10_000 }, 10_000);
    await anyShop().pay(token, shown, "0002");

    await cardComesTo(shown, "declined");
    assert.equal(shown.offer, undefined);
    assert.equal((await value(seller().product(sku))).stock, 10_000);
  });

  test("a price that changes during a review keeps its tax and its fee", async (context) => {
    const shop = anyShop();
    const { sku, token } = await review(shop);
    context.after(() => Object.assign(shop, { beforeCall: () => undefined }));
    let offers = 0;
    const reprice = async (): Promise<void> => {
      await value(seller().changePrice(sku, { price: 6_000 }));
      const terms = { shopper: "any", merchant: "cards", items: [{ sku, quantity: 1 }] };
      await until(async () => (await value(operator().makeOffer(terms))).total === 6_000);
    };
    shop.beforeCall = (call) => (call === "POST /v1/offers" && ++offers === 2 ? reprice() : undefined);
    const shown = await shop.review(token, "cards", sku);
    await shop.pay(token, shown);

    await cardComesTo(shown, "paid 7600");
    assert.equal((await orderOf(sku))?.fee_captured, 300);
  });

  test("the cards have paid what the operator's account has, order by order", async () => {
    const { charges } = example();
    await until(async () => {
      const { events } = await value(operator().events({ limit: 500 }));
      const paidBy = ({ id }: Charge): number => {
        const order = events.find(({ type, reference }) => type === "funding" && reference === id)?.order_id;
        return events.reduce((sum, { order_id, change }) => (order && order_id === order ? sum - change : sum), 0);
      };
      const cards = await charges();
      const captured = cards.filter(({ state }) => state === "captured");
      return (
        captured.length === events.filter(({ type }) => type === "funding").length &&
        cards.every((charge) => paidBy(charge) === (captured.includes(charge) ? charge.amount - charge.refunded : 0))
      );
    });

    assert.ok((await charges()).every(({ state }) => state !== "authorised"));
    assert.ok((await value(seller().orders({ limit: 500 }))).orders.every(({ state }) => state !== "unfunded"));
  });
}
