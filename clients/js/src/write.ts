import { Attempts, type History } from "./attempts.js";
import { type Bearer, bearerOf, sameAccount } from "./bearer.js";
import { bindMembers } from "./bound.js";
import { Errand, type Link, type SendOptions } from "./errand.js";
import type { BodyOf, KeyedOperation, ValueOf } from "./operations.js";
import { flawOfKey, keyClose, type Request } from "./request.js";
import { type Failed, isSettled, notSent, type Problem, type Result } from "./result.js";
import type { StoredWrite } from "./unfinished.js";

/** What shows that this request can never be applied under its key, whichever copy of it arrives. */
const HOPELESS: readonly Problem["code"][] = ["key_reused", "invalid_field", "body_too_large"];

const CLOSED: Failed = {
  outcome: "not_applied",
  problem: { status: 410, code: "key_closed", detail: "the key is settled without effect" },
};

/** A write of any operation. Testing its `operation` narrows the types of its body and value. */
export type AnyWrite = { [Op in KeyedOperation]: Write<Op> }[KeyedOperation];

/**
 * A change together with its idempotency key. However often it is sent, it takes effect at most once.
 *
 * After `refused` or `unknown`, send it again later or close it. A new one for the same purchase can pay twice, even after
 * a refusal: a proxy may have sent an attempt that the client never saw.
 */
export class Write<Op extends KeyedOperation> {
  readonly operation: Op;
  readonly key: string;
  /** The device's Unix time when it was prepared. */
  readonly createdMs: number;
  readonly #link: Link;
  readonly #request: Request<Op> & { key: string };
  /** The account in which it has gone out. */
  #owner: Bearer | undefined;
  /** The sends that have begun and have not ended in a refusal. */
  #unrefused: number;
  /** A second send is a retry, and says so. */
  #history: History | undefined;

  /** A stored one may have been sent by an earlier page. */
  constructor(link: Link, request: Request<Op> & { key: string }, createdMs: number, stored?: StoredWrite) {
    this.operation = request.operation;
    this.key = request.key;
    this.createdMs = createdMs;
    this.#link = link;
    this.#request = request;
    this.#owner = stored?.owner;
    this.#unrefused = stored === undefined ? 0 : 1;
    this.#history = stored && { beganMs: stored.beganMs ?? createdMs, attempts: 1 };
    bindMembers(this, Write.prototype);
  }

  /** A copy of what it sends. */
  get body(): BodyOf<Op> {
    return this.#request.body && JSON.parse(this.#request.body);
  }

  /** The same change under a key of your own, such as an order number: 1 to 255 printable ASCII characters. */
  withKey(key: string): Write<Op> {
    return new Write(this.#link, { ...this.#request, key }, this.createdMs);
  }

  /** Sends it, and again whenever a retry is due. A refusal is `unknown` if another send may have taken effect. */
  async send(options: SendOptions = {}): Promise<Result<ValueOf<Op>>> {
    const errand = new Errand(this.#link, options);
    this.#unrefused++;
    const token = this.#flaw() ?? (await this.#ownersToken(errand));
    const result = typeof token === "string" ? await this.#keepAndSend(errand, token) : token;
    this.#forgetIfOver(result);
    return result.outcome === "refused" && --this.#unrefused > 0 ? { ...result, outcome: "unknown" } : result;
  }

  /**
   * Gives it up, and finds out whether it was too late for that. The result is `applied` with the first answer, or
   * `not_applied` for good. After `unknown`, close it again later. It is `refused` only if this request could never be
   * applied under its key.
   */
  async close(options: SendOptions = {}): Promise<Result<ValueOf<Op>>> {
    const errand = new Errand(this.#link, options);
    const result = this.#flaw() ?? (await this.#closeKey(errand));
    this.#forgetIfOver(result);
    return result.outcome === "refused" && !this.#flaw() && !isHopeless(result)
      ? { ...result, outcome: "unknown" }
      : result;
  }

  async #closeKey(errand: Errand): Promise<Result<ValueOf<Op>>> {
    const token = await this.#ownersToken(errand);
    if (typeof token !== "string") {
      return token;
    }
    const closed = await new Attempts<ValueOf<"closeKey">>(errand, keyClose(this.key)).run(token);
    if (closed.outcome !== "applied") {
      return { ...closed, outcome: "unknown" };
    }
    if (closed.value.state === "not_applied") {
      return CLOSED;
    }
    // The key is settled, so this can only be a replay.
    const renewed = await errand.renewed(token);
    return typeof renewed === "string" ? new Attempts<ValueOf<Op>>(errand, this.#request).run(renewed) : renewed;
  }

  async #keepAndSend(errand: Errand, token: string): Promise<Result<ValueOf<Op>>> {
    if (!this.#history?.attempts) {
      this.#history = { beganMs: this.#link.host.wallMs(), attempts: 0 };
    }
    return this.#keep() ?? new Attempts<ValueOf<Op>>(errand, this.#request, this.#history).run(token);
  }

  #flaw(): Failed | undefined {
    return this.#request.flaw ?? flawOfKey(this.key);
  }

  /** In another account its key would be a new one, and pay again. */
  async #ownersToken(errand: Errand): Promise<string | Failed> {
    const token = await errand.token();
    if (typeof token !== "string") {
      return token;
    }
    const bearer = bearerOf(token);
    this.#owner ??= bearer;
    return this.#owner === undefined || sameAccount(this.#owner, bearer)
      ? token
      : notSent(0, "other_account", "this write has gone out with another account's token");
  }

  /** What a reload would lose is not sent. */
  #keep(): Failed | undefined {
    try {
      const stored = this.#stored();
      if (stored !== undefined) {
        this.#link.unfinished?.keep(stored);
      }
      return undefined;
    } catch (error) {
      return notSent(0, "not_stored", `the storage did not take the write: ${error}`);
    }
  }

  #forgetIfOver(result: Result<unknown>): void {
    const stored = this.#stored();
    if (stored !== undefined && (isSettled(result) || isHopeless(result))) {
      this.#link.unfinished?.forget(stored);
    }
  }

  #stored(): StoredWrite | undefined {
    const [owner, beganMs] = [this.#owner, this.#history?.beganMs];
    return owner && { request: this.#request, owner, createdMs: this.createdMs, beganMs };
  }
}

function isHopeless(result: Result<unknown>): boolean {
  return result.outcome !== "applied" && HOPELESS.includes(result.problem.code);
}
