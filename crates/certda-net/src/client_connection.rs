//! The client's end of one connection: authentication, and matching responses to calls.

use crate::channel::{Channel, SendQueue};
use crate::channel_socket::PolledSocket;
use crate::heartbeat::{HEARTBEAT_REQUEST_ID, SILENCE_TIMEOUT, SilenceDetector};
use crate::link::PoolContext;
use crate::replies::ReplySender;
use crate::window_warmer::WindowWarmer;
use crate::{
    AppIndex, CallError, FrameDecoder, FrameEvent, RequestClass, RequestHeader, ResponseHeader,
    encode_frame,
};
use certda_core::{
    AppId, ChannelBinding, Credential, DecodeError, Principal, Refusal, Request, Response, decode,
    decode_response,
};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

/// Bounds the headers and TLS records that one wake-up handles.
const MAX_STEPS_PER_POLL: usize = 64;
/// Authentication requests take their ids from here up, and calls from zero up.
const FIRST_AUTHENTICATION_ID: u64 = 1 << 63;
/// No answer to an authentication, and no refusal that it causes, is larger.
const MAX_REFUSAL_BYTES: usize = 4096;
/// The plaintext of one TLS record. A payload that fits may need no buffer.
const MAX_RECORD_BYTES: usize = 16 << 10;
/// Holds a replay's fragment list, and bounds what a validator's header alone can make us allocate.
const MAX_RESERVED_PAYLOAD_BYTES: usize = 512 << 10;

/// By request id.
pub(crate) type PendingCalls = BTreeMap<u64, PendingCall>;

pub(crate) enum PendingCall {
    Future {
        /// Takes the response's payload.
        sender: oneshot::Sender<Result<Vec<u8>, CallError>>,
        /// A call with a permit stays pending until it is answered, even if it is abandoned.
        permit: Option<OwnedSemaphorePermit>,
    },
    Shared(ReplySender),
}

impl PendingCall {
    pub fn is_abandoned(&self) -> bool {
        matches!(self, Self::Future { sender, .. } if sender.is_closed())
    }

    pub fn has_permit(&self) -> bool {
        matches!(
            self,
            Self::Future {
                permit: Some(_),
                ..
            }
        )
    }

    pub fn finish_call(self, payload: Result<Cow<[u8]>, CallError>) {
        self.finish_with_queue_time(payload, Duration::ZERO);
    }

    fn finish_with_queue_time(self, payload: Result<Cow<[u8]>, CallError>, queue_time: Duration) {
        match self {
            Self::Future { sender, .. } => drop(sender.send(payload.map(Cow::into_owned))),
            Self::Shared(sender) => {
                let result = payload.and_then(|payload| check_response(decode(&payload)));
                sender.send_reply(result, queue_time);
            }
        }
    }
}

pub(crate) fn decode_payload(payload: Vec<u8>) -> Result<Response, CallError> {
    check_response(decode_response(&payload.into()))
}

fn check_response(response: Result<Response, DecodeError>) -> Result<Response, CallError> {
    match response.map_err(create_invalid_response_error)? {
        Response::Refused(refusal) => Err(refusal.truncate_cause().into()),
        response => Ok(response),
    }
}

/// A credential, and the index that names its app on every connection of a link.
#[derive(Clone)]
pub(crate) struct IndexedCredential {
    pub credential: Arc<Credential>,
    pub app_index: AppIndex,
}

/// A new credential replaces one with the same key. `None` is the validator identity.
pub(crate) fn get_principal_key(principal: &Principal) -> Option<AppId> {
    principal.get_app_id()
}

struct RefusedAuthentication {
    credential: IndexedCredential,
    cause: Refusal,
    /// That of the last call that was pending at the refusal. The cause may have ended before a later one.
    last_request_id: Option<u64>,
}

pub(crate) struct ClientConnection {
    pub channel: Channel<PolledSocket>,
    context: Arc<PoolContext>,
    decoder: FrameDecoder<ResponseHeader>,
    binding: ChannelBinding,
    next_authentication_id: u64,
    pending_authentications: BTreeMap<u64, IndexedCredential>,
    refused_authentications: BTreeMap<Option<AppId>, RefusedAuthentication>,
    /// By request id, the calls that a refused authentication has failed. Its repetition ends them.
    refused_calls: BTreeMap<u64, Option<AppId>>,
    is_authenticated: bool,
    window_warmer: WindowWarmer,
    pub silence_detector: SilenceDetector,
}

