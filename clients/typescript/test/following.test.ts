/** Replay, following and amendments, against a gateway whose responses the test chooses. */

import assert from "node:assert/strict";
import { getEventListeners, once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import {
  GatewayClient,
  parseNetwork,
  verifyStateCertificate,
  type ExpiredRange,
  type GatewayOptions,
} from "../src/index.js";
import { encodeU32, encodeU64 } from "./reference/encoding.js";
import { SyntheticNetwork, type SyntheticState } from "./synthetic-network.js";

const APP_ID = "07".repeat(32);
const synthetic = new SyntheticNetwork(4);
const firstNetwork = synthetic.network;
/** Two states in each of the epochs 0 to 2. */
const chain: SyntheticState[] = [];
for (let sequence = 0; sequence < 6; sequence++) {
  if (sequence > 0 && sequence % 2 === 0) synthetic.replaceValidator(sequence / 2);
  chain.push(synthetic.certifyState(APP_ID, chain.at(-1), Uint8Array.of(sequence)));
}
const getState = (sequence: number) => chain[sequence] ?? assert.fail(`no state ${sequence}`);
const formatState = ({ certificate }: SyntheticState) =>
  JSON.stringify({ certificate: bytesToHex(certificate) });
const formatEvent = (state: SyntheticState) => `data: ${formatState(state)}\n\n`;
const confirmChainState = (sequence: number) =>
  synthetic.confirmState(getState(sequence).hash, [0, 3]);

function encodeFrame({ sequence, certificate, bytes }: SyntheticState): Uint8Array {
  const lengths = [certificate.length, bytes.length].map(encodeU32);
  return concatBytes(Uint8Array.of(0), encodeU64(BigInt(sequence)), ...lengths, certificate, bytes);
}

interface Scenario {
  states?: SyntheticState[];
  /** `null` if the app has no state. */
  head?: SyntheticState | null;
  amendments?: string[];
  /** Replaces the response with the amendments. */
  onAmendmentRequest?: (response: ServerResponse) => void;
  /** Cuts each response of the block stream after this many bytes. */
  maxStreamBytes?: number;
  /** The body of each connection to the event stream. */
  getEvents?: (request: IncomingMessage) => string;
  /** Undefined for a denial. By default the validators confirm the states of `chain`. */
  getConfirmation?: (sequence: number) => string | undefined;
  /** The first requests for a confirmation fail with these errors. */
  confirmationErrors?: { status: number; reason: string }[];
}

async function startGateway(
  context: TestContext,
  scenario: Scenario,
  options: Partial<GatewayOptions> = {},
) {
  const { states = chain, head = getState(5), amendments = synthetic.amendments } = scenario;
  const server = createServer((request, response) => {
    const { pathname, searchParams } = new URL(request.url ?? "", "http://127.0.0.1");
    const state = states[Number(pathname.split("/").at(-1))];
    if (pathname === "/v1/amendments") {
      if (scenario.onAmendmentRequest) {
        scenario.onAmendmentRequest(response);
        return;
      }
      const start = Number(searchParams.get("after_epoch"));
      response.end(JSON.stringify({ amendments: amendments.slice(start, start + 1) }));
    } else if (pathname.endsWith("/confirmation")) {
      const error = scenario.confirmationErrors?.shift();
      if (error) {
        response.writeHead(error.status).end(JSON.stringify({ error: { reason: error.reason } }));
        return;
      }
      const { getConfirmation = confirmChainState } = scenario;
      const confirmation = getConfirmation(Number(pathname.split("/").at(-2)));
      if (confirmation !== undefined) response.end(JSON.stringify({ confirmation }));
      else response.writeHead(404).end(JSON.stringify({ error: { reason: "not_found" } }));
    } else if (pathname === "/v1/events") {
      response.end(scenario.getEvents?.(request));
    } else if (pathname.endsWith("/head")) {
      if (head) response.end(formatState(head));
      else response.writeHead(404).end(JSON.stringify({ error: { reason: "not_found" } }));
    } else if (pathname.endsWith("/blocks")) {
      const frames = states.slice(Number(searchParams.get("from"))).map(encodeFrame);
      response.end(concatBytes(...frames).subarray(0, scenario.maxStreamBytes));
    } else if (state) {
      response.setHeader("certda-certificate", bytesToHex(state.certificate)).end(state.bytes);
    } else {
      response.writeHead(410).end(JSON.stringify({ error: { reason: "expired" } }));
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return new GatewayClient({ url, network: firstNetwork, ...options });
}

/** The sequences up to the end or the error, and then its reason. */
async function collectSequences(
  items: AsyncIterable<
    { subject: { sequence: bigint } } | { certificate: { subject: { sequence: bigint } } }
  >,
) {
  const results: (number | string)[] = [];
  try {
    for await (const item of items) {
      results.push(Number(("certificate" in item ? item.certificate : item).subject.sequence));
    }
  } catch (error) {
    results.push((error as { reason?: string }).reason ?? String(error));
  }
  return results;
}

test("replays across amendments from the network file of any epoch", async (context) => {
  for (const { toml, epoch } of synthetic.networks) {
    const storedFiles: string[] = [];
    const onAmendment = ({ toml }: { toml: string }) => void storedFiles.push(toml);
    const client = await startGateway(context, {}, { network: parseNetwork(toml), onAmendment });
    const replays = [0, 1].map(() => collectSequences(client.replayBlocks(APP_ID)));
    for (const sequences of await Promise.all(replays))
      assert.deepEqual(sequences, [0, 1, 2, 3, 4, 5]);
    assert.equal(client.network.amendmentHash, synthetic.network.amendmentHash);
    assert.deepEqual(
      storedFiles.map((text) => parseNetwork(text).epoch),
      [1, 2].slice(epoch),
    );
  }
});

test("accepts no later epoch without its valid amendments", async (context) => {
  const [first = "", second = ""] = synthetic.amendments;
  for (const [amendments, reason] of [
    [[first], "unknown_epoch"],
    [[first, second.slice(0, -96) + first.slice(-96)], "invalid_amendment"],
  ] as const) {
    const client = await startGateway(context, { amendments: [...amendments] });
    await assert.rejects(client.getHead(APP_ID), { reason });
    assert.equal(client.network.epoch, 1);
  }
});

test("accepts no second amendment for an epoch", async (context) => {
  const rival = new SyntheticNetwork(4);
  rival.replaceValidator(3);
  const amendments = ["", ...rival.amendments];
  const client = await startGateway(context, { amendments }, { network: synthetic.networks[1] });
  await assert.rejects(client.updateNetwork(), { reason: "conflicting_amendment" });
});

test("a state that retired keys have forged fails a replay, and rejectOldCertificates", async (context) => {
  const forged = synthetic.certifyState(APP_ID, getState(4), Uint8Array.of(99), 0);
  const states = chain.with(5, forged);
  const client = await startGateway(context, { states });
  assert.deepEqual(await collectSequences(client.replayBlocks(APP_ID)), [
    0,
    1,
    2,
    3,
    4,
    "old_epoch",
  ]);
  const options = { network: synthetic.network, rejectOldCertificates: true };
  const strictClient = await startGateway(context, { states, head: forged }, options);
  await assert.rejects(strictClient.getHead(APP_ID), { reason: "old_epoch" });
  await assert.rejects(strictClient.getBlock(APP_ID, 1), { reason: "old_epoch" });
  assert.equal((await strictClient.getBlock(APP_ID, 2)).certificate.epoch, 1);
});

test("a replay yields the blocks before a wrong one, and nothing of it", async (context) => {
  const state = getState(3);
  const certificate = concatBytes(
    state.certificate.slice(0, -48),
    getState(2).certificate.slice(-48),
  );
  for (const [replacement, reason] of [
    [{ ...state, bytes: Uint8Array.of(99) }, "wrong_blob_id"],
    [{ ...state, certificate }, "invalid_signature"],
    [getState(4), "broken_link"],
    [synthetic.certifyState("08".repeat(32), getState(2), state.bytes), "wrong_subject"],
  ] as const) {
    for (const maxStreamBytes of [undefined, 0]) {
      const client = await startGateway(context, {
        states: chain.with(3, replacement),
        maxStreamBytes,
      });
      // The route of one block also checks the sequence of the request.
      const expected = maxStreamBytes === 0 && reason === "broken_link" ? "wrong_subject" : reason;
      assert.deepEqual(await collectSequences(client.replayBlocks(APP_ID)), [0, 1, 2, expected]);
      assert.deepEqual(await collectSequences(client.followBlocks(APP_ID)), [0, 1, 2, expected]);
    }
  }
});

test("a replay resumes a truncated stream, and reports why it cannot reach the head", async (context) => {
  const client = await startGateway(context, { states: chain.slice(0, 5), maxStreamBytes: 600 });
  assert.deepEqual(await collectSequences(client.replayBlocks(APP_ID)), [0, 1, 2, 3, 4, "expired"]);
});

test("a follower resumes at the last event id, drops repeats and detects a gap", async (context) => {
  const bodies: Record<string, string> = {
    start: `id: a\n\n: comment\n\n${formatEvent(getState(0))}${formatEvent(getState(1))}data: {`,
    a: [0, 1, 2].map(getState).map(formatEvent).join("") + "id: b\n\n",
    b: [3, 5].map(getState).map(formatEvent).join(""),
  };
  const client = await startGateway(context, {
    getEvents: ({ headers }) => bodies[String(headers["last-event-id"] ?? "start")] ?? "",
  });
  assert.deepEqual(await collectSequences(client.followStates()), [0, 1, 2, 3, "broken_link"]);
  const apps = ["08".repeat(32)];
  assert.deepEqual(await collectSequences(client.followStates({ apps })), ["wrong_subject"]);
  const rival = synthetic.certifyState(APP_ID, undefined, Uint8Array.of(99));
  const start = verifyStateCertificate(synthetic.network, rival.certificate);
  assert.deepEqual(await collectSequences(client.followStates({ apps: [start] })), ["broken_link"]);
});

test("a follower skips expired states only with onExpired, and ends at its signal", async (context) => {
  const range = JSON.stringify({ app_id: APP_ID, first_sequence: 0, last_sequence: 3 });
  const getEvents = () => `event: expired\ndata: ${range}\n\n${formatEvent(getState(4))}`;
  const client = await startGateway(context, { getEvents });
  const apps = [{ appId: APP_ID, fromSequence: 0 }];
  assert.deepEqual(await collectSequences(client.followStates({ apps })), ["expired"]);

  const [ranges, controller] = [[] as ExpiredRange[], new AbortController()];
  const onExpired = (range: ExpiredRange) => ranges.push(range);
  const states = client.followStates({ apps, onExpired, signal: controller.signal });
  assert.equal((await states.next()).value.subject.sequence, 4n);
  assert.deepEqual(ranges, [{ appId: APP_ID, firstSequence: 0n, lastSequence: 3n }]);
  const next = states.next();
  controller.abort();
  await assert.rejects(next, { name: "AbortError" });
});

test("a response that stalls or exceeds its limit fails", async (context) => {
  const server = createServer(({ url }, response) => {
    if (url?.endsWith("/head")) response.write("{");
    else response.end(new Uint8Array(17 << 20));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const options = {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    network: firstNetwork,
  };
  const timeout = { reason: "unreachable", isRetryable: true, message: /within 100 ms/ };
  await assert.rejects(new GatewayClient({ ...options, timeoutMs: 100 }).getHead(APP_ID), timeout);
  await assert.rejects(new GatewayClient(options).getState(APP_ID, 0), /exceeds 16777216 bytes/);
});

test("a resumed replay fails unless its start is on the chain of the head", async (context) => {
  const verifyState = ({ certificate }: SyntheticState) =>
    verifyStateCertificate(synthetic.network, certificate);
  const forged = synthetic.certifyState(APP_ID, getState(4), Uint8Array.of(99), 0);
  const ofOtherApp = synthetic.certifyState("08".repeat(32), getState(4), Uint8Array.of(99));
  for (const [after, head, expected] of [
    [getState(5), getState(5), []],
    [forged, getState(5), ["broken_link"]],
    [forged, getState(4), ["broken_link"]],
    [forged, null, ["broken_link"]],
    [ofOtherApp, getState(5), ["wrong_subject"]],
  ] as const) {
    const client = await startGateway(context, { head });
    assert.deepEqual(
      await collectSequences(client.replayBlocks(APP_ID, verifyState(after))),
      expected,
    );
  }
});

test("a signal ends a follower that waits for amendments", { timeout: 60_000 }, async (context) => {
  const followers = [
    (client: GatewayClient, signal: AbortSignal) => client.followStates({ signal }),
    (client: GatewayClient, signal: AbortSignal) =>
      client.followBlocks(APP_ID, undefined, { signal }),
  ];
  for (const follow of followers) {
    const controller = new AbortController();
    const client = await startGateway(context, {
      states: [synthetic.certifyState(APP_ID, undefined, Uint8Array.of(0))],
      getEvents: () => formatEvent(getState(5)),
      onAmendmentRequest: (response) => {
        context.after(() => response.destroy());
        controller.abort();
      },
    });
    await assert.rejects(follow(client, controller.signal).next(), { name: "AbortError" });
  }
});

test("a resumed stream of all apps reports each expired state once", async (context) => {
  const formatRange = (lastSequence: number) =>
    `event: expired\ndata: ${JSON.stringify({ app_id: APP_ID, first_sequence: 0, last_sequence: lastSequence })}\n\n`;
  const bodies = [formatRange(1), formatRange(1), formatRange(3) + formatEvent(getState(4))];
  const client = await startGateway(context, { getEvents: () => bodies.shift() ?? "" });
  const ranges: bigint[][] = [];
  const states = client.followStates({
    onExpired: (range) => ranges.push([range.firstSequence, range.lastSequence]),
  });
  assert.equal((await states.next()).value.subject.sequence, 4n);
  await states.return(undefined as never);
  assert.deepEqual(ranges, [
    [0n, 1n],
    [2n, 3n],
  ]);
});

test("a forged head of an old epoch is refused", async (context) => {
  const forged = synthetic.certifyState(APP_ID, undefined, Uint8Array.of(99), 0);
  const confirmations = [
    undefined,
    "",
    synthetic.confirmState(forged.hash, [0, 1], 0),
    synthetic.confirmState(forged.hash, [0]),
    synthetic.confirmState(forged.hash, [0, 0]),
    synthetic.confirmState(forged.hash, [0, 4]),
    synthetic.confirmState(getState(0).hash, [0, 1]),
  ];
  for (const confirmation of confirmations) {
    const client = await startGateway(
      context,
      {
        states: [forged],
        head: forged,
        getEvents: () => formatEvent(forged),
        getConfirmation: () => confirmation,
      },
      { network: synthetic.network },
    );
    const streams = [
      client.replayBlocks(APP_ID),
      client.followBlocks(APP_ID),
      client.followStates(),
    ];
    for (const stream of streams) assert.deepEqual(await collectSequences(stream), ["old_epoch"]);
    await assert.rejects(client.getBlock(APP_ID, 0), { reason: "old_epoch" });
  }
});

test("a replay yields no forged old block below a true head", async (context) => {
  const forged = synthetic.certifyState(APP_ID, undefined, Uint8Array.of(99), 0);
  const client = await startGateway(context, { states: chain.with(0, forged) });
  assert.deepEqual(await collectSequences(client.replayBlocks(APP_ID)), ["old_epoch"]);
});

test("an idle app stays readable, and its confirmation is requested once", async (context) => {
  const requestedSequences: number[] = [];
  const getConfirmation = (sequence: number) => {
    requestedSequences.push(sequence);
    return synthetic.confirmState(getState(sequence).hash, [1, 2]);
  };
  const [states, head] = [chain.slice(0, 2), getState(1)];
  const getEvents = () => states.map(formatEvent).join("") + formatEvent(getState(3));
  const scenario = { states, head, getConfirmation, getEvents };
  const client = await startGateway(context, scenario, { network: synthetic.network });
  assert.deepEqual(await collectSequences(client.followStates()), [0, 1, "broken_link"]);
  assert.equal((await client.getHead(APP_ID))?.epoch, 0);
  assert.deepEqual(requestedSequences, [1]);
  assert.deepEqual(await collectSequences(client.replayBlocks(APP_ID)), [0, 1]);
});

test("a follower resumes from its first id after a confirmation has failed", async (context) => {
  for (const error of [
    { status: 503, reason: "unavailable" },
    { status: 410, reason: "expired" },
  ]) {
    const lastEventIds: unknown[] = [];
    const getEvents = ({ headers }: IncomingMessage) => {
      lastEventIds.push(headers["last-event-id"]);
      return `id: 0\n\nid: 1\n${formatEvent(getState(0))}`;
    };
    const scenario = { getEvents, confirmationErrors: [error] };
    const client = await startGateway(context, scenario, { network: synthetic.network });
    const states = client.followStates({ apps: [APP_ID] });
    assert.equal((await states.next()).value.subject.sequence, 0n);
    await states.return(undefined as never);
    assert.deepEqual(lastEventIds, [undefined, "0"]);
  }
});

// Node.js warns of a memory leak at the eleventh listener.
test("the confirmations of many apps add at most 10 listeners to a signal", async (context) => {
  const [{ signal }, listenerCounts] = [new AbortController(), [] as number[]];
  const heads = Array.from({ length: 12 }, (_, index) =>
    synthetic.certifyState(String(10 + index).repeat(32), undefined, Uint8Array.of(0), 0),
  );
  const getConfirmation = () => {
    listenerCounts.push(getEventListeners(signal, "abort").length);
    return undefined;
  };
  const scenario = { getEvents: () => heads.map(formatEvent).join(""), getConfirmation };
  const client = await startGateway(context, scenario, { network: synthetic.network });
  assert.deepEqual(await collectSequences(client.followStates({ signal })), ["old_epoch"]);
  assert.ok(listenerCounts.length > 0 && Math.max(...listenerCounts) <= 10, String(listenerCounts));
});

test("a confirmation of a later epoch makes the client follow the amendments", async (context) => {
  const later = new SyntheticNetwork(4);
  const head = later.certifyState(APP_ID, undefined, Uint8Array.of(0));
  for (const seat of [0, 1, 2]) later.replaceValidator(seat);
  const getConfirmation = () => later.confirmState(head.hash, [1, 2]);
  const scenario = { head, amendments: later.amendments, getConfirmation };
  const client = await startGateway(context, scenario, { network: later.networks[2] });
  assert.equal((await client.getHead(APP_ID))?.epoch, 0);
  assert.equal(client.network.epoch, 3);
});

// Passes only while the assertion of the correct behavior fails.
test("known_issue_a_forged_timestamp_of_an_old_state_is_refused", async (context) => {
  const head = synthetic.certifyState(APP_ID, undefined, getState(0).bytes, 0, encodeU64(1n));
  const client = await startGateway(context, { head }, { network: synthetic.network });
  const certificate = await client.getHead(APP_ID).catch(() => undefined);
  assert.throws(() => {
    assert.notEqual(certificate?.timestampMs, 1n, "the client returned a forged timestamp");
  }, /returned a forged timestamp/);
});

// Passes only while the assertion of the correct behavior fails.
test("known_issue_an_unconfirmed_old_state_does_not_stop_other_apps", async (context) => {
  const unconfirmed = synthetic.certifyState("08".repeat(32), undefined, Uint8Array.of(0), 0);
  const getEvents = () => formatEvent(unconfirmed) + formatEvent(getState(5));
  const scenario = { getEvents, confirmationErrors: [{ status: 503, reason: "unavailable" }] };
  const client = await startGateway(context, scenario, { network: synthetic.network });
  const states = client.followStates({
    onRetry: (error) => {
      throw error;
    },
  });
  const outcome = await states.next().then(
    ({ value }) => value.subject.appId,
    (error: unknown) => (error as { reason?: string }).reason,
  );
  assert.throws(() => {
    assert.equal(outcome, APP_ID, `the stream stopped with ${outcome}`);
  }, /stopped with unavailable/);
});
