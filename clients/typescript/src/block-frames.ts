/** The frames of `GET /v1/apps/{app_id}/blocks`, as docs/gateway.md specifies them. */

import { GatewayError, VerificationError } from "./errors.js";
import type { ResponseReader } from "./transport.js";

const HEADER_BYTES = 17;
const BLOCK_KIND = 0;
const MAX_CERTIFICATE_BYTES = 1024;
/** A batch pays up to one Miller loop for each validator, so it should be much longer than that. */
const MAX_BATCH_LENGTH = 2048;
/** A batch ends with the block that takes it past this size. */
const BATCH_BYTES = 8 << 20;
/** Or past this time, so that the gateway reads the next blocks while the client verifies these. */
const BATCH_DURATION_MS = 100;
/** Multiplies both limits for old blocks, since each batch of them waits for a round trip to the validators. */
const OLD_BATCH_FACTOR = 4;

export interface BlockFrame {
  certificate: Uint8Array;
  bytes: Uint8Array;
}

export interface FrameBatch {
  frames: BlockFrame[];
  /** False after a lost connection, and at a frame without a block, such as an error or the end. */
  hasMore: boolean;
}

export async function readFrameBatch(
  response: ResponseReader,
  maxBlobBytes: number,
  expectsOldBlocks: boolean,
): Promise<FrameBatch> {
  const frames: BlockFrame[] = [];
  const factor = expectsOldBlocks ? OLD_BATCH_FACTOR : 1;
  const maxBatchBytes = factor * BATCH_BYTES;
  const endTimeMs = performance.now() + factor * BATCH_DURATION_MS;
  try {
    for (let batchBytes = 0; frames.length < MAX_BATCH_LENGTH && batchBytes < maxBatchBytes;) {
      const header = new DataView((await response.readExactly(HEADER_BYTES)).buffer);
      if (header.getUint8(0) !== BLOCK_KIND) return { frames, hasMore: false };
      const [certificateLength, blockLength] = [
        header.getUint32(9, true),
        header.getUint32(13, true),
      ];
      if (certificateLength > MAX_CERTIFICATE_BYTES || blockLength > maxBlobBytes) {
        const message = `a frame has a certificate of ${certificateLength} bytes and a block of ${blockLength}, and the limits are ${MAX_CERTIFICATE_BYTES} and ${maxBlobBytes}`;
        throw new VerificationError("malformed", message);
      }
      const certificate = await response.readExactly(certificateLength);
      frames.push({ certificate, bytes: await response.readExactly(blockLength) });
      batchBytes += blockLength;
      if (performance.now() > endTimeMs) break;
    }
  } catch (error) {
    if (error instanceof GatewayError) return { frames, hasMore: false };
    throw error;
  }
  return { frames, hasMore: true };
}
