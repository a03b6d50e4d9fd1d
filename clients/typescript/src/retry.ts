/** The reconnection of a follower. */

import { GatewayError } from "./errors.js";

const MIN_DELAY_MS = 100;
const MAX_DELAY_MS = 5000;

export interface FollowOptions {
  /** Ends the iteration, which then throws the signal's reason. */
  signal?: AbortSignal;
  /** Called with each retryable error, before the client reconnects. It may throw to give up. */
  onRetry?: (error: GatewayError) => void;
}

/** Runs `follow` until it fails with an error that is not retryable. It must resume by itself. */
export async function* followWithRetries<T>(
  follow: () => AsyncGenerator<T>,
  { signal, onRetry }: FollowOptions,
): AsyncGenerator<T, never> {
  for (let delayMs = MIN_DELAY_MS; ; delayMs = Math.min(2 * delayMs, MAX_DELAY_MS)) {
    const startTimeMs = performance.now();
    try {
      for await (const item of follow()) {
        signal?.throwIfAborted();
        yield item;
      }
    } catch (error) {
      if (!(error instanceof GatewayError && error.isRetryable)) throw error;
      onRetry?.(error);
    }
    if (performance.now() - startTimeMs > MAX_DELAY_MS) delayMs = MIN_DELAY_MS;
    // The jitter spreads the followers of a restarted gateway.
    await sleep(delayMs * (0.5 + Math.random() / 2), signal);
  }
}

async function sleep(durationMs: number, signal: AbortSignal | undefined): Promise<void> {
  signal?.throwIfAborted();
  await new Promise<void>((resolve) => {
    const finish = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finish);
      resolve();
    };
    const timer = setTimeout(finish, durationMs);
    signal?.addEventListener("abort", finish);
  });
}
