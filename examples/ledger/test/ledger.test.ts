/** The sequencer and the auditor as processes, on a live network. */

import { LocalNetwork } from "@certda/client/testing";
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { appendFile, readFile } from "node:fs/promises";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { Ledger, parsePayments } from "../src/ledger.js";

const network = await LocalNetwork.start(4, 2);
after(() => network.stop());
let gateway = await network.startGateway();
const [honestApp = "", dishonestApp = ""] = gateway.appIds;

function startProgram(name: string, appId: string, ...options: string[]) {
  const path = fileURLToPath(new URL(`../src/${name}.js`, import.meta.url));
  const connection = [`--network=${network.networkPath}`, `--gateway=${gateway.url}`];
  const child = spawn(process.execPath, [path, ...connection, `--app-id=${appId}`, ...options], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  return { child, exit: once(child, "exit") };
}

async function runProgram(name: string, appId: string, ...options: string[]) {
  const { child, exit } = startProgram(name, appId, ...options);
  const output = await text(child.stdout);
  await exit;
  return { exitCode: child.exitCode, output };
}

test("applies every payment once although the sequencer and the gateway are killed", async () => {
  const path = join(network.directory, "payments.csv");
  const signals = [];
  for (const isGatewayKilled of [false, true, false, true]) {
    await appendFile(path, await readFile("payments.csv"));
    const { child, exit } = startProgram("sequencer", honestApp, `--payments=${path}`);
    // A block is certified, so the next one is being posted.
    await Promise.race([once(child.stdout, "data"), exit]);
    const gatewayExit = isGatewayKilled ? gateway.stop("SIGKILL") : undefined;
    child.kill("SIGKILL");
    await Promise.all([exit, gatewayExit]);
    signals.push(child.signalCode);
    if (isGatewayKilled) gateway = await network.startGateway();
  }
  assert.ok(signals.includes("SIGKILL"), "the sequencer always finished before it was killed");

  const expected = new Ledger().applyPayments(parsePayments(await readFile(path)));
  const run = await runProgram("sequencer", honestApp, `--payments=${path}`);
  assert.match(run.output, /120 payments certified in 24 blocks/);
  assert.deepEqual(await runProgram("auditor", honestApp), {
    exitCode: 0,
    output: `24 blocks, 120 payments: all roots match\nroot ${expected.computeStateRoot()}\n`,
  });
});

test("the auditor does not pass an unknown app", async () => {
  assert.deepEqual(await runProgram("auditor", "07".repeat(32)), { exitCode: 4, output: "" });
});

test("the auditor finds a false root", async () => {
  assert.equal((await runProgram("sequencer", dishonestApp, "--false-root-at=3")).exitCode, 0);
  const audit = await runProgram("auditor", dishonestApp);
  assert.equal(audit.exitCode, 5);
  assert.match(audit.output, /^fraud in block 3: certified root \w{64}, recomputed root \w{64}/);
});

test("both programs exit with 4 once block 0 has expired", async (context) => {
  const expiringNetwork = await LocalNetwork.start(4, 1, "--retention=2s");
  context.after(() => expiringNetwork.stop());
  const { url, appIds } = await expiringNetwork.startGateway();
  const [appId = ""] = appIds;
  // A repeated option replaces the earlier one.
  const connection = [`--network=${expiringNetwork.networkPath}`, `--gateway=${url}`];
  const path = join(expiringNetwork.directory, "payments.csv");
  let exitCode: number | null = 0;
  while (exitCode === 0) {
    await appendFile(path, "treasury,alice,1\n");
    ({ exitCode } = await runProgram("sequencer", appId, ...connection, `--payments=${path}`));
  }
  assert.equal(exitCode, 4);
  assert.deepEqual(await runProgram("auditor", appId, ...connection), { exitCode: 4, output: "" });
});

test("a saved spreadsheet parses like a clean file", () => {
  const payments = parsePayments(Buffer.from("\ufeffTreasury, Alice, 5\r\n\r\n"));
  assert.deepEqual(payments, [{ from: "treasury", to: "alice", amount: 5n }]);
});
