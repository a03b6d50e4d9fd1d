/** The verifier on the golden vectors of the Rust implementation. */

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { zeroHash } from "viem";
import { COMPRESSION_SOURCE_PATH, generateCompressionSource } from "../tools/compression-source.js";
import { parseCommittee } from "../tools/deployment.js";
import { Chain } from "./chain.js";
import {
  Workspace,
  certificateVectors,
  computeOpenedRange,
  rangeVectors,
  toErrorName,
} from "./fixtures.js";
import { SigningCommittee } from "./signing-committee.js";

const workspace = new Workspace();
mkdirSync(workspace.resolvePath("net"));
writeFileSync(workspace.resolvePath("net/network.toml"), certificateVectors.network_toml);
const committee = parseCommittee(await workspace.runCertda("calldata committee --json"));
const chain = await Chain.start();
const verifier = await chain.deployVerifier(committee);

const { certificates, invalid_files, state_chain, equivocation_proofs } = certificateVectors;
for (const vector of [...certificates, ...invalid_files, ...state_chain]) {
  test(`certificate ${vector.name} is ${vector.expected}`, async () => {
    const call = verifier.encodeCall("verifyCertificate", `0x${vector.artifact}`, "0x");
    assert.equal(await verifier.getVerdict(call), toErrorName(vector.expected));
    const { subject } = vector;
    if (!subject) return;
    const getHash = (name: string) => (subject[name] ? `0x${subject[name]}` : zeroHash);
    assert.deepEqual(await verifier.readResult(call), {
      kind: ["blob", "state", "invalid_encoding"].indexOf(String(subject.kind)),
      epoch: 0n,
      timestampMs: BigInt(vector.timestamp ?? 0),
      subjectHash: `0x${vector.subject_hash ?? ""}`,
      appId: getHash("app_id"),
      blobId: getHash("blob_id"),
      sequence: BigInt(subject.sequence ?? 0),
      previousHeaderHash: getHash("previous_header_hash"),
      stateRoot: getHash("state_root"),
      proofBlobId: getHash("proof_blob_id"),
    });
  });
}

for (const { name, artifact, expected } of rangeVectors.proofs) {
  test(`range proof ${name} is ${expected}`, async () => {
    const call = verifier.encodeCall("verifyRangeProof", `0x${artifact}`, "0x");
    assert.equal(await verifier.getVerdict(call), toErrorName(expected));
    if (expected !== "valid") return;
    const [, ...range] = await verifier.readResult<unknown[]>(call);
    assert.deepEqual(range, [BigInt(rangeVectors.proven_offset), `0x${rangeVectors.proven_bytes}`]);
  });
}

for (const validatorCount of new Set(rangeVectors.openings.map(({ n }) => n))) {
  test(`the openings for ${validatorCount} validators give the blobs' bytes`, async () => {
    const other = await chain.deployVerifier(new SigningCommittee(validatorCount));
    for (const vector of rangeVectors.openings.filter(({ n }) => n === validatorCount)) {
      const args = [`0x${vector.blob_id}`, `0x${vector.opening}`];
      assert.deepEqual(await other.readValue("verifyOpening", ...args), computeOpenedRange(vector));
      await verifier.assertVerdict("WrongBlobId", "verifyOpening", ...args);
    }
  });
}

test("a file of another kind is refused", async () => {
  for (const [functionName, vector] of [
    ["verifyCertificate", rangeVectors.proofs[0]],
    ["verifyCertificate", equivocation_proofs[0]],
    ["verifyRangeProof", certificates[0]],
  ] as const) {
    await verifier.assertVerdict("Malformed", functionName, `0x${vector?.artifact ?? ""}`, "0x");
  }
});

test("the committed compression function is the generated one", async () => {
  assert.equal(readFileSync(COMPRESSION_SOURCE_PATH, "utf8"), await generateCompressionSource());
});
