// The shop's server, which alone acts as the operator. Its one argument is its settings, as JSON.
import { createHash, randomUUID } from "node:crypto";
import { createServer } from "node:http";
import { join } from "node:path";
import { orThrow, TallowpayClient } from "@tallowpay/client";
import { Cards } from "./cards.js";
import { CATALOG } from "./catalog.js";
import { Checkout } from "./checkout.js";
import { jsonRoutes, Refusal, sendFile } from "./http.js";
import { Table } from "./table.js";
import { signToken } from "./tokens.js";
import { Worker } from "./worker.js";

const PAGE = new URL("../page/", import.meta.url);
const CLIENT = new URL(".", import.meta.resolve("@tallowpay/client"));
const GUEST_LIFE_S = 86_400;

const { port, gateways, keyFile, processorUrl, dataDir } = JSON.parse(process.argv[2]);
const [sessions, purchases, cursors] = ["sessions", "purchases", "cursors"].map(
  (name) => new Table(join(dataDir, name)),
);

const clientFor = (token) => new TallowpayClient({ gateways, token });
const operator = clientFor(() => signToken(keyFile, "operator:marketplace"));
const worker = new Worker(purchases, new Cards({ operator, clientFor, processorUrl, purchases }));
const checkout = new Checkout(operator, purchases, worker);
void worker.follow(operator, cursors);

const sessionId = (token) => createHash("sha256").update(token).digest("hex");

/** Tallowpay keeps ids for good, so a shopper's says nothing about the person. */
function signIn() {
  const shopper = randomUUID();
  const token = signToken(keyFile, `shopper:${shopper}`, GUEST_LIFE_S);
  sessions.put(sessionId(token), { shopper });
  return { token };
}

function sessionOf({ headers: { authorization = "" } }) {
  const token = authorization.replace(/^Bearer /, "");
  const session = sessions.get(sessionId(token));
  if (session === undefined) throw new Refusal(401, "Please sign in again.");
  return { ...session, token };
}

async function signOut({ id, shopper }) {
  const revoked = orThrow(await operator.revoke(`shopper:${shopper}`).send());
  sessions.delete(id);
  return revoked;
}

const api = jsonRoutes({
  "GET /api/shop": () => ({ gateways, products: CATALOG.map(({ merchant, sku, name }) => ({ merchant, sku, name })) }),
  "POST /api/sign-in": signIn,
  "POST /api/sign-out": (_, request) => signOut(sessionOf(request)),
  "POST /api/offers": (body, request) => checkout.review(sessionOf(request), body),
  "POST /api/payments": (body, request) => checkout.pay(sessionOf(request), body),
});

const server = createServer((request, response) => {
  const { url } = request;
  if (url.startsWith("/api/")) api(request, response);
  else if (url.startsWith("/client/")) sendFile(response, CLIENT, url.slice("/client/".length));
  else sendFile(response, PAGE, url.slice(1) || "index.html");
});
server.listen(port, "127.0.0.1", () => {
  console.log(`Server     process ${process.pid}\nShop       http://127.0.0.1:${server.address().port}`);
});

// It ends with the program that has forked it.
process.on("disconnect", () => process.exit());
