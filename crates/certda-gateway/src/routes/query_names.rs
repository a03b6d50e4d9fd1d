//! Refuses a query parameter that belongs to another route, where ignoring it would mislead.

use crate::error::{ApiError, Reason};
use axum::extract::{MatchedPath, Query, Request};

const WAIT_ADVICE: &str = "only a GET of states/{sequence} or blocks/{sequence} can wait";

/// The route, the parameter's name, and what to request instead.
const MISPLACED_PARAMETERS: [(&str, &str, &str); 8] = [
    ("/v1/apps", "wait", WAIT_ADVICE),
    ("/v1/apps/{app_id}/head", "wait", WAIT_ADVICE),
    ("/v1/apps/{app_id}/blocks", "wait", WAIT_ADVICE),
    ("/v1/blobs/{blob_id}", "wait", WAIT_ADVICE),
    ("/v1/blobs/{blob_id}/proof", "wait", WAIT_ADVICE),
    (
        "/v1/apps/{app_id}/blocks/{sequence}/range-proof",
        "wait",
        WAIT_ADVICE,
    ),
    (
        "/v1/apps/{app_id}/states/{sequence}/confirmation",
        "wait",
        WAIT_ADVICE,
    ),
    (
        "/v1/apps/{app_id}/blobs",
        "state_root",
        "post a block to blocks/{sequence}",
    ),
];

pub async fn check_query_names(request: Request) -> Result<Request, ApiError> {
    let path = (request.extensions().get::<MatchedPath>()).map(MatchedPath::as_str);
    for (route, name, advice) in MISPLACED_PARAMETERS {
        if Some(route) != path {
            continue;
        }
        let Query(parameters) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())?;
        if parameters.iter().any(|(other, _)| other == name) {
            return Err(Reason::InvalidRequest
                .with_message(format!("{route} has no query parameter `{name}`; {advice}")));
        }
    }
    Ok(request)
}
