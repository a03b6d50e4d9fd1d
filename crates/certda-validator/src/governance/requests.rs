//! The requests of the operator (A2, A5) and of the peers (A3, A4).

use crate::validator::Validator;
use certda_core::{
    AgreementError, AgreementStatus, Draft, DraftId, Ed25519PublicKey, PreparedAmendment, Refusal,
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

    /// `AgreementState::is_recovering` is set only when the full pass ends.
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
        let (network, status) = (self.network.get_latest(), self.get_agreement_status());
        // The others' approvals may be a quorum, and then this validator is already committing.
        let is_done = move |status: AgreementStatus| {
            status.has_open_lock(id) || status.find_open_approval() == Some(id)
        };
        if status.is_recovering {
            return Err(AgreementError::Recovering.into());
        }
        if is_done(status) {
            return Ok(Response::Done);
        }
        self.reserve_attempt(&network, id.attempt).await?;
        let reports = self.collect_seat_reports(changes).await?;
        if reports.network().epoch() != network.epoch() {
            let (expected, actual) = (reports.network().epoch(), network.epoch());
            return Err(AgreementError::WrongEpoch { expected, actual }.into());
        }
        let keys = self.get_keys();
        self.update_agreement(
            move |state| match is_done(state.create_status(network.epoch())) {
                true => Ok(state.clone()),
                false => state.approve_draft(&keys.vote_key, draft, &reports),
            },
        )
        .await?;
        tracing::info!(amendment_hash = %id.amendment_hash, attempt = %id.attempt, "approved a draft");
        Ok(Response::Done)
    }

    pub(crate) async fn withdraw_attempts(
        &self,
        sender: ValidatorIndex,
    ) -> Result<Response, Refusal> {
        self.check_operator(sender)?;
        let network = self.network.get_latest();
        let attempt = self.reserve_closing_attempt(&network).await?;
        (self.update_agreement(move |state| state.withdraw_attempts(&network, attempt))).await?;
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
        let (id, state) = (prepared.draft_id(), self.governance.get_state());
        // Without an open lock in `state`, `sign_commit` refuses with the reason.
        let is_open = state.create_status(self.network.epoch()).has_open_lock(id);
        if is_open && !self.confirm_lock(id).await {
            return Ok(Response::Done);
        }
        self.check_agreement_intact()?;
        let (network, now) = (self.network.get_latest(), self.environment.now());
        let vote = state.sign_commit(
            &self.get_keys().vote_key,
            &network,
            &prepared,
            timestamp,
            now,
        )?;
        Ok(Response::Vote(vote))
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
