/** The rules of the settlement contract. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { concat, type Hex } from "viem";
import { Chain, GRACE_PERIOD_SECONDS, getErrorName, type Contract } from "./chain.js";
import { computeOpenedRange, findOpening } from "./fixtures.js";
import {
  SigningCommittee,
  TIMESTAMP_MS,
  createHash,
  encodeChain,
  encodeInvalidEncoding,
  encodeState,
  hashSubject,
} from "./signing-committee.js";

const PERIOD_SECONDS = 3600;

const chain = await Chain.start();
const committee = new SigningCommittee(4);
const verifier = await chain.deployVerifier(committee);
const appId = createHash("app");

const getRoot = (sequence: number) => createHash(`root ${sequence}`);
const getBlobId = (sequence: number) => createHash(`blob ${sequence}`);
const certifyState = (sequence: number, app = appId, blobId = getBlobId(sequence)) =>
  committee.certifySubject(encodeState(app, sequence, blobId, getRoot(sequence)));
const certifyInvalidEncoding = (sequence: number, app = appId) =>
  committee.certifySubject(encodeInvalidEncoding(app, getBlobId(sequence)));
const buildChallenge = (sequence: number) => [
  ...certifyState(sequence),
  ...certifyInvalidEncoding(sequence),
];

/** Deploys a contract, and submits `sequences`. */
async function createSettlement(...sequences: number[]): Promise<Contract> {
  const settlement = await chain.deploySettlement(verifier, appId, PERIOD_SECONDS);
  for (const sequence of sequences) {
    await settlement.sendCall("submitState", ...certifyState(sequence));
  }
  return settlement;
}

test("a state is finalized from the end of its challenge period, once", async () => {
  const settlement = await createSettlement(0);
  await settlement.assertVerdict("AlreadySubmitted", "submitState", ...certifyState(0));
  await chain.advanceTime(PERIOD_SECONDS - 1);
  await settlement.assertVerdict("ChallengePeriodRunning", "finalizeState", 0);
  await chain.advanceTime(PERIOD_SECONDS);
  await settlement.assertVerdict("NotFinalized", "getFinalizedStateRoot", 0);
  await settlement.assertVerdict("NotSubmitted", "finalizeState", 1);
  await settlement.sendCall("finalizeState", 0);
  assert.equal(await settlement.readValue("getFinalizedStateRoot", 0), getRoot(0));
  await settlement.assertVerdict("AlreadyFinalized", "finalizeState", 0);
  await settlement.assertVerdict("AlreadySubmitted", "submitState", ...certifyState(0));

  const { address, abi } = settlement;
  const events = await chain.client.getContractEvents({ address, abi, fromBlock: 0n });
  assert.deepEqual(
    events.map(({ eventName }) => eventName),
    ["StateSubmitted", "StateFinalized"],
  );
});

test("only a state of the app with a quorum is accepted", async () => {
  const settlement = await createSettlement();
  const state = encodeState(appId, 0, getBlobId(0), getRoot(0));
  for (const [expected, signed] of [
    ["WrongApp", certifyState(0, createHash("other app"))],
    ["WrongSubject", committee.certifySubject(concat(["0x00", appId, getBlobId(0)]))],
    ["WrongSubject", certifyInvalidEncoding(0)],
    ["TooFewSigners", committee.certifySubject(state, [0, 1])],
  ] as const) {
    await settlement.assertVerdict(expected, "submitState", ...signed);
  }
});

