import { randomUUID } from "node:crypto";
import { orThrow } from "@tallowpay/client";
import { payByCard } from "./cards.js";
import { CATALOG } from "./catalog.js";
import { jsonRoutes, Refusal, sendFile } from "./http.js";
import { makeOffer } from "./offers.js";

const PAGE = new URL("../page/", import.meta.url);
const CLIENT = new URL(".", import.meta.resolve("@tallowpay/client"));

/** The request listener of the shop's server, which alone has the operator's token. */
export async function openShop(cluster, processorUrl) {
  const operator = await cluster.client("operator:marketplace");
  const shoppersByToken = new Map();

  /** Tallowpay keeps ids for good, so a shopper's says nothing about the person. */
  async function signIn() {
    const shopper = randomUUID();
    const token = await cluster.token(`shopper:${shopper}`);
    shoppersByToken.set(`Bearer ${token}`, shopper);
    return { token };
  }

  function shopperOf({ headers }) {
    const shopper = shoppersByToken.get(headers.authorization);
    if (shopper === undefined) throw new Refusal(401, "Please sign in again.");
    return shopper;
  }

  async function signOut(_, request) {
    const revoked = orThrow(await operator.revoke(`shopper:${shopperOf(request)}`).send());
    shoppersByToken.delete(request.headers.authorization);
    return revoked;
  }

  const api = jsonRoutes({
    "GET /api/shop": () => ({
      gateways: cluster.gateways,
      products: CATALOG.map(({ merchant, sku, name }) => ({ merchant, sku, name })),
    }),
    "POST /api/sign-in": signIn,
    "POST /api/sign-out": signOut,
    "POST /api/offers": (body, request) => makeOffer(operator, shopperOf(request), body),
    "POST /api/payments": (body, request) => payByCard(operator, processorUrl, shopperOf(request), body),
  });

  reportSales(operator).catch(console.error);
  return (request, response) => {
    const { url } = request;
    if (url.startsWith("/api/")) api(request, response);
    else if (url.startsWith("/client/")) sendFile(response, CLIENT, url.slice("/client/".length));
    else sendFile(response, PAGE, url.slice(1) || "index.html");
  };
}

/** One poll hears of every seller's orders. A real shop would save `page.next`, and skip the ids that it has seen. */
async function reportSales(operator) {
  for await (const page of operator.followFeed()) {
    for (const { merchant, type, order_id } of page.events) {
      console.log(`Feed       ${merchant}: ${type} ${order_id}`);
    }
  }
}
