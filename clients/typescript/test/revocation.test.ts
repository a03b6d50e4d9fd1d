/** What a client sees of a revoked app. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, test } from "node:test";
import { GatewayClient } from "../src/index.js";
import { LocalNetwork } from "../src/testing.js";

const localNetwork = await LocalNetwork.start(4, 1);
after(() => localNetwork.stop());
const { url, appIds } = await localNetwork.startGateway();
const [appId = ""] = appIds;
const client = new GatewayClient({ url, network: await localNetwork.readNetwork() });

test("a revoked app's writes fail with their own reason, and its blocks stay readable", async () => {
  const bytes = new Uint8Array([1, 2, 3]);
  await client.postBlock(appId, 0, bytes, "01".repeat(32));
  execFileSync(process.env.CERTDA_BINARY ?? "certda", [
    "app",
    "revoke",
    `--network=${localNetwork.networkPath}`,
    `--admin-key=${join(localNetwork.directory, "admin.key")}`,
    `--app-id=${appId}`,
  ]);
  await assert.rejects(client.postBlock(appId, 1, bytes, "02".repeat(32)), {
    status: 403,
    reason: "revoked",
    isRetryable: false,
  });
  assert.deepEqual((await client.getBlock(appId, 0)).bytes, bytes);
  const revocations = [];
  for await (const app of client.listApps()) revocations.push(app.isRevoked);
  assert.deepEqual(revocations, [true]);
});
