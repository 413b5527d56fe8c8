import type { Result } from "../../src/index.js";

/** Such as `applied`, or `refused stalled`. */
export function gist(result: Result<unknown>): string {
  return result.outcome === "applied" ? result.outcome : `${result.outcome} ${result.problem.code}`;
}

export async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const list: T[] = [];
  for await (const item of items) {
    list.push(item);
  }
  return list;
}
