/**
 * A second implementation in pure TypeScript, written from the specifications in docs/. It shares no
 * code with the package or with Rust, so the vectors test that those documents are complete.
 */

export { applyAmendments, parseNetwork } from "./amendment.js";
export { verifyCertificate } from "./certificate.js";
export { VerificationError } from "./encoding.js";
export { verifyRangeProof } from "./range-proof.js";
