//! An operator's commands to their own validator, proved with that validator's key.

use crate::exit::ExitReason;
use anyhow::{Context, Result, bail};
use certda_client::{Client, KeyRole, read_key_file};
use certda_core::{
    Amendment, Credential, Draft, Ed25519PublicKey, Ed25519SecretKey, Network, PreparedAmendment,
    Principal, Refusal, Request, ValidatorIndex, ValidatorKeys,
};
use certda_net::CallError;
use certda_validator::ValidatorConfig;
use std::path::Path;
use std::sync::{Arc, Once};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout, timeout_at};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Each try makes the validator query all others.
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub struct Operator {
    pub seat: ValidatorIndex,
    /// Connects only to `seat`.
    client: Client,
    next_key: Option<Ed25519PublicKey>,
}

fn read_identity_key(path: &Path) -> Result<Ed25519SecretKey> {
    Ok(ValidatorKeys::from_seed(read_key_file(path, KeyRole::Validator)?).identity_key)
}

impl Operator {
    /// `timeout` bounds each command, with its retries.
    pub fn open(
        config: &ValidatorConfig,
        network: Arc<Network>,
        timeout: Duration,
    ) -> Result<Self> {
        let next_path = config.get_next_key_path();
        let next_key = (next_path.exists().then(|| read_identity_key(&next_path))).transpose()?;
        let find_seat = |key: Ed25519SecretKey| {
            let mut seats = (network.thresholds().validator_indexes()).zip(network.validators());
            let (seat, _) = seats.find(|(_, info)| info.identity_key == key.public_key())?;
            Some((seat, key))
        };
        // In a read-only directory, the key of a finished rotation keeps the name of the next one.
        let (seat, key) = find_seat(read_identity_key(&config.key)?)
            .or_else(|| find_seat(next_key.clone()?))
            .with_context(|| {
                let (path, epoch) = (config.key.display(), network.epoch());
                format!("the key in {path} has no seat in epoch {epoch}")
            })?;
        let client = Client::new(network).with_timeout(timeout);
        let principal = Principal::Validator(seat);
        (client.transport).add_credential(Credential { principal, key });
        Ok(Self {
            seat,
            client,
            next_key: next_key.map(|key| key.public_key()),
        })
    }

    /// `None` if `amendment` leaves this seat's keys. Otherwise, whether the operator has the new ones.
    pub fn has_new_keys(&self, amendment: &Amendment) -> Option<bool> {
        let change = (amendment.seat_changes.iter()).find(|change| change.seat == self.seat)?;
        Some(Some(change.identity_key) == self.next_key)
    }

    /// Of the calls that share `wait_report`, only one says what it waits for.
    pub async fn approve_draft(&self, draft: &Draft, wait_report: &Once) -> Result<()> {
        let request = Request::Approve {
            draft: Box::new(draft.clone()),
            expects_rotation: self.has_new_keys(&draft.amendment) == Some(true),
        };
        self.send_request(&request, wait_report).await
    }

    /// Clears an earlier lock on another amendment (A4). A liar may have shown `lock` only to the drafter.
    /// The validator usually refuses the commit itself, and the approval reports every other failure.
    pub async fn submit_lock(&self, lock: PreparedAmendment) {
        let request = Request::Commit {
            prepared: Box::new(lock),
            timestamp: self.client.environment.now(),
        };
        let call = self.client.transport.call(self.seat, &request);
        let _ = timeout(self.client.timeout, call).await;
    }

    pub async fn withdraw_attempts(&self) -> Result<()> {
        self.send_request(&Request::Withdraw, &Once::new()).await
    }

    /// Repeats `request` while the refusal is temporary, and says what it waits for.
    async fn send_request(&self, request: &Request, wait_report: &Once) -> Result<()> {
        let (seat, deadline) = (self.seat, Instant::now() + self.client.timeout);
        let (mut cause, mut interval) = ("no response".to_owned(), MIN_RETRY_INTERVAL);
        // Not `Client::call`: in a later epoch the request has no meaning.
        while let Ok(result) = timeout_at(deadline, self.client.transport.call(seat, request)).await
        {
            match result {
                Ok(_) => return Ok(()),
                Err(CallError::Refused(
                    refusal @ (Refusal::Agreement {
                        is_temporary: false,
                        ..
                    }
                    | Refusal::NotAValidator
                    | Refusal::WrongEpoch { .. }),
                )) => bail!("validator {seat} refuses: {refusal}"),
                Err(error) => cause = error.to_string(),
            }
            wait_report.call_once(|| tracing::warn!("waiting for validator {seat}: {cause}"));
            if Instant::now() + interval >= deadline {
                break;
            }
            sleep(interval).await;
            interval = MAX_RETRY_INTERVAL.min(2 * interval);
        }
        Err(ExitReason::Unavailable.to_error(format!(
            "validator {seat} has not accepted the command within {:?}: {cause}",
            self.client.timeout
        )))
    }
}
