//! The headers of frames, and what a request's header states about its payload.

use crate::FrameHeader;
use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::{AppId, ProposalBody, Request};
use std::time::Duration;

/// What a request is for. A validator learns it before it reads the payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestClass {
    /// Authentication, grants, and the round and mark of a takeover.
    Control,
    /// The upload of a blob.
    StartWrite,
    /// A later step of a write, whose refusal would waste the upload.
    FinishWrite,
    /// A read that needs no authentication.
    Read,
    /// Catch-up, completion and repair, which only validators may request.
    Peer,
    /// Not a request. It keeps the congestion window of a distant link open.
    Padding,
}

/// The class of `request`, and the app that proves its key in it or must have done so before.
/// Neither depends on the request's fragment.
pub fn classify_request(request: &Request) -> (RequestClass, Option<AppId>) {
    use RequestClass::{Control, FinishWrite, Peer, Read, StartWrite};
    match request {
        Request::Authenticate(authentication) => (Control, authentication.principal.get_app_id()),
        Request::SubmitGrant(_)
        | Request::SubmitAmendment(_)
        | Request::SubmitDelegation { .. } => (Control, None),
        Request::PromiseRound(round) => (Control, Some(round.app_id)),
        Request::AcceptMark { mark, .. } => (Control, Some(mark.round.app_id)),
        Request::Prepare { intent, .. } => (StartWrite, Some(intent.header.app_id)),
        Request::StoreBlob(proposal) => (StartWrite, Some(proposal.body.subject().app_id())),
        Request::Propose(proposal) => match &proposal.body {
            ProposalBody::Blob(blob) => (StartWrite, Some(blob.app_id)),
            ProposalBody::State(state) => (FinishWrite, Some(state.header().app_id)),
        },
        Request::ConfirmIntent(intent) => (FinishWrite, Some(intent.header.app_id)),
        Request::SubmitCertificate { certificate, .. } => {
            (FinishWrite, Some(certificate.subject.app_id()))
        }
        Request::GetFragments { .. }
        | Request::GetStates { .. }
        | Request::ConfirmState { .. }
        | Request::ListApps { .. }
        | Request::GetStatus
        | Request::Ping
        | Request::GetSummaries { .. }
        | Request::ListCertificateKeys { .. }
        | Request::GetCertificates { .. }
        | Request::GetUnresolvedAge {
            max_age_ms: None, ..
        }
        | Request::GetPromises { .. }
        | Request::ReportInvalidEncoding { .. }
        | Request::RelayState(_)
        | Request::GetAmendments { .. }
        | Request::WatchHeads(_)
        | Request::GetAmendmentLock
        | Request::GetUsage { .. } => (Read, None),
        _ => (Peer, None),
    }
}

/// The client's name for an app on one connection, which saves 30 bytes in each request. The header
/// of the app's `Authenticate` assigns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct AppIndex(pub u16);

impl AppIndex {
    /// The request has no app, or the client has no credential for it.
    pub const NONE: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RequestHeader {
    pub payload_bytes: u32,
    /// Chosen by the client, and repeated in the response.
    pub request_id: u64,
    pub is_one_way: bool,
    pub class: RequestClass,
    pub app_index: AppIndex,
    /// The sender's latest, which is also that of the response.
    pub epoch: u32,
}

impl RequestHeader {
    /// A request of epoch 0 that expects a response, and has no app and no payload.
    pub fn new(request_id: u64, class: RequestClass) -> Self {
        Self {
            payload_bytes: 0,
            request_id,
            is_one_way: false,
            class,
            app_index: AppIndex::NONE,
            epoch: 0,
        }
    }

    /// Sets the app index and the payload's length in `frame`, which starts with an encoded header.
    pub(crate) fn overwrite_fields(frame: &mut [u8], app_index: AppIndex) {
        const APP_INDEX_OFFSET: usize = 14;
        let payload_bytes = u32::try_from(frame.len() - Self::BYTES).unwrap_or(u32::MAX);
        frame[..4].copy_from_slice(&payload_bytes.to_le_bytes());
        frame[APP_INDEX_OFFSET..][..2].copy_from_slice(&app_index.0.to_le_bytes());
    }
}

impl FrameHeader for RequestHeader {
    const BYTES: usize = 20;

    fn payload_bytes(&self) -> usize {
        self.payload_bytes as usize
    }

    fn set_payload_bytes(&mut self, payload_bytes: u32) {
        self.payload_bytes = payload_bytes;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResponseHeader {
    pub payload_bytes: u32,
    pub request_id: u64,
    /// How long the request and its response have waited for the validator's CPU. It saturates.
    pub queue_time_ms: u16,
}

impl ResponseHeader {
    /// A response without a payload.
    pub fn new(request_id: u64) -> Self {
        Self {
            payload_bytes: 0,
            request_id,
            queue_time_ms: 0,
        }
    }

    /// Sets `queue_time_ms` in `frame`, which starts with an encoded header.
    pub(crate) fn overwrite_queue_time(frame: &mut [u8], queue_time: Duration) {
        const QUEUE_TIME_OFFSET: usize = 12;
        let queue_time_ms = u16::try_from(queue_time.as_millis()).unwrap_or(u16::MAX);
        frame[QUEUE_TIME_OFFSET..Self::BYTES].copy_from_slice(&queue_time_ms.to_le_bytes());
    }
}

impl FrameHeader for ResponseHeader {
    const BYTES: usize = 14;

    fn payload_bytes(&self) -> usize {
        self.payload_bytes as usize
    }

    fn set_payload_bytes(&mut self, payload_bytes: u32) {
        self.payload_bytes = payload_bytes;
    }
}
