/** Offline verification of certificates and state links, as docs/protocol.md specifies it. */

import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { SIGNATURE_LENGTH, verifyVotes } from "./bls.js";
import {
  ByteReader,
  HASH_LENGTH,
  VerificationError,
  encodeString,
  encodeU64,
  hashWithDomain,
  parseHex,
} from "./encoding.js";
import type { Network } from "./network.js";

const MAGIC = utf8ToBytes("certda");
const FILE_VERSION = 1;
const CERTIFICATE_FILE_KIND = 0;
const EPOCH = 0n;
const ZERO_HASH = "00".repeat(HASH_LENGTH);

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
export interface Certificate<S extends Subject = Subject> {
  readonly subject: S;
  /** The certificate's identity. For a state, the next header's `previousHeaderHash`. */
  readonly subjectHash: string;
  readonly timestampMs: bigint;
  readonly signerCount: number;
  /** The certificate file. */
  readonly bytes: Uint8Array;
}

export type StateCertificate = Certificate<StateHeader>;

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
  const timestampMs = reader.readU64();
  const bitmap = reader.readBytes(reader.readU32());
  const signature = reader.readBytes(SIGNATURE_LENGTH);

  const signerKeys = selectSignerKeys(network, bitmap);
  const subjectHash = hashWithDomain("certda/v1/subject", subjectBytes);
  const subjectKind = subjectBytes.subarray(0, 1);
  const voteMessage = concatBytes(
    encodeString("certda/v1/vote"),
    hexToBytes(network.id),
    encodeU64(EPOCH),
    subjectKind,
    subjectHash,
    encodeU64(timestampMs),
  );
  verifyVotes(signature, voteMessage, signerKeys);
  return {
    subject,
    subjectHash: bytesToHex(subjectHash),
    timestampMs,
    signerCount: signerKeys.length,
    bytes: concatBytes(
      reader.bytes.subarray(0, subjectOffset - 1),
      Uint8Array.of(CERTIFICATE_FILE_KIND),
      reader.bytes.subarray(subjectOffset, reader.offset),
    ),
  };
}

/** Like `verifyCertificate`, and requires that the subject is a state. */
export function verifyStateCertificate(
  network: Network,
  file: Uint8Array | string,
): StateCertificate {
  const { subject, ...fields } = verifyCertificate(network, file);
  if (subject.kind !== "state") {
    throw new VerificationError("wrong_subject", `expected a state, found ${subject.kind}`);
  }
  return { subject, ...fields };
}

/** The sequence that follows `head`: 0 if there is none. */
export function getNextSequence(head: StateCertificate | undefined): bigint {
  return head ? head.subject.sequence + 1n : 0n;
}

/** Checks that `next` directly follows `previous`, or starts a chain if there is no `previous`. */
export function verifyStateLink(
  previous: StateCertificate | undefined,
  next: StateCertificate,
): void {
  const { appId, sequence, previousHeaderHash } = next.subject;
  const isLinked =
    appId === (previous ?? next).subject.appId &&
    sequence === getNextSequence(previous) &&
    previousHeaderHash === (previous?.subjectHash ?? ZERO_HASH);
  if (!isLinked) {
    const predecessor = previous ? `header ${previous.subjectHash}` : "the start of a chain";
    throw new VerificationError("broken_link", `state ${sequence} does not follow ${predecessor}`);
  }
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
  if (version !== FILE_VERSION) {
    throw new VerificationError("unsupported_version", `found ${version}, not ${FILE_VERSION}`);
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

function selectSignerKeys({ voteKeys, quorum }: Network, bitmap: Uint8Array) {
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
