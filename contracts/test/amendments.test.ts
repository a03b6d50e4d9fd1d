/** The verifier across changes of the committee. */

import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { concat, size, slice, type Hex } from "viem";
import { parseCommittee } from "../tools/deployment.js";
import { Chain, GRACE_PERIOD_SECONDS } from "./chain.js";
import { Workspace, amendmentVectors, toErrorName } from "./fixtures.js";
import {
  SigningCommittee,
  createHash,
  encodeKey,
  encodeState,
  flipBit,
  listIndexes,
} from "./signing-committee.js";

/** The contract's verdicts, where they are not the vectors' own. */
const VERDICTS_BY_NAME: Record<string, string> = {
  known: "WrongEpoch",
  rival_of_known: "WrongEpoch",
  epoch_0: "WrongEpoch",
  signed_by_retired_keys: "InvalidSignature",
  other_attempt: "InvalidSignature",
  approvals_as_commits: "InvalidSignature",
  below_quorum: "TooFewSigners",
};
/** A quorum has certified these vectors, and the contract leaves their rules to the quorum. */
const UNCHECKED_RULES = [
  "invalid_committee",
  "invalid_kept_grants",
  "invalid_key_signature",
  "reused_key",
  "small_order_key",
  "too_many_seats",
];

const chain = await Chain.start();
const state = encodeState(createHash("app"), 7, createHash("blob"), createHash("root"));

const workspace = new Workspace();
mkdirSync(workspace.resolvePath("net"));
writeFileSync(workspace.resolvePath("net/network.toml"), amendmentVectors.network_toml);
const firstCommittee = parseCommittee(await workspace.printCalldata("committee --json --epoch 0"));
const vectorVerifier = await chain.deployVerifier(firstCommittee);
await vectorVerifier.sendTransaction(await workspace.printCalldata("submit-amendment"));

/** The `voteKeys` argument for a certified amendment. */
function decompressVoteKeys(amendment: Buffer): Hex {
  let end = 38;
  for (let count = amendment.readUInt32LE(34); count > 0; count--)
    end += 4 + amendment.readUInt32LE(end);
  const starts = listIndexes(0, amendment.readUInt32LE(end)).map((index) => end + 38 + 242 * index);
  const keys = starts.map((start) =>
    bls12_381.G2.Point.fromBytes(amendment.subarray(start, start + 96)),
  );
  return concat(["0x", ...keys.map(encodeKey)]);
}

for (const { name, bytes, expected } of amendmentVectors.amendments) {
  const verdict = UNCHECKED_RULES.includes(expected)
    ? "valid"
    : (VERDICTS_BY_NAME[name] ?? toErrorName(expected));
  test(`amendment ${name} is ${verdict}`, async () => {
    const voteKeys = decompressVoteKeys(Buffer.from(bytes, "hex"));
    await vectorVerifier.assertVerdict(verdict, "submitAmendment", `0x${bytes}`, "0x", voteKeys);
  });
}

for (const { name, artifact, expected } of amendmentVectors.certificates) {
  test(`certificate ${name} is ${expected}`, async () => {
    await vectorVerifier.assertVerdict(
      toErrorName(expected),
      "verifyCertificate",
      `0x${artifact}`,
      "0x",
    );
  });
}

test("each epoch expires one grace period after its own end, and signs no later amendment", async () => {
  const first = new SigningCommittee(4);
  const verifier = await chain.deployVerifier(first);
  const [firstAmendment, second] = first.certifyAmendment([1]);
  const [secondAmendment, third] = second.certifyAmendment([]);
  await verifier.assertVerdict("WrongEpoch", "submitAmendment", ...secondAmendment);
  await verifier.sendCall("submitAmendment", ...firstAmendment);
  await verifier.assertVerdict("WrongEpoch", "submitAmendment", ...first.certifyAmendment([2])[0]);
  await chain.advanceTime(100);
  await verifier.sendCall("submitAmendment", ...secondAmendment);
  for (const [seconds, ...verdicts] of [
    [GRACE_PERIOD_SECONDS - 101, "valid", "valid", "valid"],
    [GRACE_PERIOD_SECONDS - 100, "ExpiredEpoch", "valid", "valid"],
    [GRACE_PERIOD_SECONDS, "ExpiredEpoch", "ExpiredEpoch", "valid"],
  ] as const) {
    await chain.advanceTime(seconds);
    for (const [index, committee] of [first, second, third].entries()) {
      await verifier.assertVerdict(
        verdicts[index] ?? "",
        "verifyCertificate",
        ...committee.certifySubject(state),
      );
    }
  }
  await verifier.assertVerdict(
    "InvalidSignature",
    "verifyCertificate",
    ...first.certifySubject(state, undefined, 2),
  );
});

