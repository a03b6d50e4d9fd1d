//! Where a stream of all apps resumes. See journal/streams.md.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use certda_core::{AppId, Timestamp};
use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

/// Their text fits a header line of 8 KB.
const MAX_EXCEPTION_COUNT: usize = 128;
const ENCODED_APP_ID_LENGTH: usize = 43;
/// An app that is at most this far behind is only in transit, and not worth an exception.
const MAX_MERGED_LAG: Duration = Duration::from_secs(15);

/// The start of [`Reader::follow_all_states`](crate::Reader::follow_all_states): one time, and an
/// earlier one for each app that may have older states to deliver.
///
/// To store it, use `to_string` and `parse`. The text is at most 8 KB long, and is the gateway's event id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub(super) since: Timestamp,
    /// Each is before `since`.
    pub(super) exceptions: BTreeMap<AppId, Timestamp>,
}

/// The text is not that of a [`Checkpoint`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected the checkpoint of a stream of all apps, such as t1767225600000")]
pub struct InvalidCheckpoint;

impl From<Timestamp> for Checkpoint {
    fn from(since: Timestamp) -> Self {
        let exceptions = BTreeMap::new();
        Self { since, exceptions }
    }
}

impl Checkpoint {
    /// The time from which the states of `app_id` are delivered.
    pub fn get_start_time(&self, app_id: AppId) -> Timestamp {
        self.exceptions.get(&app_id).copied().unwrap_or(self.since)
    }

    /// Whether any app starts before the others.
    pub fn has_exceptions(&self) -> bool {
        !self.exceptions.is_empty()
    }

    pub(super) fn get_earliest_time(&self) -> Timestamp {
        (self.exceptions.values().copied().min()).unwrap_or(self.since)
    }

    /// A checkpoint that starts no app after its entry in `times`, nor after `since`. It has only
    /// exceptions before `min_since`, and as many of them as fit.
    pub(super) fn from_times(
        since: Timestamp,
        min_since: Timestamp,
        mut times: BTreeMap<AppId, Timestamp>,
    ) -> Self {
        let min_since = min_since.max(since - MAX_MERGED_LAG);
        let mut sorted_times = Vec::from_iter(times.values().copied());
        sorted_times.sort_unstable();
        let count = sorted_times.partition_point(|time| *time < min_since);
        let first_merged = sorted_times.get(count.min(MAX_EXCEPTION_COUNT));
        let since = first_merged.map_or(since, |time| since.min(*time));
        times.retain(|_, time| *time < since);
        Self {
            since,
            exceptions: times,
        }
    }
}

/// `t` and the time in milliseconds. Each exception adds a dot, its app id in base64url, and its lag.
impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "t{}", self.since.0)?;
        self.exceptions.iter().try_for_each(|(app_id, time)| {
            let lag_ms = self.since.0 - time.0;
            write!(formatter, ".{}{lag_ms}", URL_SAFE_NO_PAD.encode(app_id.0))
        })
    }
}

impl FromStr for Checkpoint {
    type Err = InvalidCheckpoint;

    fn from_str(text: &str) -> Result<Self, InvalidCheckpoint> {
        parse_checkpoint(text).ok_or(InvalidCheckpoint)
    }
}

fn parse_checkpoint(text: &str) -> Option<Checkpoint> {
    let mut fields = text.strip_prefix('t')?.split('.');
    let mut checkpoint = Checkpoint::from(Timestamp(fields.next()?.parse().ok()?));
    for field in fields.by_ref().take(MAX_EXCEPTION_COUNT) {
        let (app_id, lag_ms) = field.split_at_checked(ENCODED_APP_ID_LENGTH)?;
        let app_id = AppId(URL_SAFE_NO_PAD.decode(app_id).ok()?.try_into().ok()?);
        let lag_ms = lag_ms.parse().ok().filter(|lag_ms| *lag_ms > 0)?;
        let time = Timestamp(checkpoint.since.0.checked_sub(lag_ms)?);
        if checkpoint.exceptions.insert(app_id, time).is_some() {
            return None;
        }
    }
    fields.next().is_none().then_some(checkpoint)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(9_000_000_000_000);

    fn create_checkpoint(app_count: u8) -> Checkpoint {
        let times = (0..app_count).map(|index| (AppId([index; 32]), Timestamp(index.into())));
        Checkpoint::from_times(NOW, Timestamp(0), times.collect())
    }

    #[test]
    fn the_time_stops_at_the_first_exception_that_does_not_fit_8_kb() {
        for (app_count, expected) in [(0, NOW), (128, NOW), (200, Timestamp(128))] {
            let checkpoint = create_checkpoint(app_count);
            assert_eq!(checkpoint.get_start_time(AppId([255; 32])), expected);
            for index in 0..app_count {
                assert!(checkpoint.get_start_time(AppId([index; 32])).0 <= index.into());
            }
            let text = checkpoint.to_string();
            assert!(text.len() < 7500);
            assert_eq!(text.parse(), Ok(checkpoint));
        }
    }

    #[test]
    fn a_time_alone_is_a_checkpoint_and_damaged_text_is_none() {
        assert_eq!("t8".parse(), Ok(Checkpoint::from(Timestamp(8))));
        let (app_id, full) = ("A".repeat(43), create_checkpoint(128));
        for text in [
            "8".to_owned(),
            "t8.".to_owned(),
            format!("t8.{app_id}"),
            format!("t8.{app_id}0"),
            format!("t8.{app_id}9"),
            format!("t8.{app_id}1.{app_id}2"),
            format!("t8.{}", "é".repeat(30)),
            format!("{full}.B{}1", &app_id[1..]),
        ] {
            assert_eq!(text.parse::<Checkpoint>(), Err(InvalidCheckpoint), "{text}");
        }
    }
}
