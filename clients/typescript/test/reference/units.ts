/** Sizes and durations as the network file writes them. */

import { VerificationError } from "./encoding.js";

type UnitTable = [names: string, factor: bigint][];

const SIZE_UNITS: UnitTable = [
  ["b", 1n],
  ["k kb", 10n ** 3n],
  ["m mb", 10n ** 6n],
  ["g gb", 10n ** 9n],
  ["ki kib", 1n << 10n],
  ["mi mib", 1n << 20n],
  ["gi gib", 1n << 30n],
];

const SECOND_NS = 10n ** 9n;
const DURATION_UNITS: UnitTable = [
  ["ns nsec nanos", 1n],
  ["us µs usec", 10n ** 3n],
  ["ms msec millis", 10n ** 6n],
  ["s sec secs second seconds", SECOND_NS],
  ["m min mins minute minutes", 60n * SECOND_NS],
  ["h hr hrs hour hours", 3_600n * SECOND_NS],
  ["d day days", 86_400n * SECOND_NS],
  ["w wk wks week weeks", 604_800n * SECOND_NS],
  ["M month months", 2_630_016n * SECOND_NS],
  ["y yr yrs year years", 31_557_600n * SECOND_NS],
];

/** Sums terms such as `1.5h`, each rounded down to a multiple of the smallest unit. */
function sumTerms(text: string, units: UnitTable): bigint {
  const termPattern = /\s*(\d{1,20})(?:\.(\d{1,20}))?\s*([a-zµ]+)\s*/iy;
  let sum = 0n;
  do {
    const [, whole = "", fraction = "", unit = ""] = termPattern.exec(text) ?? [];
    const factor = units.find(([names]) => names.split(" ").includes(unit))?.[1];
    if (!factor) throw new VerificationError("malformed", `"${text}" lacks a number or known unit`);
    sum += (BigInt(whole + fraction) * factor) / 10n ** BigInt(fraction.length);
  } while (termPattern.lastIndex < text.length);
  return sum;
}

export function parseSize(text: string): bigint {
  return /^\d+$/.test(text) ? BigInt(text) : sumTerms(text.toLowerCase(), SIZE_UNITS);
}

export function parseMilliseconds(text: string): bigint {
  const nanoseconds = text === "0" ? 0n : sumTerms(text, DURATION_UNITS);
  if (nanoseconds % 10n ** 6n !== 0n) {
    throw new VerificationError("malformed", `"${text}" is not whole milliseconds`);
  }
  return nanoseconds / 10n ** 6n;
}
