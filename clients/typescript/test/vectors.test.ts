/** The golden vectors and tampered copies of them, on the package and on the reference. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import * as client from "../src/index.js";
import { amendmentVectors, certificateVectors as vectors, rangeVectors } from "./golden-vectors.js";
import { ByteReader, encodeU64 } from "./reference/encoding.js";
import * as reference from "./reference/index.js";
import { readOpening, verifyOpening } from "./reference/range-proof.js";

/** The reference does not read the retention. */
type Certificate = Omit<client.Certificate, "retainedUntilMs">;
type ProvenRange = Omit<client.ProvenRange, "certificate"> & { certificate: Certificate };

interface Implementation<N extends { id: string }> {
  VerificationError: new (reason: never, message: string) => Error;
  parseNetwork: (text: string) => N;
  applyAmendments: (network: N, amendments: string[]) => N;
  verifyCertificate: (network: N, file: Uint8Array | string) => Certificate;
  verifyRangeProof: (network: N, file: string) => ProvenRange;
}

const toml = vectors.network_toml;
const stateHex = vectors.state_chain[1]?.artifact ?? "";

function testCertificates<N extends { id: string }>(
  label: string,
  implementation: Implementation<N>,
) {
  const { VerificationError, parseNetwork, verifyCertificate, verifyRangeProof } = implementation;
  const network = parseNetwork(toml);

  for (const vector of [...vectors.certificates, ...vectors.invalid_files]) {
    test(`${label}: ${vector.name} is ${vector.expected}`, () => {
      if (vector.expected !== "valid") {
        assert.throws(() => verifyCertificate(network, vector.artifact), {
          reason: vector.expected,
        });
        return;
      }
      const certificate = verifyCertificate(network, vector.artifact);
      assert.equal(certificate.subjectHash, vector.subject_hash);
      assert.equal(certificate.signerCount, vector.signer_count);
      assert.equal(bytesToHex(certificate.bytes), vector.artifact);
      const fields = Object.entries<unknown>({ ...certificate.subject }).map(([name, value]) => [
        name.replace(/[A-Z]/g, "_$&").toLowerCase(),
        typeof value === "bigint" ? Number(value) : value,
      ]);
      assert.deepEqual(Object.fromEntries(fields), vector.subject);
    });
  }

  for (const { name, artifact, expected } of rangeVectors.proofs) {
    test(`${label}: range proof ${name} is ${expected}`, () => {
      if (expected !== "valid") {
        assert.throws(() => verifyRangeProof(network, artifact), { reason: expected });
        return;
      }
      const { certificate, offset, bytes, proof } = verifyRangeProof(network, artifact);
      assert.deepEqual(
        [offset, bytesToHex(bytes)],
        [rangeVectors.proven_offset, rangeVectors.proven_bytes],
      );
      assert.equal(bytesToHex(proof), artifact);
      assert.deepEqual(verifyCertificate(network, certificate.bytes), certificate);
    });
  }

  test(`${label}: a change to any byte, and any truncation, is rejected`, () => {
    const file = Buffer.from(stateHex, "hex");
    for (const [offset, byte] of file.entries()) {
      const tampered = file.with(offset, byte ^ (1 << (offset % 8)));
      assert.throws(() => verifyCertificate(network, tampered), VerificationError);
      assert.throws(() => verifyCertificate(network, file.subarray(0, offset)), VerificationError);
    }
  });

  test(`${label}: binary and hex files give the same certificate`, () => {
    const expected = verifyCertificate(network, Buffer.from(stateHex, "hex"));
    const savedText = Buffer.from(`\ufeff0X${stateHex.toUpperCase()}\r\n`);
    assert.deepEqual(verifyCertificate(network, savedText), expected);
  });

  test(`${label}: the network id depends on values, not on their spelling`, () => {
    assert.equal(network.id, vectors.network_id);
    const { network_toml, network_id } = vectors.network_with_retention;
    const respelled = network_toml
      .replace('"64MiB"', "67108864")
      .replace('"30s"', '"0.25m 14sec 1000ms"')
      .replace('"14days"', '"2w"')
      .replace(/"([0-9a-f]{64,})"/g, (_, hex: string) => `"0x${hex.toUpperCase()}"`)
      .replaceAll("\n", "\r\n");
    assert.equal(parseNetwork(`\ufeff${respelled}`).id, network_id);
    const otherNetwork = parseNetwork(toml.replace("64MiB", "64MB"));
    assert.throws(() => verifyCertificate(otherNetwork, stateHex), { reason: "wrong_network" });
  });

  test(`${label}: an invalid network file is rejected with its cause`, () => {
    const [firstProof = "", secondProof = ""] = toml.match(/proof_of_possession = .*/g) ?? [];
    const [firstKey = "", secondKey = ""] = toml.match(/vote_key = .*/g) ?? [];
    const cases: [string, RegExp][] = [
      [toml.replace(secondProof, firstProof), /proof_of_possession of validator 1/],
      [
        toml.replace(secondProof, firstProof).replace(secondKey, firstKey),
        /validator 1 repeats|0 and 1 have the same vote_key/,
      ],
      [toml.replace(firstKey, `vote_key = "c0${"00".repeat(95)}"`), /infinity/],
      [toml.replace("vote_window", "vote_windows"), /unknown field `?vote_windows/],
      [toml.replace('"30s"', '"30"'), /unit/],
      [toml.replace('"30s"', '"2h"'), /vote_window is 7200/],
      [toml.split("[[validators]]", 4).join("[[validators]]"), /4 to 1024/],
    ];
    for (const [text, message] of cases) {
      assert.throws(() => parseNetwork(text), { reason: "invalid_network", message });
    }
  });
}

function testAmendments<N extends { id: string }>(
  label: string,
  { parseNetwork, applyAmendments, verifyCertificate }: Implementation<N>,
  getLatestHash: (network: N) => string | undefined,
  convertReason: (expected: string) => string,
) {
  const network = parseNetwork(amendmentVectors.network_toml);

  test(`${label}: an amended network has the id of epoch 0 and the hash of its amendment`, () => {
    assert.equal(network.id, amendmentVectors.network_id);
    assert.equal(getLatestHash(network), amendmentVectors.amendment_hash);
  });

  for (const { name, bytes, expected } of amendmentVectors.amendments) {
    test(`${label}: amendment ${name} is ${expected}`, () => {
      if (expected !== "valid") {
        assert.throws(() => applyAmendments(network, [bytes]), { reason: convertReason(expected) });
        return;
      }
      const hash = getLatestHash(applyAmendments(network, [bytes]));
      assert.ok(hash && bytes.includes(hash));
      assert.equal(hash === amendmentVectors.amendment_hash, name === "known");
    });
  }

  for (const { name, artifact, expected } of amendmentVectors.certificates) {
    test(`${label}: certificate ${name} of an amended network is ${expected}`, () => {
      if (expected === "valid")
        assert.equal(`epoch_${verifyCertificate(network, artifact).epoch}`, name);
      else assert.throws(() => verifyCertificate(network, artifact), { reason: expected });
    });
  }
}

testCertificates("package", client);
testCertificates("reference", reference);
testAmendments(
  "package",
  client,
  (network) => network.amendmentHash,
  (expected) => (expected === "conflict" ? "conflicting_amendment" : "invalid_amendment"),
);
testAmendments("reference", reference, (network) => network.committees.at(-1)?.hash, String);

test("package: a certificate's promise ends one retention after its timestamp", () => {
  const network = client.parseNetwork(amendmentVectors.network_toml);
  const vector = amendmentVectors.certificates.find(({ name }) => name === "epoch_0");
  const certificate = client.verifyCertificate(network, vector?.artifact ?? "");
  assert.equal(certificate.retainedUntilMs, certificate.timestampMs + 86_400_000n);
});

for (const { name, n, size, offset, length, ...vector } of rangeVectors.openings) {
  test(`reference: opening ${name} gives the blob's bytes`, () => {
    const blob = blake3(encodeU64(BigInt(size)), { dkLen: size });
    const opening = readOpening(new ByteReader(hexToBytes(vector.opening)));
    assert.deepEqual(
      verifyOpening(n, vector.blob_id, opening),
      blob.slice(offset, offset + length),
    );
  });
}
