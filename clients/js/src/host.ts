/** All that the client takes from its surroundings, but for the randomness of keys. */
export interface Host {
  fetch(url: string, init: RequestInit): Promise<Response>;
  /** Unix time, which may be wrong and may step. */
  wallMs(): number;
  steadyMs(): number;
  /** From 0 to just under 1. */
  random(): number;
  /** Returns what cancels the task. */
  after(delayMs: number, task: () => void): () => void;
}

export const REAL_HOST: Host = {
  fetch: (url, init) => fetch(url, init),
  wallMs: () => Date.now(),
  steadyMs: () => performance.now(),
  random: () => Math.random(),
  after(delayMs, task) {
    const timer = setTimeout(task, Math.ceil(delayMs));
    return () => clearTimeout(timer);
  },
};

export type Ending<T> = { how: "done"; value: T } | { how: "failed"; error: unknown } | { how: "late" | "aborted" };

/** Waits for the work until the time is over or the caller aborts. The work's own signal then tells it to stop. */
export function within<T>(
  host: Host,
  limitMs: number,
  signal: AbortSignal | undefined,
  work: (signal: AbortSignal) => T | Promise<T>,
): Promise<Ending<T>> {
  if (signal?.aborted) {
    return Promise.resolve({ how: "aborted" });
  }
  return new Promise((resolve) => {
    const stop = new AbortController();
    const end = (ending: Ending<T>): void => {
      cancelTimer();
      signal?.removeEventListener("abort", onAbort);
      resolve(ending);
    };
    const interrupt = (how: "late" | "aborted"): void => {
      end({ how });
      stop.abort();
    };
    const onAbort = (): void => interrupt("aborted");
    const cancelTimer = host.after(limitMs, () => interrupt("late"));
    signal?.addEventListener("abort", onAbort);
    (async () => work(stop.signal))().then(
      (value) => end({ how: "done", value }),
      (error: unknown) => end({ how: "failed", error }),
    );
  });
}

/** Ends early if the caller aborts. */
export async function sleep(host: Host, delayMs: number, signal: AbortSignal | undefined): Promise<void> {
  if (delayMs > 0) {
    await within(host, delayMs, signal, () => new Promise<never>(() => {}));
  }
}
