/** The reconnection of a follower. */

import { checkOptions } from "./arguments.js";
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
  options: FollowOptions,
): AsyncGenerator<T, never> {
  checkOptions(options, { signal: "AbortSignal", onRetry: "function" });
  const { signal, onRetry } = options;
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
  let timer: ReturnType<typeof setTimeout> | undefined;
  try {
    await waitUnlessAborted(
      new Promise((resolve) => (timer = setTimeout(resolve, durationMs))),
      signal,
    );
  } finally {
    clearTimeout(timer);
  }
}

/** Throws the reason of `signal` as soon as that is aborted. */
export async function waitUnlessAborted(
  promise: Promise<unknown>,
  signal: AbortSignal | undefined,
): Promise<void> {
  signal?.throwIfAborted();
  await new Promise((resolve, reject) => {
    signal?.addEventListener("abort", resolve);
    void promise.then(resolve, reject).then(() => signal?.removeEventListener("abort", resolve));
  });
  signal?.throwIfAborted();
}
