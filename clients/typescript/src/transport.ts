/** HTTP requests to a gateway, with a timeout and a size limit. */

import { checkOptions, checkType } from "./arguments.js";
import { GatewayError, VerificationError } from "./errors.js";

const DEFAULT_TIMEOUT_MS = 120_000;
/** `setTimeout` fires at once for a longer delay. This one is almost 25 days. */
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;
const MAX_JSON_BYTES = 16 << 20;

export interface TransportOptions {
  url: string;
  /** The app's or the gateway's token, if the gateway needs one for writes. */
  token?: string;
  /** Bounds each call apart from its `waitMs`, and each wait for a stream's bytes. Two minutes by default. */
  timeoutMs?: number;
}

export interface RequestOptions {
  content?: Uint8Array | string;
  /** By default GET, or PUT if there is `content`. */
  method?: "GET" | "PUT" | "POST";
  headers?: Record<string, string>;
  waitMs?: number;
  /** The limit of a whole response's body. By default that of JSON. */
  maxBodyBytes?: number;
  /** Restarts the timeout at each read, and stops it between reads. */
  isStream?: boolean;
  signal?: AbortSignal | undefined;
}

export class Transport {
  readonly #options: TransportOptions;

  constructor(options: TransportOptions) {
    checkOptions(options, { token: "string", timeoutMs: "number" });
    checkType("url", options.url, "string");
    if (options.timeoutMs !== undefined && !(options.timeoutMs > 0)) {
      throw new RangeError(`timeoutMs must be above 0, found ${options.timeoutMs}`);
    }
    this.#options = options;
  }

  async sendRequest(path: string, options: RequestOptions = {}) {
    const response = await this.openResponse(path, options);
    const body = await response.readToEnd(options.maxBodyBytes ?? MAX_JSON_BYTES);
    return { headers: response.headers, body };
  }

  /** Returns a response with status 200. The caller must close it. */
  async openResponse(path: string, options: RequestOptions): Promise<ResponseReader> {
    const { url, token, timeoutMs = DEFAULT_TIMEOUT_MS } = this.#options;
    const { content, method = content === undefined ? "GET" : "PUT", waitMs = 0 } = options;
    const headers = new Headers(options.headers);
    if (method !== "GET" && token) headers.set("authorization", `Bearer ${token}`);
    const request = new Request(url.replace(/\/$/, "") + path, {
      method,
      headers,
      body: content as BodyInit | undefined,
    });
    const response = new ResponseReader(
      url,
      Math.min(timeoutMs + waitMs, MAX_TIMER_DELAY_MS),
      options,
    );
    const status = await response.fetchHeaders(request);
    if (status === 200) return response;
    throw parseError(status, await response.readToEnd(MAX_JSON_BYTES));
  }
}

/** One response. Every failure of its connection is a `GatewayError`, unless `signal` caused it. */
export class ResponseReader {
  headers = new Headers();
  readonly #controller = new AbortController();
  readonly #startTimeMs = performance.now();
  #reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
  /** Received, and not yet returned. */
  #remainder: Uint8Array = new Uint8Array(0);

  constructor(
    readonly url: string,
    readonly timeoutMs: number,
    readonly options: RequestOptions,
  ) {}

  /** Returns the status. */
  async fetchHeaders(request: Request): Promise<number> {
    const signal = this.#controller.signal;
    const response = await this.#waitForGateway(() => fetch(request, { signal }));
    this.headers = response.headers;
    this.#reader = response.body?.getReader();
    return response.status;
  }

  /** Undefined at the end of the body. */
  async readChunk(): Promise<Uint8Array | undefined> {
    const chunk = this.#remainder;
    this.#remainder = chunk.subarray(0, 0);
    if (chunk.length > 0) return chunk;
    return (await this.#waitForGateway(async () => this.#reader?.read()))?.value;
  }

  async readExactly(length: number): Promise<Uint8Array> {
    const bytes = new Uint8Array(length);
    for (let offset = 0; offset < length;) {
      const chunk = await this.readChunk();
      if (!chunk) {
        throw new GatewayError(undefined, "unreachable", `truncated response from ${this.url}`);
      }
      bytes.set(chunk.subarray(0, length - offset), offset);
      this.#remainder = chunk.subarray(length - offset);
      offset += chunk.length;
    }
    return bytes;
  }

  async readToEnd(maxLength: number): Promise<Uint8Array> {
    const chunks = [];
    let length = 0;
    for (let chunk; (chunk = await this.readChunk()); chunks.push(chunk)) {
      length += chunk.length;
      if (length > maxLength) {
        this.close();
        throw new VerificationError("malformed", `the response exceeds ${maxLength} bytes`);
      }
    }
    const bytes = new Uint8Array(length);
    chunks.reduce((offset, chunk) => (bytes.set(chunk, offset), offset + chunk.length), 0);
    return bytes;
  }

  close(): void {
    this.#controller.abort();
  }

  async #waitForGateway<T>(startOperation: () => Promise<T>): Promise<T> {
    const { signal, isStream } = this.options;
    signal?.throwIfAborted();
    const close = this.close.bind(this);
    const elapsedMs = isStream ? 0 : performance.now() - this.#startTimeMs;
    const timer = setTimeout(close, Math.max(this.timeoutMs - elapsedMs, 0));
    signal?.addEventListener("abort", close);
    try {
      return await startOperation();
    } catch (cause) {
      signal?.throwIfAborted();
      const condition = this.#controller.signal.aborted ? ` within ${this.timeoutMs} ms` : "";
      const message = `no response from ${this.url}${condition}`;
      throw new GatewayError(undefined, "unreachable", message, { cause });
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", close);
    }
  }
}

/** The fields of a JSON object. None for other text, such as a proxy's error page. */
export function parseJsonObject(body: Uint8Array | string): Record<string, unknown> {
  try {
    return {
      ...JSON.parse(typeof body === "string" ? body : new TextDecoder().decode(body)),
    } as Record<string, unknown>;
  } catch {
    return {};
  }
}

export function extractCertificate(body: Uint8Array | string): string {
  const { certificate } = parseJsonObject(body);
  if (typeof certificate !== "string") {
    throw new VerificationError("malformed", "the response has no certificate");
  }
  return certificate;
}

function parseError(status: number, body: Uint8Array): GatewayError {
  const error = parseJsonObject(body).error as { reason?: string; message?: string } | undefined;
  const { reason = "unexpected_response", message = `status ${status}` } = error ?? {};
  return new GatewayError(status, reason, message);
}
