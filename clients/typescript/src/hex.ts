import { checkType } from "./arguments.js";
import { VerificationError } from "./errors.js";

export function bytesToHex(bytes: Uint8Array): string {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** `digits` must be valid lower-case hex. */
export function hexToBytes(digits: string): Uint8Array {
  const parseDigit = (index: number) => {
    const code = digits.charCodeAt(index);
    return code < 97 ? code - 48 : code - 87;
  };
  return new Uint8Array(digits.length / 2).map(
    (_, index) => 16 * parseDigit(2 * index) + parseDigit(2 * index + 1),
  );
}

/**
 * The form in which this package returns ids and roots: lower-case hex without a prefix. Takes
 * either case, an optional `0x` prefix, and outer whitespace or a byte order mark.
 */
export function normalizeHash(name: string, text: string): string {
  checkType(name, text, "string");
  const digits = text.trim().toLowerCase().replace(/^0x/, "");
  if (!/^[0-9a-f]{64}$/.test(digits)) {
    const message = `expected 32 bytes of hex for ${name}, found "${text.slice(0, 80)}"`;
    throw new VerificationError("malformed", message);
  }
  return digits;
}
