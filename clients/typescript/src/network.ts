/** The network file: a verifier's only trusted input. */

import { bytesToHex } from "@noble/hashes/utils.js";
import { parse as parseToml } from "smol-toml";
import { SIGNATURE_LENGTH, VOTE_KEY_LENGTH, verifyVoteKey, type VoteKey } from "./bls.js";
import { VerificationError, encodeU32, encodeU64, hashWithDomain, parseHex } from "./encoding.js";
import { parseMilliseconds, parseSize } from "./units.js";

const MAX_FILE_LENGTH = 4 << 20;
const MIN_VALIDATOR_COUNT = 4;
const MAX_VALIDATOR_COUNT = 1024;
const ED25519_KEY_LENGTH = 32;
const HOUR_MS = 3_600_000n;
const YEAR_MS = 31_557_600_000n;

export interface Network {
  /** The hash of the committee and the parameters, which every vote signs. */
  readonly id: string;
  /** The signers that a certificate needs. */
  readonly quorum: number;
  readonly maxBlobBytes: number;
  /** How long after its certificate's timestamp a blob is kept; undefined if unlimited. */
  readonly retentionMs: bigint | undefined;
  /** By validator index. Each has a valid proof of possession. */
  readonly voteKeys: readonly VoteKey[];
}

/** Checks one signature for each validator, so parse once and keep the result. */
export function parseNetwork(text: string): Network {
  if (text.length > MAX_FILE_LENGTH) failParsing(`the file exceeds ${MAX_FILE_LENGTH} bytes`);
  const file = new Table("the file", parseToml(text.replace(/^\ufeff/, "")), [
    "format_version",
    "admin_key",
    "parameters",
    "validators",
  ]);
  if (file.fields.format_version !== 1) failParsing("format_version must be 1");
  const { maxBlobBytes, voteWindowMs, clockAllowanceMs, retentionMs } = parseParameters(
    file.fields.parameters,
  );
  const validators = parseValidators(file.fields.validators);
  const id = hashWithDomain(
    "certda/v1/network",
    file.parseField("admin_key", (hex) => parseHex(hex, ED25519_KEY_LENGTH)),
    ...[maxBlobBytes, voteWindowMs, clockAllowanceMs].map(encodeU64),
    ...(retentionMs === undefined
      ? [Uint8Array.of(0)]
      : [Uint8Array.of(1), encodeU64(retentionMs)]),
    encodeU32(validators.length),
    ...validators.flatMap(({ identityKey, voteKeyBytes }) => [identityKey, voteKeyBytes]),
  );
  return {
    id: bytesToHex(id),
    quorum: validators.length - Math.floor((validators.length - 1) / 3),
    maxBlobBytes: Number(maxBlobBytes),
    retentionMs,
    voteKeys: validators.map(({ voteKey }) => voteKey),
  };
}

function parseParameters(value: unknown) {
  const names = ["max_blob_bytes", "vote_window", "clock_allowance", "retention"];
  const table = new Table("parameters", value, names);
  const parseInRange = (name: string, parse: typeof parseSize, min: bigint, max: bigint) => {
    const number = table.parseField(name, parse);
    if (number < min || number > max) failParsing(`${name} is ${number}, outside ${min} to ${max}`);
    return number;
  };
  return {
    maxBlobBytes: parseInRange("max_blob_bytes", parseSize, 1n, 1n << 30n),
    voteWindowMs: parseInRange("vote_window", parseMilliseconds, 100n, HOUR_MS),
    clockAllowanceMs: parseInRange("clock_allowance", parseMilliseconds, 0n, HOUR_MS),
    retentionMs:
      "retention" in table.fields
        ? parseInRange("retention", parseMilliseconds, 100n, 100n * YEAR_MS)
        : undefined,
  };
}

function parseValidators(list: unknown) {
  if (
    !Array.isArray(list) ||
    list.length < MIN_VALIDATOR_COUNT ||
    list.length > MAX_VALIDATOR_COUNT
  ) {
    failParsing(`expected ${MIN_VALIDATOR_COUNT} to ${MAX_VALIDATOR_COUNT} validators`);
  }
  const seenValues = new Set<string>();
  return list.map((entry, index) => {
    const names = ["address", "identity_key", "vote_key", "proof_of_possession"];
    const table = new Table(`validator ${index}`, entry, names);
    const address = table.parseField("address", (text) => text.toLowerCase());
    const identityKey = table.parseField("identity_key", (hex) =>
      parseHex(hex, ED25519_KEY_LENGTH),
    );
    const voteKeyBytes = table.parseField("vote_key", (hex) => parseHex(hex, VOTE_KEY_LENGTH));
    for (const value of [address, bytesToHex(identityKey), bytesToHex(voteKeyBytes)]) {
      if (seenValues.has(value)) failParsing(`validator ${index} repeats ${value}`);
      seenValues.add(value);
    }
    const voteKey = table.parseField("proof_of_possession", (hex) =>
      verifyVoteKey(voteKeyBytes, parseHex(hex, SIGNATURE_LENGTH)),
    );
    return { identityKey, voteKeyBytes, voteKey };
  });
}

/** A TOML table without unknown fields. Its errors name the table and the field. */
class Table {
  readonly fields: Record<string, unknown>;

  constructor(
    readonly name: string,
    value: unknown,
    knownNames: string[],
  ) {
    if (typeof value !== "object" || value === null) failParsing(`${name} must be a table`);
    this.fields = value as Record<string, unknown>;
    const unknownName = Object.keys(value).find((key) => !knownNames.includes(key));
    if (unknownName !== undefined) failParsing(`${name} has the unknown field ${unknownName}`);
  }

  parseField<T>(fieldName: string, parse: (text: string) => T): T {
    const value = this.fields[fieldName];
    if (typeof value !== "string" && typeof value !== "number") {
      failParsing(`${this.name} needs a string or number in ${fieldName}`);
    }
    try {
      return parse(String(value));
    } catch (error) {
      failParsing(`${fieldName} of ${this.name}: ${(error as Error).message}`);
    }
  }
}

function failParsing(message: string): never {
  throw new VerificationError("invalid_network", message);
}
