//! The frame decoder on arbitrary input and arbitrary segmentation.

use certda_net::*;
use proptest::collection::vec;
use proptest::prelude::*;

#[test]
fn encoding_is_pinned() {
    let header = RequestHeader {
        is_one_way: true,
        app_index: AppIndex(0x0605),
        epoch: 0x0a09,
        ..RequestHeader::new(259, RequestClass::Peer)
    };
    let prefix = [2, 0, 0, 0, 3, 1, 0, 0, 0, 0, 0, 0];
    let request = [&prefix[..], &[1, 4, 5, 6, 9, 10, 0, 0], &[7, 8]].concat();
    assert_eq!(encode_frame(header, &[7_u8, 8]), request);
    assert_eq!(request.len(), RequestHeader::BYTES + 2);
    let response = [&prefix[..], &[4, 1], &[7, 8]].concat();
    let header = ResponseHeader {
        queue_time_ms: 260,
        ..ResponseHeader::new(259)
    };
    assert_eq!(encode_frame(header, &[7_u8, 8]), response);
    assert_eq!(response.len(), ResponseHeader::BYTES + 2);
}

/// Skips the payloads of one-way frames.
fn decode_chunks(bytes: &[u8], chunk_length: usize) -> Result<Vec<(u64, Vec<u8>)>, FrameError> {
    let mut decoder = FrameDecoder::<RequestHeader>::default();
    let mut frames = Vec::new();
    for mut chunk in bytes.chunks(chunk_length) {
        while let Some(event) = decoder.decode_event(&mut chunk)? {
            match event {
                FrameEvent::Header(header) if header.is_one_way => decoder.skip_payload(),
                FrameEvent::Header(_) => {}
                FrameEvent::Payload(header, payload) => {
                    frames.push((header.request_id, payload.into_owned()))
                }
            }
        }
        assert!(chunk.is_empty());
    }
    Ok(frames)
}

proptest! {
    #[test]
    fn segmentation_does_not_change_the_frames(
        frames in vec((any::<u64>(), any::<bool>(), vec(any::<u8>(), 0..60)), 0..8),
        chunk_length in 1..200_usize,
    ) {
        let mut bytes = Vec::new();
        let mut expected = Vec::new();
        for (request_id, is_one_way, payload) in frames {
            let payload_bytes = u32::try_from(payload.len())?;
            let header = RequestHeader::new(request_id, RequestClass::Read);
            certda_core::encode_into(&RequestHeader { payload_bytes, is_one_way, ..header }, &mut bytes);
            bytes.extend(&payload);
            expected.extend((!is_one_way).then_some((request_id, payload)));
        }
        prop_assert_eq!(decode_chunks(&bytes, chunk_length), Ok(expected));
    }

    #[test]
    fn arbitrary_bytes_decode_alike_in_any_segmentation(
        bytes in vec(prop_oneof![8 => Just(0), 2 => 0..4_u8, 1 => any::<u8>()], 0..200),
        chunk_length in 1..50_usize,
    ) {
        prop_assert_eq!(decode_chunks(&bytes, chunk_length), decode_chunks(&bytes, usize::MAX));
    }
}
