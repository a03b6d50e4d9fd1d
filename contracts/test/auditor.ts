/** The auditor of one settlement contract. It does what docs/audit.md says, and nothing else. */

import assert from "node:assert/strict";
import { mkdirSync, readdirSync, writeFileSync } from "node:fs";
import type { Hex } from "viem";
import type { Contract } from "./chain.js";
import type { Workspace } from "./fixtures.js";

const EXIT_UNAVAILABLE = 3;
const EXIT_FINDING = 5;
const NO_SEQUENCE = 2n ** 64n - 1n;

export class Auditor {
  private readonly evidenceDirectory: string;

  constructor(
    private readonly workspace: Workspace,
    private readonly appId: string,
    readonly verifier: Contract,
    readonly settlement: Contract,
  ) {
    this.evidenceDirectory = `evidence-${settlement.address}`;
    mkdirSync(workspace.resolvePath(this.evidenceDirectory));
  }

  async submitAmendments(): Promise<void> {
    const json = await this.workspace.runCertda("network update --json");
    const { epoch } = JSON.parse(json) as { epoch: number };
    const latestEpoch = Number(await this.verifier.readValue<bigint>("latestEpoch"));
    for (let next = latestEpoch + 1; next <= epoch; next++) {
      const call = await this.workspace.printCalldata(`submit-amendment --epoch ${next}`);
      await this.verifier.sendTransaction(call);
    }
  }

  /** Repeats all duties, with longer timeouts, until no command asks for a repetition. */
  async performDuties(): Promise<void> {
    await this.submitAmendments();
    for (let timeoutSeconds = 1; !(await this.isChallenged()); timeoutSeconds *= 2) {
      assert.ok(timeoutSeconds <= 64, "the audit is still inconclusive");
      if (await this.runCommands(`--timeout ${timeoutSeconds}s`)) return;
    }
  }

  private async isChallenged(): Promise<boolean> {
    return (await this.settlement.readValue("firstInvalidSequence")) !== NO_SEQUENCE;
  }

  /** Returns whether the audit is conclusive. */
  private async runCommands(timeout: string): Promise<boolean> {
    const { workspace, evidenceDirectory: directory } = this;
    const runAudit = (command: string) => workspace.tryCertda(`audit ${command} ${timeout} --json`);
    const app = `--app-id ${this.appId}`;
    const submittedPath = await this.saveSubmittedState();
    if (submittedPath) await runAudit(`relay-state ${submittedPath}`);
    const submitted = submittedPath ? ` --submitted ${submittedPath}` : "";

    const replay = await runAudit(`replay ${app}`);
    let isConclusive = true;
    if (replay.code === EXIT_FINDING) {
      const outputs = `--certificate ${directory}/invalid-0.certificate --state-certificate ${directory}/state-0.certificate`;
      isConclusive = (await runAudit(`certify-invalid ${app} --sequence 0 ${outputs}`)).code === 0;
    }
    const check = await runAudit(`check-pending ${app} --output-dir ${directory}${submitted}`);
    if (!check.stdout) return false;
    const summary = JSON.parse(check.stdout) as Record<string, number | boolean>;

    for (const name of readdirSync(workspace.resolvePath(directory))) {
      if (!name.startsWith("invalid-")) continue;
      await this.trySend(`record-invalid-encoding ${directory}/${name}`);
    }
    if (summary.is_challenge_ready) {
      const isSent = await this.trySend(`challenge-ancestor ${directory}${submitted}`);
      // Until a state is submitted, the evidence may have only states of expired epochs.
      return isSent || !submittedPath;
    }
    if (check.code === EXIT_FINDING) return !submittedPath;
    const isReplayed = replay.code !== EXIT_UNAVAILABLE;
    return isConclusive && isReplayed && check.code !== EXIT_UNAVAILABLE;
  }

  /** Returns the file with the certificate of the latest `StateSubmitted` event. */
  private async saveSubmittedState(): Promise<string | undefined> {
    const { address, abi, client } = this.settlement;
    const filter = { address, abi, eventName: "StateSubmitted", fromBlock: 0n };
    const event = (await client.getContractEvents(filter)).at(-1);
    if (!event) return undefined;
    const path = `submitted-${address}`;
    const { certificate } = event.args as { certificate: Hex };
    writeFileSync(this.workspace.resolvePath(path), certificate);
    return path;
  }

  private async trySend(command: string): Promise<boolean> {
    for (const call of (await this.workspace.printCalldata(command)).split("\n")) {
      if (!(await this.settlement.trySend(call as Hex))) return false;
    }
    return true;
  }
}
