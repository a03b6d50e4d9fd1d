/** Deploys the compiled contracts. */

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import {
  TransactionReceiptNotFoundError,
  createWalletClient,
  http,
  isHex,
  publicActions,
  size,
  slice,
  type Abi,
  type Address,
  type Hex,
  type TransactionReceipt,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";

const KEY_BYTES = 256;
const KEY_TABLE_BYTES = 64 * KEY_BYTES;

const RECEIPT_TIMEOUT_MS = 180_000;

export type ContractName = "CertdaSettlement" | "CertdaVerifier" | "DataContract";
export type ChainClient = ReturnType<typeof createChainClient>;

/** The result of `certda calldata committee --json`. */
export interface Committee {
  network_id: Hex;
  validator_count: number;
  epoch: number;
  amendment_hash: Hex;
  /** Zero if the retention is unlimited. */
  retention_ms: number;
  vote_keys: Hex;
}

export function createChainClient(rpcUrl: string, privateKey: Hex, pollingInterval = 500) {
  const [account, transport] = [privateKeyToAccount(privateKey), http(rpcUrl, { timeout: 60_000 })];
  return createWalletClient({ account, transport, pollingInterval }).extend(publicActions);
}

export function readArtifact(name: ContractName): { abi: Abi; bytecode: Hex } {
  const text = readFileSync(new URL(`../${name}.json`, import.meta.url), "utf8");
  return JSON.parse(text) as { abi: Abi; bytecode: Hex };
}

export function parseCommittee(text: string): Committee {
  const json = text.trim();
  const fields = (json.startsWith("{") ? JSON.parse(json) : {}) as Partial<Committee>;
  const { network_id, validator_count, epoch, amendment_hash, retention_ms, vote_keys } = fields;
  const isValid =
    isHex(network_id) &&
    isHex(amendment_hash) &&
    typeof epoch === "number" &&
    isHex(vote_keys) &&
    typeof validator_count === "number" &&
    typeof retention_ms === "number" &&
    size(vote_keys) === validator_count * KEY_BYTES;
  if (!isValid) throw new Error("expected the output of `certda calldata committee --json`");
  return { network_id, validator_count, epoch, amendment_hash, retention_ms, vote_keys };
}

/**
 * viem's `waitForTransactionReceipt` asks again only after a new block. A local chain mines none, so
 * that can miss a receipt which is served later than its block's number.
 */
export async function waitForReceipt(client: ChainClient, hash: Hex): Promise<TransactionReceipt> {
  const deadline = Date.now() + RECEIPT_TIMEOUT_MS;
  for (;;) {
    try {
      return await client.getTransactionReceipt({ hash });
    } catch (error) {
      if (!(error instanceof TransactionReceiptNotFoundError) || Date.now() > deadline) throw error;
    }
    await sleep(client.pollingInterval);
  }
}

export async function deployContract(
  client: ChainClient,
  name: ContractName,
  args: unknown[],
): Promise<Address> {
  const hash = await client.deployContract({ ...readArtifact(name), args, chain: null });
  const { status, contractAddress } = await waitForReceipt(client, hash);
  if (status !== "success" || !contractAddress) {
    throw new Error(`the deployment of ${name} reverted in transaction ${hash}`);
  }
  return contractAddress;
}

/** Sends one transaction for each 64 validators, and one for the verifier. */
export async function deployVerifier(
  client: ChainClient,
  committee: Committee,
  gracePeriodSeconds: number,
): Promise<Address> {
  const keyTables = [];
  for (let start = 0; start < size(committee.vote_keys); start += KEY_TABLE_BYTES) {
    const keys = slice(committee.vote_keys, start, start + KEY_TABLE_BYTES);
    keyTables.push(await deployContract(client, "DataContract", [keys]));
  }
  const args = [
    committee.network_id,
    committee.validator_count,
    gracePeriodSeconds,
    committee.epoch,
    committee.amendment_hash,
    committee.retention_ms,
    keyTables,
  ];
  return deployContract(client, "CertdaVerifier", args);
}
