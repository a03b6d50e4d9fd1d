/**
 * A dishonest app and one faulty validator of four try to settle an invalid block at sequence 0.
 * They choose the order of hiding, expiry and amendments, against an auditor that follows the manual.
 *
 * `GAME_SEEDS=1,2` plays random orders instead. `GAME_RETENTION_SECONDS=40` also lets blocks expire.
 */

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { parseCommittee } from "../tools/deployment.js";
import { Auditor } from "./auditor.js";
import { Chain } from "./chain.js";
import { Workspace } from "./fixtures.js";
import { createHash } from "./signing-committee.js";

const RETENTION_SECONDS = Number(process.env.GAME_RETENTION_SECONDS ?? 0);
/** With a retention, the chain's clock must follow the real one. */
const GRACE_SECONDS = RETENTION_SECONDS ? RETENTION_SECONDS / 2 : 86_400;
const CHALLENGE_SECONDS = GRACE_SECONDS / 2;
const STATE_ROOT = `--state-root ${"ab".repeat(32)}`;

type Move = keyof Omit<Game, "play">;

const FIXED_GAMES: Record<string, Move[]> = {
  "the block is certified as invalid in an expired epoch": [
    "uploadBlob",
    "amend",
    "expireEpochs",
    "postState",
    "submit",
  ],
  "the hidden state is revealed after its epoch has expired": [
    "hide",
    "amend",
    "expireEpochs",
    "reveal",
    "audit",
    "extend",
    "submit",
  ],
  "the hidden state is submitted in an old epoch": ["hide", "audit", "amend", "amend", "submit"],
  "two amendments follow the hidden block's own submission": [
    "hide",
    "submitFirst",
    "amend",
    "amend",
  ],
  "the evidence has states of a refused epoch and of the current one": [
    "publish",
    "extend",
    "amend",
    "deploy",
    "extend",
    "audit",
    "submit",
  ],
  "the block precedes the verifier's first epoch": [
    "publish",
    "extend",
    "extend",
    "amend",
    "deploy",
    "extend",
    "submit",
  ],
};

function drawMoves(seed: string): Move[] {
  let drawCount = 0;
  const draw = <T>(items: T[]) =>
    items[Number(BigInt(createHash(`${seed} ${drawCount++}`)) % BigInt(items.length))] as T;
  const drawSeveral = (count: number, moves: Move[]) =>
    Array.from({ length: count }, () => draw(moves));
  const delays: Move[] = ["amend", "amend", "audit", "expireEpochs", "expireBlocks"];
  const opening = draw<Move[]>([
    ["hide"],
    ["hide"],
    ["hide"],
    ["publish"],
    ["uploadBlob", ...drawSeveral(2, delays), "postState"],
  ]);
  const moves = drawSeveral(5, [
    ...delays,
    "reveal",
    "reveal",
    "extend",
    "extend",
    "submit",
    "submitFirst",
  ]);
  return [...opening, ...moves, "submit", ...drawSeveral(draw([0, 1, 2]), ["amend"])];
}

const seeds = process.env.GAME_SEEDS?.split(",");
const games =
  seeds?.map((seed) => [`seed ${seed}`, drawMoves(seed)] as const) ?? Object.entries(FIXED_GAMES);

const workspace = new Workspace();
const retention = RETENTION_SECONDS ? `${RETENTION_SECONDS}s` : "unlimited";
const parameters = RETENTION_SECONDS
  ? `--vote-window 6s --retention ${retention}`
  : "--vote-window 1m";
await workspace.runCertda(
  `localnet up --dir net --validators 4 --apps ${games.length + 1} ${parameters}`,
);
await workspace.runCertda("localnet kill --dir net 3");
const chain = await Chain.start();

async function passTime(seconds: number): Promise<void> {
  await (RETENTION_SECONDS ? sleep(1000 * seconds) : chain.advanceTime(seconds));
  await chain.mineBlock();
}

/** Each public method except `play` is a move. An impossible move has no effect. */
class Game {
  private readonly appDirectory: string;
  private appId = "";
  private auditor!: Auditor;
  private latest = { sequence: 0, path: "" };
  private readonly submittedSequences: number[] = [];
  private readonly refusals: string[] = [];

  constructor(appIndex: number) {
    this.appDirectory = `net/apps/app-${appIndex}`;
  }

  /** Returns the verdict of `finalizeState` for each submitted state, and each refused submission's. */
  async play(moves: readonly Move[]): Promise<string[]> {
    const json = await workspace.runCertda(`app show --json --app-dir ${this.appDirectory}`);
    this.appId = (JSON.parse(json) as { app_id: string }).app_id;
    await this.deploy();
    for (const move of moves) await this[move]();
    await this.audit();
    await passTime(CHALLENGE_SECONDS);
    const { settlement } = this.auditor;
    const finalize = (sequence: number) =>
      settlement.getVerdict(settlement.encodeCall("finalizeState", sequence));
    return [...this.refusals, ...(await Promise.all(this.submittedSequences.map(finalize)))];
  }

