//! The certda validator: voting, admission, catch-up and repair.
//!
//! A proposal passes through `session` (who sent it), `uploads` (its quota and checks), `voting` (the
//! decision), `group_commit` (the sync) and `answers`. Everything but `process` and `monitoring` reaches the outside
//! only through `certda_net`'s traits and `certda_store::Disk`.

mod accounts;
mod admission;
mod answers;
mod app_keys;
mod app_states;
mod app_summaries;
mod app_sync;
mod app_usage;
mod attestations;
mod batch_interval;
mod catch_up;
mod certificates;
mod clock_monitor;
mod completion;
mod config;
mod delegations;
mod deletion_limit;
mod directories;
mod disk_monitor;
mod epochs;
mod expiry;
mod forced_recovery;
mod governance;
mod grant_forwarding;
mod grant_sync;
mod group_commit;
mod intent_omission;
mod intents;
mod key_files;
mod labelled_metrics;
mod link_monitor;
mod listener;
mod lock_omission;
mod log;
mod maintenance;
mod metrics;
mod monitoring;
mod peer_state;
mod peers;
mod process;
mod promises;
mod reads;
mod recovery_notices;
mod repair;
mod scrubber;
mod session;
mod status;
mod submission_queue;
mod subscriptions;
mod survivor_inventory;
mod tuning;
mod uncommitted_states;
mod upgrade_time;
mod uploads;
mod validator;
mod voting;

pub use config::{Limits, ValidatorConfig};
pub use directories::{DirectoryState, DirectoryStatus};
pub use epochs::{NextKeySource, load_stored_amendments, wait_for_seat};
pub use forced_recovery::ForcedRecoveryError;
pub use process::{
    force_recovery, initialize_segment_directory, initialize_validator, run_validator,
    run_wrapped_validator,
};
pub use validator::{StartError, Validator, ValidatorSetup};
