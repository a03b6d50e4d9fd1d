//! TOML parsing with errors that are safe to print.

use serde::de::DeserializeOwned;

/// The error names the line by its number. The parser's own `Display` quotes it, and the line is
/// secret if a user names a key file or a token file by mistake.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    toml::from_str(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let preceding_bytes = text.bytes().take(offset);
        let line_number = preceding_bytes.filter(|byte| *byte == b'\n').count() + 1;
        format!("line {line_number}: {}", error.message())
    })
}
