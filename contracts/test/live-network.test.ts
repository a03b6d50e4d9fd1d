/** Fresh certificates and range proofs of real validators, through `certda calldata`. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes, randomInt } from "node:crypto";
import { mkdirSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { bytesToHex, decodeFunctionData, type Hex } from "viem";
import { parseCommittee } from "../tools/deployment.js";
import { Chain, Contract, PRIVATE_KEY } from "./chain.js";
import { Workspace, certificateVectors } from "./fixtures.js";

type Summary = Record<"app_id" | "blob_id" | "header_hash", string>;

const STATE_ROOT = "ab".repeat(32);

const workspace = new Workspace();
await workspace.runCertda("localnet up --dir net --validators 7 --retention 1h --vote-window 6s");
const chain = await Chain.start();
const committeeJson = await workspace.runCertda("calldata committee --json");
writeFileSync(workspace.resolvePath("committee.json"), `\ufeff${committeeJson}\r\n`);
const { app_id: appId } = JSON.parse(await workspace.runCertda("app show --json")) as Summary;
const verifierAddress = await runDeploy("verifier", "committee.json", "7200");
const verifier = new Contract(chain.client, "CertdaVerifier", verifierAddress);
const settlementAddress = await runDeploy("settlement", verifierAddress, appId, "60");
const settlement = new Contract(chain.client, "CertdaSettlement", settlementAddress);

/** Runs `npm run deploy` as the tutorial does, and returns the address. */
async function runDeploy(...operands: string[]): Promise<Hex> {
  const prefix = fileURLToPath(new URL("../..", import.meta.url));
  const args = ["--prefix", prefix, "run", "--silent", "deploy", ...operands];
  const env = { ...process.env, ETH_RPC_URL: chain.url, PRIVATE_KEY };
  const { stdout } = await promisify(execFile)("npm", args, { cwd: workspace.directory, env });
  return stdout.trim() as Hex;
}

/** Posts `bytes`, and saves the certificate as the file `certificate`. */
async function postBytes(bytes: Uint8Array, ...options: string[]): Promise<Summary> {
  writeFileSync(workspace.resolvePath("blob"), bytes);
  const command = ["post blob --json --certificate certificate", ...options].join(" ");
  return JSON.parse(await workspace.runCertda(command)) as Summary;
}

test("the verifier has the network's retention", async () => {
  const [, retentionMs] = await verifier.readValue<unknown[]>("getEpoch", 0);
  assert.equal(retentionMs, 3_600_000n);
});

test("a blob certificate verifies, and is no state", async () => {
  const { blob_id: blobId } = await postBytes(randomBytes(1000));
  const call = await workspace.printCalldata("verify-certificate certificate");
  const certificate = await verifier.readResult<{ kind: number; blobId: Hex }>(call);
  assert.deepEqual([certificate.kind, certificate.blobId], [0, `0x${blobId}`]);
  for (const [command, stderr] of [
    ["submit-state certificate", /expected the certificate of a state/],
    ["verify-opening certificate", /expected a range proof/],
  ] as const) {
    await assert.rejects(workspace.printCalldata(command), { code: 5, stderr });
  }
});

for (const [sequence, size] of [100, 5000, 13_000, 60_000, 1_000_000].entries()) {
  test(`a block of ${size} bytes is submitted, and its ranges verify`, async () => {
    const block = randomBytes(size);
    const state = await postBytes(block, `--state-root ${STATE_ROOT} --sequence ${sequence}`);
    await settlement.sendTransaction(await workspace.printCalldata("submit-state certificate"));
    const fragmentLength = 64 * Math.ceil(size / (64 * 3));
    for (const offset of [0, fragmentLength - 1, size - 1, randomInt(size)]) {
      const length = Math.min(size - offset, 2 + randomInt(3000));
      const range = `--offset ${offset} --length ${length}`;
      await workspace.runCertda(`prove --certificate certificate ${range} --output proof`);
      const expected = [BigInt(offset), bytesToHex(block.subarray(offset, offset + length))];

      const call = await workspace.printCalldata("verify-range-proof proof");
      const [certificate, ...actual] = await verifier.readResult<[{ subjectHash: Hex }]>(call);
      assert.equal(certificate.subjectHash, `0x${state.header_hash}`);
      assert.deepEqual(actual, expected, range);
      for (const [contract, command] of [
        [verifier, "verify-opening proof"],
        [settlement, "verify-block-range proof"],
      ] as const) {
        const result = await contract.readResult(await workspace.printCalldata(command));
        assert.deepEqual(result, expected, range);
      }
    }
  });
}

