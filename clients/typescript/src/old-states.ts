/** Proves the certificates of old epochs, whose keys may have leaked, without trust in the gateway. */

import { isOldCertificate, type Certificate } from "./certificate.js";
import { encodeBytes } from "./core.js";
import { GatewayError, VerificationError } from "./errors.js";
import { hexToBytes } from "./hex.js";
import { sendNetworkRequest, type Network } from "./network.js";
import { parseJsonObject, type Transport } from "./transport.js";

/** Each request listens to the caller's signal, and Node.js warns of a leak above 10 listeners. */
const MAX_CONCURRENT_REQUEST_COUNT = 8;
const MAX_CACHED_HASH_COUNT = 10_000;

type Result = Certificate | VerificationError;

export class OldStateChecker {
  readonly #transport: Transport;
  /** The headers that the validators have confirmed, in the order of insertion. */
  readonly #confirmedHashes = new Set<string>();

  constructor(transport: Transport) {
    this.#transport = transport;
  }

  /**
   * Replaces each old certificate of `results` with an error, unless it is a state that f + 1 current
   * validators confirm, or hashes link it to such a state or to a recent one. So a run of states takes
   * at most one request.
   */
  async checkResults(network: Network, results: Result[], signal?: AbortSignal): Promise<Result[]> {
    const isOld = (result: Result): result is Certificate =>
      !(result instanceof VerificationError) && isOldCertificate(network, result);
    if (!results.some(isOld)) return results;

    /** The last certificate of the run of each header. */
    const runEnds = new Map<string, Certificate>();
    for (const result of [...results].reverse()) {
      if (result instanceof VerificationError || result.subject.kind !== "state") continue;
      const end = isOld(result) ? (runEnds.get(result.subjectHash) ?? result) : result;
      runEnds.set(result.subjectHash, end).set(result.subject.previousHeaderHash, end);
    }
    const getRunEnd = (old: Certificate) => runEnds.get(old.subjectHash) ?? old;
    const oldEnds = [...new Set(results.filter(isOld).map(getRunEnd))].filter(isOld);
    const errors = new Map<Certificate, VerificationError | undefined>();
    while (oldEnds.length > 0) {
      await Promise.all(
        oldEnds.splice(0, MAX_CONCURRENT_REQUEST_COUNT).map(async (end) => {
          errors.set(end, await this.#confirmState(network, end, signal));
        }),
      );
    }
    return results.map((result) => (isOld(result) && errors.get(getRunEnd(result))) || result);
  }

  /** Returns the error if `certificate` has no valid confirmation, and throws if the request fails. */
  async #confirmState(
    network: Network,
    certificate: Certificate,
    signal: AbortSignal | undefined,
  ): Promise<VerificationError | undefined> {
    const { subject, subjectHash } = certificate;
    // A post of a blob always collects new votes.
    if (subject.kind !== "state") return createOldEpochError(network, certificate);
    if (this.#confirmedHashes.has(subjectHash)) return undefined;
    const path = `/v1/apps/${subject.appId}/states/${subject.sequence}/confirmation?header_hash=${subjectHash}`;
    try {
      const { body } = await this.#transport.sendRequest(path, { signal });
      const { confirmation } = parseJsonObject(body);
      if (typeof confirmation !== "string") {
        throw new VerificationError("malformed", "the response has no confirmation");
      }
      const fields = [hexToBytes(subjectHash), ...encodeBytes(confirmation)];
      sendNetworkRequest(network, "verifyStateConfirmation", fields);
    } catch (error) {
      if (error instanceof VerificationError && error.reason === "unknown_epoch") return error;
      const isDenial = error instanceof GatewayError && error.reason === "not_found";
      if (!isDenial && !(error instanceof VerificationError)) throw error;
      const cause = `; the validators do not confirm state ${subject.sequence}: ${error.message}`;
      return createOldEpochError(network, certificate, cause);
    }
    this.#confirmedHashes.add(subjectHash);
    if (this.#confirmedHashes.size > MAX_CACHED_HASH_COUNT) {
      const [oldestHash = ""] = this.#confirmedHashes;
      this.#confirmedHashes.delete(oldestHash);
    }
    return undefined;
  }
}

export function createOldEpochError(
  network: Network,
  certificate: Certificate,
  suffix = "",
): VerificationError {
  const message = `the certificate is of epoch ${certificate.epoch}, and the network is in epoch ${network.epoch}`;
  return new VerificationError("old_epoch", message + suffix);
}
