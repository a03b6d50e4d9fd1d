//! Routes every request that is no step of an ordinary write.

use super::ValidatorSession;
use crate::admission::{ReadKind, ReadLimits, ReadOutput, Reservation};
use certda_core::{BlobId, FRAGMENT_LIST_BYTES, FragmentAnswer, List, Refusal, Request, Response};
use certda_net::Session;
use futures::TryFutureExt;
use std::sync::Arc;

/// Whether `request` is a read of metadata that a client may send too.
fn is_public_read(request: &Request) -> bool {
    matches!(
        request,
        Request::GetStates { .. }
            | Request::ConfirmState { .. }
            | Request::ListApps { .. }
            | Request::GetStatus
            | Request::Ping
            | Request::GetSummaries { .. }
            | Request::ListCertificateKeys { .. }
            | Request::GetCertificates { .. }
            | Request::GetUsage { .. }
            | Request::GetAmendments { .. }
            | Request::GetAmendmentLock
            | Request::GetUnresolvedAge {
                max_age_ms: None,
                ..
            }
            | Request::ReportInvalidEncoding { .. }
    )
}

impl ValidatorSession {
    pub(super) async fn dispatch_other_request(
        &self,
        request: Request,
        reservation: &Reservation,
    ) -> Result<Response, Refusal> {
        let validator = &self.validator;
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
            Request::SubmitDelegation { grant, delegation } => {
                validator.admission.wait_for_penalty(&self.connection).await;
                validator.accept_delegation(*grant, *delegation).await
            }
            Request::SubmitAmendment(certified) => {
                (validator.accept_amendment(&self.connection, *certified)).await
            }
            Request::RelayState(certificate) => {
                (validator.accept_relayed_state(&self.connection, certificate)).await?;
                Ok(Response::Done)
            }
            Request::Approve {
                draft,
                expects_rotation,
            } => {
                validator
                    .approve_draft(self.get_peer().await?, *draft, expects_rotation)
                    .await
            }
            Request::SignReservation { attempt, previous } => {
                (validator.sign_reservation(self.get_peer().await?, attempt, previous)).await
            }
            Request::ExchangeReservation(reservation) => {
                (validator.exchange_reservation(self.get_peer().await?, reservation)).await
            }
            Request::Withdraw => validator.withdraw_attempts(self.get_peer().await?).await,
            Request::Commit {
                prepared,
                timestamp,
            } => (validator.commit_amendment(self.get_peer().await?, *prepared, timestamp)).await,
            Request::GetNeeds { blob_ids } => {
                (validator.answer_needs(self.get_peer().await?, blob_ids.0)).await
            }
            Request::StoreFragments { fragments } => {
                self.get_peer().await?;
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
            Request::WatchHeads(query) => {
                validator.wait_for_head_changes(&self.waits, &query).await?;
                let read =
                    |_| async { Ok(ReadOutput::Response(validator.read_head_changes(&query))) };
                self.run_read(ReadKind::Head, reservation, read).await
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
        let admission = &self.validator.admission;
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
            } => (validator.read_states(app_id, from, count).await).map(Response::States),
            Request::ConfirmState {
                app_id,
                sequence,
                header_hash,
            } => validator.confirm_state(app_id, sequence, header_hash).await,
            Request::ListApps { after } => Ok(validator.list_apps(after, false)),
            Request::GetAmendments { after_epoch } => Ok(Response::Amendments(List(
                validator.network.create_amendment_page(after_epoch),
            ))),
            Request::GetAmendmentLock => validator.read_amendment_lock(),
            Request::GetUsage { ref app_ids } => validator.read_usage(app_ids.0.clone()).await,
            Request::GetPromises { ref blob_ids } => {
                validator.read_promises(blob_ids.0.clone()).await
            }
            Request::GetUnresolvedAge {
                includes_windows,
                max_age_ms,
            } => (validator.read_unresolved_age(includes_windows, max_age_ms)).await,
            Request::Ping => Ok(Response::Done),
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
                let peer = self.get_peer().await?;
                match *request {
                    Request::CatchUp { after } => validator.answer_catch_up(after),
                    Request::ListAppSummaries { after } => validator.list_app_summaries(after),
                    Request::CatchUpApps { ref app_ids } => {
                        validator.read_selected_apps(&app_ids.0)
                    }
                    Request::GetApproval(id) => Ok(validator.read_approval(id)),
                    Request::ConfirmNextKey(key) => validator.confirm_next_key(peer, key).await,
                    Request::StoreRecoveryNotice(notice) => {
                        validator.store_recovery_notice(peer, notice).await
                    }
                    Request::GetProbeData { byte_count } => {
                        let length = FRAGMENT_LIST_BYTES.min(byte_count as usize);
                        Ok(Response::ProbeData(vec![0; length].into()))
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
                    Request::GetClaim {
                        ref grant,
                        ref delegation,
                        ref subject,
                    } => (validator.read_claim(grant, delegation.as_deref(), subject)).await,
                    Request::ConfirmCertificates { ref claims } => {
                        validator.read_confirmations(claims.0.clone()).await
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
}
