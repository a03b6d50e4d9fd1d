/** Offline verification of certificates, state links and the bytes of blobs. */

import {
  checkArray,
  checkCertificate,
  checkObject,
  checkPredecessor,
  checkStateCertificate,
  parseBytes,
  parseFile,
  type Bytes,
} from "./arguments.js";
import { encodeBytes, encodeList, unwrapResult, type CoreResult } from "./core.js";
import { VerificationError } from "./errors.js";
import { hexToBytes, normalizeHash } from "./hex.js";
import { checkNetwork, sendNetworkRequest, type Network } from "./network.js";

const ZERO_HASH = "00".repeat(32);
/** Bounds the memory of one call of the module. A longer batch saves almost nothing. */
const MAX_BATCH_LENGTH = 4096;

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
  /** The end of the promise to store the blob, by the retention of `epoch`; undefined if unlimited. */
  readonly retainedUntilMs: bigint | undefined;
  /** Names the committee that signed it. */
  readonly epoch: number;
  readonly signerCount: number;
  /** The certificate file. */
  readonly bytes: Uint8Array;
}

export type StateCertificate = Certificate<StateHeader>;

/** The module's JSON of a certificate. */
export interface CertificateView extends Omit<
  Certificate,
  "subject" | "timestampMs" | "retainedUntilMs" | "bytes"
> {
  subject: Exclude<Subject, StateHeader> | (Omit<StateHeader, "sequence"> & { sequence: string });
  timestampMs: string;
  retainedUntilMs: string | null;
  bytes: string;
}

export function createCertificate(view: CertificateView): Certificate {
  const { subject, timestampMs, retainedUntilMs, bytes } = view;
  return {
    ...view,
    subject:
      subject.kind === "state" ? { ...subject, sequence: BigInt(subject.sequence) } : subject,
    timestampMs: BigInt(timestampMs),
    retainedUntilMs: retainedUntilMs === null ? undefined : BigInt(retainedUntilMs),
    bytes: hexToBytes(bytes),
  };
}

/** Verifies a certificate file, binary or hex. Throws a `VerificationError` if it is not valid. */
export function verifyCertificate(network: Network, file: Bytes | string): Certificate {
  const [result] = verifyBatch(network, [file]) as [CoreResult<CertificateView>];
  return createCertificate(unwrapResult(result));
}

/** Verifies `files` with shared pairings, and returns the certificate or the error of each. */
export function verifyCertificates(
  network: Network,
  files: readonly (Bytes | string)[],
): (Certificate | VerificationError)[] {
  checkArray("files", files);
  const results = [];
  for (let start = 0; start < files.length; start += MAX_BATCH_LENGTH) {
    results.push(...verifyBatch(network, files.slice(start, start + MAX_BATCH_LENGTH)));
  }
  return results.map((result) =>
    "Ok" in result
      ? createCertificate(result.Ok)
      : new VerificationError(result.Err.reason, result.Err.message),
  );
}

function verifyBatch(network: Network, files: readonly (Bytes | string)[]) {
  const fields = [
    crypto.getRandomValues(new Uint8Array(32)),
    ...encodeList(Array.from(files, parseFile)),
  ];
  return sendNetworkRequest(network, "verifyCertificates", fields) as CoreResult<CertificateView>[];
}

/** Like `verifyCertificate`, and requires that the subject is a state. */
export function verifyStateCertificate(network: Network, file: Bytes | string): StateCertificate {
  return requireState(verifyCertificate(network, file));
}

export function requireState({ subject, ...fields }: Certificate): StateCertificate {
  if (subject.kind !== "state") {
    throw new VerificationError("wrong_subject", `expected a state, found ${subject.kind}`);
  }
  return { subject, ...fields };
}

/** Whether `certificate` is of an epoch before the previous one, whose keys may have leaked. */
export function isOldCertificate(network: Network, certificate: Certificate): boolean {
  checkNetwork(network);
  checkCertificate("certificate", certificate);
  return certificate.epoch + 1 < network.epoch;
}

/** Encodes `bytes` as a blob of `appId`, and returns its id. */
export function computeBlobId(network: Network, appId: string, bytes: Bytes): string {
  const fields = [
    hexToBytes(normalizeHash("appId", appId)),
    ...encodeBytes(parseBytes("bytes", bytes)),
  ];
  return sendNetworkRequest(network, "computeBlobId", fields) as string;
}

/** Checks that `bytes` are the blob that `subject` names, which also proves a valid encoding. */
export function verifyBlob(
  network: Network,
  subject: Pick<Subject, "appId" | "blobId">,
  bytes: Bytes,
): void {
  checkObject("subject", subject);
  const actual = computeBlobId(network, subject.appId, bytes);
  const expected = normalizeHash("blobId", subject.blobId);
  if (actual !== expected) {
    const message = `the bytes have blob id ${actual}, expected ${expected}`;
    throw new VerificationError("wrong_blob_id", message);
  }
}

/** The sequence that follows `head`: 0 if there is none. */
export function getNextSequence(head: StateCertificate | undefined): bigint {
  checkPredecessor("head", head);
  return head ? head.subject.sequence + 1n : 0n;
}

/** Checks that `next` directly follows `previous`, or starts a chain if there is no `previous`. */
export function verifyStateLink(
  previous: StateCertificate | undefined,
  next: StateCertificate,
): void {
  checkPredecessor("previous", previous);
  checkStateCertificate("next", next);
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
