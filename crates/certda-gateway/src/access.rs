//! Who may write. Reads are public.

use crate::error::{ApiError, Reason};
use crate::token_file::Token;
use axum::http::{HeaderMap, header};
use axum_extra::headers::authorization::{Basic, Bearer};
use axum_extra::headers::{Authorization, HeaderMapExt, Host};
use certda_client::{APP_TOKEN_FILE, NO_TOKEN};
use parking_lot::RwLock;
use std::net::IpAddr;

const PROXY_HEADERS: [&str; 3] = ["forwarded", "x-forwarded-for", "x-real-ip"];

pub struct WriteAccess {
    /// Authorizes the writes of every app.
    pub gateway_token: RwLock<Token>,
    pub is_loopback: bool,
}

impl WriteAccess {
    pub fn has_gateway_token(&self) -> bool {
        !matches!(*self.gateway_token.read(), Token::Disabled)
    }

    /// Whether nobody can write for an app with `app_token`, because no token is configured.
    pub fn lacks_token(&self, app_token: &Token) -> bool {
        !self.is_loopback
            && !self.has_gateway_token()
            && matches!(app_token, Token::Disabled | Token::Missing)
    }

    pub fn authorize_write(&self, app_token: &Token, headers: &HeaderMap) -> Result<(), ApiError> {
        let gateway_token = self.gateway_token.read();
        let tokens = [&*gateway_token, app_token];
        if self.is_loopback && matches!(tokens, [Token::Disabled, Token::Disabled]) {
            return check_local_program(headers);
        }
        let presented_hash = hash_presented_token(headers)?;
        if (tokens.iter()).any(|token| token.matches_hash(presented_hash)) {
            return Ok(());
        }
        if (tokens.iter()).any(|token| matches!(token, Token::Unreadable(_))) {
            return Err(Reason::Unavailable.with_message(
                "the gateway cannot read a token or key file, and has logged the cause; retry later",
            ));
        }
        if matches!(
            tokens,
            [Token::Disabled, Token::Missing | Token::Invalid(_)]
        ) {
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
                gateway_token: Token::Disabled.into(),
                is_loopback,
            };
            let result = access.authorize_write(&Token::Disabled, &headers);
            assert_eq!(result.map_err(|error| error.reason), expected);
        }
    }
}