test("an auditor's challenge keeps an invalid block from being finalized", async () => {
  const dishonestApp = "--app-dir net/apps/app-1";
  const json = await workspace.runCertda(`app show --json ${dishonestApp}`);
  const { app_id: dishonestId } = JSON.parse(json) as Summary;
  const contract = await chain.deploySettlement(verifier, `0x${dishonestId}`, 60);
  await workspace.runTestkit(`dishonest-app --behavior inconsistent-fragments ${dishonestApp}`);
  await workspace.runCertda(`head --app-id ${dishonestId} --certificate head`);
  await contract.sendTransaction(await workspace.printCalldata("submit-state head"));

  const { address, abi } = contract;
  const [event] = await chain.client.getContractEvents({ address, abi, fromBlock: 0n });
  const { certificate } = event?.args as { certificate: Hex };
  writeFileSync(workspace.resolvePath("submitted"), certificate);
  const relayed = await workspace.runCertda("audit relay-state submitted --json");
  assert.equal((JSON.parse(relayed) as Summary).app_id, dishonestId);

  const outputs = "--sequence 0 --certificate verdict --state-certificate state";
  await workspace.runCertda(`audit certify-invalid --app-id ${dishonestId} ${outputs}`);
  await chain.setTime((await chain.client.getBlock()).timestamp + 60n);
  await contract.assertVerdict("valid", "finalizeState", 0);
  await contract.sendTransaction(await workspace.printCalldata("challenge-state state verdict"));
  await contract.assertVerdict("ChainHasInvalidEncoding", "finalizeState", 0);

  // The same block, as if it had no state certificate.
  mkdirSync(workspace.resolvePath("evidence"));
  const header = await workspace.runCertda("verify state --json");
  writeFileSync(workspace.resolvePath("evidence/invalid.header"), header);
  const block = `--app-id ${dishonestId} --sequence 0`;
  await workspace.runCertda(
    `audit certify-invalid ${block} --certificate evidence/invalid.certificate`,
  );
  const successor = `--state-root ${STATE_ROOT} --sequence 1 --certificate evidence/state.certificate`;
  await workspace.runCertda(`post blob ${dishonestApp} ${successor}`);
  const other = await chain.deploySettlement(verifier, `0x${dishonestId}`, 60);
  await other.sendTransaction(await workspace.printCalldata("challenge-ancestor evidence"));
  assert.equal(await other.readValue("firstInvalidSequence"), 0n);
  await other.sendTransaction(await workspace.printCalldata("record-invalid-encoding verdict"));
  const invalidId = (JSON.parse(header) as Summary).blob_id;
  assert.equal(await other.readValue("isInvalidBlob", `0x${invalidId}`), true);
  await assert.rejects(workspace.printCalldata("record-invalid-encoding state"), { code: 5 });

  await assert.rejects(workspace.runCertda("audit relay-state verdict"), {
    code: 5,
    stderr: /expected the certificate of a state/,
  });

  const { blob_id: validId } = await postBytes(randomBytes(10));
  await assert.rejects(workspace.runCertda(`audit certify-invalid --blob-id ${validId}`), {
    code: 1,
    stderr: /valid encoding of 10 bytes/,
  });
});

