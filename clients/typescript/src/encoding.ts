/** Borsh, domain-separated hashing and hex text: the notation of docs/protocol.md. */

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export const HASH_LENGTH = 32;

export type VerificationReason =
  | "malformed"
  | "truncated"
  | "wrong_magic"
  | "unsupported_version"
  | "wrong_network"
  | "bitmap_length"
  | "unknown_signer"
  | "too_few_signers"
  | "invalid_point"
  | "invalid_signature"
  | "broken_link"
  | "wrong_subject"
  | "invalid_network"
  | "wrong_blob_id"
  | "invalid_range"
  | "wrong_data_length"
  | "wrong_root";

/** Input that is malformed, or that does not prove what it should. */
export class VerificationError extends Error {
  override readonly name = "VerificationError";

  constructor(
    readonly reason: VerificationReason,
    message: string,
  ) {
    super(`${reason}: ${message}`);
  }
}

export function encodeU16(value: number): Uint8Array {
  return encodeU64(BigInt(value)).subarray(0, 2);
}

export function encodeU32(value: number): Uint8Array {
  return encodeU64(BigInt(value)).subarray(0, 4);
}

export function encodeU64(value: bigint): Uint8Array {
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, value, true);
  return bytes;
}

export function encodeString(text: string): Uint8Array {
  const bytes = utf8ToBytes(text);
  return concatBytes(encodeU32(bytes.length), bytes);
}

export function hashWithDomain(domain: string, ...fields: Uint8Array[]): Uint8Array {
  return blake3(concatBytes(encodeString(domain), ...fields));
}

/** Takes either case, an optional `0x` prefix, and outer whitespace or a byte order mark. */
export function parseHex(text: string, expectedLength?: number): Uint8Array {
  const digits = text.trim().replace(/^0x/i, "");
  const isExpectedLength = expectedLength === undefined || digits.length === 2 * expectedLength;
  if (!isExpectedLength || digits.length % 2 !== 0 || /[^0-9a-f]/i.test(digits)) {
    const expected = `${expectedLength ?? "whole"} bytes of hex`;
    throw new VerificationError("malformed", `expected ${expected}, found "${text.slice(0, 80)}"`);
  }
  return hexToBytes(digits);
}

/** The form in which this package returns ids and roots: lower-case hex without a prefix. */
export function normalizeHash(text: string): string {
  return bytesToHex(parseHex(text, HASH_LENGTH));
}

export class ByteReader {
  offset = 0;

  constructor(readonly bytes: Uint8Array) {}

  readBytes(length: number): Uint8Array {
    if (length > this.bytes.length - this.offset) {
      throw new VerificationError("truncated", `expected ${length} bytes at ${this.offset}`);
    }
    this.offset += length;
    return this.bytes.subarray(this.offset - length, this.offset);
  }

  readHash(): string {
    return bytesToHex(this.readBytes(HASH_LENGTH));
  }

  readU8(): number {
    return this.#readView(1).getUint8(0);
  }

  readU32(): number {
    return this.#readView(4).getUint32(0, true);
  }

  readU64(): bigint {
    return this.#readView(8).getBigUint64(0, true);
  }

  checkEnd(): void {
    const trailingCount = this.bytes.length - this.offset;
    if (trailingCount > 0) throw new VerificationError("malformed", `${trailingCount} extra bytes`);
  }

  #readView(length: number): DataView {
    const bytes = this.readBytes(length);
    return new DataView(bytes.buffer, bytes.byteOffset, length);
  }
}
