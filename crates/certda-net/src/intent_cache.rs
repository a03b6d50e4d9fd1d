//! Omits the round and the header that the later steps of a write repeat from its intent.
//!
//! Both ends of a connection see the same payloads in the same order, so their caches are equal and a
//! reference never misses. The substitution is on bytes, so it is lossless for any payload.

use crate::AppIndex;
use certda_core::{DELEGATION_BYTES, DELEGATION_MARKER};
use std::borrow::Cow;

/// The tags of `Prepare` and `ConfirmIntent`, which a round and a header follow.
const INTENT_TAGS: [u8; 2] = [28, 29];
const ROUND_BYTES: usize = 128;
const HEADER_BYTES: usize = 136;
/// Apps whose indexes are congruent modulo this share an entry.
const ENTRY_COUNT: usize = 64;
/// A larger payload omits nothing, since both ends would have to copy its fragment.
const MAX_PAYLOAD_BYTES: usize = 1024;

/// A payload that starts with `marker` lacks `select_bytes` of the entry at `offset`.
struct Omission {
    marker: u8,
    offset: usize,
    select_bytes: fn(&[u8]) -> &[u8],
}

/// The longest comes first.
const OMISSIONS: [Omission; 3] = [
    Omission {
        marker: 255,
        offset: 1,
        select_bytes: |entry| entry,
    },
    Omission {
        marker: 254,
        offset: 2,
        select_bytes: |entry| &entry[entry.len() - HEADER_BYTES..],
    },
    Omission {
        marker: 253,
        offset: 1,
        select_bytes: |entry| &entry[..entry.len() - HEADER_BYTES],
    },
];

/// A round and a header.
type Entry = [u8];

/// The start of each app's last intent on one connection.
#[derive(Default)]
pub(crate) struct IntentCache {
    entries: Vec<Option<Box<Entry>>>,
}

impl IntentCache {
    /// Shortens the payload at `frame[start..]`. The receiver must get every payload that this has seen.
    pub fn compress_payload(&mut self, app_index: AppIndex, frame: &mut Vec<u8>, start: usize) {
        let payload = &frame[start..];
        let entry = self
            .get_entry(app_index)
            .filter(|_| payload.len() <= MAX_PAYLOAD_BYTES);
        let omission = entry.and_then(|entry| {
            OMISSIONS.iter().find_map(|own| {
                let omitted = (own.select_bytes)(entry);
                (payload.get(own.offset..)?.starts_with(omitted)).then_some((own, omitted.len()))
            })
        });
        self.record_payload(app_index, payload);
        if let Some((omission, length)) = omission {
            let end = start + omission.offset;
            frame.drain(end + 1..end + length);
            frame.copy_within(start..end, start + 1);
            frame[start] = omission.marker;
        }
    }

    /// Reverses [`Self::compress_payload`]. A reference to no entry is returned unchanged, and does
    /// not decode.
    pub fn expand_payload<'a>(
        &mut self,
        app_index: AppIndex,
        payload: Cow<'a, [u8]>,
    ) -> Cow<'a, [u8]> {
        let expanded = payload.split_first().and_then(|(marker, rest)| {
            let omission = OMISSIONS.iter().find(|own| own.marker == *marker)?;
            let (prefix, suffix) = rest.split_at_checked(omission.offset)?;
            let omitted = (omission.select_bytes)(self.get_entry(app_index)?);
            (payload.len() <= MAX_PAYLOAD_BYTES).then(|| [prefix, omitted, suffix].concat())
        });
        let payload = expanded.map_or(payload, Cow::Owned);
        self.record_payload(app_index, &payload);
        payload
    }

    fn get_entry(&self, app_index: AppIndex) -> Option<&Entry> {
        (self.entries.get(usize::from(app_index.0) % ENTRY_COUNT))?.as_deref()
    }

    fn record_payload(&mut self, app_index: AppIndex, payload: &[u8]) {
        if let Some((tag, rest)) = payload.split_first()
            && INTENT_TAGS.contains(tag)
            && let Some(round) = rest.get(..ROUND_BYTES)
            && let extra_bytes = DELEGATION_BYTES * usize::from(round.ends_with(&DELEGATION_MARKER))
            && let Some(bytes) = rest.get(..ROUND_BYTES + extra_bytes + HEADER_BYTES)
        {
            let index = usize::from(app_index.0) % ENTRY_COUNT;
            (self.entries).resize(self.entries.len().max(index + 1), None);
            match &mut self.entries[index] {
                Some(entry) if entry.len() == bytes.len() => entry.copy_from_slice(bytes),
                entry => *entry = Some(bytes.into()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_intent(tag: u8, round: u8, header: u8) -> Vec<u8> {
        [&[tag][..], &[round; 128], &[header; 136], &[9; 74]].concat()
    }

    fn create_delegated_intent(tag: u8, header: u8) -> Vec<u8> {
        let round = [&[1; 104][..], &DELEGATION_MARKER, &[2; DELEGATION_BYTES]].concat();
        [&[tag][..], &round, &[header; 136], &[9; 74]].concat()
    }

    fn create_proposal(header: u8) -> Vec<u8> {
        [&[1, 1][..], &[header; 136], &[9; 123]].concat()
    }

    #[test]
    fn each_payload_is_restored_and_omits_what_the_last_intent_of_its_app_has() {
        let (mut sender, mut receiver) = (IntentCache::default(), IntentCache::default());
        let large_intent = [create_intent(28, 1, 5), vec![0; MAX_PAYLOAD_BYTES]].concat();
        for (app_index, payload, expected_saving) in [
            (1, create_proposal(2), 0),
            (1, create_intent(28, 1, 2), 0),
            (2, create_intent(28, 3, 4), 0),
            (1, create_intent(29, 1, 2), 263),
            (1, create_proposal(2), 135),
            (1, create_proposal(4), 0),
            (1, create_intent(29, 1, 4), 127),
            (1, create_proposal(4), 135),
            (1, large_intent, 0),
            (1, create_proposal(5), 135),
            (65, create_intent(28, 6, 7), 0),
            (1, create_proposal(5), 0),
            (2, create_proposal(4), 135),
            (2, create_delegated_intent(28, 8), 0),
            (2, create_delegated_intent(29, 8), 391),
            (2, create_proposal(8), 135),
            (2, create_delegated_intent(28, 9), 255),
            (2, create_intent(28, 3, 4), 0),
            (2, create_proposal(4), 135),
            (2, vec![29], 0),
            (2, Vec::new(), 0),
        ] {
            let mut frame = [&[7; 20][..], &payload].concat();
            sender.compress_payload(AppIndex(app_index), &mut frame, 20);
            let (header, compressed) = frame.split_at(20);
            assert_eq!(header, [7; 20]);
            assert_eq!(payload.len() - compressed.len(), expected_saving);
            let expanded = receiver.expand_payload(AppIndex(app_index), compressed.into());
            assert_eq!(expanded, payload);
        }
    }

    #[test]
    fn an_invalid_reference_is_not_expanded() {
        let mut cache = IntentCache::default();
        cache.expand_payload(AppIndex(1), create_intent(28, 1, 2).into());
        let oversized = vec![255; MAX_PAYLOAD_BYTES + 1];
        for (app_index, payload) in [(2, &[255, 29][..]), (1, &[254, 1]), (1, &oversized)] {
            assert_eq!(
                cache.expand_payload(AppIndex(app_index), payload.into()),
                payload
            );
        }
    }
}
