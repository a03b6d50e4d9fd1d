export type VerificationReason =
  | "malformed"
  | "truncated"
  | "wrong_magic"
  | "unsupported_version"
  | "wrong_network"
  | "bitmap_length"
  | "unknown_signer"
  | "too_few_signers"
  | "invalid_point"
  | "invalid_signature"
  | "unknown_epoch"
  | "old_epoch"
  | "broken_link"
  | "wrong_subject"
  | "invalid_network"
  | "invalid_amendment"
  | "conflicting_amendment"
  | "wrong_blob_id"
  | "invalid_range"
  | "wrong_data_length"
  | "wrong_root";

/** Input that is malformed, or that does not prove what it should. */
export class VerificationError extends Error {
  override readonly name = "VerificationError";

  constructor(
    readonly reason: VerificationReason,
    message: string,
  ) {
    super(`${reason}: ${message}`);
  }
}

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
