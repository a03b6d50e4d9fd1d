//! Holds a client to its request headers, so that admission can trust one before it reads the payload.

use crate::intent_cache::IntentCache;
use crate::{AppIndex, RequestHeader, RequestMetadata, classify_request};
use certda_core::{AppId, Refusal, Request, decode, decode_request};
use std::borrow::Cow;
use std::collections::BTreeMap;

/// The apps that have proved their keys on one connection. Each has one index, so the session's
/// limit on apps bounds the table.
#[derive(Default)]
pub(crate) struct AppTable {
    app_ids: BTreeMap<AppIndex, AppId>,
    indexes: BTreeMap<AppId, AppIndex>,
    intent_cache: IntentCache,
}

impl AppTable {
    /// Called once the session has accepted the app's `Authenticate`.
    pub fn insert_app(&mut self, app_index: AppIndex, app_id: AppId) {
        self.app_ids.insert(app_index, app_id);
        self.indexes.insert(app_id, app_index);
    }

    pub fn resolve_header(&self, header: &RequestHeader) -> RequestMetadata {
        RequestMetadata {
            payload_bytes: header.payload_bytes as usize,
            class: header.class,
            app_id: self.app_ids.get(&header.app_index).copied(),
        }
    }

    /// Takes every payload of the connection, in order. Refuses a request that contradicts `header`.
    pub fn decode_request(
        &mut self,
        header: &RequestHeader,
        payload: Cow<'_, [u8]>,
    ) -> Result<Request, Refusal> {
        let create_refusal = |cause| Refusal::MalformedRequest { cause };
        let request = match self.intent_cache.expand_payload(header.app_index, payload) {
            Cow::Borrowed(bytes) => decode(bytes),
            Cow::Owned(bytes) => decode_request(&bytes.into()),
        };
        let request = request.map_err(|error| create_refusal(error.to_string()))?;
        self.check_header(header, &request)
            .map_err(create_refusal)?;
        Ok(request)
    }

    fn check_header(&self, header: &RequestHeader, request: &Request) -> Result<(), String> {
        let (class, app_id) = classify_request(request);
        if class != header.class {
            return Err(format!(
                "the header has class {:?}, but the request has class {class:?}",
                header.class
            ));
        }
        let app_index = header.app_index;
        let expected_index = match app_id {
            Some(app_id) => self.indexes.get(&app_id).copied(),
            None => Some(AppIndex::NONE),
        };
        match (expected_index, self.app_ids.get(&app_index)) {
            (Some(expected_index), _) if expected_index != app_index => Err(format!(
                "the header has app index {}, expected {}",
                app_index.0, expected_index.0
            )),
            (None, Some(other_id)) => Err(format!(
                "the header has app index {}, which belongs to app {other_id}",
                app_index.0
            )),
            (None, None)
                if app_index == AppIndex::NONE && matches!(request, Request::Authenticate(_)) =>
            {
                Err("an app's authentication needs an app index from 1 to 65535".to_owned())
            }
            // The session refuses the request of an app that has not proved its key, with the cause.
            _ => Ok(()),
        }
    }
}
