import { isSettled, orThrow, TallowpayClient } from "@tallowpay/client";
import { busy, button, element, fill, money } from "./view.js";

const token = sessionStorage.getItem("token");
const { gateways, products } = await (await fetch("/api/shop")).json();
const client = token && new TallowpayClient({ gateways, token, storage: sessionStorage });

/** One for each seller in the cart, once the shopper has reviewed it. */
let offers = [];

async function askShop(path, body = {}) {
  const headers = { Authorization: `Bearer ${token}` };
  const answer = await fetch(`/api/${path}`, { method: "POST", headers, body: JSON.stringify(body) });
  const value = await answer.json();
  if (!answer.ok) throw new Error(value.error);
  return value;
}

const read = async (call) => orThrow(await call.send());
const nameOf = (merchant, sku) => products.find((one) => one.merchant === merchant && one.sku === sku).name;

async function refresh() {
  const [cart, { orders }, ...shown] = await Promise.all(
    [client.cart(), client.orders({ order: "newest" }), ...products.map((one) => client.showProduct(one))].map(read),
  );
  const edit = (label, write) => button(label, () => act("Saving…", () => changeCart(write())));
  fill(
    "products",
    shown.map(({ merchant, sku, price, sold_out }) => [
      nameOf(merchant, sku),
      merchant,
      money(price),
      sold_out ? "Sold out" : edit("Add", () => client.addToCart({ merchant, sku, quantity: 1 })),
    ]),
  );
  fill(
    "cart",
    cart.items.map((line) => [
      `${line.quantity} × ${nameOf(line.merchant, line.sku)}`,
      edit("Remove", () => client.removeFromCart(line)),
    ]),
  );
  fill(
    "offers",
    offers.map(({ merchant, goods, adjustments, total }) => [
      merchant,
      [`goods ${money(goods)}`, ...adjustments.map(({ kind, amount }) => `${kind} ${money(amount)}`)].join(", "),
      money(total),
    ]),
  );
  fill(
    "orders",
    orders.map(({ merchant, total, state }) => [merchant, money(total), state]),
  );
  element("review").disabled = cart.items.length === 0;
  element("pay").disabled = offers.length === 0 && !orders.some(({ state }) => state === "unfunded");
}

async function changeCart(write) {
  offers = [];
  await read(write);
}

async function review() {
  await finishWrites();
  const { items } = await read(client.cart());
  const code = element("code").value.trim();
  offers = await Promise.all(
    [...new Set(items.map((line) => line.merchant))].map((merchant) => {
      const lines = items.filter((line) => line.merchant === merchant).map(({ sku, quantity }) => ({ sku, quantity }));
      return askShop("offers", { merchant, items: lines, code });
    }),
  );
}

/** First each seller's order takes its stock, and leaves the cart. Then the card pays every order that is unfunded. */
async function pay() {
  const payments = offers.splice(0).map((offer) => client.payOffer(offer, { clear_cart: "bought" }).send());
  const declined = (await Promise.all(payments)).find(({ outcome }) => outcome === "not_applied");
  await finishWrites();
  const card = element("card").value;
  for await (const { order_id, state } of client.allOrders()) {
    if (state === "unfunded") await askShop("payments", { order_id, card });
  }
  return declined ? `One seller's order was not placed: ${declined.problem.code}.` : "Thank you.";
}

/** A reload or an outage can leave a checkout in doubt. Another offer for the same cart would then be a second order. */
async function finishWrites() {
  for (const write of await client.unfinished()) {
    if (!isSettled(await write.send()) && !isSettled(await write.close())) {
      throw new Error("We cannot tell yet whether your order was placed. Please reload in a moment.");
    }
  }
}

function act(message, action) {
  return busy(message, () => action().finally(refresh));
}

async function signIn() {
  sessionStorage.setItem("token", (await askShop("sign-in")).token);
  location.reload();
}

async function signOut() {
  await askShop("sign-out").finally(() => sessionStorage.removeItem("token"));
  location.reload();
}

element("sign-in").onclick = () => busy("Signing in…", signIn);
element("sign-out").onclick = () => busy("Signing out…", signOut);
element("review").onclick = () => act("Adding up…", review);
element("pay").onclick = () => act("Paying…", pay);
element("sign-in").hidden = Boolean(client);
document.querySelector("main").hidden = !client;
await (client ? act("Loading…", finishWrites) : busy("", async () => ""));
