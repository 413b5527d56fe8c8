import { orThrow, type Result } from "./result.js";

export interface Page {
  next: string;
  more: boolean;
}

type Reader<P> = (after: string) => Promise<Result<P>>;

/** The entries of every page from the cursor to the present end. A page can be empty while there are more. */
export async function* entries<P extends Page, Entry>(
  read: Reader<P>,
  after: string,
  entriesOf: (page: P) => Entry[],
): AsyncGenerator<Entry, void> {
  for (let place: Page = { next: after, more: true }; place.more;) {
    const page = orThrow(await read(place.next));
    yield* entriesOf(page);
    place = page;
  }
}
