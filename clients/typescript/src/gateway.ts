/** The HTTP client. It trusts no certificate, and no field of one, that it has not verified. */

import {
  checkCertificate,
  checkInteger,
  checkObject,
  checkOptions,
  checkPredecessor,
  parseBytes,
  parseSequence,
  type Bytes,
} from "./arguments.js";
import { readFrameBatch } from "./block-frames.js";
import {
  computeBlobId,
  getNextSequence,
  isOldCertificate,
  verifyBlob,
  verifyStateLink,
  type Certificate,
  type StateCertificate,
  type Subject,
} from "./certificate.js";
import { GatewayError, VerificationError } from "./errors.js";
import { bytesToHex, normalizeHash } from "./hex.js";
import type { Network } from "./network.js";
import { PostedRoots } from "./posted-roots.js";
import type { ProvenRange } from "./range-proof.js";
import {
  ResponseVerifier,
  checkField,
  checkState,
  requireValid,
  type VerifierOptions,
} from "./response-verifier.js";
import { followWithRetries, type FollowOptions } from "./retry.js";
import { StateFollower, type FollowStatesOptions } from "./state-follower.js";
import {
  Transport,
  extractCertificate,
  parseJsonObject,
  type RequestOptions,
  type TransportOptions,
} from "./transport.js";

/** Below the 60 s after which nginx gives up by default. */
const FOLLOW_WAIT_MS = 30_000;

export type GatewayOptions = TransportOptions & VerifierOptions;

export interface WriteOptions {
  /**
   * Add the state only after one with this root, or at sequence 0. Otherwise the call fails with
   * `wrong_predecessor`. For 64 sequences after `synchronizeApp`, the default is the root of this
   * client's post of the previous sequence, or of the head that `synchronizeApp` found.
   */
  previousStateRoot?: string | undefined;
}

export interface ReadOptions {
  /** How long the gateway waits for the state to exist: at most 60,000. */
  waitMs?: number;
  signal?: AbortSignal | undefined;
}

export interface Block {
  certificate: StateCertificate;
  /** Verified against the certificate's blob id. */
  bytes: Uint8Array;
}

/** Only `head` is verified by this package. The other fields are the gateway's word. */
export interface App {
  appId: string;
  /** Undefined, like `quota`, if the validators lack the app's grant. */
  label: string | undefined;
  quota: { bytesPerSecond: number; requestsPerSecond: number } | undefined;
  /** Whether the admin has revoked the app. Its writes then fail with the reason `revoked`. */
  isRevoked: boolean;
  head: StateCertificate | undefined;
  /** Whether a later state may be certified; `getHead` waits for it. */
  hasPendingState: boolean;
  /** Distinct certified blobs that have not expired, with or without a state. */
  certifiedBlobCount: number;
  certifiedBytes: number;
}

export class GatewayClient {
  readonly #transport: Transport;
  readonly #verifier: ResponseVerifier;
  readonly #postedRoots = new PostedRoots();

  constructor(options: GatewayOptions) {
    this.#transport = new Transport(options);
    this.#verifier = new ResponseVerifier(this.#transport, options);
  }

  /** The network in the latest epoch that this client knows. */
  get network(): Network {
    return this.#verifier.network;
  }

  /** Verifies the amendments that the gateway has. A certificate of a later epoch causes this too. */
  updateNetwork(): Promise<Network> {
    return this.#verifier.updateNetwork();
  }

  async postBlob(appId: string, bytes: Bytes): Promise<Certificate> {
    const { body, blobId } = await this.#uploadBlob(`${buildAppPath(appId)}/blobs`, appId, bytes);
    const certificate = await this.#verifier.verifyCertificate(extractCertificate(body));
    if (certificate.subject.kind === "invalid_encoding") {
      throw new VerificationError("wrong_subject", "expected a blob, found invalid_encoding");
    }
    checkField("app id", certificate.subject.appId, normalizeHash("appId", appId));
    checkField("blob id", certificate.subject.blobId, blobId);
    return certificate;
  }

