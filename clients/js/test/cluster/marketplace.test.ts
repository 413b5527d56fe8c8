import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { CHECKOUT } from "../kit/places.js";
import { Cluster, until, value } from "./cluster.js";
import { launchChromium } from "./storefront.js";

interface Charge {
  order_id: string;
  amount: number;
  state: string;
}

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

  /** As a shopper does when a busy machine has turned a step away. */
  async function payUntilDone(): Promise<void> {
    for (let tries = 0; (await rows("orders")).some((row) => row.endsWith("unfunded")); tries++) {
      assert.ok(tries < 5, await page.getByRole("status").innerText());
      await press("Pay");
    }
  }

  test("two sellers are paid once each, with tax and a discount, through a 4 s stall of the ledger", async () => {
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
      await page.waitForFunction(() => sessionStorage.length === 3);
      await page.reload();
    });
    await payUntilDone();

    assert.deepEqual(await rows("orders"), ["pottery | €68.80 | paid", "teahouse | €29.92 | paid"]);
    assert.deepEqual(await rows("cart"), []);
    assert.deepEqual((await charges()).map(({ amount, state }) => `${amount} ${state}`).sort(), [
      "2992 captured",
      "6880 captured",
    ]);
    assert.equal((await value(cluster.client("merchant:pottery").account())).balance, 6880n - 270n);
    assert.equal((await value(cluster.client("merchant:teahouse").account())).balance, 2992n - 108n);
  });

  test("a declined card can be followed by another, whose funding meets a stall and is sent twice", async () => {
    await add("Assam");
    await press("Review");
    await page.getByLabel("Card").fill("4000 0000 0000 0002");
    await press("Pay");
    assert.ok((await rows("orders")).includes("teahouse | €14.80 | unfunded"));
    assert.equal(await page.getByRole("status").innerText(), "The card was declined.");

    await page.getByLabel("Card").fill("4242 4242 4242 4242");
    await page.route("**/api/payments", (route) => stallLedger(() => Promise.all([route.fetch(), route.continue()])), {
      times: 1,
    });
    await press("Pay");
    await payUntilDone();

    assert.deepEqual(
      (await charges()).slice(2).map(({ amount, state }) => `${amount} ${state}`),
      ["1480 captured"],
    );
    assert.equal((await value(cluster.client("merchant:teahouse").account())).balance, 2884n + 1480n - 45n);
    assert.ok((await rows("products")).includes("Teapot, one of a kind | pottery | €60.00 | Sold out"));
  });

  test("the server hears of each funding in the feed, and signing out revokes the token", async () => {
    const funded = (await charges()).map(({ order_id }) => `funding ${order_id}`);
    await until(() => funded.every((event) => said.get("Feed")?.some((line) => line.endsWith(event))));

    const token = await page.evaluate(() => sessionStorage.getItem("token"));
    await press("Sign out");
    const read = () => fetch(`${cluster.gateways[0]}/v1/cart`, { headers: { Authorization: `Bearer ${token}` } });
    await until(async () => (await read()).status === 401);
  });
});
