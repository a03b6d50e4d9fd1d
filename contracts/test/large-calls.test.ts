/** Amendments and challenges whose input exceeds one transaction, through `certda calldata`. */

import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { test } from "node:test";
import { concat, decodeFunctionData, numberToHex, size, slice, type Hex } from "viem";
import { parseCommittee } from "../tools/deployment.js";
import { Chain } from "./chain.js";
import { Workspace } from "./fixtures.js";
import { encodeInteger, flipBit, hashAmendment, listIndexes } from "./signing-committee.js";

const APPROVERS = [0, 1, 2];
const MAX_KEPT_GRANT_COUNT = 16_384;
/** An amendment's unlimited retention, and the draft's attempt. */
const DRAFT_END_BYTES = 1 + 8;

const workspace = new Workspace();
await workspace.runCertda("localnet up --dir net --validators 4 --apps 1");
const chain = await Chain.start();
const readCommittee = async () =>
  parseCommittee(await workspace.runCertda("calldata committee --json"));

/** Replaces the empty list of kept grants in a draft file. */
function addKeptGrants(text: string): [text: string, hash: string] {
  const draft: Hex = `0x${/^draft = "(\w+)"/m.exec(text)?.[1] ?? ""}`;
  const hashes = listIndexes(0, MAX_KEPT_GRANT_COUNT).map((index) =>
    numberToHex(index, { size: 32 }),
  );
  const edited = concat([
    slice(draft, 0, -DRAFT_END_BYTES - 4),
    encodeInteger(hashes.length, 4),
    ...hashes,
    slice(draft, -DRAFT_END_BYTES),
  ]);
  return [
    text.replace(draft.slice(2), edited.slice(2)),
    hashAmendment(slice(edited, 0, -8)).slice(2),
  ];
}

test("a challenge reaches an invalid block of an earlier epoch through more than 640 headers", async () => {
  await workspace.runTestkit("dishonest-app --behavior inconsistent-fragments");
  const json = await workspace.runCertda("app show --json");
  const { app_id: appId } = JSON.parse(json) as { app_id: string };
  const readHead = async () =>
    JSON.parse(await workspace.retryCertda(`head --app-id ${appId} --json`)) as {
      sequence: number;
    };
  while ((await readHead()).sequence <= 640) {
    await workspace.tryCertda("bench --apps-dir net/apps --size 1B --rate 110 --duration 1s");
  }
  await workspace.amendNetwork("--retention unlimited", APPROVERS);
  await workspace.retryCertda(`post net/network.toml --state-root ${"ab".repeat(32)}`);
  const verifier = await chain.deployVerifier(await readCommittee());
  const settlement = await chain.deploySettlement(verifier, `0x${appId}`, 60);

  mkdirSync(workspace.resolvePath("evidence"));
  const outputs =
    "--certificate evidence/invalid.certificate --state-certificate evidence/state.certificate";
  await workspace.retryCertda(`audit certify-invalid --app-id ${appId} --sequence 0 ${outputs}`);
  const check = await workspace.tryCertda(
    `audit check-pending --app-id ${appId} --output-dir evidence`,
  );
  assert.equal(check.code, 5);
  const calls = (await workspace.printCalldata("challenge-ancestor evidence")).split("\n") as Hex[];
  assert.equal(calls.length, 2);
  for (const call of calls) await settlement.sendTransaction(call);
  assert.equal(await settlement.readValue("firstInvalidSequence"), 0n);
});

test("the verifier follows an amendment that keeps the most grants", async (context) => {
  const verifier = await chain.deployVerifier(await readCommittee());
  await workspace.runCertda("keygen admin --output next.key --public-output next.toml");
  await workspace.amendNetwork("--admin next.toml --keep-grants", APPROVERS, addKeptGrants);
  const data = await workspace.printCalldata("submit-amendment");
  const { functionName, args } = decodeFunctionData({ abi: verifier.abi, data });
  const [amendment, signatureY, voteKeys, values] = args as [Hex, Hex, Hex, Hex];
  for (const [expected, otherAmendment, otherValues] of [
    ["WrongHash", amendment, flipBit(values, 0)],
    ["WrongHash", amendment, flipBit(values, 8 * size(values) - 1)],
    // A kept grant before the omitted chunks, and the last one.
    ["WrongHash", flipBit(amendment, 8 * 300), values],
    ["WrongHash", flipBit(amendment, 8 * (size(amendment) - 103)), values],
    ["Malformed", amendment, concat([values, "0x00"])],
    ["Malformed", amendment, concat([values, slice(values, 0, 32)])],
    ["Truncated", amendment, slice(values, 32)],
  ] as const) {
    await verifier.assertVerdict(
      expected,
      functionName,
      otherAmendment,
      signatureY,
      voteKeys,
      otherValues,
    );
  }
  context.diagnostic(`${functionName}: ${await verifier.sendTransaction(data)} gas`);
  const { epoch, amendment_hash: expectedHash } = await readCommittee();
  const [hash] = await verifier.readValue<unknown[]>("getEpoch", epoch);
  assert.equal(hash, expectedHash);
});
