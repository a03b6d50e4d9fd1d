/** The offline calls that only the package has. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { blake3 } from "@noble/hashes/blake3.js";
import {
  VerificationError,
  computeBlobId,
  parseNetwork,
  verifyBlob,
  verifyCertificate,
  verifyCertificates,
  verifyStateCertificate,
  verifyStateLink,
} from "../src/index.js";
import { certificateVectors as vectors, codecVectors } from "./golden-vectors.js";
import { encodeU64 } from "./reference/encoding.js";
import * as reference from "./reference/index.js";
import { SyntheticNetwork } from "./synthetic-network.js";

const APP_ID = codecVectors.app_id;
const network = parseNetwork(vectors.network_toml);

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

test("a batch gives each file the result that it has alone", () => {
  const files = [...vectors.certificates, ...vectors.invalid_files];
  // Longer than one call of the module takes.
  const batch = Array.from({ length: Math.ceil(4100 / files.length) }, () => files).flat();
  const results = verifyCertificates(
    network,
    batch.map(({ artifact }) => artifact),
  );
  assert.deepEqual(
    results.map((result) => (result instanceof VerificationError ? result.reason : "valid")),
    batch.map(({ expected }) => expected),
  );
  assert.deepEqual(verifyCertificates(network, []), []);
});

test("accepts what the reference signs, with any quorum and in several epochs", () => {
  const synthetic = new SyntheticNetwork(25);
  const files = Array.from({ length: 300 }, (_, index) => {
    if (index % 100 === 99) synthetic.replaceValidator(index % 25);
    return synthetic.certifyState(APP_ID, undefined, encodeU64(BigInt(index))).certificate;
  });
  const results = verifyCertificates(synthetic.network, files);
  assert.deepEqual(
    results.map((result) => "bytes" in result && result.bytes),
    files,
  );
  const referenceNetwork = reference.parseNetwork(synthetic.network.toml);
  assert.deepEqual(results.at(-1), {
    ...reference.verifyCertificate(referenceNetwork, files.at(-1) ?? ""),
    retainedUntilMs: undefined,
  });
});

for (const { n, size, seed, blob_id: blobId } of codecVectors.valid.filter(({ n }) => n <= 100)) {
  test(`${size} bytes have their blob id with ${n} validators`, () => {
    const { network } = new SyntheticNetwork(n);
    const bytes = blake3(encodeU64(BigInt(seed)), { dkLen: size });
    assert.equal(computeBlobId(network, APP_ID, bytes), blobId);
    assert.throws(
      () => {
        verifyBlob(network, { appId: APP_ID, blobId }, Buffer.concat([bytes, new Uint8Array(1)]));
      },
      { reason: "wrong_blob_id" },
    );
  });
}

test("encodes the largest blob, and refuses a larger one", () => {
  assert.match(computeBlobId(network, APP_ID, new Uint8Array(network.maxBlobBytes)), /^\w{64}$/);
  const bytes = new Uint8Array(network.maxStoredBlobBytes + 1);
  assert.throws(() => computeBlobId(network, APP_ID, bytes), /exceeds the network's limit/);
});

test("a copy of a network, as a worker receives it, verifies certificates", () => {
  const file = vectors.state_chain[0]?.artifact ?? "";
  assert.deepEqual(
    verifyCertificate(structuredClone(network), file),
    verifyCertificate(network, file),
  );
});
