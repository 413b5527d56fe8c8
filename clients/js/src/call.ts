import { Attempts } from "./attempts.js";
import { bindMembers } from "./bound.js";
import { Errand, type Link, type SendOptions } from "./errand.js";
import type { Operation, ValueOf } from "./operations.js";
import type { Request } from "./request.js";
import type { Result } from "./result.js";

/** A request without a key of its own. Nothing is sent until you ask. */
export class Call<Op extends Operation> {
  readonly #link: Link;
  readonly #request: Request<Op>;

  constructor(link: Link, request: Request<Op>) {
    this.#link = link;
    this.#request = request;
    bindMembers(this, Call.prototype);
  }

  /** Sends it, and again whenever a retry is due, until there is a result or the patience ends. */
  async send(options: SendOptions = {}): Promise<Result<ValueOf<Op>>> {
    const errand = new Errand(this.#link, options);
    const token = this.#request.flaw ?? (await errand.token());
    return typeof token === "string" ? new Attempts<ValueOf<Op>>(errand, this.#request).run(token) : token;
  }
}