test("a state is refused unless its block is stored until its challenge period ends", async () => {
  const [certifiedAt, retentionSeconds] = [TIMESTAMP_MS / 1000n, 3 * PERIOD_SECONDS];
  const otherChain = await Chain.start("osaka", "--timestamp", String(certifiedAt));
  const otherVerifier = await otherChain.deployVerifier(
    new SigningCommittee(4, 1000 * retentionSeconds),
  );
  const deploySettlement = (periodSeconds: number) =>
    otherChain.deploySettlement(otherVerifier, appId, periodSeconds);
  const settlement = await deploySettlement(PERIOD_SECONDS);
  for (const [expected, ageSeconds] of [
    ["valid", retentionSeconds - PERIOD_SECONDS],
    ["BlockExpiresTooEarly", retentionSeconds - PERIOD_SECONDS + 1],
    ["BlockExpiresTooEarly", retentionSeconds + 1],
  ] as const) {
    await otherChain.setTime(certifiedAt + BigInt(ageSeconds));
    await settlement.assertVerdict(expected, "submitState", ...certifyState(0));
  }
  const errorName = await deploySettlement(retentionSeconds).catch(getErrorName);
  assert.equal(errorName, "ChallengePeriodExceedsRetention");
});

test("a challenge stops its state and the later ones, and no earlier one", async () => {
  const settlement = await createSettlement(0, 1, 2);
  await settlement.sendCall("challengeState", ...buildChallenge(1));
  await chain.advanceTime(PERIOD_SECONDS);
  await settlement.assertVerdict("ChainHasInvalidEncoding", "finalizeState", 1);
  await settlement.assertVerdict("ChainHasInvalidEncoding", "finalizeState", 2);
  await settlement.assertVerdict("ChainHasInvalidEncoding", "submitState", ...certifyState(3));
  await settlement.sendCall("finalizeState", 0);
});

test("an app cannot hide an invalid block by skipping its state", async () => {
  const settlement = await createSettlement(9);
  await settlement.sendCall("challengeState", ...buildChallenge(5));
  await chain.advanceTime(PERIOD_SECONDS);
  await settlement.assertVerdict("ChainHasInvalidEncoding", "finalizeState", 9);
});

test("an invalid block without a state certificate is challenged through its descendants", async () => {
  const [latest = "0x", ...ancestors] = encodeChain(appId, 4, getBlobId);
  const [second = "0x", first = "0x"] = ancestors;
  const state = committee.certifySubject(latest);
  const settlement = await createSettlement();
  await settlement.sendCall("submitState", ...state);
  const unlinked = encodeState(appId, 1, getBlobId(1), getRoot(1));
  const verdict = certifyInvalidEncoding(1);
  for (const [expected, descendant, headers] of [
    ["Truncated", state, "0x"],
    ["Truncated", state, concat([second, first, "0x01"])],
    ["WrongAncestor", state, first],
    ["WrongAncestor", state, concat([second, unlinked])],
    ["WrongBlob", state, second],
    ["WrongApp", certifyState(3, createHash("other app")), concat([second, first])],
    ["TooFewSigners", committee.certifySubject(latest, [0, 1]), concat([second, first])],
  ] as const) {
    await settlement.assertVerdict(
      expected,
      "challengeAncestor",
      ...descendant,
      ...verdict,
      headers,
    );
  }
  await settlement.sendCall("challengeAncestor", ...state, ...verdict, concat([second, first]));
  assert.equal(await settlement.readValue("firstInvalidSequence"), 1n);
  await chain.advanceTime(PERIOD_SECONDS);
  await settlement.assertVerdict("ChainHasInvalidEncoding", "finalizeState", 3);
});

test("a later challenge cannot undo an earlier one", async () => {
  const settlement = await createSettlement();
  await settlement.sendCall("challengeState", ...buildChallenge(5));
  await settlement.assertVerdict("ChainHasInvalidEncoding", "challengeState", ...buildChallenge(6));
  await settlement.sendCall("challengeState", ...buildChallenge(4));
  assert.equal(await settlement.readValue("firstInvalidSequence"), 4n);
});

test("a finalized state and its ancestors cannot be challenged", async () => {
  const settlement = await createSettlement(3, 5);
  await chain.advanceTime(PERIOD_SECONDS);
  await settlement.sendCall("finalizeState", 5);
  await settlement.sendCall("finalizeState", 3);
  for (const [expected, sequence] of [
    ["ChallengeTooLate", 4],
    ["ChallengeTooLate", 5],
    ["valid", 6],
  ] as const) {
    await settlement.assertVerdict(expected, "challengeState", ...buildChallenge(sequence));
  }
});

