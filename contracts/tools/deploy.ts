/** `npm run deploy`: deploys one contract, and prints its address. */

import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { BaseError, getAddress, type Address, type Hex } from "viem";
import {
  createChainClient,
  deployContract,
  deployVerifier,
  parseCommittee,
  readArtifact,
} from "./deployment.js";

const USAGE = `usage: npm run deploy verifier COMMITTEE_FILE GRACE_PERIOD_SECONDS
       npm run deploy settlement VERIFIER_ADDRESS APP_ID CHALLENGE_PERIOD_SECONDS
ETH_RPC_URL names the chain, and PRIVATE_KEY the account that pays.`;

function parseHex32(name: string, text: string): Hex {
  const digits = text.trim().replace(/^0x/i, "");
  if (!/^[0-9a-f]{64}$/i.test(digits)) throw new Error(`${name} must be 32 bytes of hex`);
  return `0x${digits}`;
}

function parseSeconds(name: string, text: string): number {
  if (!/^[1-9]\d{0,8}$/.test(text)) {
    throw new Error(`${name} is "${text}", expected a positive integer of at most 9 digits`);
  }
  return Number(text);
}

async function runCommand([contract, ...operands]: string[]): Promise<Address> {
  const { ETH_RPC_URL: rpcUrl, PRIVATE_KEY: privateKey, INIT_CWD: directory = "" } = process.env;
  if (!rpcUrl || !privateKey) throw new Error(USAGE);
  const client = createChainClient(rpcUrl, parseHex32("PRIVATE_KEY", privateKey));
  if (contract === "verifier" && operands.length === 2) {
    const [path = "", period = ""] = operands;
    const gracePeriodSeconds = parseSeconds("GRACE_PERIOD_SECONDS", period);
    // npm changes the working directory, and names the caller's in INIT_CWD.
    const text = readFileSync(resolve(directory, path), "utf8");
    return deployVerifier(client, parseCommittee(text), gracePeriodSeconds);
  }
  if (contract !== "settlement" || operands.length !== 3) throw new Error(USAGE);
  const [verifier = "", appId = "", period = ""] = operands;
  const periodSeconds = parseSeconds("CHALLENGE_PERIOD_SECONDS", period);
  const address = getAddress(verifier);
  if (!(await client.getCode({ address }))) throw new Error(`no contract exists at ${address}`);
  const { abi } = readArtifact("CertdaVerifier");
  const readValue = (functionName: string, ...args: unknown[]) =>
    client.readContract({ address, abi, functionName, args });
  const gracePeriodSeconds = (await readValue("gracePeriodSeconds")) as number;
  if (periodSeconds > gracePeriodSeconds) {
    throw new Error(
      `CHALLENGE_PERIOD_SECONDS is ${period}, and must be at most the verifier's grace period of ${String(gracePeriodSeconds)} s`,
    );
  }
  const latestEpoch = await readValue("latestEpoch");
  const [, retentionMs] = (await readValue("getEpoch", latestEpoch)) as [Hex, bigint];
  if (retentionMs > 0n && 1000n * BigInt(period) >= retentionMs) {
    throw new Error(
      `CHALLENGE_PERIOD_SECONDS is ${period}, and must be below the network's retention of ${String(retentionMs)} ms`,
    );
  }
  const args = [address, parseHex32("APP_ID", appId), periodSeconds];
  return deployContract(client, "CertdaSettlement", args);
}

try {
  console.log(await runCommand(process.argv.slice(2)));
} catch (error) {
  // The full message of a viem error quotes the transaction's bytecode.
  const lines =
    error instanceof BaseError ? [error.shortMessage, error.details] : [(error as Error).message];
  console.error(lines.filter(Boolean).join("\n"));
  process.exitCode = 1;
}
