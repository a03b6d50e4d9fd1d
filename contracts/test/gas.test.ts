/** The gas of whole transactions under Osaka, for 100 validators in epoch 1. docs/contracts.md has the table. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { concat, type Hex } from "viem";
import { Chain, type Contract } from "./chain.js";
import { findOpening } from "./fixtures.js";
import {
  SigningCommittee,
  createHash,
  encodeChain,
  encodeInvalidEncoding,
  encodeState,
  listIndexes,
} from "./signing-committee.js";

const chain = await Chain.start();
const firstCommittee = new SigningCommittee(100);
const verifier = await chain.deployVerifier(firstCommittee);
const [firstAmendment, committee] = firstCommittee.certifyAmendment([70]);
await verifier.sendCall("submitAmendment", ...firstAmendment);
const appId = createHash("app");
const blobId: Hex = `0x${findOpening("one_chunk").blob_id}`;
const encodeBlock = (sequence: number) => encodeState(appId, sequence, blobId, createHash("root"));
/** A costly quorum: it needs both key tables, and each full byte of its bitmap lacks the last bit. */
const quorum = listIndexes(0, 100).filter((index) => index % 8 < (index < 72 ? 5 : 6));

async function measureGas(
  context: TestContext,
  contract: Contract,
  functionName: string,
  ...args: unknown[]
): Promise<number> {
  const gas = await contract.sendTransaction(contract.encodeCall(functionName, ...args));
  context.diagnostic(`${functionName}: ${gas} gas`);
  return gas;
}

for (const [signers, maxGas] of [
  [listIndexes(0, 100), 200_000],
  [quorum, 240_000],
] as const) {
  test(`a state certificate with ${signers.length} signers costs at most ${maxGas}`, async (context) => {
    const [file, signatureY] = committee.certifySubject(encodeBlock(1000), signers);
    const gas = await measureGas(context, verifier, "verifyCertificate", file, signatureY);
    assert.ok(gas <= maxGas);
    assert.ok((await measureGas(context, verifier, "verifyCertificate", file, "0x")) > gas);
  });
}

for (const [name, maxGas] of [
  ["one_chunk", 250_000],
  ["two_chunks", 400_000],
  ["two_fragments", 600_000],
] as const) {
  test(`256 bytes in ${name} of a 512 KiB block cost at most ${maxGas}`, async (context) => {
    const opening = `0x${findOpening(name).opening}`;
    assert.ok((await measureGas(context, verifier, "verifyOpening", blobId, opening)) <= maxGas);
  });
}

test("each call of the settlement contract stays within its documented gas", async (context) => {
  const settlement = await chain.deploySettlement(verifier, appId, 1);
  const certify = (subject: Hex) => committee.certifySubject(subject, quorum);
  for (const [maxGas, functionName, ...args] of [
    [330_000, "submitState", ...certify(encodeBlock(1))],
    [270_000, "verifyBlockRange", 1, `0x${findOpening("one_chunk").opening}`],
    [
      500_000,
      "challengeState",
      ...certify(encodeBlock(2)),
      ...certify(encodeInvalidEncoding(appId, blobId)),
    ],
    [50_000, "finalizeState", 1],
    [300_000, "recordInvalidEncoding", ...certify(encodeInvalidEncoding(appId, blobId))],
  ] as const) {
    await chain.advanceTime(1);
    assert.ok((await measureGas(context, settlement, functionName, ...args)) <= maxGas);
  }
});

for (const [name, seats, keptGrantCount, maxGas] of [
  ["no new key", [], 0, 1_000_000],
  ["a new key in the full table", [0], 0, 5_000_000],
  ["33 new keys in both tables", listIndexes(50, 83), 0, 9_000_000],
  ["33 new keys and 1,500 kept grants", listIndexes(50, 83), 1500, 2 ** 24],
  ["3,000 kept grants", [], 3000, 2 ** 24],
] as const) {
  test(`an amendment with ${name} costs at most ${maxGas}`, async (context) => {
    const contract = await chain.deployVerifier(firstCommittee);
    const [args] = firstCommittee.certifyAmendment([...seats], { keptGrantCount, signers: quorum });
    assert.ok((await measureGas(context, contract, "submitAmendment", ...args)) <= maxGas);
  });
}

// Osaka limits a transaction to 2^24 gas.
for (const [headerCount, maxGas] of [
  [1, 500_000],
  [256, 2 ** 24],
  [640, 2 ** 24],
] as const) {
  test(`a challenge through ${headerCount} headers costs at most ${maxGas}`, async (context) => {
    const settlement = await chain.deploySettlement(verifier, appId, 1);
    const [latest = "0x", ...ancestors] = encodeChain(appId, headerCount + 1, () => blobId);
    const certificates = [latest, encodeInvalidEncoding(appId, blobId)].flatMap((subject) =>
      committee.certifySubject(subject, quorum),
    );
    const args = [...certificates, concat(ancestors)];
    assert.ok((await measureGas(context, settlement, "challengeAncestor", ...args)) <= maxGas);
  });
}

test("known_issue_an_amendment_with_new_keys_in_five_tables_exceeds_a_transaction", async () => {
  const large = new SigningCommittee(320);
  const contract = await chain.deployVerifier(large);
  const submit = (seats: number[]) =>
    contract.readValue("submitAmendment", ...large.certifyAmendment(seats)[0]);
  await submit([0, 64, 128, 192]);
  await assert.rejects(submit([0, 64, 128, 192, 256]));
});
