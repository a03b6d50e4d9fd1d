//! Whole amendments of a local network, in the role of every operator. After an interruption, the
//! same call continues with the keys that it has made.

use super::{Localnet, NodeState, ValidatorLayout};
use crate::exit::ExitReason;
use crate::governance::{Operator, Survey};
use anyhow::{Context, Result};
use certda_client::{
    Client, KeyRole, create_directory, create_key_file, read_key_file, write_file_atomically,
};
use certda_core::{Amendment, SeatChange, ValidatorIndex, ValidatorKeys};
use futures::stream::{self, StreamExt};
use std::path::Path;
use std::sync::Once;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Each approval makes its validator query all others twice, on the same machine.
const MAX_CONCURRENT_APPROVAL_COUNT: usize = 8;
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long the amendment may take to be certified after a validator has refused it.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(15);

fn load_or_create_keys(path: &Path) -> Result<ValidatorKeys> {
    Ok(ValidatorKeys::from_seed(match path.exists() {
        true => read_key_file(path, KeyRole::Validator)?,
        false => create_key_file(path, KeyRole::Validator)?,
    }))
}

fn move_directory(from: &ValidatorLayout, to: &ValidatorLayout) -> Result<()> {
    let (from, to) = (from.directory(), to.directory());
    create_directory(to.parent().unwrap_or(to))?;
    std::fs::rename(from, to)
        .with_context(|| format!("cannot move {} to {}", from.display(), to.display()))
}

impl Localnet {
    /// Gives each seat of `indexes` to a new validator with an empty directory, at the same address.
    /// Returns once they are `ready`.
    pub async fn replace_validators(&mut self, indexes: &[ValidatorIndex]) -> Result<()> {
        let mut remaining = self.list_unique_seats(indexes)?;
        while !remaining.is_empty() {
            let seats = self.take_next_seats(&mut remaining).await?;
            let mut new_keys = Vec::new();
            for seat in &seats {
                let successor = self.layout.successor(*seat);
                create_directory(successor.directory())?;
                if !successor.config_file().exists() {
                    let config = std::fs::read(self.layout.validator(*seat).config_file())?;
                    write_file_atomically(&successor.config_file(), &config)?;
                }
                new_keys.push((*seat, load_or_create_keys(&successor.key_file())?));
            }
            self.change_keys(&new_keys).await?;
            // They would stop by themselves, unless that needs their successors' answers.
            self.stop_validators(&seats).await?;
            for seat in &seats {
                let current = self.layout.validator(*seat);
                move_directory(
                    &current,
                    &self.layout.predecessor(*seat, self.network.epoch()),
                )?;
                move_directory(&self.layout.successor(*seat), &current)?;
            }
            self.start_validators(&seats).await?;
            tracing::info!(epoch = %self.network.epoch(), "waiting for the new validators to recover");
            self.wait_until_ready(&seats).await?;
        }
        Ok(())
    }

    /// Gives each validator of `indexes` new keys. It keeps its process and its data.
    pub async fn rotate_keys(&mut self, indexes: &[ValidatorIndex]) -> Result<()> {
        let mut remaining = self.list_unique_seats(indexes)?;
        while !remaining.is_empty() {
            let seats = self.take_next_seats(&mut remaining).await?;
            let (mut new_keys, mut running) = (Vec::new(), Vec::new());
            for process in self.get_processes(&seats)? {
                let path = process.read_config()?.get_next_key_path();
                new_keys.push((process.index, load_or_create_keys(&path)?));
                running.extend(process.find_pid()?.map(|_| (process.index, path)));
            }
            self.change_keys(&new_keys).await?;
            for (seat, path) in running {
                self.wait_until_voting(&[seat]).await?;
                let wait_for_rename = async {
                    while path.exists() {
                        sleep(super::POLL_INTERVAL).await;
                    }
                };
                (timeout(self.timeout, wait_for_rename).await).with_context(|| {
                    format!("validator {seat} has not taken {}", path.display())
                })?;
            }
        }
        Ok(())
    }

