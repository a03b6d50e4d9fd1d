/** Borsh, domain-separated hashing and hex text: the notation of docs/protocol.md. */

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export const HASH_LENGTH = 32;

/** `reason` is one of the names that the vectors have in `expected`. */
export class VerificationError extends Error {
  override readonly name = "VerificationError";

  constructor(
    readonly reason: string,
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

  readU16(): number {
    return this.#readView(2).getUint16(0, true);
  }

  readU32(): number {
    return this.#readView(4).getUint32(0, true);
  }

  readU64(): bigint {
    return this.#readView(8).getBigUint64(0, true);
  }

  readList<T>(readItem: () => T): T[] {
    const items = [];
    for (let count = this.readU32(); count > 0; count--) items.push(readItem());
    return items;
  }

  readOption<T>(readItem: () => T): T | undefined {
    const tag = this.readU8();
    if (tag > 1) throw new VerificationError("malformed", `an option has the tag ${tag}`);
    return tag === 1 ? readItem() : undefined;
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
