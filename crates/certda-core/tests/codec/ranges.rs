//! Range openings: every range verifies, and no other opening does.

use crate::fixtures::{Fixture, MAX_BLOB_BYTES, flip_bit};
use certda_core::{
    BlobHeader, Codec, MAX_RANGE_BYTES, MerkleHash, OpeningError, RangeError, RangeOpening,
    Reconstruction, Thresholds, decode, encode,
};
use proptest::prelude::*;

fn open_range(fixture: &Fixture, offset: usize, length: usize) -> RangeOpening {
    let opening = fixture.blob.open_range(offset as u64, length as u64);
    opening.unwrap()
}

fn verify_opening(fixture: &Fixture, opening: &RangeOpening) -> Result<Vec<u8>, OpeningError> {
    let blob_id = fixture.blob.blob_id();
    (fixture.codec.verify_opening(blob_id, opening)).map(Vec::from)
}

#[track_caller]
fn assert_round_trip(fixture: &Fixture, offset: usize, length: usize) {
    let opening = open_range(fixture, offset, length);
    assert!(opening.data.len() <= length + 2 * 1023);
    let decoded = decode(&encode(&opening)).unwrap();
    assert!(
        verify_opening(fixture, &decoded).unwrap() == fixture.blob.bytes()[offset..][..length],
        "offset {offset}, length {length}"
    );
}

proptest! {
    #[test]
    fn any_range_of_any_blob_verifies(
        validator_count in prop_oneof![4..12_usize, 4..=1024_usize],
        size in prop_oneof![1..3000_usize, 1..400_000_usize],
        offset: prop::sample::Index,
        length: prop::sample::Index,
        max_length in prop_oneof![Just(300), Just(usize::MAX)],
    ) {
        let fixture = Fixture::new(validator_count, size, 1);
        let offset = offset.index(size);
        assert_round_trip(&fixture, offset, 1 + length.index(max_length.min(size - offset)));
    }
}

/// Each fragment has just over 4 KiB, so its zero extension of 11 chunks needs three siblings.
#[test]
fn a_range_across_many_zero_extended_fragments_verifies() {
    for (validator_count, size) in [(100, 34 * 4160), (1024, 342 * 4160)] {
        assert_round_trip(
            &Fixture::new(validator_count, size, 1),
            1,
            (size - 1).min(1 << 20),
        );
    }
}

/// The sizes give fragments of one block, one chunk and a partial chunk, on both sides of the
/// zero-extension threshold, and with data fragments that are only padding.
#[test]
fn ranges_between_all_boundaries_verify() {
    let cases = [1, 128, 2048, 2049, 6200, 8192, 8193, 40_961].map(|size| (4, size));
    for (validator_count, size) in cases.into_iter().chain([(7, 7000), (100, 200)]) {
        let fixture = Fixture::new(validator_count, size, 2);
        let fragment_length = fixture.fragments[0].data.len();
        let is_boundary = |offset: usize| {
            let in_fragment = offset % fragment_length;
            offset == size || [0, 1024, fragment_length / 1024 * 1024].contains(&in_fragment)
        };
        let is_near_boundary = |offset: &usize| {
            let neighbors = [offset.saturating_sub(1), *offset, offset + 1];
            neighbors.into_iter().any(is_boundary)
        };
        let offsets: Vec<usize> = (0..=size).filter(is_near_boundary).collect();
        for (index, start) in offsets.iter().enumerate() {
            for end in &offsets[index + 1..] {
                assert_round_trip(&fixture, *start, end - start);
            }
        }
    }
}

#[test]
fn ranges_beyond_the_limits_are_refused() {
    let size = MAX_RANGE_BYTES + 10;
    let fixture = Fixture::new(4, size.try_into().unwrap(), 3);
    assert_round_trip(&fixture, 10, MAX_RANGE_BYTES.try_into().unwrap());
    let out_of_bounds = |offset, length| RangeError::OutOfBounds {
        offset,
        length,
        size,
    };
    let too_long = MAX_RANGE_BYTES + 1;
    for (offset, length, expected) in [
        (0, 0, RangeError::InvalidLength(0)),
        (0, too_long, RangeError::InvalidLength(too_long)),
        (size, 1, out_of_bounds(size, 1)),
        (size - 1, 2, out_of_bounds(size - 1, 2)),
        (u64::MAX, 2, out_of_bounds(u64::MAX, 2)),
    ] {
        assert_eq!(
            fixture.blob.open_range(offset, length),
            Err(expected.clone())
        );
        let opening = RangeOpening {
            offset,
            length,
            ..open_range(&fixture, 0, 1)
        };
        assert_eq!(verify_opening(&fixture, &opening), Err(expected.into()));
    }
    assert!(Fixture::new(4, 0, 3).blob.open_range(0, 1).is_err());
}

