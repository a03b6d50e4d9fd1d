/** A running client, while a live network changes its validators' keys. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { GatewayClient } from "../src/index.js";
import { LocalNetwork } from "../src/testing.js";

test("writes, follows and replays across two amendments, from the first network file", async (context) => {
  const localNetwork = await LocalNetwork.start(4, 1, "--vote-window=6s");
  context.after(() => localNetwork.stop());
  const network = await localNetwork.readNetwork();
  const { url, appIds } = await localNetwork.startGateway();
  const [appId = ""] = appIds;
  const createClient = () => new GatewayClient({ url, network });
  const writer = createClient();
  const states = createClient().followStates({ apps: [{ appId, fromSequence: 0 }] });
  const blocks = createClient().followBlocks(appId);

  for (const epoch of [0, 1, 2]) {
    if (epoch > 0) await localNetwork.runLocalnet("rotate-key", String(epoch));
    const posted = await writer.postBlock(appId, epoch, Uint8Array.of(epoch), "01".repeat(32));
    assert.deepEqual([posted.epoch, posted.retainedUntilMs], [epoch, undefined]);
    assert.deepEqual((await states.next()).value.subject, posted.subject);
    assert.deepEqual((await blocks.next()).value.bytes, Uint8Array.of(epoch));
  }
  for (const stream of [states, blocks]) await stream.return(undefined as never);

  assert.equal(writer.network.amendmentHash, (await localNetwork.readNetwork()).amendmentHash);
  const replayed = [];
  for await (const { bytes } of createClient().replayBlocks(appId)) replayed.push(...bytes);
  assert.deepEqual(replayed, [0, 1, 2]);
  assert.deepEqual((await createClient().getRangeProof(appId, 2, 0, 1)).bytes, Uint8Array.of(2));

  // Block 0 is old for this client, so it needs the validators' confirmation.
  const currentClient = new GatewayClient({ url, network: writer.network });
  assert.deepEqual((await currentClient.getRangeProof(appId, 0, 0, 1)).bytes, Uint8Array.of(0));
});
