import { mkdirSync, readdirSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";

/** Rows by `id`, one to a file, that outlast a crash of the server. It stands in for a table of your database. */
export class Table {
  #folder;
  #rows = new Map();

  constructor(folder) {
    this.#folder = folder;
    mkdirSync(folder, { recursive: true, mode: 0o700 });
    for (const name of readdirSync(folder).filter((name) => name.endsWith(".json"))) {
      const row = JSON.parse(readFileSync(join(folder, name), "utf8"));
      this.#rows.set(row.id, row);
    }
  }

  get(id) {
    return this.#rows.get(id);
  }

  where(matches) {
    return [...this.#rows.values()].filter(matches);
  }

  /** Adds a row, or changes these members of it. */
  put(id, members) {
    const row = { ...this.get(id), ...members, id };
    const file = this.#fileOf(id);
    writeFileSync(`${file}.new`, JSON.stringify(row), { flush: true });
    renameSync(`${file}.new`, file);
    this.#rows.set(id, row);
    return row;
  }

  delete(id) {
    rmSync(this.#fileOf(id), { force: true });
    this.#rows.delete(id);
  }

  #fileOf(id) {
    return join(this.#folder, `${encodeURIComponent(id)}.json`);
  }
}
