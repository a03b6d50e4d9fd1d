/** Verifies a gateway's certificates, and follows the amendments that they need. */

import { checkOptions } from "./arguments.js";
import {
  isOldCertificate,
  requireState,
  verifyCertificates,
  type Certificate,
  type StateCertificate,
} from "./certificate.js";
import { VerificationError } from "./errors.js";
import { normalizeHash } from "./hex.js";
import { applyAmendments, checkNetwork, type Network } from "./network.js";
import { OldStateChecker, createOldEpochError } from "./old-states.js";
import { verifyRangeProof, type ProvenRange } from "./range-proof.js";
import { waitUnlessAborted } from "./retry.js";
import { parseJsonObject, type Transport } from "./transport.js";

export interface VerifierOptions {
  /** Of any epoch. The client verifies the later amendments when it needs them. */
  network: Network;
  /** Called before the client uses a later epoch. Store `network.toml` for the next start. */
  onAmendment?: (network: Network) => void | Promise<void>;
  /**
   * Fail with `old_epoch` for a certificate of an epoch before the previous one. Otherwise the client
   * accepts its header if f + 1 current validators sign that they store it, or a descendant.
   */
  rejectOldCertificates?: boolean;
}

export class ResponseVerifier {
  readonly #transport: Transport;
  readonly #options: VerifierOptions;
  readonly #oldStates: OldStateChecker;
  #network: Network;
  /** The last update. They run in turn, so `#network` has one writer and never goes back. */
  #lastUpdate: Promise<unknown> = Promise.resolve();

  constructor(transport: Transport, options: VerifierOptions) {
    checkOptions(options, { onAmendment: "function", rejectOldCertificates: "boolean" });
    checkNetwork(options.network);
    this.#transport = transport;
    this.#options = options;
    this.#oldStates = new OldStateChecker(transport);
    this.#network = options.network;
  }

  get network(): Network {
    return this.#network;
  }

  /** Fetches amendments until the gateway has no more. */
  async updateNetwork(): Promise<Network> {
    while (await this.#advanceEpoch(this.#network));
    return this.#network;
  }

  /** Returns the certificate or the error of each file. `signal` ends a wait for the gateway. */
  verifyBatch(
    files: (Uint8Array | string)[],
    signal?: AbortSignal,
  ): Promise<(Certificate | VerificationError)[]> {
    return this.#acceptCertificates((network) => verifyCertificates(network, files), signal);
  }

  async verifyCertificate(file: string, signal?: AbortSignal): Promise<Certificate> {
    return requireValid((await this.verifyBatch([file], signal))[0]);
  }

  async verifyRangeProof(file: Uint8Array): Promise<ProvenRange> {
    for (;;) {
      const network = this.#network;
      try {
        const range = verifyRangeProof(network, file);
        requireValid((await this.#acceptCertificates(() => [range.certificate]))[0]);
        return range;
      } catch (error) {
        if (!isUnknownEpoch(error) || !(await this.#advanceEpoch(network))) throw error;
      }
    }
  }

  /** Repeats `verify` in each later epoch that a certificate or a confirmation needs. */
  async #acceptCertificates(
    verify: (network: Network) => (Certificate | VerificationError)[],
    signal?: AbortSignal,
  ): Promise<(Certificate | VerificationError)[]> {
    for (;;) {
      const network = this.#network;
      const verified = verify(network);
      if (verified.some(isUnknownEpoch) && (await this.#advanceEpoch(network, signal))) continue;
      if (this.#options.rejectOldCertificates) {
        return verified.map((result) =>
          result instanceof VerificationError || !isOldCertificate(network, result)
            ? result
            : createOldEpochError(network, result),
        );
      }
      const results = await this.#oldStates.checkResults(network, verified, signal);
      if (!results.some(isUnknownEpoch) || !(await this.#advanceEpoch(network, signal))) {
        return results;
      }
    }
  }

  /** Fetches one page, unless another call has. Returns whether the epoch is now after `known`'s. */
  async #advanceEpoch(known: Network, signal?: AbortSignal): Promise<boolean> {
    const update = this.#lastUpdate.then(async () => {
      if (this.#network !== known) return;
      const network = applyAmendments(known, await this.#fetchAmendments(known.epoch));
      if (network.epoch === known.epoch) return;
      await this.#options.onAmendment?.(network);
      this.#network = network;
    });
    this.#lastUpdate = update.catch(() => undefined);
    // Other calls share the update, so `signal` does not cancel its request.
    await waitUnlessAborted(update, signal);
    return this.#network !== known;
  }

  async #fetchAmendments(afterEpoch: number): Promise<string[]> {
    const { body } = await this.#transport.sendRequest(`/v1/amendments?after_epoch=${afterEpoch}`);
    const { amendments } = parseJsonObject(body);
    if (!Array.isArray(amendments) || !amendments.every((item) => typeof item === "string")) {
      throw new VerificationError("malformed", "the response has no list of amendments");
    }
    return amendments;
  }
}

function isUnknownEpoch(error: unknown): boolean {
  return error instanceof VerificationError && error.reason === "unknown_epoch";
}

/** Takes an element of the result of `verifyBatch`. */
export function requireValid(result: Certificate | VerificationError | undefined): Certificate {
  if (result === undefined) throw new Error("a batch has no result for one of its files");
  if (result instanceof VerificationError) throw result;
  return result;
}

/** Checks that `certificate` answers a request for a state of `appId`. */
export function checkState(
  certificate: Certificate,
  appId: string,
  sequence?: number | bigint,
): StateCertificate {
  const state = requireState(certificate);
  checkField("app id", state.subject.appId, normalizeHash("appId", appId));
  if (sequence !== undefined) checkField("sequence", state.subject.sequence, BigInt(sequence));
  return state;
}

export function checkField<T extends string | bigint>(name: string, actual: T, expected: T): void {
  if (actual !== expected) {
    const message = `the certificate has ${name} ${actual}, expected ${expected}`;
    throw new VerificationError("wrong_subject", message);
  }
}
