import { once } from "node:events";
import { createServer } from "node:http";
import { orThrow } from "@tallowpay/client";
import { CATALOG } from "./catalog.js";
import { Cluster } from "./cluster.js";
import { mockProcessor } from "./processor.js";
import { openShop } from "./shop.js";

async function listen(port) {
  const server = createServer();
  await once(server.listen(port, "127.0.0.1"), "listening");
  return { server, url: `http://127.0.0.1:${server.address().port}` };
}

const stopped = new Promise((resolve) => process.on("SIGINT", resolve).on("SIGTERM", resolve));
const shop = await listen(Number(process.env.PORT ?? 3000));
const processor = await listen(0);
processor.server.on("request", mockProcessor());

console.error("Starting a cluster...");
const cluster = new Cluster();
try {
  await cluster.up(shop.url);
  for (const { merchant, sku, price, stock } of CATALOG) {
    const seller = await cluster.client(`merchant:${merchant}`);
    orThrow(await seller.putProduct(sku, { price, stock }).send());
  }
  shop.server.on("request", await openShop(cluster, processor.url));
  console.log(`Cluster    ${cluster.dir}\nProcessor  ${processor.url}/charges\nShop       ${shop.url}`);
  await stopped;
} finally {
  await cluster.down();
}
process.exit();
