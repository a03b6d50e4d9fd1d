//! A verified TLS stream without a pool. Tests use it to send bytes that a correct client never sends.

use crate::heartbeat::HEARTBEAT_REQUEST_ID;
use crate::{AppIndex, FrameHeader, RequestHeader, ResponseHeader, classify_request, encode_frame};
use certda_core::{Request, Response, decode, decode_response};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt};

/// Returns the frame of `request` for a connection with at most one app, whose index is 1.
pub fn encode_raw_request(request_id: u64, is_one_way: bool, request: &Request) -> Vec<u8> {
    let (class, app_id) = classify_request(request);
    let header = RequestHeader {
        is_one_way,
        app_index: AppIndex(app_id.is_some().into()),
        ..RequestHeader::new(request_id, class)
    };
    encode_frame(header, request)
}

/// Returns the next response that is no heartbeat, with its request id.
pub async fn read_raw_response(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<(u64, Response)> {
    let (request_id, payload) = read_response_frame(stream, usize::MAX).await?;
    let response = decode_response(&payload.into()).map_err(io::Error::other)?;
    Ok((request_id, response))
}

/// Returns the request id and the payload of the next response that is no heartbeat.
pub(crate) async fn read_response_frame(
    stream: &mut (impl AsyncRead + Unpin),
    max_payload_bytes: usize,
) -> io::Result<(u64, Vec<u8>)> {
    loop {
        let mut header = [0; ResponseHeader::BYTES];
        stream.read_exact(&mut header).await?;
        let header: ResponseHeader = decode(&header).map_err(io::Error::other)?;
        if header.payload_bytes() > max_payload_bytes {
            return Err(io::Error::other(format!(
                "response of {} bytes exceeds the limit of {max_payload_bytes} bytes",
                header.payload_bytes
            )));
        }
        let mut payload = vec![0; header.payload_bytes()];
        stream.read_exact(&mut payload).await?;
        if header.request_id != HEARTBEAT_REQUEST_ID {
            return Ok((header.request_id, payload));
        }
    }
}
