/** The client against a live network, and against a gateway that lies. */

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { GatewayClient, VerificationError, verifyStateLink, type App } from "../src/index.js";
import { LocalNetwork } from "../src/testing.js";

const localNetwork = await LocalNetwork.start(4, 6);
after(() => localNetwork.stop());
const network = await localNetwork.readNetwork();
const { url, appIds } = await localNetwork.startGateway();
const [chainApp = "", impersonatedApp = "", emptyApp = "", awaitedApp = "", sharedApp = ""] =
  appIds;
const followedApp = appIds[5] ?? "";
const client = new GatewayClient({ url, network });
const createRoot = (byte: string) => byte.repeat(32);

test("computes the same network id as the gateway", async () => {
  const health = (await (await fetch(`${url}/health`)).json()) as { network_id: string };
  assert.equal(network.id, health.network_id);
});

test("posts in one and in two steps, and replays the linked chain", async () => {
  const firstBytes = new Uint8Array(randomBytes(100_000));
  const secondBytes = new Uint8Array(0);
  const first = await client.postBlock(chainApp, 0, firstBytes, `0x${createRoot("AB")}`);
  const blob = await client.postBlob(chainApp, secondBytes);
  const second = await client.postState(blob, 1, createRoot("02"));

  assert.deepEqual((await client.getHead(chainApp))?.subject, second.subject);
  assert.deepEqual((await client.getState(chainApp, 0n)).subject, first.subject);
  assert.deepEqual(await client.getBlob(first.subject.blobId), firstBytes);
  assert.deepEqual(await client.getBlob(first.subject), firstBytes);
  const replayed = [];
  for await (const { bytes } of client.replayBlocks(chainApp)) replayed.push(bytes);
  assert.deepEqual(replayed, [firstBytes, secondBytes]);
  assert.throws(() => {
    verifyStateLink(second, first);
  }, VerificationError);
  await assert.rejects(client.postBlock(chainApp, 0, secondBytes, createRoot("ab")), {
    status: 409,
    reason: "conflict",
    isRetryable: false,
  });
  const options = { previousStateRoot: createRoot("ee") };
  const refusal = { status: 409, reason: "wrong_predecessor", isRetryable: false };
  const firstBlob = await client.postBlob(chainApp, firstBytes);
  await assert.rejects(client.postState(firstBlob, 2, createRoot("ab"), options), refusal);
  await assert.rejects(
    client.postBlock(chainApp, 2, firstBytes, createRoot("ab"), options),
    refusal,
  );
});

test("continues a chain through another gateway", async () => {
  const otherClient = new GatewayClient({ url: (await localNetwork.startGateway()).url, network });
  const post = (writer: GatewayClient, sequence: bigint) =>
    writer.postBlock(sharedApp, sequence, new Uint8Array(1), createRoot("01"));
  const first = await post(client, await client.synchronizeApp(sharedApp));
  const second = await post(otherClient, await otherClient.synchronizeApp(sharedApp));
  verifyStateLink(first, second);
  assert.deepEqual((await post(client, 1n)).subject, second.subject);

  // After a restart, the client supplies the roots of its own posts, and no other client's.
  const postRoot = (writer: GatewayClient, sequence: bigint, byte: string, options = {}) =>
    writer.postBlock(sharedApp, sequence, new Uint8Array(1), createRoot(byte), options);
  const stoppedClient = new GatewayClient({ url, network });
  assert.equal(await client.synchronizeApp(sharedApp), 2n);
  await Promise.all([postRoot(client, 2n, "02"), postRoot(client, 3n, "03")]);
  const missingRoot = { status: 428, reason: "precondition_required", isRetryable: false };
  await assert.rejects(postRoot(stoppedClient, 4n, "aa"), missingRoot);
  await postRoot(stoppedClient, 4n, "aa", { previousStateRoot: createRoot("03") });
  await Promise.all([
    assert.rejects(postRoot(client, 4n, "04"), { reason: "conflict" }),
    assert.rejects(postRoot(client, 5n, "05"), { reason: "wrong_predecessor" }),
  ]);
  await assert.rejects(postRoot(client, 5n, "05"), missingRoot);
});

