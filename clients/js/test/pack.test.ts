import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { listen } from "./kit/listen.js";
import { CHECKOUT, PACKAGE } from "./kit/places.js";

const run = promisify(execFile);

/** The last lines must not compile, which shows that the types have come with the package. */
const PROGRAM = `
import { orThrow, TallowpayClient } from "@tallowpay/client";
const client = new TallowpayClient({ gateways: ["GATEWAY"], token: "a.b.c" });
const total: number = orThrow(await client.checkout({ merchant: "m", items: [], expected_total: 5 }).send()).total;
console.log(String(total));
// @ts-expect-error
client.checkout({ merchant: "m", items: [] });
`;

test("the packed client compiles and runs in a project outside the checkout", async (context) => {
  const project = await mkdtemp(join(tmpdir(), "tallowpay-pack-"));
  context.after(() => rm(project, { recursive: true }));
  const gateway = await listen((_, answer) => answer.writeHead(201, { Outcome: "applied" }).end('{"total":5}'));
  context.after(() => gateway.close());

  await run("npm", ["pack", "--pack-destination", project], { cwd: PACKAGE });
  const [archive] = await readdir(project);
  await writeFile(join(project, "package.json"), '{"type": "module"}');
  await writeFile(join(project, "shop.ts"), PROGRAM.replace("GATEWAY", gateway.url));
  const inProject = { cwd: project };
  await run("npm", ["install", "--offline", "--no-audit", `./${archive}`], inProject);
  await run(join(PACKAGE, "node_modules/.bin/tsc"), ["--strict", "--module", "nodenext", "shop.ts"], inProject);

  assert.equal((await run(process.execPath, ["shop.js"], inProject)).stdout, "5\n");
  const files = await readdir(join(project, "node_modules/@tallowpay/client"));
  assert.deepEqual(files.sort(), ["LICENSE", "README.md", "dist", "package.json"]);
});

test("the package has the project's version, and its lock file names no registry", async () => {
  const { version, dependencies } = JSON.parse(await readFile(join(PACKAGE, "package.json"), "utf8"));

  assert.equal(version, (await readFile(join(CHECKOUT, "pom.xml"), "utf8")).match(/<version>(.*?)</)?.[1]);
  assert.equal(dependencies, undefined);
  assert.doesNotMatch(await readFile(join(PACKAGE, "package-lock.json"), "utf8"), /"resolved"/);
});
