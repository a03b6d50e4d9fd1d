//! Who may write. Reads are public.

use crate::StartError;
use crate::error::{ApiError, Reason};
use axum::http::{HeaderMap, header};
use axum_extra::headers::authorization::{Basic, Bearer};
use axum_extra::headers::{Authorization, HeaderMapExt, Host};
use certda_client::{APP_TOKEN_FILE, FileError, NO_TOKEN};
use std::net::IpAddr;

const MIN_TOKEN_LENGTH: usize = 16;
const PROXY_HEADERS: [&str; 3] = ["forwarded", "x-forwarded-for", "x-real-ip"];

/// The secret that authorizes writes. Only its hash is kept: `blake3::Hash` compares in constant
/// time, and hashing hides the token's length.
#[derive(Clone)]
pub struct BearerToken(blake3::Hash);

impl BearerToken {
    /// Ignores a byte order mark and outer whitespace, which editors add to a token file.
    pub fn parse(text: &str) -> Result<Self, StartError> {
        let token = text.trim_start_matches('\u{feff}').trim();
        if token.len() < MIN_TOKEN_LENGTH || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(StartError::InvalidToken {
                min_length: MIN_TOKEN_LENGTH,
            });
        }
        Ok(Self(blake3::hash(token.as_bytes())))
    }
}

/// The content of an app directory's token file.
#[derive(Clone)]
pub enum AppToken {
    Absent,
    Valid(BearerToken),
    /// Requires a token like a valid one, and matches none.
    Unusable(FileError),
}

pub struct WriteAccess {
    /// Authorizes the writes of every app.
    pub gateway_token: Option<BearerToken>,
    pub is_loopback: bool,
}

impl WriteAccess {
    /// Whether nobody can write for an app with `app_token`, because no token is configured.
    pub fn lacks_token(&self, app_token: &AppToken) -> bool {
        !self.is_loopback && !self.has_token(app_token)
    }

    /// Whether every local program can write for an app with `app_token`.
    pub fn is_open(&self, app_token: &AppToken) -> bool {
        self.is_loopback && !self.has_token(app_token)
    }

    fn has_token(&self, app_token: &AppToken) -> bool {
        self.gateway_token.is_some() || !matches!(app_token, AppToken::Absent)
    }

    pub fn authorize_write(
        &self,
        app_token: &AppToken,
        headers: &HeaderMap,
    ) -> Result<(), ApiError> {
        if self.is_open(app_token) {
            return check_local_program(headers);
        }
        let presented_hash = hash_presented_token(headers)?;
        let is_presented = |token: &BearerToken| presented_hash == Some(token.0);
        if self.gateway_token.as_ref().is_some_and(is_presented)
            || matches!(app_token, AppToken::Valid(token) if is_presented(token))
        {
            return Ok(());
        }
        if matches!(app_token, AppToken::Unusable(_)) && self.gateway_token.is_none() {
            return Err(Reason::Unauthorized.with_message(format!(
                "the app's {APP_TOKEN_FILE} is missing or invalid: it must hold a token or `{NO_TOKEN}`"
            )));
        }
        Err(Reason::Unauthorized.with_message(
            "writes need the app's or the gateway's token, as `Authorization: Bearer TOKEN` or as \
             the password of `Authorization: Basic`",
        ))
    }
}

fn hash_presented_token(headers: &HeaderMap) -> Result<Option<blake3::Hash>, ApiError> {
    if let Some(bearer) = headers.typed_get::<Authorization<Bearer>>() {
        return Ok(Some(blake3::hash(bearer.token().as_bytes())));
    }
    let basic = headers.typed_get::<Authorization<Basic>>();
    // A browser remembers Basic credentials, and adds them to a form that any page submits.
    if basic.is_some() && headers.contains_key(header::ORIGIN) {
        return Err(Reason::ForbiddenOrigin.with_message(
            "a write with an Origin header needs `Authorization: Bearer TOKEN`, not Basic",
        ));
    }
    Ok(basic.map(|basic| blake3::hash(basic.password().as_bytes())))
}

/// Web pages and reverse proxies also connect from loopback, on behalf of remote parties.
fn check_local_program(headers: &HeaderMap) -> Result<(), ApiError> {
    // Browsers send `Origin` with every POST and PUT. After DNS rebinding, `Host` is the page's.
    let cause = if headers.contains_key(header::ORIGIN) {
        "it has an Origin header, so it comes from a web page"
    } else if PROXY_HEADERS.iter().any(|name| headers.contains_key(*name)) {
        "it was forwarded by a proxy"
    } else if !headers.typed_get().is_some_and(is_loopback_host) {
        "its Host header is neither localhost nor a loopback address"
    } else {
        return Ok(());
    };
    Err(Reason::ForbiddenOrigin.with_message(format!(
        "a gateway without a token refuses this write: {cause}"
    )))
}

fn is_loopback_host(host: Host) -> bool {
    let name = host.hostname();
    let address = name.trim_matches(['[', ']']).parse::<IpAddr>();
    name.eq_ignore_ascii_case("localhost") || address.is_ok_and(|address| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn off_loopback_an_app_without_a_token_is_closed_to_a_request_that_looks_local() {
        let mut headers = HeaderMap::new();
        headers.insert(header::HOST, "localhost".parse().unwrap());
        for (is_loopback, expected) in [(true, Ok(())), (false, Err(Reason::Unauthorized))] {
            let access = WriteAccess {
                gateway_token: None,
                is_loopback,
            };
            let result = access.authorize_write(&AppToken::Absent, &headers);
            assert_eq!(result.map_err(|error| error.reason), expected);
        }
    }
}
