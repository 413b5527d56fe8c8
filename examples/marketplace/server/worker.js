import { setTimeout } from "node:timers/promises";

const FIRST_PAUSE_MS = 500;
const LONGEST_PAUSE_MS = 30_000;

/** Settles each purchase that is `due`, until that succeeds. The mark is stored, so a restarted server carries on. */
export class Worker {
  #purchases;
  #cards;
  /** For each purchase that is being settled, whether there has been news since its run began. */
  #news = new Map();

  constructor(purchases, cards) {
    this.#purchases = purchases;
    this.#cards = cards;
    for (const { id } of purchases.where(({ due }) => due)) this.wake(id);
  }

  wake(id, card) {
    if (!this.#purchases.get(id).due) this.#purchases.put(id, { due: true });
    const running = this.#news.has(id);
    this.#news.set(id, true);
    if (!running) void this.#run(id, card);
  }

  /** An event only says which order to look at, so it does no harm if it comes twice or late. */
  async follow(operator, cursors) {
    for (;;) {
      try {
        for await (const { events, next } of operator.followFeed({ after: cursors.get("feed")?.next })) {
          for (const { merchant, type, order_id } of events) {
            console.log(`Feed       ${merchant}: ${type} ${order_id}`);
            for (const { id } of this.#purchases.where((purchase) => purchase.order_id === order_id)) this.wake(id);
          }
          cursors.put("feed", { next });
        }
      } catch (error) {
        console.error(`The feed: ${error.message}`);
        // The cluster has lost history, so every order is looked at again.
        if (error.problem?.code === "invalid_field") cursors.delete("feed");
        await setTimeout(FIRST_PAUSE_MS);
      }
    }
  }

  async #run(id, card) {
    for (let pauseMs = FIRST_PAUSE_MS; this.#news.get(id);) {
      this.#news.set(id, false);
      try {
        await this.#cards.settle(id, card);
      } catch (error) {
        console.error(`Purchase ${id}: ${error.message}`);
        this.#news.set(id, true);
        await setTimeout(pauseMs * (0.5 + Math.random()));
        pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
      }
    }
    this.#news.delete(id);
    this.#purchases.put(id, { due: false });
  }
}
