//! Waits for validators to reach a condition.

use super::Run;
use super::cluster::POLL_INTERVAL;
use crate::checker::list_certificates;
use crate::trace::Condition;
use anyhow::{Context, Result, bail, ensure};
use certda::localnet::DEFAULT_PROCESS_TIMEOUT;
use certda_core::{
    BlobId, FragmentAnswer, List, MAX_LIST_LENGTH, Request, Response, ValidatorIndex,
    ValidatorState,
};
use futures::future::try_join_all;
use std::collections::BTreeSet;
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
        let mut blob_ids = BTreeSet::new();
        if condition == Condition::Repaired {
            let events = self.history.list_events();
            blob_ids.extend(
                list_certificates(&events).map(|(_, certificate)| certificate.subject.blob_id()),
            );
        }
        let wait_for_validator = async |validator: ValidatorIndex| {
            let wait = async {
                self.wait_for_fragments(validator, blob_ids.iter().copied().collect())
                    .await?;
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
        Ok(())
    }

    async fn is_condition_met(&self, condition: Condition, validator: ValidatorIndex) -> bool {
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
            Condition::Idle | Condition::Repaired => true,
        })
    }

    /// Asks the validator itself, since a reader would silently skip a corrupt fragment.
    async fn wait_for_fragments(
        &self,
        validator: ValidatorIndex,
        mut remaining: Vec<BlobId>,
    ) -> Result<()> {
        let client = &self.cluster.client;
        let codec = client.network.codec();
        while !remaining.is_empty() {
            let blob_ids: Vec<_> = remaining
                .iter()
                .rev()
                .take(MAX_LIST_LENGTH)
                .copied()
                .collect();
            let request = Request::GetFragments {
                blob_ids: List(blob_ids.clone()),
            };
            let answers = match client.transport.call(validator, &request).await {
                Ok(Response::Fragments(answers)) => answers.0,
                _ => Vec::new(),
            };
            let mut served = BTreeSet::new();
            for (blob_id, answer) in blob_ids.into_iter().zip(answers) {
                match answer {
                    FragmentAnswer::Found(fragment) => {
                        let describe = || {
                            format!(
                                "validator {validator} served a wrong fragment of blob {blob_id}"
                            )
                        };
                        ensure!(
                            fragment.index == codec.assign_fragment(blob_id, validator),
                            describe()
                        );
                        codec
                            .verify_fragment(blob_id, fragment)
                            .with_context(describe)?;
                    }
                    FragmentAnswer::InvalidEncoding(_) => {}
                    FragmentAnswer::NotFound | FragmentAnswer::CatchingUp => continue,
                }
                served.insert(blob_id);
            }
            remaining.retain(|blob_id| !served.contains(blob_id));
            if served.is_empty() {
                sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}
