import { orThrow } from "@tallowpay/client";
import { Refusal } from "./http.js";

const TAX_PERCENT = 20;
const FEE_PERCENT = 5;
const SHIPPING = 400;
const DISCOUNT_PERCENT = new Map([
  ["", 0],
  ["WELCOME", 10],
]);

const MOST_PRICINGS = 4;

/** Also the longest that an order which the server had to give up keeps its units. */
export const OFFER_LIFE_S = 300;

const share = (percent, amount) => Math.round((percent * amount) / 100);

/**
 * Fixes what one seller's part of a cart costs. The cluster prices each offer afresh, so one counts only if its lines come to
 * the sum for which its tax and fee were worked out. The first has none, and only finds the prices.
 */
export async function makeOffer(operator, shopper, { merchant, items, code = "" }) {
  if (!DISCOUNT_PERCENT.has(code)) throw new Refusal(400, "There is no such discount code.");

  const terms = { shopper, merchant, items, funding: "card", expires_in_s: OFFER_LIFE_S };
  for (let pricing = 0, assumed; pricing < MOST_PRICINGS; pricing++) {
    const charges = assumed === undefined ? {} : chargesOn(assumed, code);
    const offer = orThrow(await operator.makeOffer({ ...terms, ...charges }).send());
    const goods = offer.items.reduce((sum, { price, quantity }) => sum + price * quantity, 0);
    if (goods === assumed) return { ...offer, merchant, goods, adjustments: charges.adjustments };
    assumed = goods;
  }
  throw new Refusal(409, "The prices are changing. Please review your cart again.");
}

function chargesOn(goods, code) {
  const discount = share(DISCOUNT_PERCENT.get(code), goods);
  const adjustments = [
    { kind: "discount", amount: discount },
    { kind: "tax", amount: share(TAX_PERCENT, goods - discount) },
    { kind: "shipping", amount: SHIPPING },
  ].filter(({ amount }) => amount > 0);
  return { adjustments, fee: share(FEE_PERCENT, goods - discount) };
}