  async deploy(): Promise<void> {
    const committee = parseCommittee(await workspace.runCertda("calldata committee --json"));
    const verifier = await chain.deployVerifier(committee, GRACE_SECONDS);
    const settlement = await chain.deploySettlement(verifier, `0x${this.appId}`, CHALLENGE_SECONDS);
    this.auditor = new Auditor(workspace, this.appId, verifier, settlement);
  }

  audit(): Promise<void> {
    return this.auditor.performDuties();
  }

  /** The contract learns of the amendment only at the next audit, or if a submission needs it. */
  amend(): Promise<void> {
    return workspace.amendNetwork(`--retention ${retention}`, [0, 1, 2]);
  }

  expireEpochs(): Promise<void> {
    return this.wait(GRACE_SECONDS + 1);
  }

  expireBlocks(): Promise<void> {
    return this.wait(RETENTION_SECONDS * 1.5);
  }

  async hide(): Promise<void> {
    await workspace.runExample("hide_invalid_block", this.appDirectory);
    this.latest = { sequence: 1, path: `${this.appDirectory}/hidden-1.certificate` };
  }

  async reveal(): Promise<void> {
    await workspace.tryCertda(`audit relay-state ${this.latest.path} --timeout 10s`);
  }

  async publish(): Promise<void> {
    await this.runAttack("inconsistent-fragments");
    this.latest = { sequence: 0, path: `${this.appDirectory}/0.certificate` };
    await workspace.runCertda(`head --app-id ${this.appId} --certificate ${this.latest.path}`);
  }

  /** Has an invalid blob certified as such, while no state names it. */
  async uploadBlob(): Promise<void> {
    const { certificates } = JSON.parse(await this.runAttack("hidden-invalid-blob")) as {
      certificates: [Record<"certificate" | "blob_id", string>];
    };
    const [{ certificate, blob_id: blobId }] = certificates;
    writeFileSync(workspace.resolvePath(`${this.appDirectory}/blob`), certificate);
    await workspace.retryCertda(`audit certify-invalid --blob-id ${blobId}`);
  }

  postState(): Promise<void> {
    return this.post(0, `post-state --blob-certificate ${this.appDirectory}/blob`);
  }

  /** Posts a valid block. */
  extend(): Promise<void> {
    return this.post(this.latest.path ? this.latest.sequence + 1 : 0, "post net/network.toml");
  }

  submit(): Promise<void> {
    return this.submitState(this.latest.sequence, this.latest.path);
  }

  submitFirst(): Promise<void> {
    return this.submitState(0, `${this.appDirectory}/hidden-0.certificate`);
  }

  /** The auditor acts twice in `seconds`. That is also within the challenge period of a submission. */
  private async wait(seconds: number): Promise<void> {
    for (const part of [Math.floor(seconds / 2), Math.ceil(seconds / 2)]) {
      await this.audit();
      if (part > 0) await passTime(part);
    }
  }

  private runAttack(behavior: string): Promise<string> {
    return workspace.runTestkit(
      `dishonest-app --behavior ${behavior} --app-dir ${this.appDirectory}`,
    );
  }

  private async post(sequence: number, command: string): Promise<void> {
    const path = `${this.appDirectory}/${sequence}.certificate`;
    const options = `--app-dir ${this.appDirectory} --sequence ${sequence} --certificate ${path}`;
    const { code } = await workspace.tryCertda(`${command} ${STATE_ROOT} ${options}`);
    if (code === 0) this.latest = { sequence, path };
  }

  private async submitState(sequence: number, path: string): Promise<void> {
    const { code, stdout } = await workspace.tryCertda(`calldata submit-state ${path}`);
    if (code !== 0) return;
    const [{ settlement }, call] = [this.auditor, stdout as `0x${string}`];
    if ((await settlement.getVerdict(call)) === "UnknownEpoch")
      await this.auditor.submitAmendments();
    if (await settlement.trySend(call)) this.submittedSequences.push(sequence);
    else this.refusals.push(`submitState: ${await settlement.getVerdict(call)}`);
  }
}

for (const [index, [name, moves]] of games.entries()) {
  test(`no invalid block settles: ${name}`, async (context) => {
    const verdicts = await new Game(index + 1).play(moves);
    context.diagnostic(`${moves.join(" ")}: ${verdicts.join(" ")}`);
    if (!seeds) assert.match(verdicts.join(), /^(submitState: )?ChainHasInvalidEncoding$/);
    for (const verdict of verdicts) assert.match(verdict, /^submitState|ChainHasInvalidEncoding/);
  });
}

test("the auditor lets an honest app's state settle", async () => {
  assert.deepEqual(await new Game(0).play(["extend", "audit", "extend", "submit", "amend"]), [
    "valid",
  ]);
});