#[test]
fn a_header_with_a_huge_size_is_refused() {
    let fixture = Fixture::new(4, 100, 4);
    let mut opening = open_range(&fixture, 0, 1);
    opening.header = BlobHeader {
        size: u64::MAX,
        ..opening.header
    };
    let blob_id = fixture.codec.compute_blob_id(&opening.header);
    assert!(matches!(
        fixture.codec.verify_opening(blob_id, &opening),
        Err(OpeningError::BlobTooLarge { .. })
    ));
}

/// A changed `offset` or `length` can select other bytes of the same chunks, which is a true claim.
#[test]
fn an_opening_with_a_flipped_bit_fails_or_is_the_opening_of_another_range() {
    let fixture = Fixture::new(7, 15_000, 5);
    let fragment_length = fixture.fragments[0].data.len();
    let encoded = encode(&open_range(&fixture, fragment_length - 100, 200));
    for bit_index in 0..8 * encoded.len() {
        let mut tampered = encoded.clone();
        tampered[bit_index / 8] ^= 1 << (bit_index % 8);
        if let Ok(opening) = decode::<RangeOpening>(&tampered)
            && verify_opening(&fixture, &opening).is_ok()
        {
            let expected = fixture.blob.open_range(opening.offset, opening.length);
            assert_eq!(Ok(opening), expected, "bit {bit_index}");
        }
    }
}

#[test]
fn an_opening_does_not_verify_at_another_position_or_with_other_siblings() {
    let fixture = Fixture::new(100, 512 << 10, 6);
    let opening = open_range(&fixture, 5 * 15_424 + 3072, 256);
    assert_eq!(encode(&opening).len(), 1472);
    let edits: [fn(&mut RangeOpening); 7] = [
        |opening| opening.offset += 1024,
        |opening| opening.offset += 15_424,
        |opening| opening.siblings.swap(0, 1),
        |opening| opening.siblings.push(MerkleHash::ZERO),
        |opening| opening.siblings.truncate(10),
        |opening| opening.siblings.clear(),
        |opening| opening.data = flip_bit(&opening.data, 1000),
    ];
    for edit in edits {
        let mut tampered = opening.clone();
        edit(&mut tampered);
        let result = verify_opening(&fixture, &tampered);
        assert_eq!(result, Err(OpeningError::WrongRoot));
    }
    let other_codec = Codec::new(Thresholds::new(101).unwrap(), MAX_BLOB_BYTES);
    assert!(matches!(
        other_codec.verify_opening(fixture.blob.blob_id(), &opening),
        Err(OpeningError::WrongBlobId { .. })
    ));
}

/// Zeros after the blob's last byte give the same leaf, so only the length check refuses them.
#[test]
fn padding_is_not_accepted_as_data() {
    let fixture = Fixture::new(4, 100, 7);
    let mut opening = open_range(&fixture, 99, 1);
    opening.data = [&opening.data[..], &[0]].concat().into();
    let (expected, actual) = (36, 37);
    assert_eq!(
        verify_opening(&fixture, &opening),
        Err(OpeningError::WrongDataLength { expected, actual })
    );
}

/// The documented limit of range proofs.
#[test]
fn an_opening_of_an_invalid_encoding_verifies() {
    let fixture = Fixture::new(4, 5000, 8);
    let fragments = fixture.commit_with_flipped_bit(3, 0);
    let verdict = fixture.reconstruct_blob(&fragments);
    assert!(matches!(verdict, Ok(Reconstruction::Invalid(_))));

    let mut opening = open_range(&fixture, 0, 10);
    opening.header = fragments[0].header;
    *opening.siblings.last_mut().unwrap() = *fragments[0].merkle_path.last().unwrap();
    let blob_id = fixture.codec.compute_blob_id(&opening.header);
    let result = fixture.codec.verify_opening(blob_id, &opening);
    assert_eq!(result, Ok(fixture.blob.bytes().slice(..10)));
}
