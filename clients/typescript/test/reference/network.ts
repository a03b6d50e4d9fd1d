/** The network file of epoch 0, as docs/protocol.md specifies it. */

import { bytesToHex } from "@noble/hashes/utils.js";
import { parse as parseToml } from "smol-toml";
import { SIGNATURE_LENGTH, VOTE_KEY_LENGTH, verifyVoteKey, type VoteKey } from "./bls.js";
import { VerificationError, encodeU32, encodeU64, hashWithDomain, parseHex } from "./encoding.js";
import { parseMilliseconds, parseSize } from "./units.js";

const MAX_FILE_LENGTH = 32 << 20;
const MIN_VALIDATOR_COUNT = 4;
const MAX_VALIDATOR_COUNT = 1024;
export const ED25519_KEY_LENGTH = 32;
const HOUR_MS = 3_600_000n;
export const MIN_RETENTION_MS = 100n;
export const MAX_RETENTION_MS = 100n * 31_557_600_000n;

export interface Seat {
  readonly address: string;
  readonly identityKey: Uint8Array;
  readonly voteKeyBytes: Uint8Array;
  /** Has a valid proof of possession. */
  readonly voteKey: VoteKey;
}

export interface Committee {
  /** Of its amendment, or the network id. */
  readonly hash: string;
  readonly adminKey: Uint8Array;
  readonly retentionMs: bigint | undefined;
  readonly seats: readonly Seat[];
}

export interface Network {
  readonly id: string;
  readonly validatorCount: number;
  readonly quorum: number;
  /** By epoch. */
  readonly committees: readonly Committee[];
}

/** Returns the network of epoch 0, and the amendments without verifying them. */
export function parseNetworkFile(text: string): { network: Network; amendments: string[] } {
  if (text.length > MAX_FILE_LENGTH) failParsing(`the file exceeds ${MAX_FILE_LENGTH} bytes`);
  const file = new Table("the file", parseToml(text.replace(/^\ufeff/, "")), [
    "format_version",
    "admin_key",
    "amendments",
    "parameters",
    "validators",
  ]);
  const amendments = (file.fields.amendments ?? []) as string[];
  const version = file.fields.format_version;
  if (version !== 2 && (version !== 1 || amendments.length > 0)) {
    failParsing("format_version must be 2, or 1 without amendments");
  }
  const adminKey = file.parseField("admin_key", (hex) => parseHex(hex, ED25519_KEY_LENGTH));
  const { maxBlobBytes, voteWindowMs, clockAllowanceMs, retentionMs } = parseParameters(
    file.fields.parameters,
  );
  const validators = parseValidators(file.fields.validators, amendments.length > 0);
  const id = hashWithDomain(
    "certda/v1/network",
    adminKey,
    ...[maxBlobBytes, voteWindowMs, clockAllowanceMs].map(encodeU64),
    ...(retentionMs === undefined
      ? [Uint8Array.of(0)]
      : [Uint8Array.of(1), encodeU64(retentionMs)]),
    encodeU32(validators.length),
    ...validators.flatMap(({ identityKey, voteKeyBytes }) => [identityKey, voteKeyBytes]),
  );
  const network = {
    id: bytesToHex(id),
    validatorCount: validators.length,
    quorum: validators.length - Math.floor((validators.length - 1) / 3),
    committees: [{ hash: bytesToHex(id), adminKey, retentionMs, seats: validators }],
  };
  return { network, amendments };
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
        ? parseInRange("retention", parseMilliseconds, MIN_RETENTION_MS, MAX_RETENTION_MS)
        : undefined,
  };
}

function parseValidators(list: unknown, hasAmendments: boolean) {
  if (
    !Array.isArray(list) ||
    list.length < MIN_VALIDATOR_COUNT ||
    list.length > MAX_VALIDATOR_COUNT
  ) {
    failParsing(`expected ${MIN_VALIDATOR_COUNT} to ${MAX_VALIDATOR_COUNT} validators`);
  }
  const seats = list.map((entry, index) => {
    const names = ["address", "identity_key", "vote_key", "proof_of_possession"];
    const table = new Table(`validator ${index}`, entry, names);
    const address = table.parseField("address", String);
    const identityKey = table.parseField("identity_key", (hex) =>
      parseHex(hex, ED25519_KEY_LENGTH),
    );
    const voteKeyBytes = table.parseField("vote_key", (hex) => parseHex(hex, VOTE_KEY_LENGTH));
    const voteKey = table.parseField("proof_of_possession", (hex) =>
      verifyVoteKey(voteKeyBytes, parseHex(hex, SIGNATURE_LENGTH)),
    );
    return { address, identityKey, voteKeyBytes, voteKey };
  });
  const addresses = seats.map(({ address }) => address);
  addresses.forEach(checkAddress);
  if (!hasAmendments) checkDistinct(addresses);
  checkKeys(seats);
  return seats;
}

export function checkAddress(address: string): void {
  const port = /^[\w.:[\]%-]{1,253}:(\d+)$/.exec(address)?.[1];
  if (!port || Number(port) > 65535) failParsing(`a validator has address ${address}`);
}

/** Ignores letter case. */
export function checkDistinct(values: readonly string[]): void {
  const seenValues = new Set<string>();
  for (const [index, value] of values.map((value) => value.toLowerCase()).entries()) {
    if (seenValues.has(value)) failParsing(`validator ${index} repeats ${value}`);
    seenValues.add(value);
  }
}

export function checkKeys(seats: readonly Seat[]): void {
  checkDistinct(seats.map(({ identityKey }) => bytesToHex(identityKey)));
  checkDistinct(seats.map(({ voteKeyBytes }) => bytesToHex(voteKeyBytes)));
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
