import { type Host, sleep } from "./host.js";
import { type Failed, orThrow, type Result, TallowpayError } from "./result.js";

/** An empty page can come at once, as from a gateway that is stopping. */
const LEAST_POLL_MS = 250;

/** Two polls in a row whose tokens did not last so long show that they are not being renewed. */
const SHORTEST_TOKEN_LIFE_MS = 5_000;

const FIRST_PAUSE_MS = 1_000;
const LONGEST_PAUSE_MS = 30_000;

interface Page {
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

/** Every page from the cursor on, through outages, until the signal ends it. */
export async function* follow<P extends Page & { events: unknown[] }>(
  host: Host,
  read: Reader<P>,
  after: string,
  signal: AbortSignal | undefined,
): AsyncGenerator<P, void> {
  let cursor = after;
  let expiredAtOnce = false;
  let pauseMs = FIRST_PAUSE_MS;
  while (!signal?.aborted) {
    const askedAt = host.steadyMs();
    const result = await read(cursor);
    const quick = host.steadyMs() - askedAt < SHORTEST_TOKEN_LIFE_MS;
    if (result.outcome === "applied") {
      const { next, more, events } = result.value;
      cursor = next;
      pauseMs = FIRST_PAUSE_MS;
      yield result.value;
      await sleep(host, more || events.length > 0 ? 0 : askedAt + LEAST_POLL_MS - host.steadyMs(), signal);
    } else if (result.problem.code === "expired_token" && !(expiredAtOnce && quick)) {
      // A wait ends with its token, and the next is asked with a new one.
    } else if (mayPass(result)) {
      await sleep(host, (result.retryAfterMs ?? 0) + host.random() * pauseMs, signal);
      pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
    } else if (!signal?.aborted) {
      throw new TallowpayError(result);
    }
    expiredAtOnce = quick && result.outcome !== "applied" && result.problem.code === "expired_token";
  }
}

function mayPass({ problem: { code, status } }: Failed): boolean {
  return code === "no_answer" || status === 429 || status >= 500;
}
