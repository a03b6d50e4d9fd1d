//! The OpenAPI description: the handlers' own, plus what the middleware and the shared steps add.

use super::headers::{CROSS_ORIGIN_HEADERS, DEFAULT_HEADERS};
use super::{EVENT_STREAM_TYPE, create_api_router};
use crate::error::{MESSAGE_HEADER, REASON_HEADER};
use utoipa::openapi::header::{Header, HeaderBuilder};
use utoipa::openapi::path::{Operation, ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Object, Ref, RefOr, Required, Response, ResponseBuilder, Type};

const PRECONDITION_ERROR: (&str, &str) =
    ("412", "`precondition_failed`: `If-Match` does not hold.");

const READ_ERRORS: [(&str, &str); 3] = [
    ("400", "`invalid_request`: a malformed parameter."),
    PRECONDITION_ERROR,
    ("429", "`overloaded`. Retry."),
];

const WRITE_ERRORS: [(&str, &str); 7] = [
    (
        "400",
        "`invalid_request` or `invalid_certificate`. Also for a body that may not be the whole blob.",
    ),
    ("401", "`unauthorized`: the token is missing or wrong."),
    (
        "403",
        "`forbidden_origin`, `app_not_held`, `revoked` or `key_replaced`.",
    ),
    ("408", "`request_timeout`: the body arrived too slowly."),
    ("412", "`precondition_failed`: the write has `If-Match`."),
    ("413", "`body_too_large`."),
    ("500", "`internal`."),
];

/// The request headers of the operations that can answer with status 206.
const BLOB_REQUEST_HEADERS: [(&str, &str); 4] = [
    ("Range", "One range of bytes. Any other value is ignored."),
    ("If-Range", "`Range` applies only if this is the `ETag`."),
    ("If-Match", "Status 412 unless it has the `ETag`."),
    ("If-None-Match", "Status 304 if it has the `ETag`."),
];

/// The OpenAPI description, as JSON.
pub fn generate_openapi() -> String {
    let mut description = create_api_router().into_openapi();
    let components = description.components.get_or_insert_default();
    for (name, scheme) in [
        ("token", HttpAuthScheme::Bearer),
        ("token_as_password", HttpAuthScheme::Basic),
    ] {
        components.add_security_scheme(name, SecurityScheme::Http(Http::new(scheme)));
    }
    for (path, item) in &mut description.paths.paths {
        if let Some(operation) = &mut item.get {
            complete_operation(path, operation, true);
        }
        for operation in item.put.iter_mut().chain(&mut item.post) {
            complete_operation(path, operation, false);
        }
    }
    let json = description.to_pretty_json();
    json.expect("an OpenAPI description has only string keys") + "\n"
}

fn complete_operation(path: &str, operation: &mut Operation, is_read: bool) {
    let responses = &mut operation.responses.responses;
    let is_blob_read = responses.contains_key("206");
    // The monitoring routes take no parameter, and have no default response.
    let errors: &[_] = match (responses.contains_key("default"), is_read) {
        (false, _) => &[PRECONDITION_ERROR],
        (true, true) => &READ_ERRORS,
        (true, false) => &WRITE_ERRORS,
    };
    for (status, description) in errors {
        let content = Content::new(Some(Ref::from_schema_name("ErrorBody")));
        let response = ResponseBuilder::new().description(*description);
        let response = response.content("application/json", content).build();
        responses.entry((*status).into()).or_insert(response.into());
    }
    for (status, response) in responses {
        if let RefOr::T(response) = response {
            if path.starts_with("/get/") && !["200", "418"].contains(&status.as_str()) {
                declare_error_headers(response);
            }
            declare_headers(path, status, response, is_read, is_blob_read);
        }
    }
    for (name, description) in BLOB_REQUEST_HEADERS.into_iter().filter(|_| is_blob_read) {
        let parameter = ParameterBuilder::new()
            .name(name)
            .parameter_in(ParameterIn::Header)
            .required(Required::False)
            .description(Some(description))
            .schema(Some(Object::with_type(Type::String)));
        let parameters = operation.parameters.get_or_insert_default();
        parameters.push(parameter.build().into());
    }
}

fn declare_headers(
    path: &str,
    status: &str,
    response: &mut Response,
    is_read: bool,
    is_blob_read: bool,
) {
    let names_blob = is_blob_read && ["200", "206", "304", "416"].contains(&status);
    let is_download = response.content.contains_key("application/octet-stream");
    let headers = [
        (names_blob, "etag", "The blob id, in quotes."),
        (names_blob, "accept-ranges", "`bytes`"),
        (
            names_blob && path.contains("/blocks/"),
            "certda-certificate",
            "The state's certificate file in hex.",
        ),
        (
            response.content.contains_key(EVENT_STREAM_TYPE),
            "x-accel-buffering",
            "`no`, so that nginx passes each event on at once.",
        ),
        (is_download, "content-disposition", "`attachment`"),
        (
            ["206", "416"].contains(&status),
            "content-range",
            "The range, and the size of the blob.",
        ),
        (status == "401", "www-authenticate", "`Bearer` and `Basic`."),
        (
            ["429", "503"].contains(&status),
            "retry-after",
            "Seconds to wait before a retry.",
        ),
    ];
    for (_, name, description) in headers.into_iter().filter(|(is_sent, ..)| *is_sent) {
        let header = create_header(Some(description));
        response.headers.insert(name.to_owned(), header.into());
    }
    let cross_origin_headers = CROSS_ORIGIN_HEADERS.into_iter().filter(|_| is_read);
    for (name, _) in DEFAULT_HEADERS.into_iter().chain(cross_origin_headers) {
        (response.headers).insert(name.to_string(), create_header(None).into());
    }
}

fn declare_error_headers(response: &mut Response) {
    response.content.clear();
    for (name, field) in [(REASON_HEADER, "reason"), (MESSAGE_HEADER, "message")] {
        let header = create_header(Some(&format!("The error's `{field}`.")));
        response.headers.insert(name.to_owned(), header.into());
    }
}

fn create_header(description: Option<&str>) -> Header {
    HeaderBuilder::new().description(description).build()
}
