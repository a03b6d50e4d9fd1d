//! One connection: who is on it, what it may send, and where each request goes.

use crate::admission::{
    AppAccount, ConnectionAccount, FrameAccount, ReadKind, ReadLimits, ReadOutput, Reservation,
    ReservedFrames,
};
use crate::validator::Validator;
use certda_core::{
    AppId, Authentication, BlobId, ChannelBinding, FragmentAnswer, Principal, Refusal, Request,
    Response, ValidatorIndex,
};
use certda_net::{
    ClientProgress, ConnectionOwner, Eviction, Permit, RequestMetadata, Service, Session,
    sleep_unless_zero,
};
use futures::TryFutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

/// Bounds the apps that one gateway proves on one connection.
const MAX_APP_COUNT: usize = 16_384;

struct ValidatorSession {
    validator: Arc<Validator>,
    connection: Arc<ConnectionAccount>,
    binding: ChannelBinding,
    state: Mutex<SessionState>,
    reserved_frames: ReservedFrames,
    /// Makes a repairer's `GetNeeds` see the effect of its earlier `StoreFragments`.
    repair_order: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct SessionState {
    apps: BTreeMap<AppId, Arc<AppAccount>>,
    first_app: Option<Arc<AppAccount>>,
    /// Of one of `apps`. The connection's buffers and refused requests are charged to it.
    owner_account: Option<Arc<FrameAccount>>,
    /// The app of `ConnectionOwner::App`, and the result of its `track_connection`.
    owner: Option<(Arc<AppAccount>, Arc<()>)>,
    peer: Option<ValidatorIndex>,
    /// Explains later refusals better than "unknown app" does.
    authentication_refusal: Option<Refusal>,
    /// The reservation of the frame that was admitted last. Only its permit owns it, because a
    /// payload that does not decode never reaches `handle_request`.
    reservation: Weak<Reservation>,
}

impl SessionState {
    fn set_owner(&mut self, connection: &ConnectionAccount, app: Arc<AppAccount>) {
        connection.set_owner(ConnectionOwner::App(app.app_id));
        let token = app.track_connection();
        self.owner = Some((app, token));
    }

    /// An owner's connections divide its share, so a shared one moves to its app with the fewest others.
    fn select_owner(&mut self, connection: &ConnectionAccount) {
        let other_count = (self.owner.as_ref()).map_or(0, |(app, _)| app.count_connections() - 1);
        if other_count > 0
            && self.peer.is_none()
            && let Some(app) = self.apps.values().min_by_key(|app| app.count_connections())
            && app.count_connections() < other_count
        {
            self.set_owner(connection, app.clone());
        }
    }

    /// A shared connection leaves an account that other connections use, for that of another of its
    /// apps. So only a holder of all its apps' keys can slow it from elsewhere.
    fn select_frame_account(
        &mut self,
        connection: &ConnectionAccount,
    ) -> Option<Arc<FrameAccount>> {
        let account = self.owner_account.as_mut()?;
        if self.apps.len() > 1 && !account.try_claim(connection) {
            let mut accounts = self.apps.values().map(|app| app.get_frame_account(true));
            if let Some(unused) = accounts.find(|other| other.try_claim(connection)) {
                *account = unused.clone();
            }
        }
        Some(account.clone())
    }
}

impl Service for Validator {
    fn open_session(self: Arc<Self>, source: IpAddr, binding: ChannelBinding) -> Arc<dyn Session> {
        self.metrics.connections.inc();
        Arc::new(ValidatorSession {
            connection: (self.admission).open_connection(ConnectionOwner::from_source(source)),
            validator: self,
            binding,
            state: Mutex::default(),
            reserved_frames: ReservedFrames::default(),
            repair_order: tokio::sync::Mutex::default(),
        })
    }

    fn handle_eviction(&self, eviction: Eviction) {
        self.metrics.evicted_connections.inc();
        self.admission.connection_limit.record_eviction(eviction);
    }
}

impl Drop for ValidatorSession {
    fn drop(&mut self) {
        self.validator.metrics.connections.dec();
    }
}

impl Session for ValidatorSession {
    fn admit_frame(
        self: Arc<Self>,
        metadata: RequestMetadata,
    ) -> BoxFuture<'static, Result<Permit, Refusal>> {
        Box::pin(async move {
            let reservation = Arc::new(Reservation::new(metadata.payload_bytes));
            let admitted = self.reserve_frame(&reservation).await;
            admitted.inspect_err(|refusal| self.validator.metrics.count_refusal(refusal))?;
            self.state.lock().reservation = Arc::downgrade(&reservation);
            Ok(Box::new(reservation) as Permit)
        })
    }

