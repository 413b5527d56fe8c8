import { setTimeout } from "node:timers/promises";
import { isSettled, orThrow } from "@tallowpay/client";
import { Refusal } from "./http.js";

/**
 * Pays an unfunded order by card. Each step is named by the order, so the whole can be repeated after any failure, and charges
 * once. The order has its stock already, so no card is asked for what is sold out.
 */
export async function payByCard(operator, processorUrl, shopper, { order_id, card }) {
  const order = orThrow(await operator.order(order_id).send());
  if (order.shopper !== shopper) throw new Refusal(404, "You have no such order.");

  const processor = async (step, details) => {
    const body = JSON.stringify({ order_id, ...details });
    const answer = await fetch(`${processorUrl}/${step}`, { method: "POST", body });
    if (!answer.ok) throw new Refusal(answer.status, (await answer.json()).error);
    return answer.json();
  };

  const charge = await processor("authorise", { card, amount: order.total });
  const funding = operator.fund(order_id, { reference: charge.id }).withKey(`fund-${charge.id}`);
  let result = await funding.send();
  while (!isSettled(result)) {
    await setTimeout(result.retryAfterMs ?? 1_000);
    result = await funding.send();
  }
  if (result.outcome === "applied") return processor("capture");

  await processor("release");
  throw new Refusal(409, "The order has expired. Your card was not charged.");
}
