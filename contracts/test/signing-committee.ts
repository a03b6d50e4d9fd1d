/** Committees with known secret keys, which sign whatever a test needs. */

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concat, hexToBytes, numberToHex, stringToHex, type Hex } from "viem";
import type { Committee } from "../tools/deployment.js";

const SIGNATURE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const TIMESTAMP_MS = 1_800_000_000_000n;
/** Validator `i` has the secret key `FIRST_SECRET_KEY + i`. */
const FIRST_SECRET_KEY = 1n << 200n;

/** The arguments of `verifyCertificate`. */
export type SignedFile = readonly [file: Hex, signatureY: Hex];

/** 32 bytes that depend on `name`, and have the calldata cost of a real hash. */
export function createHash(name: string): Hex {
  return hashBytes(stringToHex(name));
}

export function encodeState(
  appId: Hex,
  sequence: number,
  blobId: Hex,
  stateRoot: Hex,
  previousHash = createHash(`header ${sequence - 1}`),
): Hex {
  return concat(["0x01", appId, encodeInteger(sequence, 8), previousHash, blobId, stateRoot]);
}

/** The linked headers of the sequences below `endSequence`, the latest first. */
export function encodeChain(
  appId: Hex,
  endSequence: number,
  getBlobId: (sequence: number) => Hex,
): Hex[] {
  let previousHash = numberToHex(0, { size: 32 });
  const headers = listIndexes(0, endSequence).map((sequence) => {
    const header = encodeState(
      appId,
      sequence,
      getBlobId(sequence),
      createHash("root"),
      previousHash,
    );
    previousHash = hashSubject(header);
    return header;
  });
  return headers.reverse();
}

export function encodeInvalidEncoding(appId: Hex, blobId: Hex): Hex {
  return concat(["0x02", appId, blobId, createHash("proof blob")]);
}

export function listIndexes(start: number, end: number): number[] {
  return Array.from({ length: end - start }, (_, index) => start + index);
}

export class SigningCommittee implements Committee {
  readonly network_id = createHash("network");
  readonly vote_keys: Hex;

  constructor(
    readonly validator_count: number,
    readonly retention_ms = 0,
  ) {
    const generator = bls12_381.G2.Point.BASE;
    let key = generator.multiply(FIRST_SECRET_KEY);
    const coordinates = listIndexes(0, validator_count).flatMap(() => {
      const { x, y } = key.toAffine();
      key = key.add(generator);
      return [x.c0, x.c1, y.c0, y.c1];
    });
    this.vote_keys = concat(coordinates.map((value) => numberToHex(value, { size: 64 })));
  }

  /** Aggregates the votes of `signers` for `epoch`, whether or not they are a quorum. */
  certifySubject(
    subject: Hex,
    signers = listIndexes(0, this.validator_count),
    epoch = 0,
  ): SignedFile {
    const message = concat([
      encodeString("certda/v1/vote"),
      this.network_id,
      encodeInteger(epoch, 8),
      subject.slice(0, 4) as Hex,
      hashSubject(subject),
      encodeInteger(TIMESTAMP_MS, 8),
    ]);
    const secretKey = signers.reduce((sum, index) => sum + FIRST_SECRET_KEY + BigInt(index), 0n);
    const point = bls12_381.G1.hashToCurve(hexToBytes(message), { DST: SIGNATURE_TAG });
    const signature = point.multiply(secretKey);
    const bitmap = signers.reduce((bits, index) => bits | (1n << BigInt(index)), 0n);
    const bitmapLength = Math.ceil(this.validator_count / 8);
    const file = concat([
      concat([stringToHex("certda"), "0x01", this.network_id, "0x00"]),
      subject,
      encodeInteger(TIMESTAMP_MS, 8),
      encodeInteger(bitmapLength, 4),
      encodeInteger(bitmap, bitmapLength),
      bytesToHex(signature.toBytes()),
    ]);
    return [file, numberToHex(signature.toAffine().y, { size: 48 })];
  }
}

function hashSubject(subject: Hex): Hex {
  return hashBytes(concat([encodeString("certda/v1/subject"), subject]));
}

function hashBytes(bytes: Hex): Hex {
  return bytesToHex(blake3(hexToBytes(bytes)));
}

function encodeInteger(value: number | bigint, size: number): Hex {
  return bytesToHex(hexToBytes(numberToHex(value, { size })).reverse());
}

function encodeString(text: string): Hex {
  return concat([encodeInteger(text.length, 4), stringToHex(text)]);
}
