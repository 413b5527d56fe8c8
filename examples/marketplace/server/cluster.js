import { execFile } from "node:child_process";
import { existsSync, mkdtempSync } from "node:fs";
import { readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { TallowpayClient } from "@tallowpay/client";
import { signToken } from "./tokens.js";

const COMMAND = fileURLToPath(new URL("../../../tallowpay", import.meta.url));

const topologyFor = (origin) => `
gateway: {nodes: 1, heap_mib: 256}
pricing: {nodes: 1, heap_mib: 256}
ledger: {nodes: 1, heap_mib: 256}
store: {nodes: 3, heap_mib: 256}
standbys: never
offers: required
cors_origins: ["${origin}"]
`;

/** A throwaway cluster on this machine. */
export class Cluster {
  #folder = mkdtempSync(join(tmpdir(), "marketplace-"));
  dir = join(this.#folder, "cluster");
  /** For the shop's own data, which is thrown away with it. */
  shopDir = join(this.#folder, "shop");
  gateways = [];
  keyFile;

  async up(origin) {
    const topology = join(this.#folder, "topology.yaml");
    await writeFile(topology, topologyFor(origin));
    await this.#run("up", "--topology", topology);
    const { nodes, token_key_file } = JSON.parse(await readFile(join(this.dir, "cluster.json"), "utf8"));
    this.gateways = nodes.filter((node) => node.tier === "gateway").map((node) => node.url);
    this.keyFile = join(this.dir, token_key_file);
  }

  client(subject) {
    return new TallowpayClient({ gateways: this.gateways, token: signToken(this.keyFile, subject) });
  }

  async down() {
    if (existsSync(join(this.dir, "cluster.json"))) await this.#run("down");
    await rm(this.#folder, { recursive: true });
  }

  async #run(verb, ...rest) {
    await promisify(execFile)(COMMAND, [verb, "--dir", this.dir, ...rest]);
  }
}
