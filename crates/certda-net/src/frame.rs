//! The framing of messages inside the TLS stream. Free of I/O, so that it can be fuzzed.

use crate::SharedRequest;
use borsh::BorshSerialize;
use certda_core::{Fragment, encode_into};
use std::borrow::Cow;

/// The payload length (`u32`), the request id (`u64`) and the flags (`u8`), little-endian.
pub const FRAME_HEADER_BYTES: usize = 13;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, borsh::BorshDeserialize)]
pub struct FrameHeader {
    pub payload_bytes: u32,
    /// Chosen by the client, and repeated in the response.
    pub request_id: u64,
    pub is_one_way: bool,
}

/// Returns a frame whose payload is the Borsh encoding of `message`.
///
/// A payload of 4 GiB or more gets the length `u32::MAX`, which every receiver refuses.
pub fn encode_frame(request_id: u64, is_one_way: bool, message: &impl BorshSerialize) -> Vec<u8> {
    let payload_bytes = borsh::object_length(message).unwrap_or(0);
    let header = FrameHeader {
        payload_bytes: u32::try_from(payload_bytes).unwrap_or(u32::MAX),
        request_id,
        is_one_way,
    };
    let mut frame = Vec::with_capacity(FRAME_HEADER_BYTES + payload_bytes);
    encode_into(&(header, message), &mut frame);
    frame
}

/// Encodes as a shared request with `fragment` attached, and copies all but that fragment.
pub(crate) struct SharedPayload<'a> {
    pub request: &'a SharedRequest,
    pub fragment: Option<Fragment>,
}

impl BorshSerialize for SharedPayload<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        match (self.request.get_payload(), &self.fragment) {
            // The last byte is the `None` that the fragment replaces.
            ([prefix @ .., _], Some(_)) => {
                writer.write_all(prefix)?;
                self.fragment.serialize(writer)
            }
            (payload, _) => writer.write_all(payload),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid frame header: flags are {flags:#04x}, expected 0x00 or 0x01")]
pub struct FrameError {
    pub flags: u8,
}

#[derive(Debug, PartialEq, Eq)]
pub enum FrameEvent<'input> {
    /// Nothing is allocated for the payload yet. The caller checks `payload_bytes` now.
    Header(FrameHeader),
    /// Borrows from the input if the whole payload was in it.
    Payload(FrameHeader, Cow<'input, [u8]>),
}

/// Splits a byte stream into frames. Beyond a reservation, its memory is at most twice the bytes
/// received of one payload.
#[derive(Debug, Default)]
pub struct FrameDecoder {
    header_buffer: [u8; FRAME_HEADER_BYTES],
    header_length: usize,
    partial: Option<PartialPayload>,
}

#[derive(Debug)]
struct PartialPayload {
    header: FrameHeader,
    missing_bytes: usize,
    /// `None` if the payload is skipped.
    buffer: Option<Vec<u8>>,
}

impl FrameDecoder {
    /// Consumes `input` up to the next event. Returns `None` only once `input` is empty.
    pub fn decode_event<'input>(
        &mut self,
        input: &mut &'input [u8],
    ) -> Result<Option<FrameEvent<'input>>, FrameError> {
        if let Some(mut partial) = self.partial.take() {
            let chunk = split_prefix(input, partial.missing_bytes);
            partial.missing_bytes -= chunk.len();
            if partial.missing_bytes > 0 {
                partial.append_chunk(chunk);
                self.partial = Some(partial);
                return Ok(None);
            }
            if partial.buffer.as_ref().is_some_and(Vec::is_empty) {
                return Ok(Some(FrameEvent::Payload(partial.header, chunk.into())));
            }
            partial.append_chunk(chunk);
            if let Some(buffer) = partial.buffer {
                return Ok(Some(FrameEvent::Payload(partial.header, buffer.into())));
            }
        }
        Ok(self.decode_header(input)?.map(FrameEvent::Header))
    }

    /// Discards the current payload as it arrives. It yields no event.
    pub fn skip_payload(&mut self) {
        if let Some(partial) = &mut self.partial {
            partial.buffer = None;
        }
    }

    /// Allocates up to `max_bytes` for the current payload at once, which saves the copies of a
    /// growing buffer. For a receiver that has asked for the payload.
    pub fn reserve_payload(&mut self, max_bytes: usize) {
        if let Some(partial) = &mut self.partial
            && let Some(buffer) = &mut partial.buffer
        {
            buffer.reserve_exact(partial.missing_bytes.min(max_bytes));
        }
    }

    /// Whether a part of a frame has been consumed.
    pub fn is_inside_frame(&self) -> bool {
        self.header_length > 0 || self.partial.is_some()
    }

    /// False after the header of an empty payload, whose event needs no further bytes.
    pub fn needs_input(&self) -> bool {
        self.partial
            .as_ref()
            .is_none_or(|partial| partial.missing_bytes > 0)
    }

    fn decode_header(&mut self, input: &mut &[u8]) -> Result<Option<FrameHeader>, FrameError> {
        let chunk = split_prefix(input, FRAME_HEADER_BYTES - self.header_length);
        self.header_buffer[self.header_length..][..chunk.len()].copy_from_slice(chunk);
        self.header_length += chunk.len();
        if self.header_length < FRAME_HEADER_BYTES {
            return Ok(None);
        }
        self.header_length = 0;
        let [.., flags] = self.header_buffer;
        let header: FrameHeader =
            borsh::from_slice(&self.header_buffer).map_err(|_| FrameError { flags })?;
        self.partial = Some(PartialPayload {
            header,
            missing_bytes: header.payload_bytes as usize,
            buffer: Some(Vec::new()),
        });
        Ok(Some(header))
    }
}

impl PartialPayload {
    fn append_chunk(&mut self, chunk: &[u8]) {
        let Some(buffer) = &mut self.buffer else {
            return;
        };
        let length = buffer.len() + chunk.len();
        if length > buffer.capacity() {
            buffer.reserve_exact(chunk.len() + length.min(self.missing_bytes));
        }
        buffer.extend_from_slice(chunk);
    }
}

fn split_prefix<'input>(input: &mut &'input [u8], max_length: usize) -> &'input [u8] {
    let (prefix, rest) = input.split_at(max_length.min(input.len()));
    *input = rest;
    prefix
}