impl ClientConnection {
    pub fn new(
        context: Arc<PoolContext>,
        channel: Channel<PolledSocket>,
        binding: ChannelBinding,
    ) -> Self {
        Self {
            window_warmer: WindowWarmer::new(channel.window_strategy()),
            silence_detector: SilenceDetector::default(),
            channel,
            context,
            decoder: FrameDecoder::default(),
            binding,
            next_authentication_id: FIRST_AUTHENTICATION_ID,
            pending_authentications: BTreeMap::new(),
            refused_authentications: BTreeMap::new(),
            refused_calls: BTreeMap::new(),
            is_authenticated: false,
        }
    }

    pub fn queue_authentication(&mut self, credential: IndexedCredential, queue: &mut SendQueue) {
        let request_id = self.next_authentication_id;
        self.next_authentication_id += 1;
        let authentication =
            (credential.credential).authenticate(self.context.network_id, &self.binding);
        let request = Request::Authenticate(authentication);
        let header = RequestHeader {
            app_index: credential.app_index,
            ..RequestHeader::new(request_id, RequestClass::Control)
        };
        queue.push_frame(encode_frame(header, &request), None);
        self.pending_authentications.insert(request_id, credential);
    }

    /// Delivers the responses that have arrived. An error ends the connection.
    pub fn receive_responses(
        &mut self,
        context: &mut Context<'_>,
        calls: &mut PendingCalls,
        queue: &mut SendQueue,
    ) -> Result<(), CallError> {
        for _ in 0..MAX_STEPS_PER_POLL {
            let Poll::Ready(plaintext) = self.channel.poll_plaintext(context) else {
                return self.check_silence(calls);
            };
            let plaintext = plaintext.map_err(|error| CallError::Unreachable {
                cause: error.to_string(),
            })?;
            let mut input = plaintext;
            let event = self.decoder.decode_event(&mut input);
            let consumed_bytes = plaintext.len() - input.len();
            match event.map_err(create_invalid_response_error)? {
                Some(FrameEvent::Header(header)) => {
                    self.check_header(header.request_id, header.payload_bytes as usize, calls)?;
                }
                Some(FrameEvent::Payload(header, payload)) => {
                    let queue_time = Duration::from_millis(header.queue_time_ms.into());
                    if self.refused_authentications.is_empty()
                        && let Some(call) = calls.remove(&header.request_id)
                    {
                        call.finish_with_queue_time(Ok(payload), queue_time);
                    } else {
                        let payload = payload.into_owned();
                        self.deliver_payload(header.request_id, payload, queue_time, calls, queue)?;
                    }
                }
                None => {}
            }
            self.channel.consume_plaintext(consumed_bytes);
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    fn check_silence(&mut self, calls: &PendingCalls) -> Result<(), CallError> {
        (self.silence_detector).record_read(self.channel.received_bytes(), !calls.is_empty());
        if self.silence_detector.has_timed_out() {
            let cause = format!("no response or heartbeat within {SILENCE_TIMEOUT:?}");
            return Err(CallError::Unreachable { cause });
        }
        Ok(())
    }

    pub fn keep_window_warm(&mut self, context: &mut Context<'_>, queue: &mut SendQueue) {
        let written_bytes = self.channel.written_bytes();
        (self.window_warmer).queue_due_frames(context, written_bytes, queue);
    }

    fn check_header(
        &mut self,
        request_id: u64,
        payload_bytes: usize,
        calls: &mut PendingCalls,
    ) -> Result<(), CallError> {
        let is_authentication = self.pending_authentications.contains_key(&request_id);
        let max_bytes = if is_authentication {
            MAX_REFUSAL_BYTES
        } else {
            self.context.max_response_bytes
        };
        if !(1..=max_bytes).contains(&payload_bytes) {
            return Err(create_invalid_response_error(format_args!(
                "payload of {payload_bytes} bytes, expected 1 to {max_bytes}"
            )));
        }
        if request_id != HEARTBEAT_REQUEST_ID {
            let received_bytes = &self.context.received_bytes;
            received_bytes.fetch_add(payload_bytes as u64, Ordering::Relaxed);
        }
        // The call was abandoned, or never made.
        if !is_authentication && (calls.get(&request_id)).is_none_or(PendingCall::is_abandoned) {
            calls.remove(&request_id);
            self.decoder.skip_payload();
        } else if payload_bytes > MAX_RECORD_BYTES {
            self.decoder.reserve_payload(MAX_RESERVED_PAYLOAD_BYTES);
        }
        Ok(())
    }

    fn deliver_payload(
        &mut self,
        request_id: u64,
        payload: Vec<u8>,
        queue_time: Duration,
        calls: &mut PendingCalls,
        queue: &mut SendQueue,
    ) -> Result<(), CallError> {
        if let Some(credential) = self.pending_authentications.remove(&request_id) {
            let response = decode(&payload).map_err(create_invalid_response_error)?;
            self.finish_authentication(credential, response, calls);
            return Ok(());
        }
        let refusal = match (payload.len() <= MAX_REFUSAL_BYTES).then(|| decode(&payload)) {
            Some(Ok(Response::Refused(refusal))) => Some(refusal),
            _ => None,
        };
        if let Some(key) = refusal.as_ref().and_then(find_unauthenticated_key)
            && self.repeat_authentication(key, queue)
        {
            (self.refused_calls).retain(|request_id, _| calls.contains_key(request_id));
            self.refused_calls.insert(request_id, key);
        } else if let Some(call) = calls.remove(&request_id) {
            let cause = refusal.and_then(|refusal| self.explain_frame_limit(request_id, &refusal));
            call.finish_with_queue_time(cause.map_or(Ok(payload.into()), Err), queue_time);
        }
        Ok(())
    }

    fn finish_authentication(
        &mut self,
        credential: IndexedCredential,
        response: Response,
        calls: &mut PendingCalls,
    ) {
        let key = get_principal_key(&credential.credential.principal);
        let error = if let Response::Refused(refusal) = response {
            let refusal = refusal.truncate_cause();
            let refused = RefusedAuthentication {
                credential,
                cause: refusal.clone(),
                last_request_id: calls.keys().next_back().copied(),
            };
            self.refused_authentications.insert(key, refused);
            refusal.into()
        } else {
            self.refused_authentications.remove(&key);
            self.is_authenticated = true;
            let cause = "the request preceded the accepted authentication; repeat it".to_owned();
            CallError::Unreachable { cause }
        };
        for (request_id, _) in self.refused_calls.extract_if(.., |_, own| *own == key) {
            if let Some(call) = calls.remove(&request_id) {
                call.finish_call(Err(error.clone()));
            }
        }
    }

    /// The cause of a refusal may have ended. Returns false if no authentication of `key` was refused.
    fn repeat_authentication(&mut self, key: Option<AppId>, queue: &mut SendQueue) -> bool {
        let Some(refused) = self.refused_authentications.get(&key) else {
            return false;
        };
        let mut pending = self.pending_authentications.values();
        if !pending.any(|other| get_principal_key(&other.credential.principal) == key) {
            self.queue_authentication(refused.credential.clone(), queue);
        }
        true
    }

    /// Why the connection has the frame limit of an anonymous one. The frame's app is unknown here,
    /// so only a reason that all refused authentications share is its cause.
    /// The validator closes the connection, so a repeated call follows a new authentication.
    fn explain_frame_limit(&self, request_id: u64, refusal: &Refusal) -> Option<CallError> {
        if self.is_authenticated || !matches!(refusal, Refusal::FrameTooLarge { .. }) {
            return None;
        }
        let mut refused = self.refused_authentications.values();
        if (refused.clone()).any(|refused| refused.last_request_id < Some(request_id)) {
            let cause = "the request followed a refused authentication; repeat it".to_owned();
            return Some(CallError::Unreachable { cause });
        }
        let first = &refused.next()?.cause;
        (refused.all(|other| other.cause.reason_code() == first.reason_code()))
            .then(|| first.clone().into())
    }
}

/// The principal that `refusal` reports as not authenticated, as in [`get_principal_key`].
fn find_unauthenticated_key(refusal: &Refusal) -> Option<Option<AppId>> {
    match refusal {
        Refusal::UnknownApp { app_id } => Some(Some(*app_id)),
        Refusal::NotAValidator => Some(None),
        _ => None,
    }
}

fn create_invalid_response_error(cause: impl std::fmt::Display) -> CallError {
    CallError::InvalidResponse {
        cause: cause.to_string(),
    }
}
