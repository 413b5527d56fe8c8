import { setTimeout } from "node:timers/promises";
import { Refusal } from "./http.js";
import { makeOffer, OFFER_LIFE_S } from "./offers.js";

const LONGEST_WAIT_MS = 20_000;

/**
 * What a shopper can ask for: a price, and then a purchase at that price. The signed offer never leaves the server, since
 * whoever has it can take the stock without a card.
 */
export class Checkout {
  #operator;
  #purchases;
  #worker;
  /** The latest offer for each shopper and seller. After a crash, the shopper reviews the cart again. */
  #reviewed = new Map();

  constructor(operator, purchases, worker) {
    this.#operator = operator;
    this.#purchases = purchases;
    this.#worker = worker;
  }

  async review({ shopper }, body) {
    const { offer, ...shown } = await makeOffer(this.#operator, shopper, body);
    const { id, merchant, total } = shown;
    if (this.#pending(shopper).some((purchase) => purchase.merchant === merchant)) {
      throw new Refusal(409, "Your last payment is still under way. Please reload in a moment.");
    }
    this.#reviewed.set(`${shopper} ${merchant}`, { id, merchant, total, offer });
    return shown;
  }

  /** Begins the purchases that are new, and tells how they and the shopper's other open ones end. It may be repeated. */
  async pay({ shopper, token }, { offers = [], card }) {
    if (!Array.isArray(offers) || offers.length > 100) throw new Refusal(400, "A payment has up to 100 offers.");
    const fresh = offers
      .filter((offer) => this.#purchases.get(offer?.id)?.shopper !== shopper)
      .map((offer) => this.#reviewedAs(shopper, offer));
    if (fresh.length > 0 && !(typeof card === "string" && /^[\d ]{4,30}$/.test(card))) {
      throw new Refusal(400, "That is not a card's number.");
    }
    for (const { id, ...terms } of fresh) {
      this.#purchases.put(id, { ...terms, shopper, token, giveUpAtMs: Date.now() + 1_000 * OFFER_LIFE_S, due: true });
      this.#worker.wake(id, card);
    }

    const ids = new Set([...offers, ...this.#pending(shopper)].map(({ id }) => id));
    const purchases = () => [...ids].map((id) => this.#purchases.get(id));
    for (const end = Date.now() + LONGEST_WAIT_MS; Date.now() < end && purchases().some(({ outcome }) => !outcome);) {
      await setTimeout(50);
    }
    return purchases().map(({ merchant, order_id, outcome = "pending", reason }) => ({
      merchant,
      order_id,
      outcome,
      reason,
    }));
  }

  #reviewedAs(shopper, offer) {
    const reviewed = this.#reviewed.get(`${shopper} ${offer?.merchant}`);
    if (reviewed === undefined || reviewed.id !== offer.id) throw new Refusal(409, "Please review your cart again.");
    return reviewed;
  }

  #pending(shopper) {
    return this.#purchases.where((purchase) => purchase.shopper === shopper && !purchase.outcome);
  }
}
