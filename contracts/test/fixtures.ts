/** The repository's test vectors, and the `certda` command in a temporary directory. */

import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, numberToBytes, type Hex } from "viem";

const CERTDA_BINARY = process.env.CERTDA_BINARY ?? "certda";
const RETRY_TIMEOUT_MS = 120_000;
const RETRY_INTERVAL_MS = 200;
const MAX_OUTPUT_BYTES = 16 << 20;

export interface FileVector {
  name: string;
  artifact: string;
  expected: string;
  subject?: Record<string, string | number>;
  subject_hash?: string;
  timestamp?: number;
}

export type OpeningVector = Record<"name" | "blob_id" | "opening", string> &
  Record<"n" | "size" | "offset" | "length", number>;

export const certificateVectors = readVectors("certificates.json") as {
  network_toml: string;
} & Record<"certificates" | "invalid_files" | "state_chain" | "equivocation_proofs", FileVector[]>;

export const rangeVectors = readVectors("range-proofs.json") as {
  openings: OpeningVector[];
  proofs: FileVector[];
  proven_offset: number;
  proven_bytes: string;
};

export const amendmentVectors = readVectors("amendments.json") as {
  network_toml: string;
  amendments: Record<"name" | "bytes" | "expected", string>[];
  certificates: FileVector[];
};

/** `too_few_signers` becomes `TooFewSigners`. */
export function toErrorName(code: string): string {
  if (code === "valid") return code;
  return code.replace(/(?:^|_)(.)/g, (_, letter: string) => letter.toUpperCase());
}

export function findOpening(name: string): OpeningVector {
  const vector = rangeVectors.openings.find((other) => other.name === name);
  if (!vector) throw new Error(`range-proofs.json has no opening ${name}`);
  return vector;
}

/** The result of verifying the opening of `vector`. */
export function computeOpenedRange({ size, offset, length }: OpeningVector): [bigint, Hex] {
  const blob = blake3(numberToBytes(size, { size: 8 }).reverse(), { dkLen: size });
  return [BigInt(offset), bytesToHex(blob.subarray(offset, offset + length))];
}

/** Commands use the network in `net/`. It is stopped and deleted after the current test or file. */
export class Workspace {
  readonly directory = mkdtempSync(join(tmpdir(), "certda-contracts-"));

  constructor() {
    after(async () => {
      if (existsSync(this.resolvePath("net/validators"))) {
        await this.runCertda("localnet kill --dir net");
      }
      rmSync(this.directory, { recursive: true });
    });
  }

  resolvePath(name: string): string {
    return join(this.directory, name);
  }

  /** `command` is split at spaces. Returns its standard output. */
  async runCertda(command: string, binary = CERTDA_BINARY): Promise<string> {
    const variables = {
      CERTDA_NETWORK: "net/network.toml",
      CERTDA_APP_DIR: "net/apps/app-0",
      CERTDA_STATE_DIR: "command-state",
    };
    const env = { ...process.env, ...variables };
    const options = { cwd: this.directory, env, maxBuffer: MAX_OUTPUT_BYTES };
    return (await promisify(execFile)(binary, command.split(" "), options)).stdout.trim();
  }

  /** Like `runCertda`, and returns the exit code of a failure too. */
  async tryCertda(command: string): Promise<{ code: number; stdout: string }> {
    try {
      return { code: 0, stdout: await this.runCertda(command) };
    } catch (error) {
      const { code, stdout } = error as { code: unknown; stdout: string };
      if (typeof code !== "number") throw error;
      return { code, stdout };
    }
  }

  /** Repeats `command` until it succeeds. */
  async retryCertda(command: string): Promise<string> {
    const deadline = Date.now() + RETRY_TIMEOUT_MS;
    while (Date.now() < deadline) {
      const { code, stdout } = await this.tryCertda(command);
      if (code === 0) return stdout;
      await sleep(RETRY_INTERVAL_MS);
    }
    return this.runCertda(command);
  }

  /** Drafts an amendment with `options`, and returns once `approvers` have put it into effect. */
  async amendNetwork(
    options: string,
    approvers: number[],
    editDraft?: (text: string) => [text: string, hash: string],
  ): Promise<void> {
    const path = `draft-${randomUUID()}.toml`;
    const json = await this.retryCertda(`network amend ${options} --output ${path} --json`);
    const draft = JSON.parse(json) as { amendment_hash: string; epoch: number };
    if (editDraft) {
      const [text, hash] = editDraft(readFileSync(this.resolvePath(path), "utf8"));
      writeFileSync(this.resolvePath(path), text);
      draft.amendment_hash = hash;
    }
    for (const index of approvers) {
      const config = `--config net/validators/${index}/validator.toml`;
      await this.retryCertda(`network approve ${path} ${config} --hash ${draft.amendment_hash}`);
    }
    const deadline = Date.now() + RETRY_TIMEOUT_MS;
    while (Date.now() < deadline) {
      const update = JSON.parse(await this.retryCertda("network update --json")) as typeof draft;
      if (update.epoch === draft.epoch) return;
      await sleep(RETRY_INTERVAL_MS);
    }
    throw new Error(`epoch ${draft.epoch} has not begun within ${RETRY_TIMEOUT_MS} ms`);
  }

  /** Runs an example program of the Rust workspace. */
  runExample(name: string, command: string): Promise<string> {
    return this.runCertda(command, join(dirname(CERTDA_BINARY), "examples", name));
  }

  runTestkit(command: string): Promise<string> {
    return this.runCertda(command, `${CERTDA_BINARY}-testkit`);
  }

  async printCalldata(command: string): Promise<Hex> {
    return (await this.runCertda(`calldata ${command}`)) as Hex;
  }
}

function readVectors(name: string): unknown {
  const url = new URL(`../../../tests/vectors/${name}`, import.meta.url);
  return JSON.parse(readFileSync(url, "utf8"));
}