    fn handle_request(
        self: Arc<Self>,
        request: Request,
        is_one_way: bool,
    ) -> BoxFuture<'static, Response> {
        let (reservation, peer) = {
            let state = self.state.lock();
            (state.reservation.upgrade().unwrap_or_default(), state.peer)
        };
        if let Some(peer) = peer {
            self.validator.links.record_request(peer);
        }
        // Completions have a budget of their own, so that their refusals cannot slow a peer's repair.
        let is_completion = matches!(
            request,
            Request::Complete(_)
                | Request::ProveAncestors { .. }
                | Request::RenewProof { .. }
                | Request::SubmitCertificate { .. }
        );
        Box::pin(async move {
            self.dispatch_request(request, is_one_way, &reservation)
                .await
                .unwrap_or_else(|refusal| {
                    self.validator.metrics.count_refusal(&refusal);
                    let state = self.state.lock();
                    if let Some(account) = &state.owner_account {
                        account.charge_refusal(&self.connection, &refusal, reservation.frame_bytes);
                    }
                    if let Some(peer) = state.peer.filter(|_| !is_completion) {
                        self.validator.admission.charge_peer_penalty(peer);
                    }
                    Response::Refused(refusal)
                })
        })
    }

    /// Only an authenticated client sends padding.
    fn handle_malformed_frame(self: Arc<Self>, refusal: Refusal) -> BoxFuture<'static, Response> {
        Box::pin(async move {
            if let ConnectionOwner::App(_) | ConnectionOwner::Peer(_) = self.get_owner() {
                return Response::Refused(refusal);
            }
            self.validator.metrics.count_refusal(&refusal);
            Response::Refused(self.delay_refusal(refusal).await)
        })
    }

    fn get_owner(&self) -> ConnectionOwner {
        self.connection.get_owner()
    }

    fn poll_eviction(&self, context: &mut Context<'_>, progress: ClientProgress) -> Poll<()> {
        let eviction = self.connection.poll_eviction(context, progress);
        eviction.map(|()| {
            self.validator.metrics.evicted_connections.inc();
        })
    }
}

/// Whether `request` is a read of metadata that a client may send too.
fn is_public_read(request: &Request) -> bool {
    matches!(
        request,
        Request::GetStates { .. }
            | Request::ListApps { .. }
            | Request::GetStatus
            | Request::GetSummaries { .. }
            | Request::ListCertificateKeys { .. }
            | Request::GetCertificates { .. }
            | Request::GetUsage { .. }
            | Request::GetUnresolvedAge {
                max_age_ms: None,
                ..
            }
            | Request::ReportInvalidEncoding { .. }
    )
}

impl ValidatorSession {
    async fn reserve_frame(&self, reservation: &Reservation) -> Result<(), Refusal> {
        let (admission, metrics) = (&self.validator.admission, &self.validator.metrics);
        let (peer, owner_account) = {
            let mut state = self.state.lock();
            state.select_owner(&self.connection);
            (state.peer, state.select_frame_account(&self.connection))
        };
        let frame_bytes = reservation.frame_bytes as u64;
        if let Some(peer) = peer {
            metrics.peer_request_bytes.inc_by(frame_bytes);
            return admission.admit_peer_frame(peer, reservation).await;
        }
        metrics.client_request_bytes.inc_by(frame_bytes);
        if let Some(account) = owner_account {
            let (connection, reserved_frames) = (&self.connection, &self.reserved_frames);
            return (admission.admit_app_frame(connection, &account, reserved_frames, reservation))
                .await;
        }
        let authentication_refusal = self.state.lock().authentication_refusal.clone();
        if let Err(refusal) = admission.check_anonymous_frame(reservation) {
            return Err(authentication_refusal.unwrap_or(refusal));
        }
        if authentication_refusal.is_some() {
            admission.wait_for_penalty(&self.connection).await;
        }
        admission
            .reserve_anonymous_frame(&self.connection, reservation)
            .await;
        Ok(())
    }

