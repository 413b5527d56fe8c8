import { fork } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout } from "node:timers/promises";
import { orThrow } from "@tallowpay/client";
import { CATALOG } from "./catalog.js";
import { Cluster } from "./cluster.js";
import { mockProcessor } from "./processor.js";

async function listen(port) {
  const server = createServer();
  await once(server.listen(port, "127.0.0.1"), "listening");
  return { server, port: server.address().port, url: `http://127.0.0.1:${server.address().port}` };
}

/** Starts the shop's server again whenever it ends, as a service manager would. */
async function keepShopOpen(settings, signal) {
  while (!signal.aborted) {
    const shop = fork(new URL("shop.js", import.meta.url), [JSON.stringify(settings)]);
    const stop = () => shop.kill();
    signal.addEventListener("abort", stop);
    await once(shop, "exit");
    signal.removeEventListener("abort", stop);
    await setTimeout(500);
  }
}

const stopping = new AbortController();
process.on("SIGINT", () => stopping.abort()).on("SIGTERM", () => stopping.abort());
const place = await listen(Number(process.env.PORT ?? 3000));
const processor = await listen(0);
processor.server.on("request", mockProcessor());

console.error("Starting a cluster...");
const cluster = new Cluster();
try {
  await cluster.up(place.url);
  for (const { merchant, sku, price, stock } of CATALOG) {
    orThrow(await cluster.client(`merchant:${merchant}`).putProduct(sku, { price, stock }).send());
  }
  console.log(`Cluster    ${cluster.dir}\nProcessor  ${processor.url}/charges`);
  place.server.close().closeAllConnections();
  const { gateways, keyFile, shopDir } = cluster;
  await keepShopOpen(
    { port: place.port, gateways, keyFile, processorUrl: processor.url, dataDir: shopDir },
    stopping.signal,
  );
} finally {
  await cluster.down();
}
process.exit();
