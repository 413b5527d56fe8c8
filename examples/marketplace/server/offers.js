import { orThrow } from "@tallowpay/client";
import { Refusal } from "./http.js";

const TAX_PERCENT = 20;
const FEE_PERCENT = 5;
const SHIPPING = 400;
const DISCOUNT_PERCENT = new Map([
  ["", 0],
  ["WELCOME", 10],
]);

const share = (percent, amount) => Math.round((percent * amount) / 100);

/** Fixes what one seller's part of a cart costs. The page can only take it or leave it. */
export async function makeOffer(operator, shopper, { merchant, items, code = "" }) {
  if (!DISCOUNT_PERCENT.has(code)) throw new Refusal(400, "There is no such discount code.");
  if (!Array.isArray(items) || items.length > 100) throw new Refusal(400, "An order has up to 100 items.");

  let goods = 0;
  for (const { sku, quantity } of items) {
    goods += quantity * orThrow(await operator.showProduct({ merchant, sku }).send()).price;
  }
  const discount = share(DISCOUNT_PERCENT.get(code), goods);
  const adjustments = [
    { kind: "discount", amount: discount },
    { kind: "tax", amount: share(TAX_PERCENT, goods - discount) },
    { kind: "shipping", amount: SHIPPING },
  ].filter(({ amount }) => amount > 0);
  const fee = share(FEE_PERCENT, goods - discount);

  const terms = { shopper, merchant, items, adjustments, fee, funding: "card" };
  return { ...orThrow(await operator.makeOffer(terms).send()), merchant, goods, adjustments };
}