    fn list_unique_seats(&self, indexes: &[ValidatorIndex]) -> Result<Vec<ValidatorIndex>> {
        Ok(self
            .get_processes(indexes)?
            .iter()
            .map(|process| process.index)
            .collect())
    }

    /// Half of the seats that H7 allows in one amendment, so that a slow validator halts nothing.
    async fn take_next_seats(
        &mut self,
        remaining: &mut Vec<ValidatorIndex>,
    ) -> Result<Vec<ValidatorIndex>> {
        let statuses = self.get_statuses(&self.list_validators()).await?;
        let is_down = |seat: &ValidatorIndex| statuses[seat.to_usize()].state <= NodeState::Paused;
        remaining.sort_by_key(|seat| !is_down(seat));
        let other_down_count = (self.list_validators().iter())
            .filter(|seat| is_down(seat) && !remaining.contains(seat))
            .count();
        let max_count = (self.network.thresholds().max_faulty()).saturating_sub(other_down_count);
        let mut seats =
            Vec::from_iter(remaining.drain(..max_count.div_ceil(2).clamp(1, remaining.len())));
        seats.sort_unstable();
        Ok(seats)
    }

    /// Certifies an amendment for those of `new_keys` that have no seat yet, and stores the network file.
    async fn change_keys(&mut self, new_keys: &[(ValidatorIndex, ValidatorKeys)]) -> Result<()> {
        let client = Client::new(self.network.clone());
        let survey = Survey::collect(&client).await;
        survey.check_quorum()?;
        let network = &survey.network;
        let seat_changes = (new_keys.iter())
            .map(|(seat, keys)| SeatChange::sign(keys, network.id(), *seat))
            .filter(|change| {
                network.validators()[change.seat.to_usize()].identity_key != change.identity_key
            });
        let amendment = Amendment {
            seat_changes: seat_changes.collect(),
            ..(network.create_amendment()).context("the network is in its last epoch")?
        };
        if !amendment.seat_changes.is_empty() {
            self.certify_amendment(&client, &survey, amendment).await?;
        }
        self.network = client.network.get_latest();
        let text = self.network.to_toml();
        Ok(write_file_atomically(
            &self.layout.network_file(),
            text.as_bytes(),
        )?)
    }

    async fn certify_amendment(
        &self,
        client: &Client,
        survey: &Survey,
        amendment: Amendment,
    ) -> Result<()> {
        let draft = survey.create_draft(amendment, client.environment.now())?;
        let mut operators = Vec::new();
        for (process, status) in self
            .get_processes(&self.list_validators())?
            .iter()
            .zip(&survey.statuses)
        {
            if status.is_ok() {
                operators.push(Operator::open(
                    &process.read_config()?,
                    survey.network.clone(),
                    self.timeout,
                )?);
            }
        }
        let wait_report = Once::new();
        let mut approvals = stream::iter(&operators)
            .map(|operator| operator.approve_draft(&draft, &wait_report))
            .buffer_unordered(MAX_CONCURRENT_APPROVAL_COUNT);
        let mut first_error = None;
        let wait_for_epoch = async {
            while !Survey::collect(client)
                .await
                .is_in_force(&draft.amendment)?
            {
                sleep(EPOCH_POLL_INTERVAL).await;
            }
            anyhow::Ok(())
        };
        // A validator also refuses once a quorum of the others has begun the next epoch.
        let send_approvals = async {
            let (mut refusal_count, thresholds) = (0, survey.network.thresholds());
            while operators.len() - refusal_count >= thresholds.quorum()
                && let Some(result) = approvals.next().await
            {
                refusal_count += usize::from(result.is_err());
                first_error = first_error.take().or(result.err());
            }
            sleep(if first_error.is_some() {
                SETTLE_TIMEOUT
            } else {
                self.timeout
            })
            .await;
        };
        tokio::select! {
            result = wait_for_epoch => result,
            () = send_approvals => Err(first_error.unwrap_or_else(|| {
                let message = format!("the amendment is not certified after {:?}", self.timeout);
                ExitReason::Unavailable.to_error(message)
            })),
        }
    }
}
