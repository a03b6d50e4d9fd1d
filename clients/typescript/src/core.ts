/** Calls the WebAssembly module of crates/certda-wasm, which describes the protocol. */

import { MODULE_BASE64 } from "./core-module.js";
import { VerificationError, type VerificationReason } from "./errors.js";

/** The variants of the module's `Request`. */
export const REQUEST_TAGS = {
  parseNetwork: 0,
  releaseNetwork: 1,
  applyAmendments: 2,
  verifyCertificates: 3,
  computeBlobId: 4,
  verifyRangeProof: 5,
  verifyStateConfirmation: 6,
} as const;

/** The largest blob of any network, with the Merkle paths of a proof's blob. */
const MAX_REQUEST_BYTES = (1 << 30) + (1 << 20);

export type CoreResult<T> = { Ok: T } | { Err: { reason: VerificationReason; message: string } };

interface CoreExports {
  memory: WebAssembly.Memory;
  allocate_request(length: number): number;
  handle_request(): number;
  get_response_length(): number;
}

const textEncoder = new TextEncoder();
const textDecoder = new TextDecoder();
let compiledModule: WebAssembly.Module | undefined;
let currentCore: Core | undefined;

/** The instance of this thread. It is replaced after a trap, such as an allocation failure. */
export function getCore(): Core {
  return (currentCore ??= new Core());
}

export class Core {
  /** The handle of each network that this instance holds. */
  readonly handles = new WeakMap<object, number>();
  readonly #exports: CoreExports;
  readonly #finalizer = new FinalizationRegistry<number>((handle) => {
    if (this === currentCore) this.sendRequest("releaseNetwork", [encodeU32(handle)]);
  });

  constructor() {
    compiledModule ??= new WebAssembly.Module(decodeBase64(MODULE_BASE64));
    this.#exports = new WebAssembly.Instance(compiledModule).exports as unknown as CoreExports;
  }

  /** Keeps `handle` until `network` is garbage collected. */
  registerHandle(network: object, handle: number): void {
    this.handles.set(network, handle);
    this.#finalizer.register(network, handle);
  }

  /** `fields` are concatenated to the request's Borsh encoding. */
  sendRequest(name: keyof typeof REQUEST_TAGS, fields: readonly Uint8Array[]): unknown {
    const parts = [Uint8Array.of(REQUEST_TAGS[name]), ...fields];
    const length = parts.reduce((sum, part) => sum + part.length, 0);
    if (length > MAX_REQUEST_BYTES) {
      const message = `the input has ${length} bytes, and the limit is ${MAX_REQUEST_BYTES}`;
      throw new VerificationError("malformed", message);
    }
    let response: string;
    try {
      response = this.#exchange(parts, length);
    } catch (cause) {
      currentCore = undefined;
      throw new Error(`WebAssembly aborted in ${name} with ${length} bytes of input`, { cause });
    }
    return unwrapResult(JSON.parse(response) as CoreResult<unknown>);
  }

  #exchange(parts: Uint8Array[], length: number): string {
    // Addresses are unsigned, and each call can replace `memory.buffer`.
    let address = this.#exports.allocate_request(length) >>> 0;
    const memory = new Uint8Array(this.#exports.memory.buffer);
    for (const part of parts) {
      memory.set(part, address);
      address += part.length;
    }
    address = this.#exports.handle_request() >>> 0;
    const responseLength = this.#exports.get_response_length() >>> 0;
    return textDecoder.decode(new Uint8Array(this.#exports.memory.buffer, address, responseLength));
  }
}

export function unwrapResult<T>(result: CoreResult<T>): T {
  if ("Err" in result) throw new VerificationError(result.Err.reason, result.Err.message);
  return result.Ok;
}

export function encodeU32(value: number): Uint8Array {
  return Uint8Array.of(value, value >>> 8, value >>> 16, value >>> 24);
}

/** A Borsh string or byte vector. */
export function encodeBytes(value: Uint8Array | string): Uint8Array[] {
  const bytes = typeof value === "string" ? textEncoder.encode(value) : value;
  return [encodeU32(bytes.length), bytes];
}

export function encodeList(values: readonly (Uint8Array | string)[]): Uint8Array[] {
  return [encodeU32(values.length), ...values.flatMap(encodeBytes)];
}

function decodeBase64(text: string): Uint8Array<ArrayBuffer> {
  const binary = atob(text);
  const bytes = new Uint8Array(binary.length);
  // `Uint8Array.from` with a callback takes ten times as long.
  for (let index = 0; index < binary.length; index++) bytes[index] = binary.charCodeAt(index);
  return bytes;
}
