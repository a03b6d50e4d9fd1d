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

const USAGE = `usage: npm run deploy verifier COMMITTEE_FILE
       npm run deploy settlement VERIFIER_ADDRESS APP_ID CHALLENGE_PERIOD_SECONDS
ETH_RPC_URL names the chain, and PRIVATE_KEY the account that pays.`;

function parseHex32(name: string, text: string): Hex {
  const digits = text.trim().replace(/^0x/i, "");
  if (!/^[0-9a-f]{64}$/i.test(digits)) throw new Error(`${name} must be 32 bytes of hex`);
  return `0x${digits}`;
}

async function runCommand([contract, ...operands]: string[]): Promise<Address> {
  const { ETH_RPC_URL: rpcUrl, PRIVATE_KEY: privateKey, INIT_CWD: directory = "" } = process.env;
  if (!rpcUrl || !privateKey) throw new Error(USAGE);
  const client = createChainClient(rpcUrl, parseHex32("PRIVATE_KEY", privateKey));
  if (contract === "verifier" && operands.length === 1) {
    // npm changes the working directory, and names the caller's in INIT_CWD.
    const text = readFileSync(resolve(directory, ...operands), "utf8");
    return deployVerifier(client, parseCommittee(text));
  }
  if (contract !== "settlement" || operands.length !== 3) throw new Error(USAGE);
  const [verifier = "", appId = "", period = ""] = operands;
  if (!/^[1-9]\d*$/.test(period)) {
    throw new Error(`CHALLENGE_PERIOD_SECONDS is "${period}", expected a positive integer`);
  }
  const address = getAddress(verifier);
  if (!(await client.getCode({ address }))) throw new Error(`no contract exists at ${address}`);
  const { abi } = readArtifact("CertdaVerifier");
  const retentionMs = (await client.readContract({
    address,
    abi,
    functionName: "retentionMs",
  })) as bigint;
  if (retentionMs > 0n && 1000n * BigInt(period) >= retentionMs) {
    throw new Error(
      `CHALLENGE_PERIOD_SECONDS is ${period}, and must be below the network's retention of ${String(retentionMs)} ms`,
    );
  }
  const args = [address, parseHex32("APP_ID", appId), BigInt(period)];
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