test("a challenge needs the invalid encoding certificate of the state's own block", async () => {
  const settlement = await createSettlement(0);
  const otherApp = createHash("other app");
  const withoutQuorum = committee.certifySubject(
    encodeInvalidEncoding(appId, getBlobId(0)),
    [0, 1],
  );
  for (const [expected, state, verdict] of [
    ["WrongBlob", certifyState(0), certifyInvalidEncoding(1)],
    ["WrongSubject", certifyState(0), certifyState(0)],
    ["WrongSubject", certifyInvalidEncoding(0), certifyInvalidEncoding(0)],
    ["WrongApp", certifyState(0, otherApp), certifyInvalidEncoding(0, otherApp)],
    ["TooFewSigners", certifyState(0), withoutQuorum],
  ] as const) {
    await settlement.assertVerdict(expected, "challengeState", ...state, ...verdict);
  }
});

test("a range is checked against its state's block, until that is challenged", async () => {
  const settlement = await createSettlement(0);
  const vector = findOpening("five_chunks");
  const [blobId, opening]: [Hex, Hex] = [`0x${vector.blob_id}`, `0x${vector.opening}`];
  await settlement.assertVerdict("NotSubmitted", "verifyBlockRange", 1, opening);
  const state = certifyState(1, appId, blobId);
  await settlement.sendCall("submitState", ...state);
  const range = await settlement.readValue("verifyBlockRange", 1, opening);
  assert.deepEqual(range, computeOpenedRange(vector));
  await settlement.assertVerdict("WrongBlobId", "verifyBlockRange", 0, opening);
  const verdict = committee.certifySubject(encodeInvalidEncoding(appId, blobId));
  await settlement.sendCall("challengeState", ...state, ...verdict);
  await settlement.assertVerdict("ChainHasInvalidEncoding", "verifyBlockRange", 1, opening);
});

/** A settlement contract with its own verifier, and the amendment that ends epoch 0. */
async function prepareEpochChange() {
  const ownVerifier = await chain.deployVerifier(committee);
  const [amendment, next] = committee.certifyAmendment([0]);
  return {
    settlement: await chain.deploySettlement(ownVerifier, appId, PERIOD_SECONDS),
    verifier: ownVerifier,
    submitAmendment: () => ownVerifier.sendCall("submitAmendment", ...amendment),
    next,
  };
}

test("a state is refused unless its epoch is accepted until its challenge period ends", async () => {
  const { settlement, submitAmendment } = await prepareEpochChange();
  await submitAmendment();
  await chain.advanceTime(GRACE_PERIOD_SECONDS - PERIOD_SECONDS + 1);
  await settlement.assertVerdict("EpochExpiresTooEarly", "submitState", ...certifyState(0));
  await chain.advanceTime(GRACE_PERIOD_SECONDS - PERIOD_SECONDS);
  await settlement.sendCall("submitState", ...certifyState(0));
  await chain.advanceTime(PERIOD_SECONDS - 1);
  await settlement.assertVerdict("valid", "challengeState", ...buildChallenge(0));
  await chain.advanceTime(PERIOD_SECONDS);
  await settlement.sendCall("finalizeState", 0);

  const errorName = await chain
    .deploySettlement(verifier, appId, GRACE_PERIOD_SECONDS + 1)
    .catch(getErrorName);
  assert.equal(errorName, "ChallengePeriodExceedsGracePeriod");
});

test("the next committee's certificate challenges a state of the previous epoch", async () => {
  const { settlement, submitAmendment, next } = await prepareEpochChange();
  await settlement.sendCall("submitState", ...certifyState(0));
  const challenge = [
    ...certifyState(0),
    ...next.certifySubject(encodeInvalidEncoding(appId, getBlobId(0))),
  ];
  await settlement.assertVerdict("UnknownEpoch", "challengeState", ...challenge);
  await submitAmendment();
  await settlement.sendCall("challengeState", ...challenge);
  await chain.advanceTime(PERIOD_SECONDS);
  await settlement.assertVerdict("ChainHasInvalidEncoding", "finalizeState", 0);
});

