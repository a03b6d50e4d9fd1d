/** The packed package, installed outside the checkout, in Node.js and in Chromium. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { GatewayClient } from "../src/index.js";
import { LocalNetwork } from "../src/testing.js";
import { launchBrowser } from "./browser.js";
import { amendmentVectors } from "./golden-vectors.js";

const PACKAGE_DIRECTORY = fileURLToPath(new URL("../..", import.meta.url));

/** A user's module, which is valid as JavaScript and under strict type checking. */
const AUDIT_MODULE = `
  import { GatewayClient, parseNetwork } from "@certda/client";

  export async function auditApp({ url = "", toml = "", amendedToml = "", appId = "" }) {
    const client = new GatewayClient({ url, network: parseNetwork(toml) });
    const texts = [];
    for await (const { bytes } of client.replayBlocks(appId)) texts.push(bytes);
    texts.push((await client.getRangeProof(appId, 1, 2, 4)).bytes);
    const states = client.followStates({ apps: [{ appId, fromSequence: 1 }] });
    for await (const { subject } of states) {
      texts.push(await client.getBlob(subject));
      break;
    }
    const epochs = [(await client.updateNetwork()).epoch, parseNetwork(amendedToml).epoch];
    return { texts: texts.map((bytes) => new TextDecoder().decode(bytes)), epochs };
  }`;
const EXPECTED_RESULT = { texts: ["first", "second", "cond", "second"], epochs: [0, 1] };

const localNetwork = await LocalNetwork.start(4, 1);
const projectDirectory = await mkdtemp(join(tmpdir(), "certda-package-"));
after(() => Promise.all([localNetwork.stop(), rm(projectDirectory, { recursive: true })]));
const network = await localNetwork.readNetwork();
const { url, appIds } = await localNetwork.startGateway();
const [appId = ""] = appIds;
const input = { url, toml: network.toml, amendedToml: amendmentVectors.network_toml, appId };
for (const [sequence, text] of ["first", "second"].entries()) {
  const bytes = new TextEncoder().encode(text);
  await new GatewayClient({ url, network }).postBlock(appId, sequence, bytes, "01".repeat(32));
}

/** Without a Rust compiler and a registry, nothing can be built or fetched. */
async function runInProject(command: string, ...options: string[]): Promise<string> {
  const env = {
    PATH: process.env.PATH,
    HOME: projectDirectory,
    RUSTC: "false",
    npm_config_offline: "true",
  };
  return (await promisify(execFile)(command, options, { cwd: projectDirectory, env })).stdout;
}

await writeFile(join(projectDirectory, "package.json"), '{ "type": "module" }');
await writeFile(join(projectDirectory, "audit.js"), AUDIT_MODULE);
const archiveName = await runInProject("npm", "pack", "--ignore-scripts", PACKAGE_DIRECTORY);
await runInProject("npm", "install", "--no-audit", `./${archiveName.trim()}`);

test("the installed package works in Node.js, and has its types", async () => {
  const script = `
    import { auditApp } from "./audit.js";
    import { LocalNetwork } from "@certda/client/testing";
    console.log(JSON.stringify(await auditApp(${JSON.stringify(input)})));`;
  const output = await runInProject(process.execPath, "--input-type=module", "--eval", script);
  assert.deepEqual(JSON.parse(output), EXPECTED_RESULT);
  const compilerPath = join(PACKAGE_DIRECTORY, "node_modules/.bin/tsc");
  const options = ["--allowJs", "--checkJs", "--strict", "--noEmit", "--module", "nodenext"];
  await runInProject(compilerPath, ...options, "audit.js");
});

test("the installed package works in a page of another origin, without a bundler", async (context) => {
  const importMap = {
    imports: { "@certda/client": "/node_modules/@certda/client/dist/src/index.js" },
  };
  const server = createServer((request, response) => {
    if (request.url === "/") {
      response.setHeader("content-type", "text/html");
      response.end(`<script type="importmap">${JSON.stringify(importMap)}</script>`);
      return;
    }
    readFile(join(projectDirectory, request.url ?? "")).then(
      (bytes) => response.setHeader("content-type", "text/javascript").end(bytes),
      () => response.writeHead(404).end(),
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const browser = await launchBrowser();
  context.after(() => browser.close().finally(() => server.close()));
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  const expression = `import("/audit.js").then((module) => module.auditApp(${JSON.stringify(input)}))`;
  assert.deepEqual(await page.evaluate(expression), EXPECTED_RESULT);
});
