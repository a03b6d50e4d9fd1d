//! Ciphertext that was read from a socket, and that rustls has not taken yet.
//!
//! rustls reads its input 4 KiB at a time, so the socket is read into a larger buffer first. That
//! buffer belongs to the thread, and stays with a connection only while it holds unprocessed bytes.
//! A connection that waits for admission keeps it, so the process has a limited number of them.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering};

const LARGE_BUFFER_BYTES: usize = 64 << 10;
const MAX_LARGE_BUFFER_COUNT: usize = 512;
const SMALL_BUFFER_BYTES: usize = 4 << 10;
/// The most that all large buffers of a process take.
pub const READ_BUFFER_POOL_BYTES: usize = MAX_LARGE_BUFFER_COUNT * LARGE_BUFFER_BYTES;

static LARGE_BUFFER_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The default has no bytes.
#[derive(Default)]
pub(crate) struct ReadBuffer(Vec<u8>);

impl ReadBuffer {
    /// Returns a small buffer if all large ones are in use.
    pub fn acquire() -> Self {
        if LARGE_BUFFER_COUNT.fetch_add(1, Ordering::Relaxed) >= MAX_LARGE_BUFFER_COUNT {
            LARGE_BUFFER_COUNT.fetch_sub(1, Ordering::Relaxed);
            return Self(vec![0; SMALL_BUFFER_BYTES]);
        }
        let mut bytes = SPARE_BUFFER.take();
        bytes.resize(LARGE_BUFFER_BYTES, 0);
        Self(bytes)
    }
}

impl AsMut<[u8]> for ReadBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl Drop for ReadBuffer {
    fn drop(&mut self) {
        if self.0.len() == LARGE_BUFFER_BYTES {
            LARGE_BUFFER_COUNT.fetch_sub(1, Ordering::Relaxed);
            // This fails only while the thread exits.
            let _ = SPARE_BUFFER.try_with(|spare| spare.set(std::mem::take(&mut self.0)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_past_the_pool_are_small_until_a_large_one_is_dropped() {
        let mut buffers: Vec<_> = (0..2000).map(|_| ReadBuffer::acquire()).collect();
        let byte_count: usize = buffers.iter().map(|buffer| buffer.0.len()).sum();
        assert!(byte_count <= READ_BUFFER_POOL_BYTES + buffers.len() * SMALL_BUFFER_BYTES);
        buffers.clear();
        assert_eq!(ReadBuffer::acquire().0.len(), LARGE_BUFFER_BYTES);
    }
}
