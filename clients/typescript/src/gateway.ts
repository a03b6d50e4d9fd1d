/** The HTTP client. It trusts no certificate, and no field of one, that it has not verified. */

import { bytesToHex } from "@noble/hashes/utils.js";
import {
  getNextSequence,
  verifyCertificate,
  verifyStateCertificate,
  verifyStateLink,
  type Certificate,
  type StateCertificate,
} from "./certificate.js";
import { VerificationError, normalizeHash } from "./encoding.js";
import type { Network } from "./network.js";
import { verifyRangeProof, type ProvenRange } from "./range-proof.js";

const DEFAULT_TIMEOUT_MS = 120_000;
const RETRYABLE_STATUSES = [408, 429, 502, 503, 504];

/** A refusal by the gateway, or a failure to reach it. */
export class GatewayError extends Error {
  override readonly name = "GatewayError";

  constructor(
    /** The HTTP status; undefined if no complete response arrived. */
    readonly status: number | undefined,
    /** The gateway's reason code, such as `preempted`, or `unreachable` or `unexpected_response`. */
    readonly reason: string,
    message: string,
    options?: ErrorOptions,
  ) {
    super(`${reason}: ${message}`, options);
  }

  /** Whether the same call may succeed later. Repeating a write is always safe. */
  get isRetryable(): boolean {
    return this.status === undefined || RETRYABLE_STATUSES.includes(this.status);
  }
}

export interface GatewayOptions {
  url: string;
  network: Network;
  /** The app's or the gateway's token, if the gateway needs one for writes. */
  token?: string;
  /** Bounds each call, apart from its `waitMs`; two minutes by default. */
  timeoutMs?: number;
}

export interface WriteOptions {
  /**
   * Add the state only after one with this root, or at sequence 0. Otherwise the call fails with
   * `wrong_predecessor`.
   */
  previousStateRoot?: string | undefined;
}

export interface ReadOptions {
  /** How long the gateway waits for the state to exist: at most 60,000. */
  waitMs?: number;
}

export interface Block {
  certificate: StateCertificate;
  /** Checked against the blob id by the gateway, not by this package. */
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
  readonly #options: GatewayOptions;

  constructor(options: GatewayOptions) {
    this.#options = options;
  }

