import { Attempts } from "./attempts.js";
import { type Bearer, bearerOf, sameAccount, sameAudience } from "./bearer.js";
import { hex } from "./dates.js";
import type { Errand } from "./errand.js";
import type { Operation, ValueOf } from "./operations.js";
import { keyClose, path, type Request, request } from "./request.js";
import { orThrow, type Problem, TallowpayError } from "./result.js";
import type { StoredWrite, Unfinished } from "./unfinished.js";

const VERDICTS = [400, 403, 413, 422];

/**
 * The stored writes of the token's account, oldest first. A provider can change its tokens' `iss` and `aud` while its
 * accounts stay, so the cluster decides about a write that has the token's `sub` and other such claims.
 */
export async function ownWrites(errand: Errand, unfinished: Unfinished, token: string): Promise<StoredWrite[]> {
  const bearer = bearerOf(token);
  const own: StoredWrite[] = [];
  const ask = async <Op extends Operation>(question: Request<Op>): Promise<ValueOf<Op>> =>
    orThrow(await new Attempts<ValueOf<Op>>(errand, question).run(token));

  /** Throws unless the cluster has judged the request itself. */
  async function verdictOn(question: Request): Promise<Problem["code"] | "applied"> {
    const result = await new Attempts(errand, question).run(token);
    if (result.outcome === "applied") {
      return "applied";
    }
    if (!VERDICTS.includes(result.problem.status) || result.problem.code === "unreadable_answer") {
      throw new TallowpayError(result);
    }
    return result.problem.code;
  }

  async function hasMoved(from: Bearer, to: Bearer): Promise<boolean> {
    const id = sameAudience(from, to) ? await accountIdOf(from) : undefined;
    return id !== undefined && id === (await ask(request("readAccount", "GET", path`/v1/account`))).id;
  }

  /** One person's roles differ only in `aud`, whose meaning is the cluster's. A write without a key is always refused. */
  async function isForbidden({ request }: StoredWrite): Promise<boolean> {
    return (await verdictOn({ ...request, key: undefined })) === "forbidden";
  }

  /**
   * Sending it could pay from a second account. A close cannot, and ends all doubt about this one. Once the key is settled, a
   * replay shows whether it was this request that had it.
   */
  async function hasPaidHere({ request }: StoredWrite): Promise<boolean> {
    const { state } = await ask(keyClose(request.key));
    return state === "applied" && (await verdictOn(request)) === "applied";
  }

  for (const write of unfinished.all()) {
    if (bearer?.subject !== write.owner.subject || write.closedFor?.some((other) => sameAccount(other, bearer))) {
      continue;
    }
    if (sameAccount(write.owner, bearer)) {
      own.push(write);
      continue;
    }
    const moved = await hasMoved(write.owner, bearer);
    // Nothing is noted, since a read-only token's account can come back with one that writes.
    if (!moved && (await isForbidden(write))) {
      continue;
    }
    if (moved || (await hasPaidHere(write))) {
      own.push(unfinished.amend(write, { owner: bearer }));
    } else {
      unfinished.amend(write, { closedFor: [...(write.closedFor ?? []), bearer] });
    }
  }
  return own;
}

/** The id of an account that began under this issuer. Pages that are not served securely cannot work it out. */
async function accountIdOf({ issuer, subject }: Bearer): Promise<string | undefined> {
  const digest = await crypto.subtle?.digest("SHA-256", new TextEncoder().encode(`${issuer}\n${subject}`));
  return digest && `oidc-${hex(new Uint8Array(digest, 0, 16))}`;
}
