import type { Bearer } from "./bearer.js";
import type { KeyedOperation } from "./operations.js";
import type { Request } from "./request.js";
import type { WriteStorage } from "./settings.js";

const PREFIX = "tallowpay:write:";

export interface StoredWrite {
  request: Request<KeyedOperation> & { key: string };
  owner: Bearer;
  createdMs: number;
  /** When it was first sent. */
  beganMs?: number | undefined;
  /** The accounts that may be its owner's, and in which its key is settled without effect. */
  closedFor?: Bearer[];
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
    tidy(() => this.#storage.removeItem(nameOf(write)));
  }

  amend(write: StoredWrite, changes: Partial<StoredWrite>): StoredWrite {
    const amended = { ...write, ...changes };
    tidy(() => {
      this.keep(amended);
      if (nameOf(amended) !== nameOf(write)) {
        this.forget(write);
      }
    });
    return amended;
  }

  /** Oldest first. */
  all(): StoredWrite[] {
    return Array.from({ length: this.#storage.length }, (_, index) => this.#storage.key(index))
      .flatMap((name) => (name?.startsWith(PREFIX) ? read(this.#storage.getItem(name)) : []))
      .sort((one, other) => one.createdMs - other.createdMs);
  }
}

/** If the storage fails, the item stays as it was, and the next page only asks about it again. */
function tidy(change: () => void): void {
  try {
    change();
  } catch {}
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