test("lists the apps in pages, with their heads and usage", async () => {
  const listApps = async () => {
    const apps = new Map<string, App>();
    for await (const app of client.listApps(1)) apps.set(app.appId, app);
    return apps;
  };
  let apps = await listApps();
  for (let attempt = 0; attempt < 600 && apps.get(chainApp)?.certifiedBlobCount !== 2; attempt++) {
    await setTimeout(100);
    apps = await listApps();
  }
  const app = apps.get(chainApp);
  assert.deepEqual([app?.certifiedBlobCount, app?.certifiedBytes], [2, 100_000]);
  assert.equal(app?.head?.subject.sequence, 1n);
  assert.match(app.label ?? "", /^app-/);
  assert.equal(typeof app.quota?.bytesPerSecond, "number");
  assert.deepEqual([...apps.keys()], [...apps.keys()].sort());
});

test("reports an app without states", async () => {
  assert.equal(await client.getHead(emptyApp), undefined);
  await assert.rejects(client.getBlock(emptyApp, 0), { reason: "not_found" });
});

test("waits for a state and its block", async () => {
  const bytes = new Uint8Array(randomBytes(10));
  const [state, block, posted] = await Promise.all([
    client.getState(awaitedApp, 0, { waitMs: 60_000 }),
    client.getBlock(awaitedApp, 0, { waitMs: 60_000 }),
    setTimeout(1000).then(() => client.postBlock(awaitedApp, 0, bytes, createRoot("01"))),
  ]);
  assert.deepEqual(state.subject, posted.subject);
  assert.deepEqual(block.bytes, bytes);
  await assert.rejects(client.getState(awaitedApp, 1, { waitMs: 100.5 }), { reason: "not_found" });
});

test("rejects a valid certificate that answers another request", async (context) => {
  const bytes = randomBytes(10);
  const state = await client.postBlock(impersonatedApp, 0, bytes, createRoot("01"));
  const certificate = Buffer.from(state.bytes).toString("hex");
  const server = createServer((_, response) => response.end(JSON.stringify({ certificate })));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const { port } = server.address() as AddressInfo;
  const deceived = new GatewayClient({ url: `http://127.0.0.1:${port}`, network });

  await deceived.getState(impersonatedApp, 0);
  await assert.rejects(deceived.getState(impersonatedApp, 1), /has sequence 0, expected 1/);
  await assert.rejects(deceived.getHead(emptyApp), /has app id/);
  await assert.rejects(deceived.postBlock(impersonatedApp, 0, bytes, createRoot("02")), /root/);
  const otherBytes = randomBytes(10);
  await assert.rejects(
    deceived.postBlock(impersonatedApp, 0, otherBytes, createRoot("01")),
    /blob id/,
  );
  await assert.rejects(deceived.postBlob(impersonatedApp, otherBytes), /blob id/);
  await assert.rejects(deceived.getBlob(state.subject), { reason: "wrong_blob_id" });
  await assert.rejects(deceived.getBlock(impersonatedApp, 0), VerificationError);
});

test("follows an app's blocks and states across a restart of the gateway", async () => {
  const gateway = await localNetwork.startGateway();
  const follower = new GatewayClient({ url: gateway.url, network });
  const post = (sequence: number) =>
    client.postBlock(followedApp, sequence, Uint8Array.of(sequence), createRoot("01"));
  const first = await post(0);
  const blocks = follower.followBlocks(followedApp, first);
  const streams = [
    follower.followStates({ apps: [first, emptyApp] }),
    follower.followStates({ sinceMs: Number(first.timestampMs) - 1 }),
  ];
  const expectState = async (sequence: number) => {
    const { value: block } = await blocks.next();
    assert.deepEqual(block.bytes, Uint8Array.of(sequence));
    for (const [index, stream] of streams.entries()) {
      let { subject } = (await stream.next()).value;
      while (index === 1 && (subject.appId !== followedApp || subject.sequence === 0n)) {
        ({ subject } = (await stream.next()).value);
      }
      assert.deepEqual(subject, block.certificate.subject);
    }
  };
  await Promise.all([expectState(1), post(1)]);
  await gateway.stop("SIGKILL");
  await post(2);
  await post(3);
  await localNetwork.startGateway(Number(new URL(gateway.url).port));
  await expectState(2);
  await expectState(3);
  for (const stream of [blocks, ...streams]) await stream.return(undefined as never);
});