    async fn dispatch_request(
        &self,
        request: Request,
        is_one_way: bool,
        reservation: &Reservation,
    ) -> Result<Response, Refusal> {
        let validator = &self.validator;
        match request {
            Request::Authenticate(authentication) => {
                let result = self.authenticate(authentication);
                result.inspect_err(|refusal| {
                    self.state.lock().authentication_refusal = Some(refusal.clone())
                })?;
                Ok(Response::Done)
            }
            Request::Propose(proposal) => {
                let account = self.get_account(proposal.body.subject().app_id()).await?;
                (validator
                    .handle_proposal(&self.connection, &account, proposal)
                    .await)
                    .map(Response::Vote)
            }
            Request::StoreBlob(proposal) => {
                let account = self.get_account(proposal.body.subject().app_id()).await?;
                (validator.store_blob(&self.connection, &account, proposal)).await?;
                Ok(Response::Done)
            }
            Request::Prepare { intent, fragment } => {
                let account = self.get_account(intent.header.app_id).await?;
                (validator.prepare_intent(&self.connection, &account, &intent, fragment)).await?;
                Ok(Response::Done)
            }
            Request::ConfirmIntent(intent) => {
                let account = self.get_account(intent.header.app_id).await?;
                validator.confirm_intent(&account, &intent).await?;
                Ok(Response::Done)
            }
            Request::SubmitCertificate {
                certificate,
                signature_hint,
            } => {
                let peer = self.state.lock().peer;
                if let Some(peer) = peer {
                    Box::pin(validator.accept_peer_certificate(peer, certificate)).await?;
                } else {
                    let account = self.get_account(certificate.subject.app_id()).await?;
                    (validator.accept_certificate(
                        account,
                        certificate,
                        signature_hint,
                        is_one_way,
                    ))
                    .await?;
                }
                Ok(Response::Done)
            }
            // Boxed, so that the futures of the requests above stay small.
            request => Box::pin(self.dispatch_other_request(request, reservation)).await,
        }
    }

    async fn dispatch_other_request(
        &self,
        request: Request,
        reservation: &Reservation,
    ) -> Result<Response, Refusal> {
        let validator = &self.validator;
        (validator.admission.backlog).admit_read(&self.reserved_frames, reservation)?;
        match request {
            Request::PromiseRound(round) => {
                let account = self.get_account(round.app_id).await?;
                let promise = validator.promise_round(&account, round).await?;
                Ok(Response::RoundPromise(Box::new(promise)))
            }
            Request::AcceptMark { mark, head } => {
                let account = self.get_account(mark.round.app_id).await?;
                validator.accept_mark(account, *mark, head).await?;
                Ok(Response::Done)
            }
            Request::Complete(completion) => {
                (validator.handle_completion(self.get_peer().await?, *completion, None)).await
            }
            Request::RenewProof {
                completion,
                proof_blob_id,
            } => {
                let peer = self.get_peer().await?;
                (validator.handle_completion(peer, *completion, Some(proof_blob_id))).await
            }
            Request::ProveAncestors { headers } => {
                (validator.accept_ancestors(self.get_peer().await?, &headers.0)).await
            }
            Request::SubmitGrant(grant) => {
                // Anyone may ask for this signature check and sync.
                validator.admission.wait_for_penalty(&self.connection).await;
                validator.accept_grant(grant).await
            }
            Request::RelayState(certificate) => {
                (validator.accept_relayed_state(&self.connection, certificate)).await?;
                Ok(Response::Done)
            }
            Request::GetNeeds { blob_ids } => {
                self.get_peer().await?;
                let _order_guard = self.repair_order.lock().await;
                validator.answer_needs(blob_ids.0).await
            }
            Request::StoreFragments { fragments } => {
                self.get_peer().await?;
                let _order_guard = self.repair_order.lock().await;
                validator.store_repaired_fragments(fragments.0).await
            }
            Request::RepairBlobs { blob_ids } => {
                validator
                    .repair_blobs(self.get_peer().await?, blob_ids.0)
                    .await
            }
            Request::ProposeInvalidEncoding {
                header,
                proof_blob_id,
                timestamp,
            } => {
                let peer = self.get_peer().await?;
                validator
                    .vote_on_invalid_encoding(peer, header, proof_blob_id, timestamp)
                    .await
            }
            Request::GetFragments { blob_ids } => {
                let kind = match blob_ids.0.len() {
                    0 | 1 => ReadKind::Fragment,
                    _ => ReadKind::FragmentList,
                };
                let blob_ids = Arc::new(blob_ids.0);
                let read = |limits| validator.read_fragments(blob_ids.clone(), limits);
                let must_confirm = validator.must_confirm_denials();
                let mut response = self.run_read(kind, reservation, read).await?;
                if must_confirm && let Response::Fragments(answers) = &mut response {
                    validator.confirm_denials(&blob_ids, &mut answers.0).await;
                }
                Ok(response)
            }
            Request::GetPromises { blob_ids }
                if blob_ids.0.len() == 1 && self.state.lock().peer.is_none() =>
            {
                self.read_verified_promise(blob_ids.0[0], reservation).await
            }
            request => {
                if let Request::GetStates {
                    app_id,
                    from,
                    count,
                } = request
                {
                    (validator.wait_for_requested_states(app_id, from, count)).await;
                }
                // Checked first, so that a client's penalty holds no slot of the scheduler.
                if !is_public_read(&request) {
                    self.get_peer().await?;
                }
                let kind = match request {
                    Request::GetProofFragments { .. } => ReadKind::FragmentList,
                    Request::GetStates { count: 0, .. }
                    | Request::ListApps { .. }
                    | Request::GetStatus
                    | Request::CatchUp { .. }
                    | Request::ListAppSummaries { .. }
                    | Request::CatchUpApps { .. }
                    | Request::GetIntents { .. }
                    | Request::GetAttestedHeaders { .. } => ReadKind::Head,
                    _ => ReadKind::Metadata,
                };
                let read = |limits: ReadLimits| {
                    (self.dispatch_read(&request, limits.list_bytes)).map_ok(ReadOutput::Response)
                };
                self.run_read(kind, reservation, read).await
            }
        }
    }

