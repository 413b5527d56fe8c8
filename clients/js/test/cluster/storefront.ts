import { execFileSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import { basename, join } from "node:path";
import { type Browser, chromium, type Page } from "playwright-core";
import type * as Library from "../../src/index.js";
import { type Listening, listen } from "../kit/listen.js";
import { PACKAGE } from "../kit/places.js";

declare global {
  /** What scripts in the page find. */
  var tallowpay: typeof Library;
  var client: Library.TallowpayClient;
}

/** It loads the built modules as they are, with no bundler. */
const PAGE = `<!doctype html><link rel="icon" href="data:,"><script type="module">
import * as tallowpay from "/index.js";
const settings = JSON.parse(decodeURIComponent(location.hash.slice(1)));
Object.assign(window, {tallowpay, client: new tallowpay.TallowpayClient({...settings, storage: localStorage})});
</script>`;

export function launchChromium(): Promise<Browser> {
  const executablePath = execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}

/** A page with the client in it, and the Chromium that shows it. */
export class Storefront {
  private constructor(
    private readonly server: Listening,
    private readonly browser: Browser,
  ) {}

  static async start(): Promise<Storefront> {
    const browser = await launchChromium();
    const server = await listen(async ({ url = "/" }, answer) => {
      const script = url.endsWith(".js");
      const body = script ? await readFile(join(PACKAGE, "dist", basename(url))) : PAGE;
      answer.writeHead(200, { "Content-Type": script ? "text/javascript" : "text/html" }).end(body);
    });
    return new Storefront(server, browser);
  }

  get origin(): string {
    return this.server.url;
  }

  /** Each has a storage and connections of its own. */
  async open(settings: Library.Settings): Promise<Page> {
    const page = await this.browser.newPage();
    page.setDefaultTimeout(0);
    await page.goto(`${this.origin}/#${encodeURIComponent(JSON.stringify(settings))}`);
    return page;
  }

  async stop(): Promise<void> {
    await this.browser.close();
    this.server.close();
  }
}
