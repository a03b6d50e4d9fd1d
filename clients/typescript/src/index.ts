export type { Bytes } from "./arguments.js";
export {
  computeBlobId,
  getNextSequence,
  isOldCertificate,
  verifyBlob,
  verifyCertificate,
  verifyCertificates,
  verifyStateCertificate,
  verifyStateLink,
  type Certificate,
  type StateCertificate,
  type StateHeader,
  type Subject,
} from "./certificate.js";
export { GatewayError, VerificationError, type VerificationReason } from "./errors.js";
export { applyAmendments, parseNetwork, type Network } from "./network.js";
export { MAX_RANGE_BYTES, verifyRangeProof, type ProvenRange } from "./range-proof.js";
export * from "./gateway.js";
export type { FollowOptions } from "./retry.js";
export type { AppStart, ExpiredRange, FollowStatesOptions } from "./state-follower.js";
