import { orThrow, TallowpayClient } from "@tallowpay/client";
import { busy, button, element, fill, money } from "./view.js";

const token = sessionStorage.getItem("token");
const { gateways, products } = await (await fetch("/api/shop")).json();
const client = token && new TallowpayClient({ gateways, token });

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
const nameOf = (merchant, sku) => products.find((one) => one.merchant === merchant && one.sku === sku)?.name ?? sku;

/** Undefined if its seller has removed it. */
async function onSale(product) {
  const result = await client.showProduct(product).send();
  return result.problem?.code === "unknown_product" ? undefined : orThrow(result);
}

async function refresh() {
  const [cart, { orders }, ...shown] = await Promise.all([
    read(client.cart()),
    read(client.orders({ order: "newest" })),
    ...products.map(onSale),
  ]);
  const edit = (label, write) => button(label, () => act("Saving…", () => changeCart(write())));
  fill(
    "products",
    shown
      .filter(Boolean)
      .map(({ merchant, sku, price, sold_out }) => [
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
  element("pay").disabled = offers.length === 0;
}

async function changeCart(write) {
  offers = [];
  await read(write);
}

async function review() {
  offers = [];
  await askShop("payments");
  const { items } = await read(client.cart());
  const code = element("code").value.trim();
  offers = await Promise.all(
    [...new Set(items.map((line) => line.merchant))].map((merchant) => {
      const lines = items.filter((line) => line.merchant === merchant).map(({ sku, quantity }) => ({ sku, quantity }));
      return askShop("offers", { merchant, items: lines, code });
    }),
  );
}

/** The server does the rest, whatever becomes of this page. If no answer comes, pressing Pay again is safe. */
async function pay() {
  const shown = offers.map(({ id, merchant }) => ({ id, merchant }));
  const purchases = await askShop("payments", { offers: shown, card: element("card").value });
  offers = [];
  return sayHowItWent(purchases);
}

function sayHowItWent(purchases) {
  const texts = purchases.map(({ merchant, outcome, reason }) => {
    if (outcome === "paid") return `${merchant}: Thank you.`;
    if (outcome === "failed") return `${merchant}: ${reason} Nothing was charged.`;
    return `${merchant}: Your payment is still under way. Please reload in a moment.`;
  });
  return texts.join(" ");
}

function act(message, action) {
  return busy(message, action, refresh);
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
await (client ? act("Loading…", async () => sayHowItWent(await askShop("payments"))) : busy("", async () => ""));
