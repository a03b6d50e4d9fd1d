//! The framing of messages inside the TLS stream. Free of I/O, so that it can be fuzzed.

use borsh::{BorshDeserialize, BorshSerialize};
use certda_core::encode_into;
use std::borrow::Cow;

const MAX_HEADER_BYTES: usize = 32;

/// The header of a request or of a response. Its Borsh encoding has a fixed size.
pub trait FrameHeader: Copy + BorshSerialize + BorshDeserialize {
    const BYTES: usize;

    fn payload_bytes(&self) -> usize;

    fn set_payload_bytes(&mut self, payload_bytes: u32);
}

/// Returns a frame whose payload is the Borsh encoding of `message`, with its length set in `header`.
///
/// A payload of 4 GiB or more gets the length `u32::MAX`, which every receiver refuses.
pub fn encode_frame<Header: FrameHeader>(
    mut header: Header,
    message: &impl BorshSerialize,
) -> Vec<u8> {
    let payload_bytes = borsh::object_length(message).unwrap_or(0);
    header.set_payload_bytes(u32::try_from(payload_bytes).unwrap_or(u32::MAX));
    let mut frame = Vec::with_capacity(Header::BYTES + payload_bytes);
    encode_into(&(header, message), &mut frame);
    frame
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid frame header: {cause}")]
pub struct FrameError {
    pub cause: String,
}

#[derive(Debug, PartialEq, Eq)]
pub enum FrameEvent<'input, Header> {
    /// Nothing is allocated for the payload yet. The caller checks `payload_bytes` now.
    Header(Header),
    /// Borrows from the input if the whole payload was in it.
    Payload(Header, Cow<'input, [u8]>),
}

/// Splits a byte stream into frames. Beyond a reservation, its memory is at most twice the bytes
/// received of one payload.
#[derive(Debug)]
pub struct FrameDecoder<Header> {
    header_buffer: [u8; MAX_HEADER_BYTES],
    header_length: usize,
    partial: Option<PartialPayload<Header>>,
}

impl<Header: FrameHeader> Default for FrameDecoder<Header> {
    fn default() -> Self {
        const { assert!(Header::BYTES <= MAX_HEADER_BYTES) };
        Self {
            header_buffer: [0; MAX_HEADER_BYTES],
            header_length: 0,
            partial: None,
        }
    }
}

#[derive(Debug)]
struct PartialPayload<Header> {
    header: Header,
    missing_bytes: usize,
    /// `None` if the payload is skipped.
    buffer: Option<Vec<u8>>,
}

impl<Header: FrameHeader> FrameDecoder<Header> {
    /// Consumes `input` up to the next event. Returns `None` only once `input` is empty.
    pub fn decode_event<'input>(
        &mut self,
        input: &mut &'input [u8],
    ) -> Result<Option<FrameEvent<'input, Header>>, FrameError> {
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

    fn decode_header(&mut self, input: &mut &[u8]) -> Result<Option<Header>, FrameError> {
        let chunk = split_prefix(input, Header::BYTES - self.header_length);
        self.header_buffer[self.header_length..][..chunk.len()].copy_from_slice(chunk);
        self.header_length += chunk.len();
        if self.header_length < Header::BYTES {
            return Ok(None);
        }
        self.header_length = 0;
        let header = Header::try_from_slice(&self.header_buffer[..Header::BYTES]);
        let header = header.map_err(|error| FrameError {
            cause: error.to_string(),
        })?;
        self.partial = Some(PartialPayload {
            header,
            missing_bytes: header.payload_bytes(),
            buffer: Some(Vec::new()),
        });
        Ok(Some(header))
    }
}

impl<Header> PartialPayload<Header> {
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