    /// A client may discard its copy after this answer, so the fragment's checksum is verified first.
    /// That read is charged as if the fragment were sent.
    async fn read_verified_promise(
        &self,
        blob_id: BlobId,
        reservation: &Reservation,
    ) -> Result<Response, Refusal> {
        let read = |limits| {
            self.validator
                .read_fragments(Arc::new(vec![blob_id]), limits)
        };
        let is_intact = matches!(
            self.run_read(ReadKind::Fragment, reservation, read).await?,
            Response::Fragments(answers) if matches!(answers.0[..], [FragmentAnswer::Found(_)])
        );
        if !is_intact {
            return Ok(Response::Promises(certda_core::List(vec![None])));
        }
        self.validator.read_promises(vec![blob_id]).await
    }

    async fn run_read<F: Future<Output = Result<ReadOutput, Refusal>>>(
        &self,
        kind: ReadKind,
        reservation: &Reservation,
        read: impl Fn(ReadLimits) -> F + Sync,
    ) -> Result<Response, Refusal> {
        let (peer, admission) = (self.state.lock().peer, &self.validator.admission);
        if kind.has_fragments() && peer.is_some() {
            sleep_unless_zero(admission.load.compute_read_pause()).await;
        }
        (admission.run_read(&self.connection, kind, reservation, read)).await
    }