test("a verifier of a later epoch follows amendments through all of its key tables", async () => {
  let [, committee] = new SigningCommittee(130).certifyAmendment([5]);
  const verifier = await chain.deployVerifier(committee);
  for (const seats of [[0], [63, 64], [1, 2, 129], [128]]) {
    const [amendment, next] = committee.certifyAmendment(seats);
    await verifier.sendCall("submitAmendment", ...amendment);
    for (const other of [committee, next]) {
      assert.equal(await verifier.readValue("getVoteKeys", other.epoch), other.vote_keys);
    }
    const others = listIndexes(0, 130).filter((index) => !seats.includes(index));
    for (const signers of [undefined, others]) {
      await verifier.assertVerdict(
        "valid",
        "verifyCertificate",
        ...next.certifySubject(state, signers),
      );
    }
    committee = next;
  }
});

test("an amendment is refused with a flipped bit, a wrong length or other vote keys", async () => {
  const committee = new SigningCommittee(4, 1000);
  const verifier = await chain.deployVerifier(committee);
  const [[amendment, signatureY, voteKeys]] = committee.certifyAmendment([3], {
    keptGrantCount: 1,
  });
  const getVerdict = (bytes: Hex, keys: Hex) =>
    verifier.getVerdict(verifier.encodeCall("submitAmendment", bytes, signatureY, keys));
  assert.equal(await getVerdict(amendment, voteKeys), "valid");
  for (let index = 0; index < size(amendment); index += 3) {
    assert.notEqual(
      await getVerdict(flipBit(amendment, 8 * index + (index % 8)), voteKeys),
      "valid",
      `byte ${index}`,
    );
    assert.equal(await getVerdict(slice(amendment, 0, index), voteKeys), "Truncated");
  }
  assert.equal(await getVerdict(concat([amendment, "0x00"]), voteKeys), "Malformed");
  for (let index = 0; index < size(voteKeys); index += 4) {
    assert.notEqual(
      await getVerdict(amendment, flipBit(voteKeys, 8 * index + 7)),
      "valid",
      `byte ${index}`,
    );
  }
  const coordinates = listIndexes(0, 4).map((index) =>
    BigInt(slice(voteKeys, 64 * index, 64 * index + 64)),
  );
  const [x0 = 0n, x1 = 0n, y0 = 0n, y1 = 0n] = coordinates;
  const key = bls12_381.G2.Point.fromAffine({ x: { c0: x0, c1: x1 }, y: { c0: y0, c1: y1 } });
  for (const keys of [
    "0x",
    encodeKey(key.negate()),
    encodeKey(key.double()),
    concat([voteKeys, voteKeys]),
  ] as const) {
    assert.equal(await getVerdict(amendment, keys), "WrongVoteKeys");
  }
});

test("the timestamp of an amendment's certificate has no effect", async () => {
  const committee = new SigningCommittee(4, 1000);
  for (const timestampMs of [1n, 1n << 62n]) {
    const verifier = await chain.deployVerifier(committee);
    const [amendment, next] = committee.certifyAmendment([1], { timestampMs, retentionMs: 500 });
    await verifier.sendCall("submitAmendment", ...amendment);
    const expiresAt = (await chain.client.getBlock()).timestamp + BigInt(GRACE_PERIOD_SECONDS);
    assert.deepEqual(await verifier.readValue("getEpoch", 0), [
      committee.amendment_hash,
      1000n,
      expiresAt,
    ]);
    const expected = [next.amendment_hash, 500n, 2n ** 64n - 1n];
    assert.deepEqual(await verifier.readValue("getEpoch", 1), expected);
    await verifier.sendCall("submitAmendment", ...next.certifyAmendment([])[0]);
  }
});
