/** The options and the retry rule that the sequencer and the auditor share. */

import { GatewayClient, GatewayError, parseNetwork } from "@certda/client";
import { readFile } from "node:fs/promises";
import { setTimeout } from "node:timers/promises";

const RETRY_DELAY_MS = 500;
const EXPIRED_EXIT_CODE = 4;

export const CONNECTION_OPTIONS = {
  network: { type: "string", default: process.env.CERTDA_NETWORK ?? "network.toml" },
  gateway: { type: "string", default: "http://127.0.0.1:3100" },
  "app-id": { type: "string" },
} as const;

export async function connectToGateway(options: {
  network: string;
  gateway: string;
  "app-id"?: string;
}): Promise<{ client: GatewayClient; appId: string }> {
  const appId = options["app-id"];
  if (!appId) throw new Error("--app-id is required");
  const network = parseNetwork(await readFile(options.network, "utf8"));
  const token = process.env.CERTDA_GATEWAY_TOKEN;
  return { client: new GatewayClient({ url: options.gateway, network, token }), appId };
}

/** The ledger is rebuilt from block 0, so a later block is of no use without the earlier ones. */
function exitAfterExpiry(error: GatewayError): never {
  console.error(`cannot rebuild the ledger: ${error.message}`);
  console.error("This sample keeps no snapshot, so it needs a network with unlimited retention.");
  process.exit(EXPIRED_EXIT_CODE);
}

/** Repeats `operation` while the gateway or the network is unavailable. */
export async function retryWhileUnavailable<T>(operation: () => Promise<T>): Promise<T> {
  for (;;) {
    try {
      return await operation();
    } catch (error) {
      if (error instanceof GatewayError && error.reason === "expired") exitAfterExpiry(error);
      if (!(error instanceof GatewayError && error.isRetryable)) throw error;
      console.error(`retrying: ${error.message}`);
      await setTimeout(RETRY_DELAY_MS);
    }
  }
}