test("the contracts follow a change of the committee", async () => {
  await assert.rejects(workspace.printCalldata("submit-amendment"), { stderr: /has no amendment/ });
  await assert.rejects(workspace.printCalldata("committee --epoch 1"), { code: 3 });
  await postBytes(randomBytes(100));
  const earlierCall = await workspace.printCalldata("verify-certificate certificate");

  await workspace.runCertda("localnet rotate-key --dir net 2");
  const block = randomBytes(5000);
  await postBytes(block, `--state-root ${STATE_ROOT}`);
  const submission = await workspace.printCalldata("submit-state certificate");
  assert.equal(await settlement.getVerdict(submission), "UnknownEpoch");
  await verifier.sendTransaction(await workspace.printCalldata("submit-amendment"));
  await settlement.sendTransaction(submission);
  assert.equal(await verifier.getVerdict(earlierCall), "valid");

  const committee = parseCommittee(await workspace.runCertda("calldata committee --json"));
  assert.equal(await workspace.runCertda("calldata committee --json --epoch 0"), committeeJson);
  const laterVerifier = await chain.deployVerifier(committee);
  assert.equal(await laterVerifier.getVerdict(earlierCall), "UnknownEpoch");
  await workspace.runCertda("prove --certificate certificate --offset 7 --length 9 --output proof");
  const call = await workspace.printCalldata("verify-range-proof proof");
  for (const contract of [verifier, laterVerifier]) {
    assert.equal(await contract.readValue("getVoteKeys", 1), committee.vote_keys);
    const [hash] = await contract.readValue<unknown[]>("getEpoch", 1);
    assert.equal(hash, committee.amendment_hash);
    const [{ epoch }, ...range] = await contract.readResult<[{ epoch: bigint }]>(call);
    assert.deepEqual([epoch, ...range], [1n, 7n, bytesToHex(block.subarray(7, 16))]);
  }
});

test("the calldata of a challenge is accepted for the vectors' certificates", async () => {
  const [state, verdict] = ["state/quorum", "invalid_encoding/full"].map((name) =>
    certificateVectors.certificates.find((vector) => vector.name === name),
  );
  assert.ok(state?.subject && verdict);
  writeFileSync(workspace.resolvePath("vectors.toml"), certificateVectors.network_toml);
  writeFileSync(workspace.resolvePath("state"), state.artifact);
  writeFileSync(workspace.resolvePath("verdict"), verdict.artifact);
  const printCalldata = (command: string) =>
    workspace.printCalldata(`${command} --network vectors.toml`);
  const other = await chain.deployVerifier(parseCommittee(await printCalldata("committee --json")));
  const contract = await chain.deploySettlement(other, `0x${state.subject.app_id ?? ""}`, 60);

  const data = await printCalldata("challenge-state state verdict");
  const { functionName, args = [] } = decodeFunctionData({ abi: contract.abi, data });
  assert.equal(contract.encodeCall(functionName, ...args), data);
  await contract.sendTransaction(data);
  assert.equal(await contract.readValue("firstInvalidSequence"), 1n);
  await assert.rejects(printCalldata("challenge-state state state"), { code: 5 });
});

test("the deployment command names a wrong operand", async () => {
  for (const [stderr, ...operands] of [
    [/usage/, "verifier"],
    [/expected the output of/, "verifier", "net/network.toml", "60"],
    [/GRACE_PERIOD_SECONDS is "0"/, "verifier", "committee.json", "0"],
    [/at most the verifier's grace period/, "settlement", verifierAddress, appId, "7201"],
    [/no contract exists/, "settlement", chain.client.account.address, appId, "60"],
    [/APP_ID must be/, "settlement", verifierAddress, "1234", "60"],
    [/must be below the network's retention/, "settlement", verifierAddress, appId, "3600"],
    [/expected a positive integer/, "settlement", verifierAddress, appId, "1h"],
  ] as const) {
    await assert.rejects(runDeploy(...operands), { code: 1, stderr });
  }
});
