export {
  getNextSequence,
  verifyCertificate,
  verifyStateCertificate,
  verifyStateLink,
  type Certificate,
  type StateCertificate,
  type StateHeader,
  type Subject,
} from "./certificate.js";
export { VerificationError, type VerificationReason } from "./encoding.js";
export * from "./gateway.js";
export * from "./network.js";
export { MAX_RANGE_BYTES, verifyRangeProof, type ProvenRange } from "./range-proof.js";
