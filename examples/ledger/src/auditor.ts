/**
 * Replays a ledger and recomputes every state root. Exits with 5 at the first fraud, and with 4 if
 * the app has no block.
 *
 * Validators certify that a block is stored and that its root is the only one at its sequence.
 * Whether the root is true is for auditors to find out.
 */

import { GatewayError, getNextSequence, type StateCertificate } from "@certda/client";
import { parseArgs } from "node:util";
import { CONNECTION_OPTIONS, connectToGateway, retryWhileUnavailable } from "./connection.js";
import { Ledger, parsePayments } from "./ledger.js";

const NOT_FOUND_EXIT_CODE = 4;
const FRAUD_EXIT_CODE = 5;

const { client, appId } = await connectToGateway(parseArgs({ options: CONNECTION_OPTIONS }).values);
let ledger = new Ledger();
let head: StateCertificate | undefined;

/** Returns what is wrong with the first fraudulent block, which follows `head`. */
async function findFraud(): Promise<string | undefined> {
  try {
    for await (const { certificate, bytes } of client.replayBlocks(appId, head)) {
      ledger = ledger.applyPayments(parsePayments(bytes));
      const expectedRoot = ledger.computeStateRoot();
      if (certificate.subject.stateRoot !== expectedRoot) {
        return `certified root ${certificate.subject.stateRoot}, recomputed root ${expectedRoot}`;
      }
      head = certificate;
    }
    return undefined;
  } catch (error) {
    const isInvalidEncoding = error instanceof GatewayError && error.reason === "invalid_encoding";
    if (isInvalidEncoding || error instanceof SyntaxError) return error.message;
    throw error;
  }
}

const fraud = await retryWhileUnavailable(findFraud);
if (fraud === undefined && head === undefined) {
  console.error(`app ${appId} is unknown or has no block, so no root was checked`);
  process.exitCode = NOT_FOUND_EXIT_CODE;
} else if (fraud === undefined) {
  console.log(`${getNextSequence(head)} blocks, ${ledger.paymentCount} payments: all roots match`);
  console.log(`root ${ledger.computeStateRoot()}`);
} else {
  console.log(`fraud in block ${getNextSequence(head)}: ${fraud}`);
  process.exitCode = FRAUD_EXIT_CODE;
}
