/** Offline verification of range proofs, as docs/range-proofs.md specifies it. */

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { CHUNK_LENGTH, hashChunk, hashParent } from "./blake3-tree.js";
import { openFile, readCertificate, type Certificate } from "./certificate.js";
import {
  ByteReader,
  HASH_LENGTH,
  VerificationError,
  encodeU16,
  hashWithDomain,
} from "./encoding.js";
import type { Network } from "./network.js";

export const MAX_RANGE_BYTES = 1 << 20;

const RANGE_PROOF_FILE_KIND = 3;
const CODEC_VERSION = 1;
const MAX_SIBLING_COUNT = 1024;
const LEAF_KEY_PREFIX = utf8ToBytes("certda/merkle-tree/leaf/index=");
const NODE_KEY = utf8ToBytes("certda/merkle-tree/internal-node");

/** Bytes that a certified blob id commits to. The blob may still be an invalid encoding. */
export interface ProvenRange {
  /** Of a blob or a state. */
  readonly certificate: Certificate;
  readonly blobSize: number;
  readonly offset: number;
  readonly bytes: Uint8Array;
  /** The proof file. */
  readonly proof: Uint8Array;
}

export interface Opening {
  /** The app id, the size and the Merkle root, as the blob id hashes them. */
  header: Uint8Array;
  size: number;
  merkleRoot: string;
  offset: number;
  length: number;
  siblings: Uint8Array[];
  data: Uint8Array;
}

/**
 * Verifies a range proof file, binary or hex. Throws a `VerificationError` if it is not valid.
 * A range proof also verifies for an invalid encoding, whose bytes no reader can get.
 */
export function verifyRangeProof(network: Network, file: Uint8Array | string): ProvenRange {
  const reader = openFile(network, file, RANGE_PROOF_FILE_KIND);
  const certificate = readCertificate(network, reader);
  const opening = readOpening(reader);
  const { kind, blobId } = certificate.subject;
  if (kind === "invalid_encoding") {
    throw new VerificationError("wrong_subject", `blob ${blobId} is an invalid encoding`);
  }
  const bytes = verifyOpening(network.validatorCount, blobId, opening);
  const { size: blobSize, offset } = opening;
  return { certificate, blobSize, offset, bytes, proof: reader.bytes };
}

/** Reads an opening that extends to the end of `reader`. */
export function readOpening(reader: ByteReader): Opening {
  const header = reader.readBytes(2 * HASH_LENGTH + 8);
  const headerReader = new ByteReader(header.subarray(HASH_LENGTH));
  const [size, merkleRoot] = [Number(headerReader.readU64()), headerReader.readHash()];
  const [offset, length] = [Number(reader.readU64()), Number(reader.readU64())];
  const siblingCount = reader.readU32();
  if (siblingCount > MAX_SIBLING_COUNT) {
    const message = `${siblingCount} siblings exceed the limit of ${MAX_SIBLING_COUNT}`;
    throw new VerificationError("malformed", message);
  }
  const siblings = Array.from({ length: siblingCount }, () => reader.readBytes(HASH_LENGTH));
  const data = reader.readBytes(reader.readU32());
  reader.checkEnd();
  return { header, size, merkleRoot, offset, length, siblings, data };
}

