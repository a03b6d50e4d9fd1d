/** Starts a local network and gateways for tests. Needs Node.js and the `certda` binary. */

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { parseNetwork, type Network } from "./network.js";

const BINARY = process.env.CERTDA_BINARY ?? "certda";

export interface GatewayProcess {
  url: string;
  /** The apps whose keys it holds, in ascending order. */
  appIds: string[];
  stop(signal?: NodeJS.Signals): Promise<void>;
}

export class LocalNetwork {
  readonly #gateways: GatewayProcess[] = [];

  private constructor(readonly directory: string) {}

  /** Creates a network in a temporary directory, and returns when all validators vote. */
  static async start(
    validatorCount: number,
    appCount: number,
    ...extraOptions: string[]
  ): Promise<LocalNetwork> {
    const network = new LocalNetwork(await mkdtemp(join(tmpdir(), "certda-")));
    await network.runLocalnet(
      "up",
      `--validators=${validatorCount}`,
      `--apps=${appCount}`,
      ...extraOptions,
    );
    return network;
  }

  get networkPath(): string {
    return join(this.directory, "network.toml");
  }

  async readNetwork(): Promise<Network> {
    return parseNetwork(await readFile(this.networkPath, "utf8"));
  }

  /** Runs `certda localnet COMMAND` on this network, such as `runLocalnet("kill", "0-2")`. */
  async runLocalnet(command: string, ...options: string[]): Promise<void> {
    await promisify(execFile)(BINARY, ["localnet", command, "--dir", this.directory, ...options]);
  }

  /** Starts a gateway that holds all apps. Port 0 picks a free port. */
  async startGateway(port = 0, ...extraOptions: string[]): Promise<GatewayProcess> {
    const options = [
      `--network=${this.networkPath}`,
      `--apps-dir=${join(this.directory, "apps")}`,
      `--listen=127.0.0.1:${port}`,
      ...extraOptions,
    ];
    const child = spawn(BINARY, ["gateway", "--json", ...options], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    const exit = once(child, "exit");
    const stop = async (signal?: NodeJS.Signals) => {
      child.kill(signal);
      await exit;
    };
    for await (const line of createInterface(child.stdout)) {
      const { url } = JSON.parse(line) as { url: string };
      const health = (await (await fetch(`${url}/health`)).json()) as { app_ids: string[] };
      const gateway = { url, appIds: health.app_ids, stop };
      this.#gateways.push(gateway);
      return gateway;
    }
    throw new Error("the gateway exited before it listened");
  }

  /** Stops all processes and deletes the directory. */
  async stop(): Promise<void> {
    await Promise.all(this.#gateways.map((gateway) => gateway.stop("SIGKILL")));
    await this.runLocalnet("down");
    await rm(this.directory, { recursive: true });
  }
}
