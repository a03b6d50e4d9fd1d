//! Parsers of sizes, durations and rates.

use bytesize::ByteSize;
use std::time::Duration;

/// Keeps every sum of a duration and an `Instant` representable.
const MAX_DURATION: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// A larger value could be written to a grant file, but not read from it.
pub const MAX_TOML_INTEGER: u64 = i64::MAX.unsigned_abs();

/// Parses `512KiB`, `1.5 MB` or a plain number of bytes.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let size: ByteSize = text
        .trim()
        .parse()
        .map_err(|_| format!("expected a size such as 100, 512KiB or 1.5MB, found {text:?}"))?;
    Ok(size.as_u64())
}

/// Parses `30s`, `1h 30m` and the like.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    let mut units = text.split(|character: char| !character.is_alphabetic());
    match certda_core::parse_duration(&text.trim().to_lowercase()) {
        Ok(_) if units.any(|unit| unit == "M") => {
            Err(format!("{text:?} is ambiguous: write `min` or `months`"))
        }
        Ok(duration) if duration > MAX_DURATION => {
            Err(format!("{text:?} exceeds the limit of 100 years"))
        }
        result => result.map_err(|error| error.to_string()),
    }
}

pub fn parse_positive_duration(text: &str) -> Result<Duration, String> {
    Some(parse_duration(text)?)
        .filter(|duration| !duration.is_zero())
        .ok_or_else(|| format!("expected a positive duration, found {text:?}"))
}

/// Parses bytes per second: a positive size with an optional `/s`.
pub fn parse_byte_rate(text: &str) -> Result<u64, String> {
    Some(parse_size(strip_per_second(text))?)
        .filter(|rate| (1..=MAX_TOML_INTEGER).contains(rate))
        .ok_or_else(|| {
            format!("expected a positive rate below 8EiB/s, such as 16MiB/s, found {text:?}")
        })
}

/// Parses operations per second: a positive number with an optional `/s`.
pub fn parse_rate(text: &str) -> Result<f64, String> {
    let rate = strip_per_second(text).parse().ok();
    rate.filter(|rate| (1e-6..=1e6).contains(rate))
        .ok_or_else(|| format!("expected a rate from 0.000001 to 1000000, found {text:?}"))
}

fn strip_per_second(text: &str) -> &str {
    let text = text.trim();
    text.strip_suffix("/s")
        .or(text.strip_suffix("/S"))
        .unwrap_or(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_units_in_either_case() {
        assert_eq!(parse_size("512KiB"), Ok(512 << 10));
        assert_eq!(parse_size("512 kib"), Ok(512 << 10));
        assert_eq!(parse_size("0B"), Ok(0));
        assert_eq!(parse_byte_rate("2MiB/s"), Ok(2 << 20));
        assert_eq!(parse_duration("30S"), Ok(Duration::from_secs(30)));
        assert_eq!(parse_rate("0.5/s"), Ok(0.5));
    }

    #[test]
    fn refuses_ambiguous_and_out_of_range_values() {
        assert!(parse_size("-1").is_err());
        assert!(parse_byte_rate("0").is_err());
        assert_eq!(parse_byte_rate("9223372036854775807"), Ok(MAX_TOML_INTEGER));
        assert!(parse_byte_rate("9223372036854775808").is_err());
        assert!(parse_duration("30").is_err());
        for text in ["5M", "5M ", "6M 15d", "6 M15d"] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
        assert!(parse_duration("1000years").is_err());
        assert!(parse_positive_duration("0s").is_err());
        assert!(parse_rate("NaN").is_err());
    }
}
