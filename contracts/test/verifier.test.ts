/** The verifier on committees of other sizes, on tampered input, and in its deployment. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { concat, encodeDeployData, numberToHex, size, slice, type Hex } from "viem";
import { deployContract, readArtifact } from "../tools/deployment.js";
import { Chain, getErrorName } from "./chain.js";
import { findOpening } from "./fixtures.js";
import {
  SigningCommittee,
  createHash,
  encodeState,
  flipBit,
  listIndexes,
} from "./signing-committee.js";

const MODULUS = bls12_381.fields.Fp.ORDER;

const chain = await Chain.start();
const committee = new SigningCommittee(4);
const verifier = await chain.deployVerifier(committee);
const state = encodeState(createHash("app"), 7, createHash("blob"), createHash("root"));
const [file, signatureY] = committee.certifySubject(state, [0, 1, 3]);

const encodeElement = (value: bigint) => numberToHex(value, { size: 48 });

for (const count of [4, 5, 6, 8, 64, 65, 129, 1024]) {
  test(`${count} validators need exactly a quorum`, async () => {
    const other = new SigningCommittee(count);
    const contract = await chain.deployVerifier(other);
    assert.equal(await contract.readValue("getVoteKeys", 0), other.vote_keys);
    const maxAbsentCount = Math.floor((count - 1) / 3);
    for (const [expected, signers] of [
      ["valid", listIndexes(0, count)],
      ["valid", listIndexes(maxAbsentCount, count)],
      ["valid", listIndexes(0, count - maxAbsentCount)],
      ["valid", listIndexes(0, count).filter((index) => index % 4 !== 3)],
      ["TooFewSigners", listIndexes(maxAbsentCount + 1, count)],
      ["TooFewSigners", listIndexes(0, count - maxAbsentCount - 1)],
    ] as const) {
      const signed = other.certifySubject(state, signers);
      await contract.assertVerdict(expected, "verifyCertificate", ...signed);
    }
  });
}

test("votes of another epoch are refused", async () => {
  const signed = committee.certifySubject(state, undefined, 1);
  await verifier.assertVerdict("UnknownEpoch", "verifyCertificate", ...signed);
  // The same votes in a file of epoch 0. The epoch is before the bitmap's one byte and the signature.
  const relabeled = concat([slice(file, 0, -49), slice(signed[0], -49)]);
  await verifier.assertVerdict("InvalidSignature", "verifyCertificate", relabeled, "0x");
  await verifier.assertVerdict("UnknownEpoch", "getVoteKeys", 1);
});

test("a certificate is refused with a flipped bit in any byte, or cut at any length", async () => {
  for (let index = 0; index < size(file); index++) {
    const tampered = flipBit(file, 8 * index + (index % 8));
    const call = verifier.encodeCall("verifyCertificate", tampered, index % 2 ? signatureY : "0x");
    assert.notEqual(await verifier.getVerdict(call), "valid", `byte ${index}`);
    await verifier.assertVerdict("Truncated", "verifyCertificate", slice(file, 0, index), "0x");
  }
});

test("signatureY cannot change what the compressed signature means", async () => {
  const y = BigInt(signatureY);
  const signatureStart = size(file) - 48;
  const negatedFile = flipBit(file, 8 * signatureStart + 5);
  const zeroXFile = concat([slice(file, 0, signatureStart), encodeElement(1n << 383n)]);
  const infiniteFile = concat([slice(file, 0, signatureStart), encodeElement(3n << 382n)]);
  for (const [expected, ...args] of [
    ["valid", file, signatureY],
    ["valid", file, encodeElement(MODULUS - y)],
    ["InvalidSignature", negatedFile, signatureY],
    ["InvalidSignature", negatedFile, "0x"],
    ["InvalidPoint", file, encodeElement(y + 1n)],
    ["InvalidPoint", file, encodeElement(y + MODULUS)],
    ["InvalidPoint", file, slice(signatureY, 1)],
    ["InvalidPoint", file, concat([signatureY, "0x00"])],
    ["InvalidPoint", zeroXFile, encodeElement(0n)],
    ["InvalidPoint", zeroXFile, encodeElement(MODULUS)],
    ["InvalidPoint", infiniteFile, "0x"],
  ] as const) {
    await verifier.assertVerdict(expected, "verifyCertificate", ...args);
  }
});

test("an opening is refused with a flipped bit outside its offset and length", async () => {
  const vector = findOpening("partial_last_chunk");
  const [blobId, opening]: [Hex, Hex] = [`0x${vector.blob_id}`, `0x${vector.opening}`];
  await verifier.assertVerdict("valid", "verifyOpening", blobId, opening);
  // Another offset or length in the same chunks is another true claim.
  const indexes = listIndexes(0, size(opening)).filter((index) => index < 72 || index >= 88);
  for (const index of indexes.filter((index) => index < 200 || index % 16 === 0)) {
    const tampered = flipBit(opening, 8 * index + (index % 7));
    const call = verifier.encodeCall("verifyOpening", blobId, tampered);
    assert.notEqual(await verifier.getVerdict(call), "valid", `byte ${index}`);
  }
  await verifier.assertVerdict("Malformed", "verifyOpening", blobId, concat([opening, "0x00"]));
  await verifier.assertVerdict("Truncated", "verifyOpening", blobId, slice(opening, 0, -1));
  await verifier.assertVerdict("Truncated", "verifyOpening", blobId, "0x");
});

/** The name of the error with which the verifier's constructor reverts. */
async function getDeploymentError(target: Chain, count: number, tables: Hex[]): Promise<string> {
  const args = [
    committee.network_id,
    count,
    1,
    0,
    committee.amendment_hash,
    committee.retention_ms,
    tables,
  ];
  const data = encodeDeployData({ ...readArtifact("CertdaVerifier"), args });
  return target.client.call({ data }).then(() => "valid", getErrorName);
}

test("the deployment checks the key tables", async () => {
  const deployTable = (keys: Hex) => deployContract(chain.client, "DataContract", [keys]);
  const table = await deployTable(committee.vote_keys);
  const offCurveTable = await deployTable(flipBit(committee.vote_keys, 8 * 1023));
  for (const [expected, count, tables] of [
    ["valid", 4, [table]],
    ["InvalidValidatorCount", 3, [table]],
    ["InvalidValidatorCount", 1025, [table]],
    ["WrongKeyTableCount", 4, [table, table]],
    ["WrongKeyTableLength", 5, [table]],
    ["NotADataContract", 4, [verifier.address]],
    ["NotADataContract", 4, [chain.client.account.address]],
    ["PrecompileFailed", 4, [offCurveTable]],
  ] as const) {
    assert.equal(await getDeploymentError(chain, count, [...tables]), expected);
  }
});

test("the verifier works under Prague, and cannot be deployed without EIP-2537", async () => {
  const pragueVerifier = await (await Chain.start("prague")).deployVerifier(committee);
  await pragueVerifier.assertVerdict("valid", "verifyCertificate", file, "0x");
  const cancun = await Chain.start("cancun");
  const table = await deployContract(cancun.client, "DataContract", [committee.vote_keys]);
  assert.equal(await getDeploymentError(cancun, 4, [table]), "PrecompileFailed");
});
