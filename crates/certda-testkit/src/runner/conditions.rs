//! Waits for validators to reach a condition.

use super::Run;
use super::cluster::POLL_INTERVAL;
use crate::trace::Condition;
use anyhow::{Result, bail};
use certda::localnet::DEFAULT_PROCESS_TIMEOUT;
use certda_core::{ValidatorIndex, ValidatorState};
use futures::future::try_join_all;
use std::collections::BTreeMap;
use tokio::time::{Instant, sleep, timeout};

impl Run {
    pub(super) async fn wait_for_condition(
        &self,
        condition: Condition,
        validators: Option<Vec<ValidatorIndex>>,
    ) -> Result<()> {
        let validators =
            validators.unwrap_or_else(|| self.cluster.list_running_honest_validators());
        let parameters = self.cluster.localnet.network().parameters();
        let max_duration =
            DEFAULT_PROCESS_TIMEOUT + parameters.vote_window + 2 * parameters.clock_allowance;
        let wipe_times = (validators.iter().filter(|_| condition == Condition::Ready))
            .filter_map(|index| Some((*index, self.cluster.take_wipe_time(*index)?)));
        let wipe_times = BTreeMap::from_iter(wipe_times);
        let saved_blobs = match condition == Condition::Repaired || !wipe_times.is_empty() {
            true => self.list_saved_blobs(),
            false => BTreeMap::new(),
        };
        let wait_for_validator = async |validator: ValidatorIndex| {
            let wait = async {
                if let Some(wiped_at) = wipe_times.get(&validator) {
                    return self
                        .observe_recovery(validator, *wiped_at, &saved_blobs)
                        .await;
                }
                if condition == Condition::Repaired {
                    let mut blob_ids = saved_blobs.keys().copied().collect();
                    self.wait_for_fragments(validator, &mut blob_ids).await?;
                }
                while !self.is_condition_met(condition, validator).await {
                    sleep(POLL_INTERVAL).await;
                }
                Ok(())
            };
            let Ok(result) = timeout(max_duration, wait).await else {
                let status = self.cluster.get_status(validator).await;
                bail!(
                    "validator {validator} is not {condition:?} after {max_duration:?}; its status is {status:?}"
                );
            };
            result
        };
        let started_at = Instant::now();
        try_join_all(validators.iter().copied().map(wait_for_validator)).await?;
        tracing::info!(?condition, validator_count = validators.len(), elapsed = ?started_at.elapsed(), "waited");
        if condition == Condition::Spread {
            let result = self.hidden_blobs.check_spread_time();
            self.measurements.lock().record_result(result);
        }
        Ok(())
    }

    pub(super) async fn is_condition_met(
        &self,
        condition: Condition,
        validator: ValidatorIndex,
    ) -> bool {
        let status = self.cluster.get_status(validator).await;
        status.is_some_and(|status| match condition {
            Condition::Voting => status.state != ValidatorState::CatchingUp,
            Condition::Ready => {
                status.state == ValidatorState::Ready
                    && status.problem.is_none()
                    && status.repair_backlog == 0
            }
            Condition::Problem => status.problem.is_some(),
            Condition::Scrubbed => {
                status.repaired_fragment_count
                    > self.cluster.get_repaired_count_at_corruption(validator)
            }
            Condition::Spread => self.hidden_blobs.is_served_by(validator),
            Condition::Idle | Condition::Repaired => true,
        })
    }
}
