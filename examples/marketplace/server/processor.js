import { jsonRoutes, Refusal } from "./http.js";

/**
 * A card processor that keeps its charges in memory, under the shop's own ids. Every call may be repeated. It declines each
 * card that ends in 0002.
 */
export function mockProcessor() {
  const charges = new Map();
  const refundKeys = new Set();

  function open(id, amount, state) {
    if (!charges.has(id)) charges.set(id, { id, amount, state, refunded: 0 });
    return charges.get(id);
  }

  function end(charge, state) {
    if (!["authorised", state].includes(charge?.state)) throw new Refusal(409, "No charge is authorised.");
    return Object.assign(charge, { state });
  }

  function refund({ id, amount, key }) {
    const charge = charges.get(id);
    if (refundKeys.has(key)) return charge;
    if (charge?.state !== "captured" || !(amount > 0 && charge.refunded + amount <= charge.amount)) {
      throw new Refusal(409, "So much was not captured.");
    }
    refundKeys.add(key);
    return Object.assign(charge, { refunded: charge.refunded + amount });
  }

  return jsonRoutes({
    "POST /authorise": ({ id, card, amount }) => open(id, amount, card.endsWith("0002") ? "declined" : "authorised"),
    "POST /capture": ({ id }) => end(charges.get(id), "captured"),
    // It also bars an authorisation that is still on its way.
    "POST /release": ({ id }) => end(open(id, 0, "released"), "released"),
    "POST /refund": refund,
    "POST /look-up": ({ id }) => charges.get(id) ?? { id, state: "unknown" },
    "GET /charges": () => [...charges.values()],
  });
}
