//! Acknowledges every step before a header's signature, and stores none of them.

use certda_core::{Request, Response};

/// The real validator must not receive a request that this answers.
pub(super) fn acknowledge_request(request: &Request) -> Option<Response> {
    matches!(
        request,
        Request::Prepare { .. }
            | Request::StoreBlob(_)
            | Request::ConfirmIntent(_)
            | Request::AcceptMark { .. }
    )
    .then_some(Response::Done)
}
