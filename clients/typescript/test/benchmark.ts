/**
 * Measures the package against a running gateway, on a chain that already exists:
 * `npm run benchmark -- NETWORK_FILE GATEWAY_URL APP_ID`.
 */

import { readFileSync } from "node:fs";
import {
  GatewayClient,
  parseNetwork,
  verifyCertificate,
  verifyCertificates,
} from "../src/index.js";
import * as reference from "./reference/index.js";

const SAMPLE_COUNT = 101;

async function measureMs(operation: () => unknown): Promise<number> {
  const startTimeMs = performance.now();
  await operation();
  return performance.now() - startTimeMs;
}

async function measureMedianMs(files: Uint8Array[], verify: (file: Uint8Array) => unknown) {
  const durationsMs = [];
  for (const file of files.slice(0, SAMPLE_COUNT))
    durationsMs.push(await measureMs(() => verify(file)));
  return durationsMs.sort((left, right) => left - right)[durationsMs.length >> 1];
}

const [networkPath = "", url = "", appId = ""] = process.argv.slice(2);
const toml = readFileSync(networkPath, "utf8");
// The first call also compiles the module.
const networkMs = await measureMs(() => parseNetwork(toml));
const network = parseNetwork(toml);
const files: Uint8Array[] = [];
const replayMs = await measureMs(async () => {
  for await (const { certificate } of new GatewayClient({ url, network }).replayBlocks(appId)) {
    files.push(certificate.bytes);
  }
});
const certificateMs = await measureMedianMs(files, (file) => verifyCertificate(network, file));
const batchMs = await measureMs(() => verifyCertificates(network, files));
const referenceNetwork = reference.parseNetwork(toml);
console.log({
  networkMs,
  certificateMs,
  batchedCertificateMs: batchMs / files.length,
  blockCount: files.length,
  replayedBlocksPerSecond: (1000 * files.length) / replayMs,
  referenceNetworkMs: await measureMs(() => reference.parseNetwork(toml)),
  referenceCertificateMs: await measureMedianMs(files, (file) =>
    reference.verifyCertificate(referenceNetwork, file),
  ),
});