  async postBlob(appId: string, bytes: Uint8Array): Promise<Certificate> {
    const { body } = await this.#sendRequest(`${buildAppPath(appId)}/blobs`, { content: bytes });
    const certificate = verifyCertificate(this.#options.network, extractCertificate(body));
    checkField("app id", certificate.subject.appId, normalizeHash(appId));
    return certificate;
  }

  /** Posts a block with its state root. Other content at `sequence` fails with `conflict`. */
  async postBlock(
    appId: string,
    sequence: number | bigint,
    bytes: Uint8Array,
    stateRoot: string,
    options: WriteOptions = {},
  ): Promise<StateCertificate> {
    const root = normalizeHash(stateRoot);
    const path = `${buildAppPath(appId)}/blocks/${sequence}?state_root=${root}${formatPrecondition("&", options)}`;
    const { body } = await this.#sendRequest(path, { content: bytes });
    const certificate = this.#verifyState(extractCertificate(body), appId, sequence);
    checkField("state root", certificate.subject.stateRoot, root);
    return certificate;
  }

  /** Posts a state for a blob that `postBlob` has certified. */
  async postState(
    blob: Certificate,
    sequence: number | bigint,
    stateRoot: string,
    options: WriteOptions = {},
  ): Promise<StateCertificate> {
    const { appId, blobId } = blob.subject;
    const root = normalizeHash(stateRoot);
    const json = JSON.stringify({ blob_certificate: bytesToHex(blob.bytes), state_root: root });
    const path = `${buildAppPath(appId)}/states/${sequence}${formatPrecondition("?", options)}`;
    const { body } = await this.#sendRequest(path, { content: json });
    const certificate = this.#verifyState(extractCertificate(body), appId, sequence);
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
    const nextSequence = parseJsonBody(body)?.next_sequence;
    if (typeof nextSequence !== "number" || !Number.isSafeInteger(nextSequence)) {
      throw new VerificationError("malformed", "the response has no next sequence");
    }
    return BigInt(nextSequence);
  }

  async getBlob(blobId: string): Promise<Uint8Array> {
    return (await this.#sendRequest(`/v1/blobs/${normalizeHash(blobId)}`)).body;
  }

  async getBlock(
    appId: string,
    sequence: number | bigint,
    options: ReadOptions = {},
  ): Promise<Block> {
    const { headers, body } = await this.#sendRead(
      `${buildAppPath(appId)}/blocks/${sequence}`,
      options,
    );
    const certificate = this.#verifyState(headers.get("certda-certificate") ?? "", appId, sequence);
    return { certificate, bytes: body };
  }

  async getState(
    appId: string,
    sequence: number | bigint,
    options: ReadOptions = {},
  ): Promise<StateCertificate> {
    const { body } = await this.#sendRead(`${buildAppPath(appId)}/states/${sequence}`, options);
    return this.#verifyState(extractCertificate(body), appId, sequence);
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
    const query = new URLSearchParams({ offset: String(offset), length: String(length) });
    const path = `${buildAppPath(appId)}/blocks/${sequence}/range-proof?${query.toString()}`;
    const range = verifyRangeProof(this.#options.network, (await this.#sendRequest(path)).body);
    const { subject } = range.certificate;
    if (subject.kind !== "state") {
      throw new VerificationError("wrong_subject", `expected a state, found ${subject.kind}`);
    }
    checkField("app id", subject.appId, normalizeHash(appId));
    checkField("sequence", subject.sequence, BigInt(sequence));
    if (range.offset !== offset || range.bytes.length !== length) {
      const message = `the proof has ${range.bytes.length} bytes at ${range.offset}, expected ${length} at ${offset}`;
      throw new VerificationError("invalid_range", message);
    }
    return range;
  }

  /** The app's latest state, or undefined if it has none. */
  async getHead(appId: string): Promise<StateCertificate | undefined> {
    try {
      const { body } = await this.#sendRequest(`${buildAppPath(appId)}/head`);
      return this.#verifyState(extractCertificate(body), appId);
    } catch (error) {
      if (error instanceof GatewayError && error.reason === "not_found") return undefined;
      throw error;
    }
  }

  /** Yields every app in ascending order of id, with one request for each `pageSize` apps. */
  async *listApps(pageSize = 100): AsyncGenerator<App> {
    const query = new URLSearchParams({ limit: String(pageSize) });
    for (;;) {
      const page = parseJsonBody((await this.#sendRequest(`/v1/apps?${query.toString()}`)).body);
      if (!Array.isArray(page?.apps)) {
        throw new VerificationError("malformed", "the response has no list of apps");
      }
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
          head: head ? this.#verifyState(head.certificate, appId) : undefined,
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
    const lastSequence = (await this.getHead(appId))?.subject.sequence ?? -1n;
    let previous = after;
    while (getNextSequence(previous) <= lastSequence) {
      const block = await this.getBlock(appId, getNextSequence(previous));
      verifyStateLink(previous, block.certificate);
      previous = block.certificate;
      yield block;
    }
  }

  #verifyState(file: string, appId: string, sequence?: number | bigint): StateCertificate {
    const certificate = verifyStateCertificate(this.#options.network, file);
    checkField("app id", certificate.subject.appId, normalizeHash(appId));
    if (sequence !== undefined) {
      checkField("sequence", certificate.subject.sequence, BigInt(sequence));
    }
    return certificate;
  }

  #sendRead(path: string, { waitMs = 0 }: ReadOptions) {
    const wholeWaitMs = Math.ceil(waitMs);
    const query = wholeWaitMs > 0 ? `?wait=${wholeWaitMs}ms` : "";
    return this.#sendRequest(path + query, { waitMs: Math.max(wholeWaitMs, 0) });
  }

  async #sendRequest(path: string, options: RequestOptions = {}) {
    const { url, token, timeoutMs = DEFAULT_TIMEOUT_MS } = this.#options;
    const { content, method = content === undefined ? "GET" : "PUT", waitMs = 0 } = options;
    const isWrite = method !== "GET";
    const request = new Request(url.replace(/\/$/, "") + path, {
      method,
      headers: isWrite && token ? { authorization: `Bearer ${token}` } : {},
      body: content as BodyInit | undefined,
    });
    let response: Response, body: Uint8Array;
    try {
      response = await fetch(request, { signal: AbortSignal.timeout(timeoutMs + waitMs) });
      body = new Uint8Array(await response.arrayBuffer());
    } catch (cause) {
      throw new GatewayError(undefined, "unreachable", `no response from ${url}`, { cause });
    }
    if (response.status === 200) return { headers: response.headers, body };
    const { reason = "unexpected_response", message = `status ${response.status}` } =
      parseJsonBody(body)?.error ?? {};
    throw new GatewayError(response.status, reason, message);
  }
}

function formatPrecondition(separator: string, { previousStateRoot }: WriteOptions): string {
  if (previousStateRoot === undefined) return "";
  return `${separator}previous_state_root=${normalizeHash(previousStateRoot)}`;
}

function buildAppPath(appId: string): string {
  return `/v1/apps/${normalizeHash(appId)}`;
}

interface RequestOptions {
  content?: Uint8Array | string;
  /** By default GET, or PUT if there is `content`. */
  method?: "GET" | "PUT" | "POST";
  waitMs?: number;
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

interface JsonBody {
  apps?: JsonApp[];
  next_after?: string | null;
  next_sequence?: unknown;
  certificate?: unknown;
  error?: { reason?: string; message?: string };
}

/** Null for a body that is not JSON, such as a proxy's error page. */
function parseJsonBody(body: Uint8Array): JsonBody | null {
  try {
    return JSON.parse(new TextDecoder().decode(body)) as JsonBody | null;
  } catch {
    return null;
  }
}

function extractCertificate(body: Uint8Array): string {
  const certificate = parseJsonBody(body)?.certificate;
  if (typeof certificate !== "string")
    throw new VerificationError("malformed", "the response has no certificate");
  return certificate;
}

function checkField<T extends string | bigint>(name: string, actual: T, expected: T): void {
  if (actual !== expected) {
    throw new VerificationError(
      "wrong_subject",
      `the certificate has ${name} ${actual}, expected ${expected}`,
    );
  }
}