    async fn dispatch_read(
        &self,
        request: &Request,
        list_bytes: usize,
    ) -> Result<Response, Refusal> {
        let validator = &self.validator;
        match *request {
            Request::GetStates {
                app_id,
                from,
                count,
            } => validator.read_states(app_id, from, count).await,
            Request::ListApps { after } => Ok(validator.list_apps(after, false)),
            Request::GetUsage { ref app_ids } => validator.read_usage(app_ids.0.clone()).await,
            Request::GetPromises { ref blob_ids } => {
                validator.read_promises(blob_ids.0.clone()).await
            }
            Request::GetUnresolvedAge {
                includes_windows,
                max_age_ms,
            } => (validator.read_unresolved_age(includes_windows, max_age_ms)).await,
            Request::GetStatus => Ok(Response::Status(Box::new(validator.get_status()))),
            Request::ReportInvalidEncoding { blob_id } => {
                (validator.accept_encoding_report(self.get_owner(), blob_id)).await
            }
            Request::GetSummaries { parent } => {
                let is_peer = self.state.lock().peer.is_some();
                validator.read_summaries(parent, is_peer).await
            }
            Request::ListCertificateKeys { after, until } => {
                validator.list_certificate_keys(after, until).await
            }
            Request::GetCertificates { ref keys } => {
                validator.read_certificates(keys.0.clone()).await
            }
            _ => {
                self.get_peer().await?;
                match *request {
                    Request::CatchUp { after } => validator.answer_catch_up(after),
                    Request::ListAppSummaries { after } => validator.list_app_summaries(after),
                    Request::CatchUpApps { ref app_ids } => {
                        validator.read_selected_apps(&app_ids.0)
                    }
                    Request::GetIntents { app_id } => validator.read_intents(app_id),
                    Request::GetAttestedHeaders { app_id, sequence } => {
                        validator.list_attested_headers(app_id, sequence)
                    }
                    Request::ListUncertifiedBlobs { start } => {
                        validator.list_uncertified_blobs(start).await
                    }
                    Request::GetBlobProposal { app_id, blob_id } => {
                        validator.read_blob_proposal(app_id, blob_id)
                    }
                    Request::GetAdmission { blob_id } => validator.read_admission(blob_id).await,
                    Request::GetUnsignedVote { app_id, blob_id } => {
                        let timestamp = validator.find_unsigned_vote(app_id, blob_id);
                        Ok(Response::Promises(certda_core::List(vec![timestamp])))
                    }
                    Request::GetProofFragments {
                        proof_blob_id,
                        offset,
                    } => validator.read_proof_fragments(proof_blob_id, offset, list_bytes),
                    _ => Err(Refusal::MalformedRequest {
                        cause: "the request is not a read".to_owned(),
                    }),
                }
            }
        }
    }

    fn authenticate(&self, authentication: Authentication) -> Result<(), Refusal> {
        let validator = &self.validator;
        authentication.verify(&validator.network, &self.binding)?;
        let grant = match authentication.principal {
            Principal::Validator(peer) => {
                let mut state = self.state.lock();
                if state.peer.replace(peer).is_some() {
                    validator.admission.charge_peer_penalty(peer);
                }
                self.connection.set_owner(ConnectionOwner::Peer(peer));
                return Ok(());
            }
            Principal::App(grant) => grant,
        };
        let app_id = grant.app_id;
        let account = validator.open_account(grant)?;
        let mut state = self.state.lock();
        if state.apps.len() >= MAX_APP_COUNT {
            return Err(Refusal::Overloaded);
        }
        if state.peer.is_none() && state.owner_account.is_none() {
            state.set_owner(&self.connection, account.clone());
        }
        let first_app = (state.first_app.get_or_insert_with(|| account.clone())).clone();
        let is_repeated = state.apps.insert(app_id, account).is_some();
        let owner_account = first_app.get_frame_account(state.apps.len() > 1);
        state.owner_account = Some(owner_account.clone());
        if is_repeated {
            // Proving a key twice on one connection only uses up CPU.
            owner_account.charge_refusal(&self.connection, &Refusal::InvalidAuthentication, 0);
        } else {
            self.reserved_frames.add_app();
        }
        Ok(())
    }

    async fn get_account(&self, app_id: AppId) -> Result<Arc<AppAccount>, Refusal> {
        let (account, refusal) = {
            let state = self.state.lock();
            (
                state.apps.get(&app_id).cloned(),
                state.authentication_refusal.clone(),
            )
        };
        match account {
            Some(account) => Ok(account),
            None => Err(self
                .delay_refusal(refusal.unwrap_or(Refusal::UnknownApp { app_id }))
                .await),
        }
    }

    async fn get_peer(&self) -> Result<ValidatorIndex, Refusal> {
        let peer = self.state.lock().peer;
        match peer {
            Some(peer) => Ok(peer),
            None => Err(self.delay_refusal(Refusal::NotAValidator).await),
        }
    }

    /// Makes requests that a connection has no right to send cost their source.
    async fn delay_refusal(&self, refusal: Refusal) -> Refusal {
        self.validator
            .admission
            .wait_for_penalty(&self.connection)
            .await;
        refusal
    }
}
