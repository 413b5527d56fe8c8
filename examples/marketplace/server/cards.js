import { isSettled, orThrow, TallowpayError } from "@tallowpay/client";

const PROCESSOR_TIMEOUT_MS = 10_000;

/**
 * Brings a purchase's card into line with its order, by the tables of docs/marketplace.md. It goes by what the processor
 * and the cluster say now, and names each step by the purchase, so it can throw or crash anywhere and be run again.
 */
export class Cards {
  #operator;
  #clientFor;
  #processorUrl;
  #purchases;

  constructor({ operator, clientFor, processorUrl, purchases }) {
    this.#operator = operator;
    this.#clientFor = clientFor;
    this.#processorUrl = processorUrl;
    this.#purchases = purchases;
  }

  /** The card's number is never stored, so there is none after a crash. */
  async settle(id, card) {
    const { total, outcome } = this.#purchases.get(id);
    let charge = await (card && !outcome
      ? this.#processor("authorise", { id, card, amount: total })
      : this.#processor("look-up", { id }));

    if (charge.state === "declined") return this.#fail(id, "The card was declined.");
    if (charge.state === "unknown") this.#fail(id, "The payment was interrupted.");
    if (charge.state === "authorised" && !outcome) await this.#placeAndFund(id);

    // The failure is stored first, so that no later run funds an order whose release is on its way.
    if (this.#purchases.get(id).outcome === "failed") return this.#processor("release", { id });
    if (charge.state === "authorised") charge = await this.#processor("capture", { id });
    if (charge.state !== "captured") throw new Error(`The order is funded, but its charge is ${charge.state}.`);
    if (!outcome) this.#purchases.put(id, { outcome: "paid" });
    await this.#follow(charge);
  }

  async #placeAndFund(id) {
    const { order_id } = this.#purchases.get(id).order_id ? this.#purchases.get(id) : await this.#place(id);
    if (order_id === undefined) return;

    const funding = this.#operator.fund(order_id, { reference: id }).withKey(`fund-${id}`);
    const result = await (this.#isOverdue(id) ? funding.close() : funding.send());
    if (!isSettled(result)) throw new TallowpayError(result);
    if (result.outcome === "not_applied") this.#fail(id, "The order could not be paid in time.");
  }

  /** An order in doubt may be given up: it has no funding, so it costs nobody anything, and expires. */
  async #place(id) {
    const { offer, token } = this.#purchases.get(id);
    const result = await this.#clientFor(token).payOffer({ id, offer }, { clear_cart: "bought" }).send();
    if (result.outcome === "applied") {
      return this.#purchases.put(id, { order_id: result.value.order_id, token: undefined });
    }
    const { status, code } = result.problem;
    const final = isSettled(result) || [400, 401, 403, 404, 422].includes(status);
    if (!final && !this.#isOverdue(id)) throw new TallowpayError(result);
    return this.#fail(id, `The order was not placed: ${code}.`);
  }

  async #follow(charge) {
    const { id } = charge;
    const { order_id, shipped } = this.#purchases.get(id);
    const order = orThrow(await this.#operator.order(order_id).send());
    if (order.state === "unfunded") throw new Error("The order does not show its funding.");

    const owed = order.state === "held" ? order.total : order.captured - order.refunded;
    for (let { refunded } = charge; order.total - refunded > owed;) {
      // Two refunds from the same starting point share a key, so one that arrives late cannot come on top.
      const refund = { id, amount: order.total - refunded - owed, key: `${id}-after-${refunded}` };
      ({ refunded } = await this.#processor("refund", refund));
    }
    if (order.state === "paid" && owed > 0 && !shipped) {
      // A crash between these lines repeats the notice, so a warehouse goes by the order's id.
      console.log(`Ship       ${order_id}`);
      this.#purchases.put(id, { shipped: true });
    }
  }

  #isOverdue(id) {
    return Date.now() > this.#purchases.get(id).giveUpAtMs;
  }

  #fail(id, reason) {
    const purchase = this.#purchases.get(id);
    return purchase.outcome ? purchase : this.#purchases.put(id, { outcome: "failed", reason, token: undefined });
  }

  async #processor(step, body) {
    const init = { method: "POST", body: JSON.stringify(body), signal: AbortSignal.timeout(PROCESSOR_TIMEOUT_MS) };
    const answer = await fetch(`${this.#processorUrl}/${step}`, init);
    if (!answer.ok) throw new Error(`The processor's ${step} gave ${answer.status}: ${await answer.text()}`);
    return answer.json();
  }
}
