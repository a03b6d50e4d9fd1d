/** The golden vectors that the Rust implementation produced. */

import { readFileSync } from "node:fs";

export interface FileVector {
  name: string;
  artifact: string;
  expected: string;
  subject_hash?: string;
  signer_count?: number;
  subject?: Record<string, string | number>;
}

interface NetworkVector {
  network_toml: string;
  network_id: string;
}

function readVectors(name: string): unknown {
  const url = new URL(`../../../../tests/vectors/${name}`, import.meta.url);
  return JSON.parse(readFileSync(url, "utf8"));
}

export const certificateVectors = readVectors("certificates.json") as NetworkVector &
  Record<"certificates" | "invalid_files" | "state_chain", FileVector[]> &
  Record<"network_with_retention", NetworkVector>;

export const amendmentVectors = readVectors("amendments.json") as NetworkVector & {
  amendment_hash: string;
  amendments: Record<"name" | "bytes" | "expected", string>[];
  certificates: FileVector[];
};

export const rangeVectors = readVectors("range-proofs.json") as {
  openings: (Record<"name" | "blob_id" | "opening", string> &
    Record<"n" | "size" | "offset" | "length", number>)[];
  proofs: FileVector[];
  proven_offset: number;
  proven_bytes: string;
};

export const codecVectors = readVectors("codec.json") as {
  app_id: string;
  valid: (Record<"n" | "size" | "seed", number> & { blob_id: string })[];
};
