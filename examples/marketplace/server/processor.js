import { randomUUID } from "node:crypto";
import { jsonRoutes, Refusal } from "./http.js";

/** A card processor that keeps one charge for each order, in memory. It declines every card that ends in 0002. */
export function mockProcessor() {
  const charges = new Map();

  function authorise({ order_id, card, amount }) {
    if (!charges.has(order_id)) {
      if (String(card).endsWith("0002")) throw new Refusal(402, "The card was declined.");
      charges.set(order_id, { id: randomUUID(), order_id, amount, state: "authorised" });
    }
    return charges.get(order_id);
  }

  function end({ order_id }, state) {
    const charge = charges.get(order_id);
    if (!["authorised", state].includes(charge?.state)) throw new Refusal(409, "No charge is authorised.");
    return Object.assign(charge, { state });
  }

  return jsonRoutes({
    "POST /authorise": authorise,
    "POST /capture": (body) => end(body, "captured"),
    "POST /release": (body) => end(body, "released"),
    "GET /charges": () => [...charges.values()],
  });
}