  /** Posts a block with its state root. Other content at `sequence` fails with `conflict`. */
  async postBlock(
    appId: string,
    sequence: number | bigint,
    bytes: Bytes,
    stateRoot: string,
    options: WriteOptions = {},
  ): Promise<StateCertificate> {
    const root = normalizeHash("stateRoot", stateRoot);
    const path = `${buildAppPath(appId)}/blocks/${parseSequence("sequence", sequence)}?state_root=${root}`;
    const { body, blobId } = await this.#sendState(appId, sequence, root, options, (precondition) =>
      this.#uploadBlob(precondition ? `${path}&${precondition}` : path, appId, bytes),
    );
    const certificate = await this.#verifyState(extractCertificate(body), appId, sequence);
    checkField("state root", certificate.subject.stateRoot, root);
    checkField("blob id", certificate.subject.blobId, blobId);
    return certificate;
  }

  /** Posts a state for a blob that `postBlob` has certified. */
  async postState(
    blob: Certificate,
    sequence: number | bigint,
    stateRoot: string,
    options: WriteOptions = {},
  ): Promise<StateCertificate> {
    checkCertificate("blob", blob);
    const { appId, blobId } = blob.subject;
    const root = normalizeHash("stateRoot", stateRoot);
    const json = JSON.stringify({
      blob_certificate: bytesToHex(parseBytes("blob.bytes", blob.bytes)),
      state_root: root,
    });
    const path = `${buildAppPath(appId)}/states/${parseSequence("sequence", sequence)}`;
    const { body } = await this.#sendState(appId, sequence, root, options, (precondition) =>
      this.#sendRequest(precondition ? `${path}?${precondition}` : path, { content: json }),
    );
    const certificate = await this.#verifyState(extractCertificate(body), appId, sequence);
    checkField("state root", certificate.subject.stateRoot, root);
    checkField("blob id", certificate.subject.blobId, blobId);
    return certificate;
  }

  /**
   * Finishes or drops the app's pending writes, and returns its next sequence. Call it after the app
   * has restarted: it preempts the earlier block and state writes that have reached any gateway.
   */
  async synchronizeApp(appId: string): Promise<bigint> {
    const { body } = await this.#sendRequest(`${buildAppPath(appId)}/synchronize`, {
      method: "POST",
    });
    const { next_sequence: nextSequence, previous_state_root: headRoot } = parseJsonObject(body);
    if (typeof nextSequence !== "number" || !Number.isSafeInteger(nextSequence)) {
      throw new VerificationError("malformed", "the response has no next sequence");
    }
    if (
      headRoot !== undefined &&
      !(typeof headRoot === "string" && /^[0-9a-f]{64}$/.test(headRoot))
    ) {
      throw new VerificationError("malformed", "the response's previous_state_root is no hash");
    }
    const sequence = BigInt(nextSequence);
    this.#postedRoots.recordSynchronization(normalizeHash("appId", appId), sequence, headRoot);
    return sequence;
  }

  /**
   * Verifies the bytes if `blob` has the app id, like a certificate's subject. A blob id alone is not
   * enough to encode them, so they are then the gateway's word.
   */
  async getBlob(blob: string | Pick<Subject, "appId" | "blobId">): Promise<Uint8Array> {
    if (typeof blob !== "string") checkObject("a blob that is not an id", blob);
    const blobId = normalizeHash("blobId", typeof blob === "string" ? blob : blob.blobId);
    const { body } = await this.#sendRead(`/v1/blobs/${blobId}`, this.#getBlobLimit());
    if (typeof blob !== "string") verifyBlob(this.network, blob, body);
    return body;
  }

  async getBlock(
    appId: string,
    sequence: number | bigint,
    options: ReadOptions = {},
  ): Promise<Block> {
    const { headers, body } = await this.#sendRead(
      `${buildAppPath(appId)}/blocks/${parseSequence("sequence", sequence)}`,
      {
        ...parseReadOptions(options),
        ...this.#getBlobLimit(),
      },
    );
    const certificate = await this.#verifyState(
      headers.get("certda-certificate") ?? "",
      appId,
      sequence,
      options.signal,
    );
    verifyBlob(this.network, certificate.subject, body);
    return { certificate, bytes: body };
  }

  async getState(
    appId: string,
    sequence: number | bigint,
    options: ReadOptions = {},
  ): Promise<StateCertificate> {
    const { body } = await this.#sendRead(
      `${buildAppPath(appId)}/states/${parseSequence("sequence", sequence)}`,
      parseReadOptions(options),
    );
    return this.#verifyState(extractCertificate(body), appId, sequence, options.signal);
  }

  /**
   * Retrieves `length` bytes at `offset` of a block, and verifies them against its certificate.
   * This also succeeds for an invalid encoding, if the gateway is dishonest.
   */
  async getRangeProof(
    appId: string,
    sequence: number | bigint,
    offset: number,
    length: number,
  ): Promise<ProvenRange> {
    checkInteger("offset", offset);
    checkInteger("length", length);
    const query = new URLSearchParams({ offset: String(offset), length: String(length) });
    const path = `${buildAppPath(appId)}/blocks/${parseSequence("sequence", sequence)}/range-proof?${query.toString()}`;
    const range = await this.#verifier.verifyRangeProof((await this.#sendRequest(path)).body);
    checkState(range.certificate, appId, sequence);
    if (range.offset !== offset || range.bytes.length !== length) {
      const message = `the proof has ${range.bytes.length} bytes at ${range.offset}, expected ${length} at ${offset}`;
      throw new VerificationError("invalid_range", message);
    }
    return range;
  }

  /** The app's latest state, or undefined if it has none. */
  async getHead(appId: string): Promise<StateCertificate | undefined> {
    const response = await this.#sendRequest(`${buildAppPath(appId)}/head`).catch(ignoreNotFound);
    return response && this.#verifyState(extractCertificate(response.body), appId);
  }

  /** Yields every app in ascending order of id, with one request for each `pageSize` apps. */
  async *listApps(pageSize = 100): AsyncGenerator<App> {
    checkInteger("pageSize", pageSize, 1);
    const query = new URLSearchParams({ limit: String(pageSize) });
    for (;;) {
      const { body } = await this.#sendRequest(`/v1/apps?${query.toString()}`);
      const page: JsonPage = parseJsonObject(body);
      if (!Array.isArray(page.apps)) {
        throw new VerificationError("malformed", "the response has no list of apps");
      }
      const files = page.apps.flatMap(({ head }) => (head ? [head.certificate] : []));
      if (!files.every((file: unknown) => typeof file === "string")) {
        throw new VerificationError("malformed", "a head of the response has no certificate");
      }
      const heads = (await this.#verifier.verifyBatch(files)).values();
      for (const { app_id: appId, quota, head, ...app } of page.apps) {
        yield {
          appId,
          label: app.label ?? undefined,
          quota: quota
            ? {
                bytesPerSecond: quota.bytes_per_second,
                requestsPerSecond: quota.requests_per_second,
              }
            : undefined,
          isRevoked: app.is_revoked,
          head: head ? checkState(requireValid(heads.next().value), appId) : undefined,
          hasPendingState: app.has_pending_state,
          certifiedBlobCount: app.certified_blob_count,
          certifiedBytes: app.certified_bytes,
        };
      }
      if (!page.next_after) return;
      query.set("after", page.next_after);
    }
  }

  /** Yields the blocks that follow `after`, or all, up to the present head. Verifies each link. */
  async *replayBlocks(appId: string, after?: StateCertificate): AsyncGenerator<Block> {
    checkStart(appId, after);
    const head = await this.getHead(appId);
    if (after) {
      if (getNextSequence(head) < getNextSequence(after)) {
        const message = `the gateway has ${getNextSequence(head)} states, and the replay resumes after sequence ${after.subject.sequence}`;
        throw new VerificationError("broken_link", message);
      }
      if (head) checkHead({ certificate: after }, head);
    }
    if (!head) return;
    const lastSequence = head.subject.sequence;
    let previous = after;
    while (getNextSequence(previous) <= lastSequence) {
      const firstSequence = getNextSequence(previous);
      for await (const block of this.#streamBlocks(appId, previous, { lastSequence })) {
        yield checkHead(block, head);
        previous = block.certificate;
      }
      if (getNextSequence(previous) > firstSequence) continue;
      // The stream has stopped at this block, so its own route gives the error.
      const block = await this.getBlock(appId, firstSequence);
      verifyStateLink(previous, block.certificate);
      yield checkHead(block, head);
      previous = block.certificate;
    }
  }

  /** Like `replayBlocks`, and then waits for new blocks. It reconnects after retryable errors. */
  followBlocks(
    appId: string,
    after?: StateCertificate,
    options: FollowOptions = {},
  ): AsyncGenerator<Block, never> {
    checkStart(appId, after);
    const position = { previous: after };
    return followWithRetries(() => this.#awaitBlocks(appId, position, options.signal), options);
  }

  /** Yields the new states of several apps, or of all, from one connection. It reconnects like `followBlocks`. */
  followStates(options: FollowStatesOptions = {}): AsyncGenerator<StateCertificate, never> {
    const follower = new StateFollower(this.#transport, this.#verifier, options);
    return followWithRetries(() => follower.readStates(), options);
  }

  /** Alternates between waiting for one block and streaming the rest. Returns if a wait expires. */
  async *#awaitBlocks(
    appId: string,
    position: { previous: StateCertificate | undefined },
    signal: AbortSignal | undefined,
  ): AsyncGenerator<Block> {
    for (;;) {
      const sequence = getNextSequence(position.previous);
      const first = await this.getBlock(appId, sequence, { waitMs: FOLLOW_WAIT_MS, signal }).catch(
        ignoreNotFound,
      );
      if (!first) return;
      verifyStateLink(position.previous, first.certificate);
      position.previous = first.certificate;
      yield first;
      for await (const block of this.#streamBlocks(appId, position.previous, { signal })) {
        position.previous = block.certificate;
        yield block;
      }
    }
  }

  /** Yields the blocks of one response, which may end early. `lastSequence` defaults to the head's. */
  async *#streamBlocks(
    appId: string,
    previous: StateCertificate | undefined,
    { lastSequence, signal }: { lastSequence?: bigint; signal?: AbortSignal | undefined },
  ): AsyncGenerator<Block> {
    const query = new URLSearchParams({ from: String(getNextSequence(previous)) });
    if (lastSequence !== undefined) query.set("to", String(lastSequence));
    const path = `${buildAppPath(appId)}/blocks?${query.toString()}`;
    const response = await this.#transport.openResponse(path, { isStream: true, signal });
    try {
      for (let hasMore = true; hasMore;) {
        const { network } = this;
        const isOld = previous !== undefined && isOldCertificate(network, previous);
        const batch = await readFrameBatch(response, network.maxStoredBlobBytes, isOld);
        const results = await this.#verifier.verifyBatch(
          batch.frames.map((frame) => frame.certificate),
          signal,
        );
        for (const [index, { bytes }] of batch.frames.entries()) {
          const certificate = checkState(requireValid(results[index]), appId);
          verifyStateLink(previous, certificate);
          verifyBlob(this.network, certificate.subject, bytes);
          previous = certificate;
          yield { certificate, bytes };
          if (certificate.subject.sequence === lastSequence) return;
        }
        hasMore = batch.hasMore;
      }
    } finally {
      response.close();
    }
  }

  /** `send` gets the query parameter of the precondition, or an empty string. */
  async #sendState<T>(
    appId: string,
    sequence: number | bigint,
    stateRoot: string,
    options: WriteOptions,
    send: (precondition: string) => Promise<T>,
  ): Promise<T> {
    checkObject("options", options);
    const key = [normalizeHash("appId", appId), parseSequence("sequence", sequence)] as const;
    const previousRoot =
      options.previousStateRoot === undefined
        ? this.#postedRoots.findPreviousRoot(...key)
        : normalizeHash("previousStateRoot", options.previousStateRoot);
    const removeRoot = this.#postedRoots.recordPost(...key, stateRoot);
    try {
      return await send(previousRoot === undefined ? "" : `previous_state_root=${previousRoot}`);
    } catch (error) {
      // The caller continues from the other block, whose root it must pass.
      if (error instanceof GatewayError && error.reason === "conflict") removeRoot();
      throw error;
    }
  }

  /** Encodes after the response, so that a refusal costs no time, and from a copy that cannot change. */
  async #uploadBlob(path: string, appId: string, bytes: Bytes) {
    const content = parseBytes("bytes", bytes).slice();
    const { body } = await this.#sendRequest(path, { content });
    return { body, blobId: computeBlobId(this.network, appId, content) };
  }

  async #verifyState(
    file: string,
    appId: string,
    sequence?: number | bigint,
    signal?: AbortSignal,
  ) {
    return checkState(await this.#verifier.verifyCertificate(file, signal), appId, sequence);
  }

  #getBlobLimit(): RequestOptions {
    return { maxBodyBytes: this.network.maxStoredBlobBytes };
  }

  #sendRead(path: string, { waitMs = 0, ...options }: RequestOptions) {
    const wholeWaitMs = Math.ceil(waitMs);
    const query = wholeWaitMs > 0 ? `?wait=${wholeWaitMs}ms` : "";
    return this.#sendRequest(path + query, { ...options, waitMs: Math.max(wholeWaitMs, 0) });
  }

  #sendRequest(path: string, options?: RequestOptions) {
    return this.#transport.sendRequest(path, options);
  }
}

