/** Committees with known secret keys, which sign whatever a test needs. */

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concat, hexToBytes, numberToHex, stringToHex, type Hex } from "viem";
import type { Committee } from "../tools/deployment.js";

const SIGNATURE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const TIMESTAMP_MS = 1_800_000_000_000n;
/** In epoch 0, validator `i` has the secret key `FIRST_SECRET_KEY + i`. Short keys multiply fast. */
const FIRST_SECRET_KEY = 1n << 16n;

/** The arguments of `verifyCertificate`. */
export type SignedFile = readonly [file: Hex, signatureY: Hex];

/** The arguments of `submitAmendment`. */
export type SignedAmendment = readonly [amendment: Hex, signatureY: Hex, voteKeys: Hex];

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

export function flipBit(input: Hex, bitIndex: number): Hex {
  const bytes = hexToBytes(input);
  bytes[bitIndex >> 3] = (bytes[bitIndex >> 3] ?? 0) ^ (1 << (bitIndex % 8));
  return bytesToHex(bytes);
}

export function listIndexes(start: number, end: number): number[] {
  return Array.from({ length: end - start }, (_, index) => start + index);
}

export function encodeKey(key: InstanceType<typeof bls12_381.G2.Point>): Hex {
  const { x, y } = key.toAffine();
  return concat([x.c0, x.c1, y.c0, y.c1].map((value) => numberToHex(value, { size: 64 })));
}

export class SigningCommittee implements Committee {
  readonly network_id = createHash("network");
  private voteKeys?: Hex;

  constructor(
    readonly validator_count: number,
    readonly retention_ms = 0,
    readonly epoch = 0,
    readonly amendment_hash = createHash("network"),
    private readonly secretKeys = listIndexes(0, validator_count).map(
      (index) => FIRST_SECRET_KEY + BigInt(index),
    ),
  ) {}

  get vote_keys(): Hex {
    return (this.voteKeys ??= concat(
      this.secretKeys.map((secretKey) => encodeKey(computePublicKey(secretKey))),
    ));
  }

  /** Aggregates the votes of `signers` for `epoch`, whether or not they are a quorum. */
  certifySubject(
    subject: Hex,
    signers = listIndexes(0, this.validator_count),
    epoch = this.epoch,
  ): SignedFile {
    const statement = concat([subject.slice(0, 4) as Hex, hashSubject(subject)]);
    const [votes, signatureY] = this.signStatement("certda/v1/vote", statement, signers, epoch);
    const header = [
      stringToHex("certda"),
      epoch === 0 ? "0x01" : "0x02",
      this.network_id,
      "0x00",
    ] as const;
    return [concat([...header, subject, votes]), signatureY];
  }

  /** Gives `seats` new keys. Returns the arguments of `submitAmendment`, and the next committee. */
  certifyAmendment(
    seats: number[],
    {
      retentionMs = this.retention_ms,
      keptGrantCount = 0,
      timestampMs = TIMESTAMP_MS,
      signers = listIndexes(0, this.validator_count),
    } = {},
  ): [SignedAmendment, SigningCommittee] {
    const epoch = this.epoch + 1;
    const getSecretKey = (seat: number) => BigInt(epoch + 1) * FIRST_SECRET_KEY + BigInt(seat);
    const getKey = (seat: number) => computePublicKey(getSecretKey(seat));
    // The contract reads neither the identity keys nor the signatures of the new keys.
    const createFiller = (length: number) =>
      bytesToHex(blake3(new Uint8Array(), { dkLen: length }));
    const addresses = listIndexes(0, this.validator_count).map((seat) =>
      encodeString(`validator-${seat}.example.org:9000`),
    );
    const changes = seats.map((seat) =>
      concat([
        encodeInteger(seat, 2),
        createFiller(32),
        bytesToHex(getKey(seat).toBytes()),
        createFiller(112),
      ]),
    );
    const amendment = concat([
      encodeInteger(epoch, 2),
      this.amendment_hash,
      ...[addresses, changes].flatMap((list) => [encodeInteger(list.length, 4), ...list]),
      keptGrantCount > 0
        ? concat([
            "0x01",
            createFiller(96),
            encodeInteger(keptGrantCount, 4),
            createFiller(32 * keptGrantCount),
          ])
        : "0x00",
      retentionMs > 0 ? concat(["0x01", encodeInteger(retentionMs, 8)]) : "0x00",
    ]);
    const hash = hashAmendment(amendment);
    const statement = concat([encodeInteger(TIMESTAMP_MS, 8), hash]);
    const [votes, signatureY] = this.signStatement(
      "certda/v1/commit",
      statement,
      signers,
      this.epoch,
      timestampMs,
    );
    const voteKeys = concat(["0x", ...seats.map((seat) => encodeKey(getKey(seat)))]);
    const secretKeys = this.secretKeys.map((key, seat) =>
      seats.includes(seat) ? getSecretKey(seat) : key,
    );
    return [
      [concat([amendment, statement, votes]), signatureY, voteKeys],
      new SigningCommittee(this.validator_count, retentionMs, epoch, hash, secretKeys),
    ];
  }

  /** Returns a certificate from its timestamp on, and its `signatureY`. */
  private signStatement(
    domain: string,
    statement: Hex,
    signers: number[],
    epoch: number,
    timestampMs = TIMESTAMP_MS,
  ): [Hex, Hex] {
    const timestamp = encodeInteger(timestampMs, 8);
    const message = concat([
      encodeString(domain),
      this.network_id,
      encodeInteger(epoch, 8),
      statement,
      timestamp,
    ]);
    const secretKey = signers.reduce((sum, index) => sum + (this.secretKeys[index] ?? 0n), 0n);
    const point = bls12_381.G1.hashToCurve(hexToBytes(message), { DST: SIGNATURE_TAG });
    const signature = point.multiply(secretKey);
    const bitmap = signers.reduce((bits, index) => bits | (1n << BigInt(index)), 0n);
    const bitmapLength = Math.ceil(this.validator_count / 8);
    const votes = concat([
      timestamp,
      encodeInteger(bitmapLength, 2),
      encodeInteger(epoch, 2),
      encodeInteger(bitmap, bitmapLength),
      bytesToHex(signature.toBytes()),
    ]);
    return [votes, numberToHex(signature.toAffine().y, { size: 48 })];
  }
}

function computePublicKey(secretKey: bigint) {
  return bls12_381.G2.Point.BASE.multiplyUnsafe(secretKey);
}

export function hashAmendment(amendment: Hex): Hex {
  return hashBytes(concat([encodeString("certda/v1/amendment"), amendment]));
}

export function hashSubject(subject: Hex): Hex {
  return hashBytes(concat([encodeString("certda/v1/subject"), subject]));
}

function hashBytes(bytes: Hex): Hex {
  return bytesToHex(blake3(hexToBytes(bytes)));
}

export function encodeInteger(value: number | bigint, size: number): Hex {
  return bytesToHex(hexToBytes(numberToHex(value, { size })).reverse());
}

function encodeString(text: string): Hex {
  return concat([encodeInteger(text.length, 4), stringToHex(text)]);
}
