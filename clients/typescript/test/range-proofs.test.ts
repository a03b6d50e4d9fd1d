/** Range proofs: the golden vectors, and fresh proofs from a live network. */

import assert from "node:assert/strict";
import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { ByteReader, encodeU64 } from "../src/encoding.js";
import { GatewayClient, parseNetwork, verifyCertificate, verifyRangeProof } from "../src/index.js";
import { readOpening, verifyOpening } from "../src/range-proof.js";
import { LocalNetwork } from "../src/testing.js";

interface RangeVectors {
  openings: (Record<"name" | "blob_id" | "opening", string> &
    Record<"n" | "size" | "offset" | "length", number>)[];
  proofs: Record<"name" | "artifact" | "expected", string>[];
  proven_offset: number;
  proven_bytes: string;
}

const readVectors = (name: string): unknown =>
  JSON.parse(readFileSync(new URL(`../../../../tests/vectors/${name}`, import.meta.url), "utf8"));
const vectors = readVectors("range-proofs.json") as RangeVectors;
const { network_toml: toml } = readVectors("certificates.json") as { network_toml: string };
const vectorNetwork = parseNetwork(toml);

for (const { name, n, size, offset, length, ...vector } of vectors.openings) {
  test(`opening ${name} gives the blob's bytes`, () => {
    const blob = blake3(encodeU64(BigInt(size)), { dkLen: size });
    const opening = readOpening(new ByteReader(hexToBytes(vector.opening)));
    const expected = blob.slice(offset, offset + length);
    assert.deepEqual(verifyOpening(n, vector.blob_id, opening), expected);
  });
}

for (const { name, artifact, expected } of vectors.proofs) {
  test(`range proof ${name} is ${expected}`, () => {
    if (expected !== "valid") {
      assert.throws(() => verifyRangeProof(vectorNetwork, artifact), { reason: expected });
      return;
    }
    const { certificate, offset, bytes } = verifyRangeProof(vectorNetwork, artifact);
    assert.deepEqual([offset, bytesToHex(bytes)], [vectors.proven_offset, vectors.proven_bytes]);
    assert.deepEqual(verifyCertificate(vectorNetwork, certificate.bytes), certificate);
  });
}

test("verifies a gateway's range proofs, and rejects one for another request", async (context) => {
  const localNetwork = await LocalNetwork.start(7, 1);
  context.after(() => localNetwork.stop());
  const network = await localNetwork.readNetwork();
  const { url, appIds } = await localNetwork.startGateway();
  const [appId = ""] = appIds;
  const client = new GatewayClient({ url, network });

  for (const [sequence, size] of [100, 10_000, 200_000].entries()) {
    const block = new Uint8Array(randomBytes(size));
    await client.postBlock(appId, sequence, block, "01".repeat(32));
    const randomOffset = randomInt(size);
    for (const [offset, length] of [
      [0, size],
      [randomOffset, 1 + randomInt(size - randomOffset)],
    ] as const) {
      const { bytes } = await client.getRangeProof(appId, sequence, offset, length);
      assert.deepEqual(bytes, block.slice(offset, offset + length), `${length} at ${offset}`);
    }
  }
  await assert.rejects(client.getRangeProof(appId, 0, 100, 1), { status: 416 });

  const { proof } = await client.getRangeProof(appId, 0, 10, 20);
  const server = createServer((_, response) => response.end(proof));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const { port } = server.address() as AddressInfo;
  const deceived = new GatewayClient({ url: `http://127.0.0.1:${port}`, network });
  await deceived.getRangeProof(appId, 0, 10, 20);
  await assert.rejects(deceived.getRangeProof(appId, 1, 10, 20), /has sequence 0/);
  await assert.rejects(deceived.getRangeProof("00".repeat(32), 0, 10, 20), /has app id/);
  await assert.rejects(deceived.getRangeProof(appId, 0, 11, 20), { reason: "invalid_range" });
  await assert.rejects(deceived.getRangeProof(appId, 0, 10, 21), { reason: "invalid_range" });
});
