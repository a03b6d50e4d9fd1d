/** Offline verification of range proofs. */

import { parseFile, type Bytes } from "./arguments.js";
import { createCertificate, type Certificate, type CertificateView } from "./certificate.js";
import { encodeBytes } from "./core.js";
import { hexToBytes } from "./hex.js";
import { sendNetworkRequest, type Network } from "./network.js";

export const MAX_RANGE_BYTES = 1 << 20;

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

interface RangeView extends Pick<ProvenRange, "blobSize" | "offset"> {
  certificate: CertificateView;
  bytes: string;
  proof: string;
}

/**
 * Verifies a range proof file, binary or hex. Throws a `VerificationError` if it is not valid.
 * A range proof also verifies for an invalid encoding, whose bytes no reader can get.
 */
export function verifyRangeProof(network: Network, file: Bytes | string): ProvenRange {
  const view = sendNetworkRequest(
    network,
    "verifyRangeProof",
    encodeBytes(parseFile(file)),
  ) as RangeView;
  return {
    ...view,
    certificate: createCertificate(view.certificate),
    bytes: hexToBytes(view.bytes),
    proof: hexToBytes(view.proof),
  };
}
