/** Run-time checks of arguments, which JavaScript callers and values of type `any` need. */

import type { Certificate, StateCertificate } from "./certificate.js";

const MAX_SEQUENCE = 2n ** 64n - 1n;

/** A buffer, or the bytes that a view covers. */
export type Bytes = ArrayBufferLike | ArrayBufferView;

interface TypesByName {
  string: string;
  number: number;
  bigint: bigint;
  boolean: boolean;
  function: unknown;
}

/** Unlike `instanceof`, this also works for a value of another realm. */
function getTypeName(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

function createTypeError(name: string, expected: string, value: unknown): TypeError {
  return new TypeError(`${name} must be ${expected}, found ${getTypeName(value)}`);
}

export function checkType<T extends keyof TypesByName>(
  name: string,
  value: unknown,
  type: T,
): asserts value is TypesByName[T] {
  if (typeof value !== type) throw createTypeError(name, `a ${type}`, value);
}

export function checkArray(name: string, value: unknown): void {
  if (!Array.isArray(value)) throw createTypeError(name, "an array", value);
}

/** Refuses arrays and promises too, whose missing fields would read as omitted options. */
export function checkObject(name: string, value: unknown): void {
  if (getTypeName(value) !== "Object") throw createTypeError(name, "an object", value);
}

/** Checks that `options` is an object, and the type of each field of `types` that it defines. */
export function checkOptions<T extends object>(
  options: T,
  types: { [Name in keyof T]?: keyof TypesByName | "AbortSignal" },
): void {
  checkObject("options", options);
  for (const name of Object.keys(types) as (keyof T & string)[]) {
    const [value, type] = [options[name], types[name]];
    if (value === undefined || value === null || type === undefined) continue;
    if (type !== "AbortSignal") checkType(name, value, type);
    else if (getTypeName(value) !== type) throw createTypeError(name, "an AbortSignal", value);
  }
}

export function checkInteger(name: string, value: number, minValue = 0): void {
  checkType(name, value, "number");
  if (!Number.isSafeInteger(value) || value < minValue) {
    throw new RangeError(`${name} must be a safe integer of at least ${minValue}, found ${value}`);
  }
}

export function parseSequence(name: string, value: number | bigint): bigint {
  if (typeof value !== "bigint") checkInteger(name, value);
  if (value < 0 || value > MAX_SEQUENCE) {
    throw new RangeError(`${name} must be from 0 to ${MAX_SEQUENCE}, found ${value}`);
  }
  return BigInt(value);
}

/** Returns a view of the same memory. */
export function parseBytes(name: string, value: Bytes): Uint8Array {
  if (ArrayBuffer.isView(value)) {
    return new Uint8Array(value.buffer, value.byteOffset, value.byteLength);
  }
  if (!["ArrayBuffer", "SharedArrayBuffer"].includes(getTypeName(value))) {
    throw createTypeError(name, "an ArrayBuffer or a view of one, such as a Uint8Array", value);
  }
  return new Uint8Array(value);
}

/** A certificate or proof, in binary or hex. */
export function parseFile(value: Bytes | string): Uint8Array | string {
  return typeof value === "string" ? value : parseBytes("a file that is not a string", value);
}

/** Refuses a block, a file and a copy through JSON. It verifies no signature. */
export function checkCertificate(name: string, value: Certificate): void {
  checkObject(name, value);
  checkObject(`${name}.subject`, value.subject);
  checkType(`${name}.subjectHash`, value.subjectHash, "string");
  checkInteger(`${name}.epoch`, value.epoch);
}

export function checkStateCertificate(name: string, value: StateCertificate): void {
  checkCertificate(name, value);
  checkType(`${name}.subject.sequence`, value.subject.sequence, "bigint");
}

/** `null` and `undefined` both stand for the start of a chain. */
export function checkPredecessor(name: string, value: StateCertificate | null | undefined): void {
  if (value !== undefined && value !== null) checkStateCertificate(name, value);
}
