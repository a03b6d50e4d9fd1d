/** Offline verification of certificates, as docs/protocol.md specifies it. */

import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { SIGNATURE_LENGTH, verifyVotes, type VoteKey } from "./bls.js";
import {
  ByteReader,
  VerificationError,
  encodeString,
  encodeU64,
  hashWithDomain,
  parseHex,
} from "./encoding.js";
import type { Network } from "./network.js";

const MAGIC = utf8ToBytes("certda");
const CERTIFICATE_FILE_KIND = 0;

/** The only certified header of its app at its sequence. Its blob is stored. */
export interface StateHeader {
  readonly kind: "state";
  readonly appId: string;
  readonly sequence: bigint;
  readonly previousHeaderHash: string;
  readonly blobId: string;
  readonly stateRoot: string;
}

/** What a certificate states. Ids, hashes and roots are lower-case hex. */
export type Subject =
  | { readonly kind: "blob"; readonly appId: string; readonly blobId: string }
  | StateHeader
  | {
      readonly kind: "invalid_encoding";
      readonly appId: string;
      readonly blobId: string;
      readonly proofBlobId: string;
    };

/** A certificate that has been verified. */
export interface Certificate {
  readonly subject: Subject;
  /** The certificate's identity. For a state, the next header's `previousHeaderHash`. */
  readonly subjectHash: string;
  readonly timestampMs: bigint;
  readonly epoch: number;
  readonly signerCount: number;
  /** The certificate file. */
  readonly bytes: Uint8Array;
}

/** Verifies a certificate file, binary or hex. Throws a `VerificationError` if it is not valid. */
export function verifyCertificate(network: Network, file: Uint8Array | string): Certificate {
  const reader = openFile(network, file, CERTIFICATE_FILE_KIND);
  const certificate = readCertificate(network, reader);
  reader.checkEnd();
  return certificate;
}

/** Reads and verifies the certificate that follows the header of a file. */
export function readCertificate(network: Network, reader: ByteReader): Certificate {
  const subjectOffset = reader.offset;
  const subject = readSubject(reader);
  const subjectBytes = reader.bytes.subarray(subjectOffset, reader.offset);
  const votes = readVotes(reader);
  const { timestampMs, epoch } = votes;
  const version = reader.bytes[MAGIC.length];
  if (version !== (epoch === 0 ? 1 : 2)) {
    throw new VerificationError("malformed", `the file's version is not that of epoch ${epoch}`);
  }
  const subjectHash = hashWithDomain("certda/v1/subject", subjectBytes);
  const statement = concatBytes(subjectBytes.subarray(0, 1), subjectHash);
  const signerCount = verifyQuorum(network, "certda/v1/vote", statement, votes);
  return {
    subject,
    subjectHash: bytesToHex(subjectHash),
    timestampMs,
    epoch,
    signerCount,
    bytes: concatBytes(
      reader.bytes.subarray(0, subjectOffset - 1),
      Uint8Array.of(CERTIFICATE_FILE_KIND),
      reader.bytes.subarray(subjectOffset, reader.offset),
    ),
  };
}

/** Reads the part of a certificate that follows its subject. */
export function readVotes(reader: ByteReader) {
  const [timestampMs, bitmapLength, epoch] = [reader.readU64(), reader.readU16(), reader.readU16()];
  const [bitmap, signature] = [reader.readBytes(bitmapLength), reader.readBytes(SIGNATURE_LENGTH)];
  return { timestampMs, epoch, bitmap, signature };
}

/** Returns the number of signers. */
export function verifyQuorum(
  network: Network,
  domain: string,
  statement: Uint8Array,
  { timestampMs, epoch, bitmap, signature }: ReturnType<typeof readVotes>,
): number {
  const committee = network.committees[epoch];
  if (!committee) throw new VerificationError("unknown_epoch", `no committee for epoch ${epoch}`);
  const voteKeys = committee.seats.map(({ voteKey }) => voteKey);
  const signerKeys = selectSignerKeys(voteKeys, network.quorum, bitmap);
  const message = concatBytes(
    encodeString(domain),
    hexToBytes(network.id),
    encodeU64(BigInt(epoch)),
    statement,
    encodeU64(timestampMs),
  );
  verifyVotes(signature, message, signerKeys);
  return signerKeys.length;
}

function decodeFile(file: Uint8Array | string): Uint8Array {
  const bytes = typeof file === "string" ? utf8ToBytes(file) : file;
  if (equalBytes(bytes.subarray(0, MAGIC.length), MAGIC)) return new Uint8Array(bytes);
  return parseHex(new TextDecoder().decode(bytes));
}

/** Checks the header of a binary or hex file, and returns a reader at its body. */
export function openFile(
  network: Network,
  file: Uint8Array | string,
  expectedKind: number,
): ByteReader {
  const reader = new ByteReader(decodeFile(file));
  if (!equalBytes(reader.readBytes(MAGIC.length), MAGIC)) {
    throw new VerificationError("wrong_magic", "not a certda file");
  }
  const version = reader.readU8();
  if (version !== 1 && version !== 2) {
    throw new VerificationError("unsupported_version", `found ${version}, not 1 or 2`);
  }
  const networkId = reader.readHash();
  if (networkId !== network.id) {
    throw new VerificationError("wrong_network", `found ${networkId}, not ${network.id}`);
  }
  const fileKind = reader.readU8();
  if (fileKind !== expectedKind) {
    throw new VerificationError("malformed", `file kind is ${fileKind}, expected ${expectedKind}`);
  }
  return reader;
}

function readSubject(reader: ByteReader): Subject {
  const kind = reader.readU8();
  const appId = reader.readHash();
  switch (kind) {
    case 0:
      return { kind: "blob", appId, blobId: reader.readHash() };
    case 1:
      return {
        kind: "state",
        appId,
        sequence: reader.readU64(),
        previousHeaderHash: reader.readHash(),
        blobId: reader.readHash(),
        stateRoot: reader.readHash(),
      };
    case 2:
      return {
        kind: "invalid_encoding",
        appId,
        blobId: reader.readHash(),
        proofBlobId: reader.readHash(),
      };
    default:
      throw new VerificationError("malformed", `unknown subject kind ${kind}`);
  }
}

function selectSignerKeys(voteKeys: VoteKey[], quorum: number, bitmap: Uint8Array) {
  const expectedLength = Math.ceil(voteKeys.length / 8);
  if (bitmap.length !== expectedLength) {
    throw new VerificationError("bitmap_length", `${bitmap.length} bytes, not ${expectedLength}`);
  }
  const signerKeys = [...bitmap].flatMap((byte, byteIndex) =>
    [0, 1, 2, 3, 4, 5, 6, 7]
      .filter((bit) => (byte >> bit) & 1)
      .map((bit) => {
        const index = 8 * byteIndex + bit;
        const key = voteKeys[index];
        if (!key) throw new VerificationError("unknown_signer", `no validator has index ${index}`);
        return key;
      }),
  );
  if (signerKeys.length < quorum) {
    throw new VerificationError("too_few_signers", `${signerKeys.length} of ${quorum} signers`);
  }
  return signerKeys;
}
