/** Range proofs from a live network. */

import assert from "node:assert/strict";
import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { GatewayClient } from "../src/index.js";
import { LocalNetwork } from "../src/testing.js";
import * as reference from "./reference/index.js";

test("verifies a gateway's range proofs, and rejects one for another request", async (context) => {
  const localNetwork = await LocalNetwork.start(7, 1);
  context.after(() => localNetwork.stop());
  const network = await localNetwork.readNetwork();
  const referenceNetwork = reference.parseNetwork(network.toml);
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
      const { bytes, proof } = await client.getRangeProof(appId, sequence, offset, length);
      assert.deepEqual(bytes, block.slice(offset, offset + length), `${length} at ${offset}`);
      assert.deepEqual(reference.verifyRangeProof(referenceNetwork, proof).bytes, bytes);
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
