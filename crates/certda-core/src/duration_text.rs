//! Durations in configuration files, options and query strings.

use humantime_serde::re::humantime::{self, DurationError};
use serde::de::{Deserializer, Error, Unexpected, Visitor};
use std::fmt;
use std::time::Duration;

/// Parses `30s`, `1h 30m` and the like. Each term is parsed alone, because the sum in `humantime`
/// panics if its nanoseconds carry into `u64::MAX` seconds.
pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    let (mut remaining_text, mut total) = (text, Duration::ZERO);
    loop {
        let is_term_end =
            |pair: &[u8]| pair[0].is_ascii_alphabetic() && !pair[1].is_ascii_alphabetic();
        let last_index = remaining_text.as_bytes().windows(2).position(is_term_end);
        let term_length = last_index.map_or(remaining_text.len(), |index| index + 1);
        let (term, rest) = remaining_text.split_at(term_length);
        total = (total.checked_add(humantime::parse_duration(term)?))
            .ok_or(DurationError::NumberOverflow)?;
        if rest.trim().is_empty() {
            return Ok(total);
        }
        remaining_text = rest;
    }
}

/// Parses a `Duration` or an `Option` of one. Unlike that of `humantime_serde`, its error shows the format.
pub fn deserialize_duration<'de, D: Deserializer<'de>, T: From<Duration>>(
    deserializer: D,
) -> Result<T, D::Error> {
    deserializer.deserialize_str(DurationVisitor).map(T::from)
}

struct DurationVisitor;

impl Visitor<'_> for DurationVisitor {
    type Value = Duration;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a duration with a unit, such as \"10s\" or \"500ms\"")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Duration, E> {
        parse_duration(text).map_err(|_| E::invalid_value(Unexpected::Str(text), &self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_that_overflows_is_an_error() {
        let result = parse_duration("18446744073709551615s1000000000ns");
        assert_eq!(result, Err(DurationError::NumberOverflow));
    }

    #[test]
    fn other_texts_parse_as_in_humantime() {
        let valid_texts = ["0", "30s", " 1h 30m ", "1h30m", "2 days 5 µs", "1.5s 500ms"];
        let invalid_texts = ["", " ", "30", "s", "1h 30", "1x", "1sé", "-1s", "1s,2s"];
        for text in valid_texts.into_iter().chain(invalid_texts) {
            let expected = humantime::parse_duration(text).ok();
            assert_eq!(expected.is_some(), valid_texts.contains(&text), "{text:?}");
            assert_eq!(parse_duration(text).ok(), expected, "{text:?}");
        }
    }
}
