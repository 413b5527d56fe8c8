import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { CHECKOUT } from "../kit/places.js";
import { type Charge, cardTests } from "./cards.js";
import { Cluster, until, value } from "./cluster.js";
import { launchChromium } from "./storefront.js";

describe("examples/marketplace, in Chromium", { timeout: 600_000 }, () => {
  /** What the example has said, by the first word of each line. */
  const said = new Map<string, string[]>();
  const place = (name: string): string => said.get(name)?.[0] ?? "";
  let example: ChildProcess;
  let browser: Browser;
  let cluster: Cluster;
  let page: Page;

  before(async () => {
    const run = spawn(join(CHECKOUT, "examples/marketplace/run"), {
      env: { ...process.env, PORT: "0" },
      stdio: ["ignore", "pipe", "inherit"],
    });
    example = run;
    createInterface(run.stdout).on("line", (line) => {
      const [name = "", rest = ""] = line.split(/ {2,}/);
      said.set(name, [...(said.get(name) ?? []), rest]);
    });
    browser = await launchChromium();
    await until(() => said.has("Shop") || example.exitCode !== null);
    cluster = await Cluster.open(place("Cluster"));
    page = await browser.newPage();
    page.setDefaultTimeout(120_000);
    await page.goto(place("Shop"));
    await page.getByRole("button", { name: "Sign in" }).click();
  });

  after(async () => {
    await browser?.close();
    cluster?.signalLedgers("SIGCONT");
    if (example.kill()) {
      await once(example, "exit");
    }
    assert.equal(existsSync(place("Cluster")), false);
  });

  const press = (name: string): Promise<void> => page.getByRole("button", { name, exact: true }).click();
  const add = (name: string): Promise<void> =>
    page.locator("#products tr", { hasText: name }).locator("button").click();
  const status = (): Promise<string> => page.getByRole("status").innerText();
  const charges = async (): Promise<Charge[]> => (await fetch(place("Processor"))).json();

  /** Once the page has finished what it is doing. */
  async function rows(table: string): Promise<string[]> {
    await page.locator("#controls:enabled").waitFor();
    return (await page.locator(`#${table} tr`).allInnerTexts()).map((row) => row.replaceAll("\t", " | ")).sort();
  }

  async function stallLedger(meanwhile: () => Promise<unknown>): Promise<void> {
    cluster.signalLedgers("SIGSTOP");
    const ended = setTimeout(4_000).then(() => cluster.signalLedgers("SIGCONT"));
    await Promise.all([meanwhile(), ended]);
  }

  /** As a shopper does whom a busy machine has kept waiting. */
  async function reloadUntilDone(): Promise<void> {
    await until(async () => (await charges()).every(({ state }) => state !== "authorised"));
    for (let tries = 0; (await rows("products")).length === 0 || (await status()).includes("under way"); tries++) {
      assert.ok(tries < 5, await status());
      await page.reload();
    }
  }

  test("two sellers are paid once each, with tax and a discount, through a stall of the ledger and a reload", async () => {
    for (const product of ["Sencha", "Sencha", "Teapot"]) {
      await add(product);
    }
    await page.getByLabel("Discount code").fill("WELCOME");
    await press("Review");
    assert.deepEqual(await rows("offers"), [
      "pottery | goods €60.00, discount €6.00, tax €10.80, shipping €4.00 | €68.80",
      "teahouse | goods €24.00, discount €2.40, tax €4.32, shipping €4.00 | €29.92",
    ]);

    await stallLedger(async () => {
      await press("Pay");
      await until(async () => (await charges()).length === 2);
      await page.reload();
    });
    await reloadUntilDone();

    assert.deepEqual(await rows("orders"), ["pottery | €68.80 | paid", "teahouse | €29.92 | paid"]);
    assert.deepEqual(await rows("cart"), []);
    assert.deepEqual((await charges()).map(({ amount, state }) => `${amount} ${state}`).sort(), [
      "2992 captured",
      "6880 captured",
    ]);
    assert.equal((await value(cluster.client("merchant:pottery").account())).balance, 6880n - 270n);
    assert.equal((await value(cluster.client("merchant:teahouse").account())).balance, 2992n - 108n);
  });

  test("after a declined card, the next pays only what is shown, once, though its payment is sent twice", async () => {
    await add("Stoneware cup");
    await press("Review");
    await page.getByLabel("Card").fill("4000 0000 0000 0002");
    await press("Pay");
    assert.equal((await rows("orders")).length, 2);
    assert.equal(await status(), "pottery: The card was declined. Nothing was charged.");

    await press("Remove");
    await add("Assam");
    await press("Review");
    assert.deepEqual(await rows("offers"), ["teahouse | goods €9.00, tax €1.80, shipping €4.00 | €14.80"]);
    await page.getByLabel("Card").fill("4242 4242 4242 4242");
    await page.route("**/api/payments", (route) => stallLedger(() => Promise.all([route.fetch(), route.continue()])), {
      times: 1,
    });
    await press("Pay");
    await until(async () => (await charges()).length > 3);
    await reloadUntilDone();

    assert.deepEqual(
      (await charges()).slice(2).map(({ amount, state }) => `${amount} ${state}`),
      ["2200 declined", "1480 captured"],
    );
    assert.equal((await value(cluster.client("merchant:teahouse").account())).balance, 2884n + 1480n - 45n);
    assert.ok((await rows("products")).includes("Teapot, one of a kind | pottery | €60.00 | Sold out"));
  });

  test("a server that is killed comes back with its guests, and a removed product leaves the others on sale", async () => {
    await until(() => new Set(said.get("Ship")).size === 3);
    process.kill(Number(place("Server").split(" ")[1]), "SIGKILL");
    await value(cluster.client("merchant:pottery").removeProduct("cup"));
    await until(() => said.get("Shop")?.length === 2);

    await until(() => page.reload().then(async () => (await rows("products")).length === 3));
    assert.equal(await status(), "");
  });

  test("a page that cannot be brought up to date still says how the payment went", async () => {
    await add("Assam");
    await press("Review");
    await page.getByLabel("Card").fill("4000 0000 0000 0002");
    const refusal = { status: 401, json: { code: "invalid_token", detail: "Signed out." } };
    await page.route("**/v1/cart", (route) => route.fulfill(refusal), { times: 1 });
    await press("Pay");
    await page.locator("#controls:enabled").waitFor();

    assert.equal(await status(), "teahouse: The card was declined. Nothing was charged. Signed out.");
  });

  test("signing out revokes the token", async () => {
    const token = await page.evaluate(() => sessionStorage.getItem("token"));
    await press("Sign out");
    const read = () => fetch(`${cluster.gateways[0]}/v1/cart`, { headers: { Authorization: `Bearer ${token}` } });
    await until(async () => (await read()).status === 401);
  });

  describe("its server's cards", () =>
    cardTests(() => ({
      cluster,
      charges,
      processor: new URL(place("Processor")).origin,
      folder: dirname(place("Cluster")),
    })));
});
