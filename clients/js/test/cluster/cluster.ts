import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { isSettled, orThrow, type Result, TallowpayClient } from "../../src/index.js";
import { CHECKOUT } from "../kit/places.js";
import { tokenOf } from "../kit/tokens.js";

export const OPENING = 100_000_000n;

interface ClusterFile {
  token_key_file: string;
  nodes: { tier: string; pid: number; url?: string }[];
}

async function tallowpay(...args: string[]): Promise<void> {
  await promisify(execFile)(join(CHECKOUT, "tallowpay"), args);
}

/** The checkout's own programs, as six processes on this machine. */
export class Cluster {
  private constructor(
    private readonly dir: string,
    private readonly file: ClusterFile,
    private readonly key: Buffer,
  ) {}

  static async up(origin: string): Promise<Cluster> {
    const folder = await mkdtemp(join(tmpdir(), "tallowpay-js-"));
    const [dir, topology] = [join(folder, "cluster"), join(folder, "topology.yaml")];
    const tiers = Object.entries({ gateway: 1, pricing: 1, ledger: 1, store: 3 })
      .map(([tier, nodes]) => `${tier}: {nodes: ${nodes}, heap_mib: 256}\n`)
      .join("");
    await writeFile(topology, `${tiers}standbys: never\nopening_credit: ${OPENING}\ncors_origins: ["${origin}"]\n`);
    await tallowpay("up", "--dir", dir, "--topology", topology);
    return Cluster.open(dir);
  }

  static async open(dir: string): Promise<Cluster> {
    const file: ClusterFile = JSON.parse(await readFile(join(dir, "cluster.json"), "utf8"));
    return new Cluster(dir, file, await readFile(join(dir, file.token_key_file)));
  }

  get gateways(): string[] {
    return this.file.nodes.flatMap(({ tier, url }) => (tier === "gateway" && url ? [url] : []));
  }

  get keyFile(): string {
    return join(this.dir, this.file.token_key_file);
  }

  token(subject: string, expiry?: number): string {
    return tokenOf(subject, expiry, this.key);
  }

  client(subject: string): TallowpayClient {
    return new TallowpayClient({ gateways: this.gateways, token: this.token(subject) });
  }

  signalLedgers(signal: "SIGSTOP" | "SIGCONT"): void {
    for (const { pid } of this.file.nodes.filter(({ tier }) => tier === "ledger")) {
      process.kill(pid, signal);
    }
  }

  async down(): Promise<void> {
    this.signalLedgers("SIGCONT");
    await tallowpay("down", "--dir", this.dir);
    await rm(dirname(this.dir), { recursive: true });
  }
}

/** A cluster on a busy machine may refuse any call. What it says about the request itself is returned. */
export async function answered<T>(call: { send(): Promise<Result<T>> }): Promise<Result<T>> {
  for (;;) {
    const result = await call.send();
    if (
      result.outcome === "applied" ||
      isSettled(result) ||
      (result.retryAfterMs === undefined && result.problem.code !== "no_answer")
    ) {
      return result;
    }
    await setTimeout(Math.min(result.retryAfterMs ?? 0, 1_000));
  }
}

export async function value<T>(call: { send(): Promise<Result<T>> }): Promise<T> {
  return orThrow(await answered(call));
}

export async function until(condition: () => boolean | Promise<boolean>): Promise<void> {
  while (!(await condition())) {
    await setTimeout(20);
  }
}
