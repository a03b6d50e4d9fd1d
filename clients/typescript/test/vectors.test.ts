/** The golden vectors that the Rust implementation produced, and tampered copies of them. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import {
  VerificationError,
  parseNetwork,
  verifyCertificate,
  verifyStateCertificate,
  verifyStateLink,
} from "../src/index.js";

interface Vector {
  name: string;
  artifact: string;
  expected: string;
  subject_hash?: string;
  signer_count?: number;
  subject?: Record<string, string | number>;
}

interface NetworkVector {
  network_toml: string;
  network_id: string;
}

const vectors = JSON.parse(
  readFileSync(new URL("../../../../tests/vectors/certificates.json", import.meta.url), "utf8"),
) as NetworkVector &
  Record<"certificates" | "invalid_files" | "state_chain", Vector[]> &
  Record<"network_with_retention", NetworkVector>;
const toml = vectors.network_toml;
const network = parseNetwork(toml);
const stateHex = vectors.state_chain[1]?.artifact ?? "";

for (const vector of [...vectors.certificates, ...vectors.invalid_files]) {
  test(`${vector.name} is ${vector.expected}`, () => {
    if (vector.expected !== "valid") {
      assert.throws(() => verifyCertificate(network, vector.artifact), { reason: vector.expected });
      return;
    }
    const certificate = verifyCertificate(network, vector.artifact);
    assert.equal(certificate.subjectHash, vector.subject_hash);
    assert.equal(certificate.signerCount, vector.signer_count);
    const fields = Object.entries<unknown>({ ...certificate.subject }).map(([name, value]) => [
      name.replace(/[A-Z]/g, "_$&").toLowerCase(),
      typeof value === "bigint" ? Number(value) : value,
    ]);
    assert.deepEqual(Object.fromEntries(fields), vector.subject);
  });
}

test("a change to any byte, and any truncation, is rejected", () => {
  const file = Buffer.from(stateHex, "hex");
  for (const [offset, byte] of file.entries()) {
    const tampered = file.with(offset, byte ^ (1 << (offset % 8)));
    assert.throws(() => verifyCertificate(network, tampered), VerificationError);
    assert.throws(() => verifyCertificate(network, file.subarray(0, offset)), VerificationError);
  }
});

test("binary and hex files give the same certificate", () => {
  const expected = verifyCertificate(network, Buffer.from(stateHex, "hex"));
  const savedText = Buffer.from(`\ufeff0X${stateHex.toUpperCase()}\r\n`);
  assert.deepEqual(verifyCertificate(network, savedText), expected);
});

test("a state links to its direct predecessor only", () => {
  const chain = vectors.state_chain.map(({ artifact }) =>
    verifyStateCertificate(network, artifact),
  );
  for (const [index, next] of chain.entries()) {
    for (const [successorIndex, previous] of [undefined, ...chain].entries()) {
      const verify = () => {
        verifyStateLink(previous, next);
      };
      if (successorIndex === index) verify();
      else assert.throws(verify, { reason: "broken_link" });
    }
  }
  const [first, second] = chain;
  assert.ok(first && second);
  assert.throws(() => {
    verifyStateLink({ ...first, subjectHash: second.subjectHash }, second);
  }, VerificationError);
});

test("the network id depends on values, not on their spelling", () => {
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

test("an invalid network file is rejected with its cause", () => {
  const [firstProof = "", secondProof = ""] = toml.match(/proof_of_possession = .*/g) ?? [];
  const [firstKey = "", secondKey = ""] = toml.match(/vote_key = .*/g) ?? [];
  const cases: [string, RegExp][] = [
    [toml.replace(secondProof, firstProof), /proof_of_possession of validator 1/],
    [toml.replace(secondProof, firstProof).replace(secondKey, firstKey), /validator 1 repeats/],
    [toml.replace(firstKey, `vote_key = "c0${"00".repeat(95)}"`), /invalid_point/],
    [toml.replace("vote_window", "vote_windows"), /unknown field vote_windows/],
    [toml.replace('"30s"', '"30"'), /vote_window of parameters/],
    [toml.replace('"30s"', '"2h"'), /vote_window is 7200000, outside/],
    [toml.split("[[validators]]", 4).join("[[validators]]"), /4 to 1024 validators/],
  ];
  for (const [text, expected] of cases) assert.throws(() => parseNetwork(text), expected);
});
