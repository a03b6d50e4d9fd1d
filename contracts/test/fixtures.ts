/** The repository's test vectors, and the `certda` command in a temporary directory. */

import { execFile } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { promisify } from "node:util";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, numberToBytes, type Hex } from "viem";

const CERTDA_BINARY = process.env.CERTDA_BINARY ?? "certda";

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
    const options = { cwd: this.directory, env: { ...process.env, ...variables } };
    return (await promisify(execFile)(binary, command.split(" "), options)).stdout.trim();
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
