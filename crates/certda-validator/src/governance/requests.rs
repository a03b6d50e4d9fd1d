//! The requests of the operator (A2, A5) and of the peers (A3, A4, A7).

use crate::validator::Validator;
use certda_core::{
    AgreementError, AgreementState, Draft, DraftId, Ed25519PublicKey, PreparedAmendment, Refusal,
    Response, Timestamp, ValidatorIndex,
};

impl Validator {
    /// Only the operator has the key with which a connection proves this validator's own index.
    fn check_operator(&self, sender: ValidatorIndex) -> Result<(), Refusal> {
        match sender == self.index {
            true => self.check_agreement_intact(),
            false => Err(Refusal::Agreement {
                cause: format!("only the operator of validator {} may ask this", self.index),
                is_temporary: false,
            }),
        }
    }

    /// `AgreementPhase::Recovering` is set only when the full pass ends.
    fn check_agreement_intact(&self) -> Result<(), Refusal> {
        Ok((self.check_has_locks()).map_err(|_| AgreementError::Recovering)?)
    }

    /// Fails unless the next key file has `identity_key`. The operator may be able to read a key file
    /// that this process cannot.
    async fn check_next_key(&self, identity_key: Option<Ed25519PublicKey>) -> Result<(), Refusal> {
        let next_keys = self.read_next_keys().await.ok().flatten();
        match next_keys.is_some_and(|keys| Some(keys.identity_key.public_key()) == identity_key) {
            true => Ok(()),
            false => Err(Refusal::Agreement {
                cause: "the validator cannot read its next key file, so it would lose its seat"
                    .to_owned(),
                is_temporary: false,
            }),
        }
    }

    pub(crate) async fn confirm_next_key(
        &self,
        sender: ValidatorIndex,
        identity_key: Ed25519PublicKey,
    ) -> Result<Response, Refusal> {
        // Each request reads a file and derives its keys.
        self.admission.charge_peer_penalty(sender);
        (self.check_next_key(Some(identity_key)).await).map(|()| Response::Done)
    }

    pub(crate) async fn approve_draft(
        &self,
        sender: ValidatorIndex,
        draft: Draft,
        expects_rotation: bool,
    ) -> Result<Response, Refusal> {
        self.check_operator(sender)?;
        let changes = &draft.amendment.seat_changes;
        if expects_rotation {
            let own_change = changes.iter().find(|change| change.seat == self.index);
            (self.check_next_key(own_change.map(|change| change.identity_key))).await?;
        }
        let id = draft.compute_id();
        let reports = self.collect_seat_reports(changes).await?;
        let keys = self.get_keys();
        self.update_agreement_with_clock(reports, move |state, reports, now| {
            let status = state.create_status(reports.network().epoch());
            if status.has_open_lock(id) {
                // The others' approvals were a quorum, and this validator is already committing.
                return Ok(state.clone());
            }
            state.approve_draft(&keys.vote_key, draft, reports, now)
        })
        .await?;
        tracing::info!(amendment_hash = %id.amendment_hash, attempt = %id.attempt, "approved a draft");
        Ok(Response::Done)
    }

    pub(crate) async fn withdraw_attempts(
        &self,
        sender: ValidatorIndex,
    ) -> Result<Response, Refusal> {
        self.check_operator(sender)?;
        let reports = self.collect_seat_reports(&[]).await?;
        (self.update_agreement_with_clock(reports, AgreementState::withdraw_attempts)).await?;
        tracing::info!("withdrew from every attempt so far");
        Ok(Response::Done)
    }

    pub(crate) fn read_approval(&self, id: DraftId) -> Response {
        let state = self.governance.get_state();
        (state.approval.as_ref())
            .filter(|approval| approval.draft.compute_id() == id)
            .map_or(Response::Done, |approval| Response::Vote(approval.vote))
    }

    pub(crate) fn read_amendment_lock(&self) -> Result<Response, Refusal> {
        self.check_has_locks()?;
        let state = self.governance.get_state();
        let lock = (state.lock.clone()).filter(|_| state.epoch == self.network.epoch());
        Ok(Response::AmendmentLock {
            boot_id: self.boot_id,
            lock: lock.map(Box::new),
        })
    }

    pub(crate) async fn commit_amendment(
        &self,
        sender: ValidatorIndex,
        prepared: PreparedAmendment,
        timestamp: Timestamp,
    ) -> Result<Response, Refusal> {
        // Limits each peer to about 20 of these signatures and pairings a second.
        self.admission.charge_peer_penalty(sender);
        self.check_agreement_intact()?;
        // Every holder of a lock repeats this request, and each new key in it takes a pairing.
        if (self.get_agreement_status()).is_changed_by(prepared.draft_id()) {
            self.lock_amendment(prepared.clone()).await?;
        }
        let sign_commit = || {
            let (network, now) = (self.network.get_latest(), self.environment.now());
            let (state, vote_key) = (self.governance.get_state(), &self.get_keys().vote_key);
            state.sign_commit(vote_key, &network, &prepared, timestamp, now)
        };
        let mut result = sign_commit();
        if let Err(AgreementError::UnconfirmedLock) = result {
            self.confirm_lock().await?;
            self.check_agreement_intact()?;
            result = sign_commit();
        }
        match result {
            Err(AgreementError::UnconfirmedLock) => Ok(Response::Done),
            result => Ok(Response::Vote(result?)),
        }
    }

    /// Applies A3 and A4, so the validator may then have another lock than `prepared`, or none.
    async fn lock_amendment(&self, prepared: PreparedAmendment) -> Result<(), Refusal> {
        let prepared = self.verify_prepared_amendment(prepared).await?;
        let network = self.network.get_latest();
        self.update_agreement(move |state| state.handle_prepare_certificate(&network, &prepared))
            .await
            .map(drop)
    }
}
