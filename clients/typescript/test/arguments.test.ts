/** Arguments that the declared types forbid, as JavaScript callers pass them. */

/* eslint-disable @typescript-eslint/no-unsafe-never -- `never` carries each value of a wrong type. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { bytesToHex } from "@noble/hashes/utils.js";
import * as certda from "../src/index.js";
import { SyntheticNetwork } from "./synthetic-network.js";

const APP_ID = "07".repeat(32);
const ROOT = "00".repeat(32);
const BLOCK = Uint8Array.of(1, 2, 3, 4);
const synthetic = new SyntheticNetwork(4);
const { network } = synthetic;
const file = synthetic.certifyState(APP_ID, undefined, BLOCK).certificate;
const state = certda.verifyStateCertificate(network, file);

/** The body of each request. The response is always the certificate of `BLOCK`. */
const requestBodies: Uint8Array[] = [];
const server = createServer((request, response) => {
  void buffer(request).then(async (body) => {
    requestBodies.push(new Uint8Array(body));
    // Longer than a timer whose delay has overflowed.
    await setTimeout(20);
    response.end(JSON.stringify({ certificate: bytesToHex(file) }));
  });
});
await once(server.listen(0, "127.0.0.1"), "listening");
after(() => server.close());
const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
const client = new certda.GatewayClient({ url, network });
const createClient = (options: object) => new certda.GatewayClient({ url, network, ...options });

/** Asserts that each call throws `errorType` for each value, before it sends a request. */
async function assertRefusals(
  errorType: ErrorConstructor,
  values: unknown[],
  calls: ((value: never) => unknown)[],
) {
  requestBodies.length = 0;
  for (const call of calls) {
    for (const [index, value] of values.entries()) {
      const expected = { name: errorType.name, message: / must be / };
      await assert.rejects(
        async () => await call(value as never),
        expected,
        `${String(call)}, value ${index}`,
      );
    }
  }
  assert.deepEqual(requestBodies, []);
}

test("a buffer and each kind of view stand for their bytes", async () => {
  const padded = Uint8Array.of(9, 9, 9, 9, ...BLOCK, 9).buffer;
  const views = [
    new DataView(padded, 4, 4),
    new Uint32Array(padded, 4, 1),
    Buffer.from(padded, 4, 4),
  ];
  for (const bytes of [BLOCK.buffer, ...views]) {
    await client.postBlock(APP_ID, 0, bytes, ROOT);
    assert.deepEqual(requestBodies.at(-1), BLOCK);
    assert.equal(certda.computeBlobId(network, APP_ID, bytes), state.subject.blobId);
  }
  assert.deepEqual(certda.verifyCertificate(network, file.slice().buffer), state);
  assert.equal(certda.parseNetwork(Buffer.from(network.toml)).id, network.id);
});

test("refuses content that is not bytes", async () => {
  const values = [undefined, null, 4, [1, 2], new Blob([BLOCK]), Promise.resolve(BLOCK)];
  await assertRefusals(
    TypeError,
    [...values, "text", "1234"],
    [
      (bytes) => client.postBlock(APP_ID, 0, bytes, ROOT),
      (bytes) => client.postBlob(APP_ID, bytes),
      (bytes) => client.postState({ ...state, bytes }, 0, ROOT),
      (bytes) => certda.computeBlobId(network, APP_ID, bytes),
      (bytes) => {
        certda.verifyBlob(network, state.subject, bytes);
      },
    ],
  );
  await assertRefusals(TypeError, values, [
    (value) => certda.parseNetwork(value),
    (value) => certda.verifyCertificate(network, value),
    (value) => certda.verifyCertificates(network, value),
    (value) => certda.verifyRangeProof(network, value),
    (value) => certda.applyAmendments(network, value),
  ]);
});

test("refuses a sequence, offset or length that is not an exact integer", async () => {
  const calls: ((value: never) => unknown)[] = [
    (sequence) => client.postBlock(APP_ID, sequence, BLOCK, ROOT),
    (sequence) => client.postState(state, sequence, ROOT),
    (sequence) => client.getBlock(APP_ID, sequence),
    (sequence) => client.getState(APP_ID, sequence),
    (sequence) => client.getRangeProof(APP_ID, sequence, 0, 1),
    (offset) => client.getRangeProof(APP_ID, 0, offset, 1),
    (length) => client.getRangeProof(APP_ID, 0, 0, length),
    (pageSize) => client.listApps(pageSize).next(),
    (fromSequence) => client.followStates({ apps: [{ appId: APP_ID, fromSequence }] }),
  ];
  await assertRefusals(TypeError, ["01", [0], null, true], calls);
  await assertRefusals(RangeError, [-1, 0.5, NaN, 2 ** 53], calls);
  await assertRefusals(RangeError, [-1n, 2n ** 64n], calls.slice(0, 5));
});

test("refuses ids, options, networks and certificates of another type", async () => {
  await assertRefusals(
    TypeError,
    [null, 7, new Uint8Array(32)],
    [
      (appId) => client.getHead(appId),
      (blob) => client.getBlob(blob),
      (stateRoot) => client.postBlock(APP_ID, 0, BLOCK, stateRoot),
      (previousStateRoot) => client.postBlock(APP_ID, 0, BLOCK, ROOT, { previousStateRoot }),
      (url) => createClient({ url }),
    ],
  );
  await assertRefusals(
    TypeError,
    [ROOT, [APP_ID], Promise.resolve({})],
    [
      (options) => client.postBlock(APP_ID, 0, BLOCK, ROOT, options),
      (options) => client.postState(state, 0, ROOT, options),
      (options) => client.getBlock(APP_ID, 0, options),
      (options) => client.followBlocks(APP_ID, undefined, options).next(),
      (options) => client.followStates(options),
      (signal) => client.getState(APP_ID, 0, { signal }),
      (waitMs) => client.getState(APP_ID, 0, { waitMs }),
      (sinceMs) => client.followStates({ sinceMs }),
      (onExpired) => client.followStates({ onExpired }),
      (network) => createClient({ network }),
      (network) => certda.isOldCertificate(network, state),
      (timeoutMs) => createClient({ timeoutMs }),
      (value) => createClient({ token: [value] }),
      (rejectOldCertificates) => createClient({ rejectOldCertificates }),
    ],
  );
  const jsonCopy = { ...state, subject: { ...state.subject, sequence: "0" } };
  await assertRefusals(
    TypeError,
    [0, file, { certificate: state }, jsonCopy],
    [
      (start) => client.replayBlocks(APP_ID, start).next(),
      (start) => client.followBlocks(APP_ID, start),
      (start) => client.followStates({ apps: [start] }),
      (head) => certda.getNextSequence(head),
      (next) => {
        certda.verifyStateLink(undefined, next);
      },
    ],
  );
});

test("accepts every timeout above 0", async () => {
  for (const timeoutMs of [2 ** 31 - 1, 2 ** 31, Infinity]) {
    assert.deepEqual(await createClient({ timeoutMs }).getState(APP_ID, 0, { waitMs: 100 }), state);
  }
  await assertRefusals(RangeError, [0, -1, NaN], [(timeoutMs) => createClient({ timeoutMs })]);
});
