/**
 * Posts a file of payments as blocks, each with the ledger's state root.
 *
 * It stores nothing. After a crash it rebuilds the ledger from the certified blocks, whose payment
 * count says where to resume, so no payment is lost or applied twice.
 */

import { GatewayError, getNextSequence, type StateCertificate } from "@certda/client";
import { readFile } from "node:fs/promises";
import { parseArgs } from "node:util";
import { CONNECTION_OPTIONS, connectToGateway, retryWhileUnavailable } from "./connection.js";
import { Ledger, encodeBlock, parsePayments } from "./ledger.js";

const PAYMENTS_PER_BLOCK = 5;

const { values: options } = parseArgs({
  options: {
    ...CONNECTION_OPTIONS,
    payments: { type: "string", default: "payments.csv" },
    // Commits fraud at this sequence, for the auditor to find.
    "false-root-at": { type: "string" },
  },
});
const { client, appId } = await connectToGateway(options);
const payments = parsePayments(await readFile(options.payments));
let ledger = new Ledger();
let head: StateCertificate | undefined;

async function replayCertifiedBlocks(): Promise<void> {
  for await (const { certificate, bytes } of client.replayBlocks(appId, head)) {
    ledger = ledger.applyPayments(parsePayments(bytes));
    head = certificate;
  }
}

async function postNextBlock(): Promise<void> {
  const sequence = getNextSequence(head);
  const batch = payments.slice(ledger.paymentCount, ledger.paymentCount + PAYMENTS_PER_BLOCK);
  const nextLedger = ledger.applyPayments(batch);
  const claimedLedger =
    String(sequence) === options["false-root-at"]
      ? nextLedger.applyPayments([{ from: "treasury", to: "operator", amount: 1000n }])
      : nextLedger;
  const stateRoot = claimedLedger.computeStateRoot();
  try {
    head = await client.postBlock(appId, sequence, encodeBlock(batch), stateRoot, {
      // If this request outlives the process, it follows no block of the next one.
      previousStateRoot: head?.subject.stateRoot,
    });
  } catch (error) {
    // A request that outlived the crashed process has taken the sequence: continue from its block.
    if (error instanceof GatewayError && error.reason === "conflict") {
      return replayCertifiedBlocks();
    }
    throw error;
  }
  ledger = nextLedger;
  console.log(`block ${sequence}: ${batch.length} payments, root ${stateRoot}`);
}

// Finishes or drops a write that was in flight at a crash.
await retryWhileUnavailable(() => client.synchronizeApp(appId));
await retryWhileUnavailable(replayCertifiedBlocks);
while (ledger.paymentCount < payments.length) await retryWhileUnavailable(postNextBlock);
console.log(`${ledger.paymentCount} payments certified in ${getNextSequence(head)} blocks`);
