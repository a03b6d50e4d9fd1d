//! The timers and limits of voting, certificate batches, load control and completions.

use std::time::Duration;

// Voting

/// Larger fragments are hashed off the async threads.
pub const MAX_INLINE_FRAGMENT_BYTES: usize = 256 << 10;
/// A repeated fragment up to this length is appended again, which costs less than a read of the stored copy.
pub const MAX_REWRITTEN_FRAGMENT_BYTES: usize = 1 << 10;
/// How long a proposal waits for its predecessor's proposal or certificate.
pub const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a proposal keeps its frame's memory while its app's earlier ones are decided.
pub const PROPOSAL_QUEUE_TIMEOUT: Duration = Duration::from_secs(4);

// Certificate batches

/// How long a submitted certificate waits for others, less a jitter of up to `MAX_BATCH_JITTER`.
pub const BATCH_DELAY: Duration = Duration::from_millis(750);
pub const MAX_BATCH_JITTER: Duration = Duration::from_millis(150);
/// Bounds how often readers and lagging proposals can make a batch start early.
pub const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(40);
/// A longer batch is no cheaper for each certificate, and would use one core only.
pub const MAX_BATCH_LENGTH: usize = 512;
/// Further submissions are dropped; anti-entropy fetches them later.
pub const MAX_QUEUED_CERTIFICATE_COUNT: usize = 49_152;
/// How long a reader waits for a submitted certificate.
pub const READER_TIMEOUT: Duration = Duration::from_millis(500);
/// How often background work checks whether apps have submitted the certificates that a peer has.
pub const SUBMISSION_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Of a longer list from a peer, one certificate is verified first, so that forgeries are cheap to refuse.
pub const MAX_UNSAMPLED_IMPORT_LENGTH: usize = 32;

// Load

/// How long after the last vote the validator counts as idle.
pub const LOAD_SAMPLE_TTL: Duration = Duration::from_secs(2);
/// Background work pauses for `PAUSE_FACTOR` times the vote delay beyond this.
pub const SLOW_VOTE_DELAY: Duration = Duration::from_millis(6);
pub const PAUSE_FACTOR: u32 = 50;
pub const MAX_BACKGROUND_PAUSE: Duration = Duration::from_secs(1);
/// Maintenance runs each second, or as soon as this many records have been appended since its last start.
pub const RECORDS_PER_MAINTENANCE: u64 = 12_000;
/// The apps or certificates that a background task handles while no vote can be decided.
pub const ITEMS_PER_APPS_LOCK: usize = 32;

// Denials after a start

/// The blobs a second that readers can make a validator poll for. It withholds further denials.
pub const DENIAL_POLL_RATE: u64 = 200;
pub const DENIAL_POLL_BURST: Duration = Duration::from_secs(2);
pub const DENIAL_POLL_TIMEOUT: Duration = Duration::from_secs(1);

// Completions

