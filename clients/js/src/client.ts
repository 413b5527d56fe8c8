import { bindMembers } from "./bound.js";
import { Call } from "./call.js";
import { newKey } from "./dates.js";
import { Errand, type Link, type SendOptions } from "./errand.js";
import { follow } from "./follow.js";
import { Gateways } from "./gateways.js";
import { type Host, REAL_HOST } from "./host.js";
import type { BodyOf, KeyedOperation, Operation, QueryOf, Schemas, ValueOf } from "./operations.js";
import { ownWrites } from "./ownership.js";
import { entries } from "./pages.js";
import { keyClose, keyLookUp, path, type Request, request, type Target, withQuery } from "./request.js";
import { TallowpayError } from "./result.js";
import { checked, type Settings } from "./settings.js";
import { Unfinished } from "./unfinished.js";
import { type AnyWrite, Write } from "./write.js";

/** The rest of an attempt's time is for a slow link, on which an idle poll's answer would otherwise come too late. */
const WAITING_SHARE = 0.8;

/** The whole API, for one caller. A method that returns a {@link Call} or a {@link Write} only prepares it. */
export class TallowpayClient {
  readonly #link: Link;

  /** @param host stands in for `fetch`, the clocks and the timers, in tests */
  constructor(settings: Settings, host: Host = REAL_HOST) {
    const valid = checked(settings);
    this.#link = {
      host,
      settings: valid,
      gateways: new Gateways(valid.urls, host),
      unfinished: settings.storage && new Unfinished(settings.storage),
    };
    bindMembers(this, TallowpayClient.prototype);
  }

  /** Replaces all of the product. While it is on sale, use {@link changePrice} and {@link changeStock}. */
  putProduct(sku: string, product: BodyOf<"setPrice">): Write<"setPrice"> {
    return this.#write("setPrice", "PUT", path`/v1/products/${sku}`, product);
  }

  changePrice(sku: string, change: BodyOf<"changePrice">): Write<"changePrice"> {
    return this.#write("changePrice", "POST", path`/v1/products/${sku}/price`, change);
  }

  changeStock(sku: string, change: number): Write<"changeStock"> {
    return this.#write("changeStock", "POST", path`/v1/products/${sku}/stock`, { change });
  }

  removeProduct(sku: string): Write<"removeProduct"> {
    return this.#write("removeProduct", "DELETE", path`/v1/products/${sku}`, undefined);
  }

  product(sku: string): Call<"readProduct"> {
    return this.#get("readProduct", path`/v1/products/${sku}`);
  }

  /** Any merchant's, for any caller. */
  showProduct({ merchant, sku }: Pick<Schemas["CartLine"], "merchant" | "sku">): Call<"showProduct"> {
    return this.#get("showProduct", path`/v1/merchants/${merchant}/products/${sku}`);
  }

  products(query: QueryOf<"listProducts"> = {}): Call<"listProducts"> {
    return this.#get("listProducts", withQuery("/v1/products", query));
  }

  quote(basket: BodyOf<"quote">): Call<"quote"> {
    return new Call(this.#link, request("quote", "POST", path`/v1/quotes`, basket));
  }

  addToCart(line: BodyOf<"addToCart">): Write<"addToCart"> {
    return this.#write("addToCart", "POST", path`/v1/cart/items`, line);
  }

  /** A quantity of 0 removes the line. */
  setCartLine({ merchant, sku, quantity }: Schemas["CartLine"]): Write<"setCartLine"> {
    return this.#write("setCartLine", "PUT", path`/v1/cart/items/${merchant}/${sku}`, { quantity });
  }

  removeFromCart({ merchant, sku }: Pick<Schemas["CartLine"], "merchant" | "sku">): Write<"removeFromCart"> {
    return this.#write("removeFromCart", "DELETE", path`/v1/cart/items/${merchant}/${sku}`, undefined);
  }

  cart(): Call<"readCart"> {
    return this.#get("readCart", path`/v1/cart`);
  }

  /** Pays for the basket if it costs exactly `expected_total`, and is declined otherwise. */
  checkout(checkout: Schemas["Checkout"]): Write<"checkout"> {
    return this.#write("checkout", "POST", path`/v1/checkouts`, checkout);
  }

  /** For an operator. It prices the items, and stores nothing. */
  makeOffer(terms: BodyOf<"makeOffer">): Call<"makeOffer"> {
    return new Call(this.#link, request("makeOffer", "POST", path`/v1/offers`, terms));
  }

  /** For an operator: pays an unfunded card order from its own account. */
  fund(orderId: string, funding: Schemas["Fund"] = {}): Write<"fund"> {
    return this.#write("fund", "POST", path`/v1/orders/${orderId}/fund`, funding);
  }

  /** Pays an offer under its own key, so that it pays once however many pages send it. */
  payOffer(
    { id, offer }: Pick<Schemas["Offer"], "id" | "offer">,
    options: Omit<Schemas["OfferedCheckout"], "offer"> = {},
  ): Write<"checkout"> {
    return this.#write("checkout", "POST", path`/v1/checkouts`, { ...options, offer }).withKey(id);
  }

  /** Takes so much of a held order, and gives the rest back. */
  capture(orderId: string, amount: number): Write<"capture"> {
    return this.#write("capture", "POST", path`/v1/orders/${orderId}/capture`, { amount });
  }

  voidHold(orderId: string): Write<"voidHold"> {
    return this.#write("voidHold", "POST", path`/v1/orders/${orderId}/void`, undefined);
  }

  refund(refund: BodyOf<"refund">): Write<"refund"> {
    return this.#write("refund", "POST", path`/v1/refunds`, refund);
  }

  topUp(topUp: BodyOf<"topUp">): Write<"topUp"> {
    return this.#write("topUp", "POST", path`/v1/top-ups`, topUp);
  }

  payout(payout: BodyOf<"payout">): Write<"payout"> {
    return this.#write("payout", "POST", path`/v1/payouts`, payout);
  }

  /** Ends the tokens that a subject, such as `shopper:ann`, has been issued so far. */
  revoke(subject: string): Write<"revoke"> {
    return this.#write("revoke", "POST", path`/v1/revocations`, { subject });
  }

  account(): Call<"readAccount"> {
    return this.#get("readAccount", path`/v1/account`);
  }

  order(orderId: string): Call<"readOrder"> {
    return this.#get("readOrder", path`/v1/orders/${orderId}`);
  }

  orders(query: QueryOf<"listOrders"> = {}): Call<"listOrders"> {
    return this.#get("listOrders", withQuery("/v1/orders", query));
  }

  /** With `wait_ms`, waits so long for an event, or until most of an attempt's time is spent. */
  events(query: QueryOf<"listEvents"> = {}): Call<"listEvents"> {
    return this.#get("listEvents", withQuery("/v1/events", this.#waitingInTime(query)));
  }

  /** For an operator: all merchants' order events, each at least once. It waits as {@link events} does. */
  feed(query: QueryOf<"readFeed"> = {}): Call<"readFeed"> {
    return this.#get("readFeed", withQuery("/v1/feed", this.#waitingInTime(query)));
  }

  /** An `open` key may still take effect. Only closing it settles the matter. */
  lookUpKey(key: string): Call<"lookUpKey"> {
    return new Call(this.#link, keyLookUp(key));
  }

  /** For a key whose {@link Write} is lost. The outcome speaks of the close, and the value's `state` is the key's fate. */
  closeKey(key: string): Call<"closeKey"> {
    return new Call(this.#link, keyClose(key));
  }

  /** Reads page after page. A page that fails throws a {@link TallowpayError}. */
  allProducts({
    signal,
    ...query
  }: QueryOf<"listProducts"> & SendOptions = {}): AsyncGenerator<Schemas["Product"], void> {
    const read = (after: string) => this.products({ ...query, after }).send({ signal });
    return entries(read, query.after ?? "", (page) => page.products);
  }

  /** As {@link allProducts}. */
  allOrders({ signal, ...query }: QueryOf<"listOrders"> & SendOptions = {}): AsyncGenerator<Schemas["Order"], void> {
    const read = (after: string) => this.orders({ ...query, after }).send({ signal });
    return entries(read, query.after ?? "", (page) => page.orders);
  }

  /**
   * Gives each page of events as it comes, empty ones too, until the signal ends it. It waits out outages, and throws a
   * {@link TallowpayError} if waiting cannot help, as with a revoked token or a bad cursor.
   */
  followEvents({
    signal,
    ...query
  }: QueryOf<"listEvents"> & SendOptions = {}): AsyncGenerator<Schemas["Events"], void> {
    return this.#follow("listEvents", "/v1/events", query, (after) => ({ after }), signal);
  }

  /** As {@link followEvents}, for the {@link feed}. `since` counts only until there is a cursor. */
  followFeed({
    signal,
    since,
    ...query
  }: QueryOf<"readFeed"> & SendOptions = {}): AsyncGenerator<ValueOf<"readFeed">, void> {
    return this.#follow(
      "readFeed",
      "/v1/feed",
      query,
      (after) => (after === "" && since ? { since } : { after }),
      signal,
    );
  }

  /**
   * The writes of the token's account that are in the `storage` and not settled, oldest first. Send or close each. It
   * throws a {@link TallowpayError} if there is no token, or if the cluster must say whose a write is and does not answer.
   */
  async unfinished(options: SendOptions = {}): Promise<AnyWrite[]> {
    const link = this.#link;
    if (link.unfinished === undefined) {
      throw new TypeError("unfinished() needs the setting `storage`");
    }
    const errand = new Errand(link, options);
    const token = await errand.token();
    if (typeof token !== "string") {
      throw new TallowpayError(token);
    }
    const own = await ownWrites(errand, link.unfinished, token);
    return own.map((stored) => new Write(link, stored.request, stored.createdMs, stored) as AnyWrite);
  }

  #follow<Op extends "listEvents" | "readFeed">(
    operation: Op,
    route: string,
    query: QueryOf<"listEvents" | "readFeed">,
    placeOf: (cursor: string) => Record<string, string>,
    signal: AbortSignal | undefined,
  ): AsyncGenerator<ValueOf<Op>, void> {
    const { after, ...rest } = query;
    const waiting = this.#waitingInTime({ ...rest, wait_ms: query.wait_ms ?? Number.POSITIVE_INFINITY });
    const from = (cursor: string) => request(operation, "GET", withQuery(route, { ...waiting, ...placeOf(cursor) }));
    return follow(this.#link, { after: after ?? "", waitMs: waiting.wait_ms, from }, { signal });
  }

  #waitingInTime<Query extends { wait_ms?: number }>(query: Query): Query {
    const { budgetMs, patienceMs } = this.#link.settings;
    const longestMs = Math.floor(WAITING_SHARE * Math.min(budgetMs, patienceMs));
    return query.wait_ms ? { ...query, wait_ms: Math.min(query.wait_ms, longestMs) } : query;
  }

  #get<Op extends Operation>(operation: Op, target: Target): Call<Op> {
    return new Call(this.#link, request(operation, "GET", target));
  }

  #write<Op extends KeyedOperation>(
    operation: Op,
    method: Request["method"],
    target: Target,
    body: BodyOf<Op> & (object | undefined),
  ): Write<Op> {
    const now = this.#link.host.wallMs();
    return new Write(this.#link, { ...request(operation, method, target, body), key: newKey(now) }, now);
  }
}