/** Returns the bytes of the range. `blobId` must be certified, which bounds the blob's size. */
export function verifyOpening(
  validatorCount: number,
  blobId: string,
  opening: Opening,
): Uint8Array {
  const { header, size, offset, length, data } = opening;
  const dataFragmentCount = validatorCount - 2 * Math.floor((validatorCount - 1) / 3);
  const parameters = [CODEC_VERSION, validatorCount, dataFragmentCount].map(encodeU16);
  const actualBlobId = bytesToHex(hashWithDomain("certda/v1/blob-id", ...parameters, header));
  if (actualBlobId !== blobId) {
    throw new VerificationError("wrong_blob_id", `found ${actualBlobId}, expected ${blobId}`);
  }
  if (length < 1 || length > MAX_RANGE_BYTES || offset + length > size) {
    throw new VerificationError("invalid_range", `${length} bytes at ${offset} of ${size}`);
  }

  const fragmentLength = 64 * Math.ceil(size / (64 * dataFragmentCount));
  const findChunkStart = (at: number) => at - ((at % fragmentLength) % CHUNK_LENGTH);
  const dataStart = findChunkStart(offset);
  const dataEnd = Math.min(
    findChunkStart(offset + length - 1) + CHUNK_LENGTH,
    roundUp(offset + length, fragmentLength),
    size,
  );
  if (data.length !== dataEnd - dataStart) {
    const message = `found ${data.length} bytes, expected ${dataEnd - dataStart}`;
    throw new VerificationError("wrong_data_length", message);
  }

  const tree = new PartialTree(opening, fragmentLength, dataStart);
  const root = tree.hashLeaves(0, roundUpToPowerOfTwo(validatorCount));
  if (bytesToHex(root) !== opening.merkleRoot || tree.unusedSiblings.length > 0) {
    throw new VerificationError("wrong_root", "data and siblings do not hash to the Merkle root");
  }
  return data.slice(offset - dataStart, offset - dataStart + length);
}

/** Computes the nodes that overlap the range, and takes the others from the siblings. */
class PartialTree {
  readonly unusedSiblings: Uint8Array[];
  readonly #paddedLength: number;

  constructor(
    readonly opening: Opening,
    readonly fragmentLength: number,
    readonly dataStart: number,
  ) {
    this.unusedSiblings = [...opening.siblings];
    const isPadded = fragmentLength % 16384 > 4096;
    this.#paddedLength = isPadded ? roundUp(fragmentLength, 16384) : fragmentLength;
  }

  /** The Merkle node above the fragment indexes `start..end`. */
  hashLeaves(start: number, end: number): Uint8Array {
    if (!this.#overlapsRange(start * this.fragmentLength, end * this.fragmentLength)) {
      return this.#takeSibling();
    }
    if (end - start === 1) return this.#hashSpan(start, 0, this.#paddedLength);
    const middle = (start + end) / 2;
    const children = concatBytes(this.hashLeaves(start, middle), this.hashLeaves(middle, end));
    return blake3(children, { key: NODE_KEY });
  }

  /** The BLAKE3 node above the bytes `start..end` of a zero-extended fragment. */
  #hashSpan(fragmentIndex: number, start: number, end: number): Uint8Array {
    const locateInBlob = (at: number) =>
      fragmentIndex * this.fragmentLength + Math.min(at, this.fragmentLength);
    const [blobStart, blobEnd] = [locateInBlob(start), locateInBlob(end)];
    if (!this.#overlapsRange(blobStart, blobEnd)) return this.#takeSibling();
    const key = concatBytes(LEAF_KEY_PREFIX, encodeU16(fragmentIndex));
    const isRoot = end - start === this.#paddedLength;
    if (end - start <= CHUNK_LENGTH) {
      const chunk = new Uint8Array(end - start);
      chunk.set(this.opening.data.subarray(blobStart - this.dataStart, blobEnd - this.dataStart));
      return hashChunk(key, chunk, start / CHUNK_LENGTH, isRoot);
    }
    const middle = start + roundUpToPowerOfTwo(end - start) / 2;
    const left = this.#hashSpan(fragmentIndex, start, middle);
    return hashParent(key, concatBytes(left, this.#hashSpan(fragmentIndex, middle, end)), isRoot);
  }

  #overlapsRange(start: number, end: number): boolean {
    const { offset, length } = this.opening;
    return Math.max(start, offset) < Math.min(end, offset + length);
  }

  #takeSibling(): Uint8Array {
    const sibling = this.unusedSiblings.shift();
    if (!sibling) throw new VerificationError("wrong_root", "the opening has too few siblings");
    return sibling;
  }
}

function roundUp(value: number, multiple: number): number {
  return multiple * Math.ceil(value / multiple);
}

function roundUpToPowerOfTwo(value: number): number {
  return 2 ** (32 - Math.clz32(value - 1));
}
