//! Error responses: a status, a stable reason code and a message.

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use certda_client::{ReadError, WriteError};
use serde::Serialize;
use utoipa::ToSchema;

/// Why a request failed. Programs match on this; messages may change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    InvalidRequest,
    InvalidCertificate,
    Unauthorized,
    ForbiddenOrigin,
    AppNotHeld,
    NotFound,
    UnknownRoute,
    MethodNotAllowed,
    RequestTimeout,
    Conflict,
    WrongPredecessor,
    SequenceGap,
    SequenceBlocked,
    Expired,
    PreconditionFailed,
    PreconditionRequired,
    BodyTooLarge,
    RangeNotSatisfiable,
    InvalidEncoding,
    Overloaded,
    Internal,
    Pending,
    Unavailable,
    OutcomeUnknown,
    Preempted,
    RefusedByValidators,
    Revoked,
    KeyReplaced,
}

impl Reason {
    pub fn with_message(self, message: impl ToString) -> ApiError {
        ApiError {
            reason: self,
            message: message.to_string(),
            next_sequence: None,
            proof_url: None,
            is_retryable: matches!(
                self.get_status_code(),
                StatusCode::REQUEST_TIMEOUT
                    | StatusCode::TOO_MANY_REQUESTS
                    | StatusCode::SERVICE_UNAVAILABLE
            ),
        }
    }

    fn get_status_code(self) -> StatusCode {
        match self {
            Self::InvalidRequest | Self::InvalidCertificate => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::ForbiddenOrigin | Self::AppNotHeld | Self::Revoked | Self::KeyReplaced => {
                StatusCode::FORBIDDEN
            }
            Self::NotFound | Self::UnknownRoute => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            Self::Conflict | Self::WrongPredecessor | Self::SequenceGap | Self::SequenceBlocked => {
                StatusCode::CONFLICT
            }
            Self::Expired => StatusCode::GONE,
            Self::PreconditionFailed => StatusCode::PRECONDITION_FAILED,
            Self::PreconditionRequired => StatusCode::PRECONDITION_REQUIRED,
            Self::BodyTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::RangeNotSatisfiable => StatusCode::RANGE_NOT_SATISFIABLE,
            Self::InvalidEncoding => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Self::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Self::Pending
            | Self::Unavailable
            | Self::OutcomeUnknown
            | Self::Preempted
            | Self::RefusedByValidators => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct ApiError {
    pub reason: Reason,
    pub message: String,
    /// With `sequence_gap`: the sequence that the app must post next. With `expired`, for a state or
    /// a block: the first later sequence that may be retained.
    #[serde(skip_serializing_if = "Option::is_none")]
    next_sequence: Option<u64>,
    /// With `invalid_encoding`: the path of the proof.
    #[serde(skip_serializing_if = "Option::is_none")]
    proof_url: Option<String>,
    /// The client is expected to repeat the request.
    #[serde(skip)]
    pub is_retryable: bool,
}

/// An error as the headers of a response without a body.
#[derive(Clone)]
pub struct ErrorHeaders(pub [(&'static str, String); 2]);

pub const REASON_HEADER: &str = "certda-error-reason";
pub const MESSAGE_HEADER: &str = "certda-error-message";
/// Some proxies refuse a response whose headers exceed 4 KiB.
const MAX_MESSAGE_HEADER_BYTES: usize = 1024;

impl ApiError {
    pub fn with_next_sequence(self, next_sequence: u64) -> Self {
        Self {
            message: format!(
                "{}; the next sequence that may be retained is {next_sequence}",
                self.message
            ),
            next_sequence: Some(next_sequence),
            ..self
        }
    }

    fn create_headers(&self) -> ErrorHeaders {
        let reason = serde_json::json!(self.reason);
        let message = self.message.bytes().flat_map(u8::escape_ascii);
        let message = message.take(MAX_MESSAGE_HEADER_BYTES).map(char::from);
        ErrorHeaders([
            (
                REASON_HEADER,
                reason.as_str().unwrap_or_default().to_owned(),
            ),
            (MESSAGE_HEADER, message.collect()),
        ])
    }
}

/// The body of every error response, apart from those of Alt-DA's reads.
#[derive(Serialize, ToSchema)]
pub struct ErrorBody {
    error: ApiError,
}

impl From<ApiError> for ErrorBody {
    fn from(error: ApiError) -> Self {
        Self { error }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = self.reason.get_status_code();
        let extensions = (Extension(self.reason), Extension(self.create_headers()));
        let mut response = (status, extensions, Json(ErrorBody { error: self })).into_response();
        let (name, values): (_, &[_]) = match status {
            StatusCode::UNAUTHORIZED => (
                header::WWW_AUTHENTICATE,
                &["Bearer", "Basic realm=\"certda\""],
            ),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                (header::RETRY_AFTER, &["1"])
            }
            _ => return response,
        };
        for value in values {
            (response.headers_mut()).append(&name, HeaderValue::from_static(value));
        }
        response
    }
}

impl From<ReadError> for ApiError {
    fn from(error: ReadError) -> Self {
        match &error {
            ReadError::InvalidEncoding { blob_id, .. } => Self {
                proof_url: Some(format!("/v1/blobs/{blob_id}/proof")),
                ..Reason::InvalidEncoding.with_message(&error)
            },
            ReadError::Expired { .. } => Reason::Expired.with_message(error),
            ReadError::Pending => Reason::Pending.with_message(error),
            ReadError::Unavailable { .. } => Reason::Unavailable.with_message(error),
            ReadError::NotFound => Reason::NotFound.with_message(error),
        }
    }
}

impl From<WriteError> for ApiError {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::BlobTooLarge { .. } => Reason::BodyTooLarge.with_message(error),
            WriteError::NoQuorum {
                is_overloaded: true,
                ..
            }
            | WriteError::Overloaded { .. } => Reason::Overloaded.with_message(error),
            WriteError::NoQuorum { .. } | WriteError::Timeout { .. } => {
                Reason::OutcomeUnknown.with_message(error)
            }
            WriteError::Preempted => Reason::Preempted.with_message(error),
            WriteError::Refused { .. } => Reason::RefusedByValidators.with_message(error),
            WriteError::KeyReplaced => Reason::KeyReplaced.with_message(error),
            WriteError::Revoked => Reason::Revoked.with_message(error),
            WriteError::Conflict { .. } => Reason::Conflict.with_message(error),
            WriteError::WrongPredecessor { .. } => Reason::WrongPredecessor.with_message(error),
            WriteError::PreviousStateRootRequired { .. } => {
                Reason::PreconditionRequired.with_message(error)
            }
            WriteError::SequenceGap { next_sequence, .. } => Self {
                next_sequence: Some(next_sequence),
                ..Reason::SequenceGap.with_message(error)
            },
            WriteError::Read(error) => error.into(),
            WriteError::PendingUnrecoverable { .. } => Reason::Unavailable.with_message(error),
            WriteError::Equivocated { .. } => Reason::SequenceBlocked.with_message(error),
            WriteError::WrongBlobCertificate { .. } => {
                Reason::InvalidCertificate.with_message(error)
            }
            _ => {
                tracing::error!(%error, "a write failed for a reason that needs the operator");
                Reason::Internal.with_message(error)
            }
        }
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Reason::InvalidRequest.with_message(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Reason::InvalidRequest.with_message(rejection.body_text())
    }
}

impl From<tokio::task::JoinError> for ApiError {
    fn from(error: tokio::task::JoinError) -> Self {
        Reason::Internal.with_message(error)
    }
}
