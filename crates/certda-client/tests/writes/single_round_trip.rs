//! The tests of `main.rs` that also apply to `Writer::with_single_round_trip`.

#![cfg(test)]

mod clocks;
mod cluster;
mod dispersal;
mod final_errors;
mod log_format;
mod overload;
mod recovery;
mod replacement;
mod retries;
mod sequences;
mod stale_logs;
mod submission;
mod validator;
mod window;

const IS_SINGLE_ROUND_TRIP: bool = true;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: equivocation after a snapshot rollback")]
async fn known_issue_without_intents_a_snapshot_rollback_causes_an_equivocation() {
    let cluster = stale_logs::post_after_snapshot_rollback().await;
    assert!(
        !cluster.has_fork_attempt(),
        "known issue: equivocation after a snapshot rollback"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: equivocation after the loss of a record's magic")]
async fn known_issue_without_intents_a_lost_record_magic_causes_an_equivocation() {
    let cluster = stale_logs::post_after_loss_of_record_magic().await;
    assert!(
        !cluster.has_fork_attempt(),
        "known issue: equivocation after the loss of a record's magic"
    );
}