/// How often the unresolved votes are listed, and the overdue ones polled for.
pub const SCAN_INTERVAL: Duration = Duration::from_millis(500);
/// A vote with no certificate after this long is overdue.
pub const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(4);
/// A voter refuses to complete a younger proposal, which its app may still be finishing.
pub const MIN_COMPLETION_AGE: Duration = Duration::from_secs(2);
/// An app with this many overdue blob votes and ancestors gets no new vote.
pub const MAX_OVERDUE_COUNT: usize = 128;
/// The time between the attempts of two validators of consecutive rank.
pub const RANK_INTERVAL: Duration = Duration::from_millis(500);
/// Validators of a later rank wait until the vote window has closed, so that one poll is final,
/// unless a recovering peer waits for them.
pub const EARLY_RANK_COUNT: u32 = 16;
/// While the write lag extends the timeouts by this much, all validators together examine one overdue
/// vote in each `BACKLOG_TASK_INTERVAL`. A completion costs as much as several writes.
pub const BACKLOG_EXTENSION: Duration = Duration::from_secs(10);
pub const BACKLOG_TASK_INTERVAL: Duration = Duration::from_secs(1);
/// The votes in one poll, each of which costs every validator a lookup.
pub const MAX_POLL_LENGTH: usize = 256;
/// For a poll. A round of votes also gets the time for the blob at `MIN_TRANSFER_RATE`.
pub const COMPLETION_CALL_TIMEOUT: Duration = Duration::from_secs(3);
pub const MIN_TRANSFER_RATE: u64 = 4 << 20;
/// Holders that deliver a blob in fewer bytes a second count as unreachable.
pub const MIN_RETRIEVAL_RATE: u64 = 256 << 10;
/// How long a decided poll waits for further holders, each of which saves an upload.
pub const POLL_GRACE_PERIOD: Duration = Duration::from_millis(100);
/// How long holders that claim or answer nothing can delay a recovering peer. It cannot wait for
/// ever, because a silent Byzantine validator looks the same.
pub const HOLDER_TIMEOUT: Duration = Duration::from_secs(60);
/// The least time between two of the polls that begin that timeout after a start.
pub const STARTUP_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Such a poll is repeated for a vote whose blob may have `k` holders.
pub const STARTUP_POLL_RETRY_DELAY: Duration = Duration::from_secs(4);
/// After `HOLDER_TIMEOUT`, a vote is undecided. One poll retries this many such votes.
pub const MAX_UNDECIDED_POLL_LENGTH: usize = 8;
/// Past this many undecided votes, an app gets no new vote for a time after the latest of them:
/// `UNDECIDED_VOTE_PENALTY` for each one in excess.
pub const MAX_UNDECIDED_COUNT: usize = 1024;
pub const UNDECIDED_VOTE_PENALTY: Duration = Duration::from_secs(10);
/// How often a recovered validator asks one peer which of its blobs are still undecided.
pub const UNDECIDED_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
pub const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A peer gets votes for one header at one timestamp in this time. It is below `MIN_RETRY_DELAY`.
pub const MIN_STATE_VOTE_INTERVAL: Duration = Duration::from_secs(1);
/// A recovering peer may be waiting for the completion of a blob or an ancestor.
pub const MAX_BLOB_RETRY_DELAY: Duration = Duration::from_secs(30);
pub const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// How long a vote that is short of holders waits for its damaged fragment to become readable.
pub const UNREADABLE_VOTE_TTL: Duration = Duration::from_secs(7 * 86_400);
/// Longer than the time between two attempts for one blob.
pub const UNCLAIMED_PROOF_TTL: Duration = Duration::from_secs(600);
/// A validator that claimed a fragment and did not deliver it is asked again this rarely.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// Completions in progress, of different apps. One of them may hold more than `SMALL_BLOB_BYTES`.
pub const CONCURRENT_COMPLETION_COUNT: usize = 4;
pub const SMALL_BLOB_BYTES: u64 = 4 << 20;
/// The headers or blobs of one app whose rounds run together.
pub const MAX_COMPLETION_BATCH_LENGTH: usize = 32;
/// At this pace, an app's `MAX_OVERDUE_COUNT` blobs delay a recovering peer for about one vote window.
pub const SLOW_ATTEMPT_DURATION: Duration = Duration::from_millis(250);
/// No batch starts after this time, so that other apps get their turn.
pub const MAX_BATCHES_DURATION: Duration = Duration::from_secs(10);
/// The headers in one `ProveAncestors`.
pub const MAX_PROVEN_ANCESTOR_COUNT: usize = 128;
/// An app whose debt would take longer to repay gets a completion only for a blob that `k` validators claim.
pub const MAX_UNCHECKED_DEBT: Duration = Duration::from_secs(60);
/// What one peer's completions and certificates may cost, in units of about one vote.
pub const PEER_COMPLETION_RATE: u64 = 400;
pub const PEER_COMPLETION_BURST: Duration = Duration::from_secs(4);
/// The settled votes that one peer may reopen in a second.
pub const PEER_REOPENING_RATE: u64 = 1;
pub const PEER_REOPENING_BURST: Duration = Duration::from_secs(32);
pub const PAIRING_COST: u64 = 4;
pub const POLL_COST: u64 = 20;
pub const BYTES_PER_COST_UNIT: u64 = 1 << 20;
