/** BLS12-381 with signatures in G1, in the proof-of-possession ciphersuite. */

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { equalBytes } from "@noble/curves/utils.js";
import { VerificationError } from "./encoding.js";

export const VOTE_TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
export const POSSESSION_TAG = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const { G1, G2, shortSignatures } = bls12_381;

export const SIGNATURE_LENGTH = 48;
export const VOTE_KEY_LENGTH = 96;
export type VoteKey = typeof G2.Point.BASE;

interface Point {
  is0(): boolean;
  toBytes(isCompressed: boolean): Uint8Array;
}

/** `fromBytes` checks the curve and the subgroup; the round trip checks that bytes are canonical. */
function parsePoint<T extends Point>(
  group: { fromBytes(bytes: Uint8Array): T },
  bytes: Uint8Array,
): T {
  let cause = "infinity, or not canonical";
  try {
    const point = group.fromBytes(bytes);
    if (!point.is0() && equalBytes(point.toBytes(true), bytes)) return point;
  } catch (error) {
    cause = String(error);
  }
  throw new VerificationError("invalid_point", cause);
}

function isValidSignature(signature: Uint8Array, message: Uint8Array, tag: string, key: VoteKey) {
  const point = parsePoint(G1.Point, signature);
  return !key.is0() && shortSignatures.verify(point, shortSignatures.hash(message, tag), key);
}

export function verifyVoteKey(bytes: Uint8Array, proofOfPossession: Uint8Array): VoteKey {
  const key = parsePoint(G2.Point, bytes);
  if (!isValidSignature(proofOfPossession, bytes, POSSESSION_TAG, key)) {
    throw new VerificationError("invalid_signature", "proof_of_possession is not for vote_key");
  }
  return key;
}

export function verifyVotes(signature: Uint8Array, message: Uint8Array, keys: VoteKey[]): void {
  const aggregateKey = keys.reduce((sum, key) => sum.add(key), G2.Point.ZERO);
  if (!isValidSignature(signature, message, VOTE_TAG, aggregateKey)) {
    throw new VerificationError("invalid_signature", "the signers did not sign this subject");
  }
}