test("after the grace period, retired keys can neither submit nor challenge", async () => {
  const { settlement, submitAmendment, next } = await prepareEpochChange();
  await submitAmendment();
  await chain.advanceTime(GRACE_PERIOD_SECONDS);
  const state = next.certifySubject(encodeState(appId, 0, getBlobId(0), getRoot(0)));
  const verdict = next.certifySubject(encodeInvalidEncoding(appId, getBlobId(0)));
  for (const [functionName, ...args] of [
    ["submitState", ...certifyState(0)],
    ["challengeState", ...state, ...certifyInvalidEncoding(0)],
    ["challengeState", ...certifyState(0), ...verdict],
    ["recordInvalidEncoding", ...certifyInvalidEncoding(0)],
  ] as const) {
    await settlement.assertVerdict("ExpiredEpoch", functionName, ...args);
  }
  await settlement.assertVerdict("valid", "submitState", ...state);
});

test("a recorded invalid encoding outlasts its epoch, and stops only its own block", async () => {
  const { settlement, submitAmendment, next } = await prepareEpochChange();
  await settlement.assertVerdict("WrongSubject", "recordInvalidEncoding", ...certifyState(0));
  const foreign = certifyInvalidEncoding(0, createHash("other app"));
  await settlement.assertVerdict("WrongApp", "recordInvalidEncoding", ...foreign);
  await settlement.sendCall("recordInvalidEncoding", ...certifyInvalidEncoding(0));
  await submitAmendment();
  await chain.advanceTime(GRACE_PERIOD_SECONDS);
  const [latest = "0x", ...ancestors] = encodeChain(appId, 3, getBlobId);
  const state = next.certifySubject(latest);
  await settlement.sendCall("submitState", ...state);
  const certificates = [...state, ...certifyInvalidEncoding(0)];
  await settlement.assertVerdict("ExpiredEpoch", "challengeState", ...certificates);
  await settlement.sendCall("challengeAncestor", ...certificates, concat(ancestors));
  assert.equal(await settlement.readValue("firstInvalidSequence"), 0n);
});

test("a state's block is stored for the retention of the state's own epoch", async () => {
  const otherChain = await Chain.start("osaka", "--timestamp", String(TIMESTAMP_MS / 1000n));
  const first = new SigningCommittee(4, 2000 * PERIOD_SECONDS);
  const otherVerifier = await otherChain.deployVerifier(first);
  const settlement = await otherChain.deploySettlement(otherVerifier, appId, PERIOD_SECONDS);
  const [amendment, next] = first.certifyAmendment([], { retentionMs: 0 });
  await otherVerifier.sendCall("submitAmendment", ...amendment);
  await otherChain.advanceTime(2 * PERIOD_SECONDS);
  const state = encodeState(appId, 0, getBlobId(0), getRoot(0));
  await settlement.assertVerdict(
    "BlockExpiresTooEarly",
    "submitState",
    ...first.certifySubject(state),
  );
  await settlement.assertVerdict("valid", "submitState", ...next.certifySubject(state));
});

test("the keys of an epoch before the previous one can neither submit nor accuse", async () => {
  const { settlement, verifier: ownVerifier, submitAmendment, next } = await prepareEpochChange();
  await submitAmendment();
  await settlement.sendCall("submitState", ...certifyState(0));
  await ownVerifier.sendCall("submitAmendment", ...next.certifyAmendment([])[0]);
  for (const [functionName, ...args] of [
    ["submitState", ...certifyState(1)],
    ["challengeState", ...buildChallenge(0)],
    ["recordInvalidEncoding", ...certifyInvalidEncoding(0)],
  ] as const) {
    await settlement.assertVerdict("OldEpoch", functionName, ...args);
  }
  const verdict = next.certifySubject(encodeInvalidEncoding(appId, getBlobId(0)));
  await settlement.sendCall("challengeState", ...certifyState(0), ...verdict);
  assert.equal(await settlement.readValue("firstInvalidSequence"), 0n);
});