/** With the links, this makes `head` confirm every earlier block, whatever its epoch. */
function checkHead<T extends Pick<Block, "certificate">>(block: T, head: StateCertificate): T {
  const { subject, subjectHash } = block.certificate;
  if (subject.sequence === head.subject.sequence && subjectHash !== head.subjectHash) {
    const message = `state ${subject.sequence} is ${subjectHash}, and the head is ${head.subjectHash}`;
    throw new VerificationError("broken_link", message);
  }
  return block;
}

function checkStart(appId: string, after: StateCertificate | undefined): void {
  checkPredecessor("after", after);
  if (after) checkState(after, appId);
}

function parseReadOptions(options: ReadOptions): ReadOptions {
  checkOptions(options, { waitMs: "number", signal: "AbortSignal" });
  const { waitMs = 0, signal } = options;
  if (!Number.isFinite(waitMs)) throw new RangeError(`waitMs must be finite, found ${waitMs}`);
  return { waitMs, signal };
}

function ignoreNotFound(error: unknown): undefined {
  if (!(error instanceof GatewayError && error.reason === "not_found")) throw error;
  return undefined;
}

function buildAppPath(appId: string): string {
  return `/v1/apps/${normalizeHash("appId", appId)}`;
}

interface JsonApp {
  app_id: string;
  label: string | null;
  quota: { bytes_per_second: number; requests_per_second: number } | null;
  is_revoked: boolean;
  head: { certificate: string } | null;
  has_pending_state: boolean;
  certified_blob_count: number;
  certified_bytes: number;
}

interface JsonPage {
  apps?: JsonApp[];
  next_after?: string | null;
}
