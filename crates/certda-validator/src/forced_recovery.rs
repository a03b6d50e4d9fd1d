//! The operator's way out when more than `f` validators have lost their locks at once.
//!
//! Fewer than `2f + 1` peers then answer catch-up queries, so no full pass can complete. This
//! replaces that quorum with *every* peer that still has its locks. A certificate has `q` signers,
//! so one of those peers reports its header unless `q` validators are lost, skipped or dishonest.
//! See journal/forced-recovery.md.

use crate::peers::{PEER_TIMEOUT, PeerError};
use crate::validator::Validator;
use certda_core::{BootId, CatchUp, LockKind, Refusal, ValidatorIndex};
use certda_net::CallError;
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::sync::Mutex;
use tokio::time::sleep;

#[derive(Debug, thiserror::Error)]
pub enum ForcedRecoveryError {
    #[error("this validator has no sign of lost locks; start it normally")]
    NoLockLoss,
    #[error("an amendment has given this validator's seat to another key")]
    Retired,
    #[error("skipped peer {peer} is not an index below the validator count {validator_count}")]
    UnknownPeer {
        peer: ValidatorIndex,
        validator_count: usize,
    },
    #[error(
        "{survivor_count} peers have their locks, which suffices for an ordinary recovery; start \
         this validator normally"
    )]
    NotNeeded { survivor_count: usize },
    #[error(
        "these validators may hold locks that nobody else has; start them, or name them in \
         --skip-peers if their disks are lost too:\n{}", .causes.join("\n")
    )]
    PeersUnavailable { causes: Vec<String> },
    #[error("a peer restarted or changed its state between the two rounds; repeat the command")]
    PeersChanged,
    #[error("cannot record the result: {0}")]
    Store(#[from] Refusal),
}

/// The boot id of each peer that has its locks.
type Survivors = BTreeMap<ValidatorIndex, BootId>;

fn format_cause(peer: ValidatorIndex, error: &PeerError) -> String {
    format!("validator {peer}: {error}")
}

impl Validator {
    /// Merges the heads, locks and certificates of all peers, and clears the sign of lost locks for the next
    /// start. Every peer outside `skipped_peers` must answer or report lost locks of its own.
    /// Returns the peers that answered.
    pub async fn force_recovery(
        self: &Arc<Self>,
        skipped_peers: &BTreeSet<ValidatorIndex>,
    ) -> Result<Vec<ValidatorIndex>, ForcedRecoveryError> {
        let thresholds = self.network.thresholds();
        let validator_count = thresholds.validator_count();
        if let Some(&peer) =
            (skipped_peers.last()).filter(|peer| peer.to_usize() >= validator_count)
        {
            return Err(ForcedRecoveryError::UnknownPeer {
                peer,
                validator_count,
            });
        }
        if !self.catch_up.borrow().has_lost_locks {
            return Err(ForcedRecoveryError::NoLockLoss);
        }
        // A peer that does not answer fails the next step, unless it is skipped.
        let peers = self.shuffle_peers().into_iter();
        join_all(peers.map(|peer| self.fetch_peer_amendments(peer))).await;
        let epoch = self.network.epoch();
        if self.is_retired() {
            return Err(ForcedRecoveryError::Retired);
        }
        // This round only reports a mistake before the wait.
        let survivor_count = self.merge_all_peers(skipped_peers).await?.len();
        if survivor_count >= thresholds.full_pass_peer_count() {
            return Err(ForcedRecoveryError::NotNeeded { survivor_count });
        }
        self.trust_old_certificates();
        let delay = CatchUp::new(thresholds, self.network.parameters(), true).full_pass_delay();
        tracing::warn!(
            survivor_count,
            ?delay,
            "forcing recovery after the vote window"
        );
        sleep(delay).await;
        let survivors = self.compare_with_survivors(skipped_peers).await?;
        if self.merge_all_peers(skipped_peers).await? != survivors {
            return Err(ForcedRecoveryError::PeersChanged);
        }
        let unanswered = self.collect_attestations(self.list_bound_sequences(), survivors.len());
        if !unanswered.await.is_empty() || self.network.epoch() != epoch {
            return Err(ForcedRecoveryError::PeersChanged);
        }
        // Otherwise the next start would take the notice of an earlier recovery for a lock loss.
        self.create_recovery_notice().await?;
        self.finish_recovery(&BTreeSet::new()).await?;
        Ok(survivors.into_keys().collect())
    }

    /// Copies the inventory of every survivor. The lost validators may outnumber the peers of an ordinary
    /// comparison, which would then let them deny certified data. Ends with a round of `merge_all_peers`.
    async fn compare_with_survivors(
        &self,
        skipped_peers: &BTreeSet<ValidatorIndex>,
    ) -> Result<Survivors, ForcedRecoveryError> {
        let mut compared_peers = BTreeSet::new();
        loop {
            // The index of a restored directory may list certificates that it lacks.
            self.wait_until_index_checked().await;
            let survivors = self.merge_all_peers(skipped_peers).await?;
            let peers = Vec::from_iter(
                survivors
                    .keys()
                    .copied()
                    .filter(|peer| !compared_peers.contains(peer)),
            );
            if peers.is_empty() {
                return Ok(survivors);
            }
            let copies = peers.iter().map(|peer| self.copy_survivor_inventory(*peer));
            let causes = Vec::from_iter(
                (peers.iter().zip(join_all(copies).await))
                    .filter_map(|(peer, result)| Some(format_cause(*peer, &result.err()?))),
            );
            if !causes.is_empty() {
                return Err(ForcedRecoveryError::PeersUnavailable { causes });
            }
            compared_peers.extend(peers);
        }
    }

    /// Also merges the answers of skipped peers, since they can only add locks.
    async fn merge_all_peers(
        &self,
        skipped_peers: &BTreeSet<ValidatorIndex>,
    ) -> Result<Survivors, ForcedRecoveryError> {
        let merge_lock = Mutex::new(());
        let peers = BTreeSet::from_iter(self.shuffle_peers());
        let queries = (peers.iter())
            .map(|peer| self.merge_peer_state(*peer, LockKind::Loss, &merge_lock, PEER_TIMEOUT));
        let (mut survivors, mut causes) = (Survivors::new(), Vec::new());
        for (peer, result) in peers.iter().zip(join_all(queries).await) {
            match result {
                _ if skipped_peers.contains(peer) => {}
                Ok((boot_id, _)) => drop(survivors.insert(*peer, boot_id)),
                Err(PeerError::Call(CallError::Refused(Refusal::CatchingUp))) => {}
                Err(error) => causes.push(format_cause(*peer, &error)),
            }
        }
        if !causes.is_empty() {
            return Err(ForcedRecoveryError::PeersUnavailable { causes });
        }
        Ok(survivors)
    }
}
