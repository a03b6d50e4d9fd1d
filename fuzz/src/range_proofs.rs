//! Range openings: the prover's verifies, and an edited one only if the prover would build it.

use crate::edit::{create_edit_seeds, parse_edits};
use crate::fixture::decode_canonical;
use bytes::Bytes;
use certda_core::*;

/// Input: the validator count, the blob size, the offset, the length, and edits.
pub fn check_input(input: &[u8]) {
    let Some((parameters, edits)) = input.split_at_checked(7) else {
        return;
    };
    let (count, size, offset, length): (u8, u16, u16, u16) = decode(parameters).unwrap();
    let thresholds = Thresholds::new(MIN_VALIDATOR_COUNT + usize::from(count)).unwrap();
    let codec = Codec::new(thresholds, u16::MAX.into());
    let bytes = Bytes::from_iter((0..size).map(|index| (index % 251) as u8));
    let blob = codec.encode_blob(AppId::ZERO, bytes.clone()).unwrap();
    let Ok(opening) = blob.open_range(offset.into(), length.into()) else {
        return assert!(length == 0 || offset.checked_add(length).is_none_or(|end| end > size));
    };

    let mut encoded = encode(&opening);
    for edit in parse_edits(edits) {
        edit.apply_to(&mut encoded);
    }
    let Some(edited) = decode_canonical::<RangeOpening>(&encoded) else {
        return;
    };
    let is_genuine = blob.open_range(edited.offset, edited.length).as_ref() == Ok(&edited);
    let expected = is_genuine.then(|| {
        bytes
            .slice(edited.offset as usize..)
            .slice(..edited.length as usize)
    });
    assert_eq!(codec.verify_opening(blob.blob_id(), &edited).ok(), expected);
    // An edited header passes the first check against its own blob id, and must not panic later.
    let _ = codec.verify_opening(codec.compute_blob_id(&edited.header), &edited);
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let parameters: [(u8, u16, u16, u16); 3] = [
        (0, 100, 60, 10),
        (0, 41_000, 20_000, 1000),
        (96, 60_000, 1000, 3000),
    ];
    let add_parameters =
        |edits: Vec<u8>| parameters.map(|item| [encode(&item), edits.clone()].concat());
    (create_edit_seeds(1).into_iter().flat_map(add_parameters)).collect()
}
