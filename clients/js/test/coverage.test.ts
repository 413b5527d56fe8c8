import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Call, KeyedOperation, Operation, Write } from "../src/index.js";
import { CHECKOUT } from "./kit/places.js";
import { BASKET, PAID, World } from "./kit/world.js";

type Paths = Record<string, Record<string, { operationId: Operation; parameters: { $ref: string }[] }>>;

const DESCRIPTION = join(CHECKOUT, "platform/gateway/src/main/resources/dev/tallowpay/gateway/api/openapi.json");

test("every operation of the OpenAPI description has a method that asks for it", async () => {
  const world = new World(() => PAID);
  const client = world.client();
  const id = "a/b?c#%";
  const line = { merchant: id, sku: id, quantity: 1 };
  const calls: { [Op in Operation]: Op extends KeyedOperation ? Write<Op> : Call<Op> } = {
    setPrice: client.putProduct(id, { price: 1 }),
    changePrice: client.changePrice(id, { price: 1 }),
    changeStock: client.changeStock(id, 1),
    removeProduct: client.removeProduct(id),
    readProduct: client.product(id),
    listProducts: client.products(),
    quote: client.quote(BASKET),
    addToCart: client.addToCart(line),
    setCartLine: client.setCartLine(line),
    removeFromCart: client.removeFromCart(line),
    readCart: client.cart(),
    checkout: client.checkout(BASKET),
    makeOffer: client.makeOffer({ shopper: id, merchant: id, items: [] }),
    fund: client.fund(id),
    capture: client.capture(id, 1),
    voidHold: client.voidHold(id),
    refund: client.refund({ order_id: id, amount: 1 }),
    topUp: client.topUp({ shopper: id, amount: 1 }),
    payout: client.payout({ operator: id, amount: 1 }),
    revoke: client.revoke(id),
    showProduct: client.showProduct(line),
    readAccount: client.account(),
    readOrder: client.order(id),
    listOrders: client.orders(),
    listEvents: client.events(),
    readFeed: client.feed(),
    lookUpKey: client.lookUpKey(id),
    closeKey: client.closeKey(id),
  };

  const paths: Paths = JSON.parse(readFileSync(DESCRIPTION, "utf8")).paths;
  for (const [template, methods] of Object.entries(paths)) {
    for (const [method, operation] of Object.entries(methods)) {
      await world.run<unknown>(calls[operation.operationId].send());
      const sent = world.sent.pop();
      assert.equal(sent?.method, method.toUpperCase());
      assert.match(sent.url.pathname + sent.url.search, new RegExp(`^${template.replace(/{\w+}/g, "[^/?]+")}$`));
      assert.equal(sent.body !== null, "requestBody" in operation);
      assert.equal("Idempotency-Key" in sent.headers, JSON.stringify(operation.parameters).includes("IdempotencyKey"));
    }
  }
});
