//! Checks real responses against the checked-in `openapi.json`. `expect_status` passes every
//! response of the other tests through [`check_response`].

use crate::support::*;
use reqwest::Method;
use reqwest::header::HeaderMap;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::LazyLock;

static DESCRIPTION: LazyLock<Value> = LazyLock::new(|| {
    serde_json::from_str(include_str!("../../../certda-gateway/openapi.json")).unwrap()
});

/// OpenAPI describes `content-type` elsewhere, and leaves the others to HTTP.
const TRANSPORT_HEADERS: [&str; 5] = [
    "connection",
    "content-length",
    "content-type",
    "date",
    "transfer-encoding",
];

/// `None` for the status page, the aliases of the Alt-DA routes, and unknown routes.
fn find_operation(method: &Method, path: &str) -> Option<&'static Value> {
    let matches_path = |template: &str| {
        template.split('/').count() == path.split('/').count()
            && (template.split('/').zip(path.split('/')))
                .all(|(expected, actual)| expected == actual || expected.starts_with('{'))
    };
    let paths = DESCRIPTION["paths"].as_object().unwrap();
    let (_, item) = paths.iter().find(|(template, _)| matches_path(template))?;
    item.get(match *method {
        Method::HEAD => "get".to_owned(),
        Method::PUT if path == "/put" => "post".to_owned(),
        _ => method.as_str().to_lowercase(),
    })
}

/// The status must be declared by its number, and the headers must be exactly the declared ones.
pub fn check_response(
    method: &Method,
    path: &str,
    response: (u16, &HeaderMap, &[u8]),
) -> Result<(), String> {
    let (status, headers, body) = response;
    let Some(operation) = find_operation(method, path) else {
        return Ok(());
    };
    let declared = (operation["responses"].get(status.to_string()))
        .ok_or(format!("status {status} is not declared"))?;

    let declared_names = declared["headers"].as_object().into_iter().flatten();
    let declared_names: BTreeSet<_> = declared_names.map(|(name, _)| name.as_str()).collect();
    let mut names: BTreeSet<_> = headers.keys().map(|name| name.as_str()).collect();
    names.retain(|name| !TRANSPORT_HEADERS.contains(name));
    if names != declared_names {
        return Err(format!("headers {names:?}, declared {declared_names:?}"));
    }

    let Some(content_type) = headers.get("content-type") else {
        let is_valid = body.is_empty() && declared.get("content").is_none();
        return is_valid.then_some(()).ok_or("no content-type".to_owned());
    };
    let media_type = content_type.to_str().unwrap().split(';').next().unwrap();
    let content = (declared["content"].get(media_type))
        .ok_or(format!("media type {media_type} is not declared"))?;
    if media_type != "application/json" || method == Method::HEAD {
        return Ok(());
    }
    let schema = json!({
        "allOf": [content["schema"]],
        "unevaluatedProperties": false,
        "components": DESCRIPTION["components"],
    });
    let body = serde_json::from_slice(body).map_err(|error| error.to_string())?;
    let validator = jsonschema::draft202012::new(&schema).unwrap();
    validator.validate(&body).map_err(|error| error.to_string())
}

#[tokio::test]
async fn the_check_rejects_each_deviation_from_a_real_response() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let response = expect_status(gateway.put_block(0, "block"), 200).await;
    let (path, headers) = (response.url().path().to_owned(), response.headers().clone());
    let body: Value = response.json().await.unwrap();
    let check = |status, headers: &HeaderMap, body: &Value| {
        let body = body.to_string();
        check_response(&Method::PUT, &path, (status, headers, body.as_bytes()))
    };
    assert_eq!(check(200, &headers, &body), Ok(()));
    assert!(check(201, &headers, &body).is_err());
    assert!(check(503, &headers, &body).is_err());

    let (mut with_header, mut without_header) = (headers.clone(), headers.clone());
    with_header.insert("undeclared", 1.into());
    without_header.remove("cache-control");
    for altered in [with_header, without_header] {
        assert!(check(200, &altered, &body).is_err());
    }
    let mut altered = [(); 3].map(|()| body.clone());
    altered[0]["undeclared"] = 1.into();
    altered[1]["sequence"] = "0".into();
    altered[2].as_object_mut().unwrap().remove("sequence");
    for altered in altered {
        assert!(check(200, &headers, &altered).is_err(), "{altered}");
    }
}
