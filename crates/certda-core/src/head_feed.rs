//! The order in which apps' heads changed, which lets a subscriber ask only for what is new.

use crate::{AppId, Certificate, List, MAX_LIST_LENGTH, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use std::ops::Bound;

/// The most apps that a [`HeadQuery`] may name.
pub const MAX_QUERY_APP_COUNT: usize = 32;
/// The most changes that one answer examines, including those that it omits.
const MAX_EXAMINED_CHANGE_COUNT: usize = 8 * MAX_LIST_LENGTH;

/// How far a subscriber has read one validator's feed. Only that validator interprets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedCursor {
    pub feed_id: u64,
    pub position: u64,
    /// The changes up to this position precede the subscriber's first query.
    pub listing_end: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadQuery {
    /// An empty list selects every app.
    pub app_ids: List<AppId>,
    /// From the previous answer. Without one of the current feed, the answers first list the present heads.
    pub cursor: Option<FeedCursor>,
    /// That listing omits the heads with an earlier timestamp.
    pub since: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadChanges {
    /// The present head of each app whose head changed after the query's cursor.
    pub heads: List<Certificate>,
    pub cursor: FeedCursor,
    pub has_more: bool,
    /// If the validator has voted in a state certificate with an earlier timestamp, this answer or an
    /// earlier one has that state or a descendant, or its app is in `unresolved_apps`. Zero if the
    /// query names apps, if `has_more`, or if the validator cannot tell.
    pub resolved_until: Timestamp,
    /// Omits the apps whose `latest_timestamp` is before the query's `since`.
    pub unresolved_apps: List<UnresolvedApp>,
}

/// An app with old votes above its head, which may be in a hidden certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UnresolvedApp {
    pub app_id: AppId,
    /// None of those votes has an earlier timestamp.
    pub resolved_until: Timestamp,
    /// None has a later one.
    pub latest_timestamp: Timestamp,
}

impl UnresolvedApp {
    /// Those votes can have any timestamp.
    pub fn from_unknown_votes(app_id: AppId) -> Self {
        Self {
            app_id,
            resolved_until: Timestamp(0),
            latest_timestamp: Timestamp(u64::MAX),
        }
    }
}

/// Each app's latest change, by position. Positions start at 1.
#[derive(Clone, Debug, Default)]
pub struct ChangeLog {
    positions: BTreeMap<AppId, u64>,
    /// With the timestamp of the new head.
    changes: BTreeMap<u64, (AppId, Timestamp)>,
}

impl ChangeLog {
    pub fn record_change(&mut self, app_id: AppId, timestamp: Timestamp) {
        let position = self.get_last_position() + 1;
        if let Some(previous) = self.positions.insert(app_id, position) {
            self.changes.remove(&previous);
        }
        self.changes.insert(position, (app_id, timestamp));
    }

    pub fn get_last_position(&self) -> u64 {
        self.changes.last_key_value().map_or(0, |(last, _)| *last)
    }

    pub fn count_apps(&self) -> usize {
        self.positions.len()
    }

    /// The changes after `position`, ascending.
    pub fn list_after(&self, position: u64) -> impl Iterator<Item = (u64, AppId, Timestamp)> {
        (self
            .changes
            .range((Bound::Excluded(position), Bound::Unbounded)))
        .map(|(position, (app_id, timestamp))| (*position, *app_id, *timestamp))
    }

    /// Whether one of `app_ids`, or any app if it is empty, has changed after `position`.
    pub fn has_changes(&self, app_ids: &[AppId], position: u64) -> bool {
        let has_changed = |app_id| self.positions.get(app_id) > Some(&position);
        self.get_last_position() > position
            && (app_ids.is_empty() || app_ids.iter().any(has_changed))
    }

    /// The apps of the next answer to `query`, its cursor, and whether further changes follow.
    /// `feed_id` must differ from that of any earlier log of the same validator.
    pub fn select_changes(
        &self,
        feed_id: u64,
        query: &HeadQuery,
    ) -> (Vec<AppId>, FeedCursor, bool) {
        let last_position = self.get_last_position();
        let first_cursor = FeedCursor {
            feed_id,
            position: 0,
            listing_end: last_position,
        };
        let mut cursor =
            (query.cursor.filter(|cursor| cursor.feed_id == feed_id)).unwrap_or(first_cursor);
        let FeedCursor {
            position: start,
            listing_end,
            ..
        } = cursor;
        let is_selected = |position, timestamp| {
            position > start && (position > listing_end || timestamp >= query.since)
        };
        let mut app_ids = Vec::new();
        if query.app_ids.0.is_empty() {
            for (position, app_id, timestamp) in
                self.list_after(start).take(MAX_EXAMINED_CHANGE_COUNT)
            {
                cursor.position = position;
                app_ids.extend(is_selected(position, timestamp).then_some(app_id));
                if app_ids.len() == MAX_LIST_LENGTH {
                    break;
                }
            }
        } else {
            app_ids.extend(query.app_ids.0.iter().filter(|app_id| {
                (self.positions.get(app_id))
                    .is_some_and(|position| is_selected(*position, self.changes[position].1))
            }));
            cursor.position = last_position;
        }
        (app_ids, cursor, cursor.position < last_position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_app_id(index: u64) -> AppId {
        let mut app_id = AppId::ZERO;
        app_id.0[..8].copy_from_slice(&index.to_be_bytes());
        app_id
    }

    /// Reads pages until the end of `log`.
    fn read_changes(log: &ChangeLog, feed_id: u64, query: &mut HeadQuery) -> Vec<AppId> {
        let mut all_ids = Vec::new();
        loop {
            let (app_ids, cursor, has_more) = log.select_changes(feed_id, query);
            assert!(app_ids.len() <= MAX_LIST_LENGTH);
            all_ids.extend(app_ids);
            query.cursor = Some(cursor);
            if !has_more {
                return all_ids;
            }
        }
    }

    #[test]
    fn since_filters_only_the_listing_and_another_feed_lists_again() {
        let mut log = ChangeLog::default();
        (0..30_000).for_each(|index| log.record_change(create_app_id(index), Timestamp(index)));
        let listed_ids = Vec::from_iter((27_000..30_000).map(create_app_id));
        let selected_ids = [5, 29_000].map(create_app_id);
        for (app_ids, expected) in [
            (&[][..], &listed_ids[..]),
            (&selected_ids, &selected_ids[1..]),
        ] {
            let mut query = HeadQuery {
                app_ids: List(app_ids.to_vec()),
                cursor: None,
                since: Timestamp(27_000),
            };
            assert_eq!(read_changes(&log, 1, &mut query), expected);
            assert_eq!(read_changes(&log, 1, &mut query), []);
            (0..3).for_each(|_| log.record_change(create_app_id(5), Timestamp(6)));
            assert_eq!(read_changes(&log, 1, &mut query), [create_app_id(5)]);
            assert_eq!(read_changes(&log, 2, &mut query), expected);
        }
        assert_eq!(log.count_apps(), 30_000);
    }
}
