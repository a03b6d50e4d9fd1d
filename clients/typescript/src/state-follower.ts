/** Follows `GET /v1/events`, and checks that each app's states arrive once and without a gap. */

import {
  checkArray,
  checkObject,
  checkOptions,
  checkStateCertificate,
  parseSequence,
} from "./arguments.js";
import { requireState, type StateCertificate } from "./certificate.js";
import { GatewayError, VerificationError } from "./errors.js";
import { EventParser, type ServerEvent } from "./event-parser.js";
import { normalizeHash } from "./hex.js";
import { requireValid, type ResponseVerifier } from "./response-verifier.js";
import type { FollowOptions } from "./retry.js";
import { extractCertificate, parseJsonObject, type Transport } from "./transport.js";

/** Bounds the memory that unverified `expired` events take. Beyond it, `onExpired` may repeat. */
const MAX_EXPIRED_APP_COUNT = 100_000;

/** An app id starts after the app's present head, and a certificate after that state. */
export type AppStart = string | StateCertificate | { appId: string; fromSequence: number | bigint };

/** The gateway's word: it has no certificate. */
export interface ExpiredRange {
  appId: string;
  firstSequence: bigint;
  lastSequence: bigint;
}

export interface FollowStatesOptions extends FollowOptions {
  /** At most 100. By default all apps of the network. */
  apps?: readonly AppStart[];
  /** Without `apps`: start at this Unix time, and not now. */
  sinceMs?: number;
  /** Called in place of states past their retention. Without it they fail with `expired`. */
  onExpired?: (range: ExpiredRange) => void;
}

interface Position {
  nextSequence: bigint;
  /** Of the state before `nextSequence`, if the follower has seen it. */
  headerHash?: string;
}

export class StateFollower {
  readonly #path: string;
  /** Undefined for a chosen app without a start and without a state so far. */
  readonly #positions = new Map<string, Position | undefined>();
  /** The sequence after the last reported expiry of each app without a position. */
  readonly #expiredEnds = new Map<string, bigint>();
  #lastEventId: string | undefined;

  constructor(
    readonly transport: Transport,
    readonly verifier: ResponseVerifier,
    readonly options: FollowStatesOptions,
  ) {
    checkOptions(options, { sinceMs: "number", onExpired: "function" });
    if (options.apps !== undefined) checkArray("apps", options.apps);
    if (!Number.isFinite(options.sinceMs ?? 0)) {
      throw new RangeError(`sinceMs must be finite, found ${String(options.sinceMs)}`);
    }
    if (options.apps?.length === 0) throw new RangeError("apps is empty; omit it for all apps");
    const query = new URLSearchParams();
    for (const start of options.apps ?? []) {
      const [appId, position] = parseStart(start);
      this.#positions.set(appId, position);
      query.append("app_id", position ? `${appId}:${position.nextSequence}` : appId);
    }
    if (options.sinceMs !== undefined) query.set("since", String(Math.floor(options.sinceMs)));
    this.#path = `/v1/events?${query.toString()}`;
  }

  /** Yields the states of one connection. The next call resumes after them. */
  async *readStates(): AsyncGenerator<StateCertificate> {
    const response = await this.transport.openResponse(this.#path, {
      headers: this.#lastEventId === undefined ? {} : { "last-event-id": this.#lastEventId },
      isStream: true,
      signal: this.options.signal,
    });
    const parser = new EventParser();
    try {
      for (let chunk; (chunk = await response.readChunk());) {
        const events = parser.parseChunk(chunk);
        const files = events.filter(isState).map(({ data }) => extractCertificate(data));
        let results;
        for (const event of events) {
          if (isState(event)) {
            // Not before the loop: a failure must keep an earlier id, which may be the stream's start.
            results ??= (await this.#verifyStates(files))?.values();
            if (!results) return;
            const certificate = requireState(requireValid(results.next().value));
            if (this.#acceptState(certificate)) yield certificate;
          } else if (event.name === "expired") {
            this.#skipRange(parseExpiredRange(event.data));
          }
          this.#lastEventId = event.id ?? this.#lastEventId;
        }
      }
    } finally {
      response.close();
    }
  }

  /** Undefined if an old state has expired before its confirmation, which the next connection reports. */
  async #verifyStates(files: string[]) {
    try {
      return await this.verifier.verifyBatch(files, this.options.signal);
    } catch (error) {
      if (error instanceof GatewayError && error.reason === "expired") return undefined;
      throw error;
    }
  }

  /** Returns false for a state that a resumed stream repeats. */
  #acceptState({ subject, subjectHash }: StateCertificate): boolean {
    const { appId, sequence, previousHeaderHash } = subject;
    if (this.options.apps && !this.#positions.has(appId)) {
      throw new VerificationError("wrong_subject", `the stream has a state of app ${appId}`);
    }
    const { nextSequence = sequence, headerHash = previousHeaderHash } =
      this.#positions.get(appId) ?? {};
    if (sequence < nextSequence) return false;
    if (sequence > nextSequence || previousHeaderHash !== headerHash) {
      const message = `state ${sequence} of app ${appId} does not continue the stream at sequence ${nextSequence}`;
      throw new VerificationError("broken_link", message);
    }
    this.#positions.set(appId, { nextSequence: sequence + 1n, headerHash: subjectHash });
    return true;
  }

  #skipRange({ appId, lastSequence, ...range }: ExpiredRange): void {
    const firstSequence =
      this.#positions.get(appId)?.nextSequence ??
      this.#expiredEnds.get(appId) ??
      range.firstSequence;
    if (lastSequence < firstSequence) return;
    if (!this.options.onExpired) {
      const message = `states ${firstSequence} to ${lastSequence} of app ${appId} have expired`;
      throw new GatewayError(410, "expired", message);
    }
    this.options.onExpired({ appId, firstSequence, lastSequence });
    if (this.#positions.has(appId)) {
      this.#positions.set(appId, { nextSequence: lastSequence + 1n });
    } else if (this.#expiredEnds.has(appId) || this.#expiredEnds.size < MAX_EXPIRED_APP_COUNT) {
      this.#expiredEnds.set(appId, lastSequence + 1n);
    }
  }
}

function isState({ name, data }: ServerEvent): boolean {
  return name === undefined && data !== "";
}

function parseStart(start: AppStart): [string, Position | undefined] {
  if (typeof start === "string") return [normalizeHash("an entry of apps", start), undefined];
  checkObject("an entry of apps that is not a string", start);
  if ("fromSequence" in start) {
    return [
      normalizeHash("appId", start.appId),
      { nextSequence: parseSequence("fromSequence", start.fromSequence) },
    ];
  }
  checkStateCertificate("an entry of apps", start);
  const { appId, sequence } = start.subject;
  return [appId, { nextSequence: sequence + 1n, headerHash: start.subjectHash }];
}

function parseExpiredRange(data: string): ExpiredRange {
  const { app_id: appId, first_sequence: first, last_sequence: last } = parseJsonObject(data);
  if (typeof appId !== "string" || !Number.isSafeInteger(first) || !Number.isSafeInteger(last)) {
    throw new VerificationError("malformed", "an expired event lacks its app id or its range");
  }
  return {
    appId: normalizeHash("appId", appId),
    firstSequence: BigInt(first as number),
    lastSequence: BigInt(last as number),
  };
}