test("a block that is recorded as invalid is not finalized, and proves no range", async () => {
  const settlement = await createSettlement();
  const vector = findOpening("five_chunks");
  const blobId: Hex = `0x${vector.blob_id}`;
  await settlement.sendCall("submitState", ...certifyState(0, appId, blobId));
  const verdict = committee.certifySubject(encodeInvalidEncoding(appId, blobId));
  await settlement.sendCall("recordInvalidEncoding", ...verdict);
  await chain.advanceTime(PERIOD_SECONDS);
  await settlement.assertVerdict("BlockIsInvalidEncoding", "finalizeState", 0);
  await settlement.assertVerdict(
    "BlockIsInvalidEncoding",
    "verifyBlockRange",
    0,
    `0x${vector.opening}`,
  );
});

test("settlement continues after the retention becomes shorter than the challenge period", async () => {
  const [certifiedAt, retentionSeconds] = [TIMESTAMP_MS / 1000n, PERIOD_SECONDS / 2];
  const otherChain = await Chain.start("osaka", "--timestamp", String(certifiedAt));
  const first = new SigningCommittee(4, 3000 * PERIOD_SECONDS);
  const otherVerifier = await otherChain.deployVerifier(first);
  const settlement = await otherChain.deploySettlement(otherVerifier, appId, PERIOD_SECONDS);
  const [amendment, next] = first.certifyAmendment([], { retentionMs: 1000 * retentionSeconds });
  await otherVerifier.sendCall("submitAmendment", ...amendment);
  const state = next.certifySubject(encodeState(appId, 0, getBlobId(0), getRoot(0)));
  await otherChain.setTime(certifiedAt + BigInt(retentionSeconds / 2 + 1));
  await settlement.assertVerdict("BlockExpiresTooEarly", "submitState", ...state);
  await otherChain.setTime(certifiedAt + BigInt(retentionSeconds / 2));
  await settlement.sendCall("submitState", ...state);
  await otherChain.advanceTime(PERIOD_SECONDS - 1);
  await settlement.assertVerdict("ChallengePeriodRunning", "finalizeState", 0);
  await otherChain.advanceTime(PERIOD_SECONDS);
  await settlement.sendCall("finalizeState", 0);
});

test("an invalid ancestor is recorded in steps, and only the challenge stops a state", async () => {
  const [latest = "0x", ...ancestors] = encodeChain(appId, 6, getBlobId);
  const settlement = await createSettlement();
  const listHeaders = (from: number, to: number) => concat(ancestors.slice(4 - from, 5 - to));
  const getHash = (sequence: number) => hashSubject(listHeaders(sequence, sequence));
  const buildStep = (from: number, to: number, invalidSequence = 0) =>
    [
      "recordInvalidAncestor",
      getHash(from),
      ...certifyInvalidEncoding(invalidSequence),
      listHeaders(from, to),
    ] as const;
  await settlement.assertVerdict("WrongBlob", ...buildStep(4, 2));
  const unlinked = [getHash(3), ...certifyInvalidEncoding(0), listHeaders(2, 0)];
  await settlement.assertVerdict("WrongAncestor", "recordInvalidAncestor", ...unlinked);
  await settlement.sendCall(...buildStep(2, 0));
  // A later invalid block does not replace the record.
  await settlement.sendCall(...buildStep(2, 1, 1));
  await settlement.sendCall(...buildStep(4, 2));
  assert.equal(await settlement.readValue("firstInvalidSequence"), 2n ** 64n - 1n);
  const certificates = [...committee.certifySubject(latest), ...certifyInvalidEncoding(0)];
  await settlement.sendCall("challengeAncestor", ...certificates, listHeaders(4, 4));
  assert.equal(await settlement.readValue("firstInvalidSequence"), 0n);
});
