/** A local EVM, and calls of the contracts on it. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { fileURLToPath } from "node:url";
import {
  BaseError,
  decodeErrorResult,
  decodeFunctionData,
  decodeFunctionResult,
  encodeFunctionData,
  isHex,
  type Abi,
  type Address,
  type Hex,
} from "viem";
import {
  createChainClient,
  deployContract,
  deployVerifier,
  readArtifact,
  waitForReceipt,
  type ChainClient,
  type Committee,
  type ContractName,
} from "../tools/deployment.js";

const ANVIL_PATH = fileURLToPath(new URL("../../node_modules/.bin/anvil", import.meta.url));
/** The first of anvil's well-known accounts. */
export const PRIVATE_KEY = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80";
export const GRACE_PERIOD_SECONDS = 86_400;
/** The limit of one transaction since EIP-7825. */
const MAX_TRANSACTION_GAS = 1n << 24n;
const ALL_ERRORS = (["CertdaSettlement", "CertdaVerifier"] as const).flatMap((name) =>
  readArtifact(name).abi.filter(({ type }) => type === "error"),
);

export class Chain {
  readonly client: ChainClient;

  private constructor(readonly url: string) {
    this.client = createChainClient(url, PRIVATE_KEY, 10);
  }

  /** Starts anvil on a free loopback port, and stops it after the current test or file. */
  static async start(hardfork = "osaka", ...extraOptions: string[]): Promise<Chain> {
    const options = ["--host", "127.0.0.1", "--port", "0", "--hardfork", hardfork, ...extraOptions];
    const child = spawn(ANVIL_PATH, options, { stdio: ["ignore", "pipe", "inherit"] });
    after(() => child.kill());
    for await (const line of createInterface(child.stdout)) {
      const address = /^Listening on (\S+)/.exec(line)?.[1];
      if (!address) continue;
      setImmediate(() => child.stdout.resume());
      return new Chain(`http://${address}`);
    }
    throw new Error("anvil exited before it listened");
  }

  async deployVerifier(
    committee: Committee,
    graceSeconds = GRACE_PERIOD_SECONDS,
  ): Promise<Contract> {
    return new Contract(
      this.client,
      "CertdaVerifier",
      await deployVerifier(this.client, committee, graceSeconds),
    );
  }

  async deploySettlement(verifier: Contract, appId: Hex, periodSeconds: number): Promise<Contract> {
    const args = [verifier.address, appId, periodSeconds];
    const address = await deployContract(this.client, "CertdaSettlement", args);
    return new Contract(this.client, "CertdaSettlement", address);
  }

  /** Puts the next block `seconds` after the latest one. */
  async advanceTime(seconds: number): Promise<void> {
    await this.setTime((await this.client.getBlock()).timestamp + BigInt(seconds));
  }

  async mineBlock(): Promise<void> {
    await this.client.request({ method: "evm_mine" } as never);
  }

  /** Sets the timestamp of the next block, which calls see too. */
  async setTime(seconds: bigint): Promise<void> {
    const request = { method: "evm_setNextBlockTimestamp", params: [Number(seconds)] };
    await this.client.request(request as never);
  }
}

export class Contract {
  readonly abi: Abi;

  constructor(
    readonly client: ChainClient,
    name: ContractName,
    readonly address: Address,
  ) {
    this.abi = readArtifact(name).abi;
  }

  encodeCall(functionName: string, ...args: unknown[]): Hex {
    return encodeFunctionData({ abi: this.abi, functionName, args });
  }

  /** Runs `data` without a transaction, and returns its decoded result. */
  async readResult<T>(data: Hex): Promise<T> {
    const call = { to: this.address, data, gas: MAX_TRANSACTION_GAS, blockTag: "pending" } as const;
    const { data: output = "0x" } = await this.client.call(call);
    const { functionName } = decodeFunctionData({ abi: this.abi, data });
    return decodeFunctionResult({ abi: this.abi, functionName, data: output }) as T;
  }

  readValue<T>(functionName: string, ...args: unknown[]): Promise<T> {
    return this.readResult(this.encodeCall(functionName, ...args));
  }

  /** The name of the error with which `data` reverts, or `valid`. */
  async getVerdict(data: Hex): Promise<string> {
    try {
      await this.readResult(data);
      return "valid";
    } catch (error) {
      return getErrorName(error);
    }
  }

  async assertVerdict(expected: string, functionName: string, ...args: unknown[]): Promise<void> {
    assert.equal(await this.getVerdict(this.encodeCall(functionName, ...args)), expected);
  }

  sendCall(functionName: string, ...args: unknown[]): Promise<number> {
    return this.sendTransaction(this.encodeCall(functionName, ...args));
  }

  /** Mines `data` unless it reverts. Returns whether it was mined. */
  async trySend(data: Hex): Promise<boolean> {
    if ((await this.getVerdict(data)) !== "valid") return false;
    await this.sendTransaction(data);
    return true;
  }

  /** Mines `data`, which must succeed. Returns the gas of the whole transaction. */
  async sendTransaction(data: Hex): Promise<number> {
    const transaction = { to: this.address, data, gas: MAX_TRANSACTION_GAS, chain: null };
    const hash = await this.client.sendTransaction(transaction);
    const { status, gasUsed } = await waitForReceipt(this.client, hash);
    assert.equal(status, "success");
    return Number(gasUsed);
  }
}

/** The name of the custom error that `error` carries. Throws any other failure again. */
export function getErrorName(error: unknown): string {
  const cause = error instanceof BaseError ? (error.walk() as { data?: unknown }) : undefined;
  if (!isHex(cause?.data) || cause.data === "0x") throw error;
  return decodeErrorResult({ abi: ALL_ERRORS, data: cause.data }).errorName;
}
