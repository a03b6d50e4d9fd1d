//! The frame decoder gives the same frames however the stream is split.

use certda_core::{Request, encode};
use certda_net::{
    FrameDecoder, FrameError, FrameEvent, FrameHeader, RequestClass, RequestHeader, ResponseHeader,
    encode_frame, encode_raw_request,
};
use std::fmt::Debug;

type Frames<Header> = Vec<(Header, Option<Vec<u8>>)>;

/// Input: a chunk length, the payload length above which a frame is skipped, and the stream.
pub fn check_input(input: &[u8]) {
    check_stream::<RequestHeader>(input);
    check_stream::<ResponseHeader>(input);
}

fn check_stream<Header: FrameHeader + PartialEq + Debug>(input: &[u8]) {
    let [chunk_length, max_payload_bytes, stream @ ..] = input else {
        return;
    };
    let max_payload_bytes = 8 * usize::from(*max_payload_bytes);
    let whole = decode_stream::<Header>(stream, usize::MAX, max_payload_bytes);
    let chunked = decode_stream(stream, usize::from(*chunk_length) + 1, max_payload_bytes);
    assert_eq!(whole, chunked);

    let mut offset = 0;
    for (header, payload) in whole.0 {
        let frame = [encode(&header), payload.unwrap_or_default()].concat();
        assert!(stream[offset..].starts_with(&frame));
        offset += encode(&header).len() + header.payload_bytes();
    }
}

fn decode_stream<Header: FrameHeader + PartialEq + Debug>(
    stream: &[u8],
    chunk_length: usize,
    max_payload_bytes: usize,
) -> (Frames<Header>, Option<FrameError>) {
    let (mut decoder, mut frames) = (FrameDecoder::<Header>::default(), Frames::new());
    for mut chunk in stream.chunks(chunk_length) {
        loop {
            match decoder.decode_event(&mut chunk) {
                Err(error) => return (frames, Some(error)),
                Ok(None) => break assert!(chunk.is_empty()),
                Ok(Some(FrameEvent::Header(header))) => {
                    if header.payload_bytes() > max_payload_bytes {
                        decoder.skip_payload();
                    }
                    frames.push((header, None));
                }
                Ok(Some(FrameEvent::Payload(header, payload))) => {
                    assert_eq!(payload.len(), header.payload_bytes());
                    assert_eq!(frames.pop(), Some((header, None)));
                    frames.push((header, Some(payload.into_owned())));
                }
            }
        }
    }
    (frames, None)
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let requests = [
        encode_raw_request(1, false, &Request::GetStatus),
        encode_frame(RequestHeader::new(2, RequestClass::Padding), &[7u8; 300]),
        encode_frame(RequestHeader::new(u64::MAX, RequestClass::Read), &()),
    ];
    let responses = [
        encode_frame(ResponseHeader::new(2), &[7u8; 300]),
        encode_frame(ResponseHeader::new(u64::MAX), &()),
    ];
    let streams = [requests.concat(), responses.concat()];
    (streams.iter())
        .flat_map(|stream| [[0, 255], [20, 1]].map(|options| [&options[..], stream].concat()))
        .collect()
}
