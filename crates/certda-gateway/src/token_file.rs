//! Tokens, and what a token file says about them.

use crate::StartError;
use crate::app_directories::refuse_special_file;
use certda_client::{FileError, NO_TOKEN};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

const MIN_TOKEN_LENGTH: usize = 16;
const MAX_TOKEN_FILE_BYTES: u64 = 64 << 10;

/// The secret that authorizes writes. Only its hash is kept: `blake3::Hash` compares in constant
/// time, and hashing hides the token's length.
#[derive(Clone, PartialEq)]
pub struct BearerToken(blake3::Hash);

impl BearerToken {
    /// Ignores a byte order mark and outer whitespace, which editors add to a token file.
    pub fn parse(text: &str) -> Result<Self, StartError> {
        let token = trim_text(text);
        if token.len() < MIN_TOKEN_LENGTH || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(StartError::InvalidToken {
                min_length: MIN_TOKEN_LENGTH,
            });
        }
        Ok(Self(blake3::hash(token.as_bytes())))
    }
}

/// The token of an app or of the gateway. Each variant but `Disabled` requires a token, and only
/// `Valid` matches one.
#[derive(Clone, PartialEq)]
pub enum Token {
    /// The operator has chosen to have none.
    Disabled,
    Valid(BearerToken),
    /// The file does not exist. `cp -r` may create it after the key, and `rm -r` may delete it before.
    Missing,
    Invalid(FileError),
    /// An I/O error, such as a lack of descriptors, hides the token. A client's may be the right one.
    Unreadable(FileError),
}

impl Token {
    pub fn matches_hash(&self, hash: Option<blake3::Hash>) -> bool {
        matches!(self, Self::Valid(token) if hash == Some(token.0))
    }
}

/// Blocks on the file system.
pub fn read_app_token(path: &Path) -> Token {
    match read_text(path) {
        Ok(text) if trim_text(&text).eq_ignore_ascii_case(NO_TOKEN) => Token::Disabled,
        Ok(text) => parse_token(path, &text),
        Err(token) => token,
    }
}

/// Never `Disabled`, so no content of the file opens the gateway. Blocks on the file system.
pub fn read_gateway_token(path: &Path) -> Token {
    match read_text(path) {
        Ok(text) => parse_token(path, &text),
        Err(Token::Missing) => Token::Invalid(FileError::new(path, "the file does not exist")),
        Err(token) => token,
    }
}

fn read_text(path: &Path) -> Result<String, Token> {
    refuse_special_file(path).map_err(Token::Invalid)?;
    let read_file = |file| io::read_to_string(io::Read::take(file, MAX_TOKEN_FILE_BYTES));
    (File::open(path).and_then(read_file)).map_err(|error| match error.kind() {
        ErrorKind::NotFound => Token::Missing,
        ErrorKind::InvalidData => Token::Invalid(FileError::new(path, error)),
        _ => Token::Unreadable(FileError::new(path, error)),
    })
}

fn parse_token(path: &Path, text: &str) -> Token {
    let refuse = |error| Token::Invalid(FileError::new(path, error));
    BearerToken::parse(text).map_or_else(refuse, Token::Valid)
}

fn trim_text(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim()
}
