import { type Bearer, sameAccount } from "./bearer.js";
import type { KeyedOperation } from "./operations.js";
import type { Request } from "./request.js";
import type { WriteStorage } from "./settings.js";

const PREFIX = "tallowpay:write:";

export interface StoredWrite {
  request: Request<KeyedOperation> & { key: string };
  owner: Bearer;
  createdMs: number;
}

/** The writes that may have been sent and are not settled. Each has an item of its own, so tabs can share a storage. */
export class Unfinished {
  readonly #storage: WriteStorage;

  constructor(storage: WriteStorage) {
    this.#storage = storage;
  }

  /** Throws if the storage is full. */
  keep(write: StoredWrite): void {
    this.#storage.setItem(nameOf(write), JSON.stringify(write));
  }

  forget(write: StoredWrite): void {
    this.#storage.removeItem(nameOf(write));
  }

  /** Oldest first. */
  of(owner: Bearer | undefined): StoredWrite[] {
    return Array.from({ length: this.#storage.length }, (_, index) => this.#storage.key(index))
      .flatMap((name) => (name?.startsWith(PREFIX) ? read(this.#storage.getItem(name)) : []))
      .filter((write) => sameAccount(write.owner, owner))
      .sort((one, other) => one.createdMs - other.createdMs);
  }
}

/** Another request under the same key must not take the first one's place. */
function nameOf({ request, owner }: StoredWrite): string {
  const { key, method, target, body } = request;
  return PREFIX + JSON.stringify([owner.issuer, owner.subject, key, method, target, body]);
}

/** A damaged item must not hide the others. */
function read(item: string | null): StoredWrite[] {
  try {
    const write: StoredWrite = JSON.parse(item ?? "");
    return typeof write.request.key === "string" && Array.isArray(write.owner.audiences) ? [write] : [];
  } catch {
    return [];
  }
}
