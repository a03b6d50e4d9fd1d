//! Bounds on the bytes that requests hold in memory.

use crate::error::{ApiError, Reason};
use bytes::Bytes;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The unit of accounting. Every reservation takes at least one, which bounds their number too.
const UNIT_BYTES: u64 = 64 << 10;

fn count_units(size: u64) -> u32 {
    u32::try_from(size.div_ceil(UNIT_BYTES).max(1)).unwrap_or(u32::MAX)
}

#[derive(Clone)]
pub struct ByteBudget {
    /// Names the budget in refusals.
    name: &'static str,
    capacity_units: u32,
    units: Arc<Semaphore>,
}

impl ByteBudget {
    pub fn new(name: &'static str, capacity_bytes: u64) -> Self {
        let capacity_units = count_units(capacity_bytes);
        Self {
            name,
            capacity_units,
            units: Arc::new(Semaphore::new(capacity_units as usize)),
        }
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        u64::from(self.capacity_units) * UNIT_BYTES
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        (u64::from(self.capacity_units) - self.units.available_permits() as u64) * UNIT_BYTES
    }

    /// Waits up to `timeout` for `size` bytes, in arrival order.
    pub async fn reserve(&self, size: u64, timeout: Duration) -> Result<Reservation, ApiError> {
        self.run_wait(size, timeout, self.wait_for_bytes(size))
            .await
    }

    /// Like [`Self::reserve`], with another `wait` for the bytes.
    pub async fn run_wait(
        &self,
        size: u64,
        timeout: Duration,
        wait: impl Future<Output = Reservation>,
    ) -> Result<Reservation, ApiError> {
        let result = tokio::time::timeout(timeout, wait).await;
        result.map_err(|_| self.create_refusal(size))
    }

    /// Like [`Self::reserve`], without a timeout.
    pub async fn wait_for_bytes(&self, size: u64) -> Reservation {
        let acquisition = self.units.clone().acquire_many_owned(count_units(size));
        Reservation(acquisition.await.expect("the semaphore is never closed"))
    }

    /// Like [`Self::reserve`], without a wait.
    pub fn try_reserve(&self, size: u64) -> Result<Reservation, ApiError> {
        let permit = self.units.clone().try_acquire_many_owned(count_units(size));
        permit
            .map(Reservation)
            .map_err(|_| self.create_refusal(size))
    }

    fn create_refusal(&self, size: u64) -> ApiError {
        Reason::Overloaded.with_message(format!(
            "the {} budget of {} bytes cannot hold {size} more bytes; retry later",
            self.name,
            self.get_capacity_bytes()
        ))
    }
}

/// Returns its bytes to the budget when it is dropped.
pub struct Reservation(OwnedSemaphorePermit);

impl Reservation {
    /// Grows or shrinks to `size` bytes. Never waits, since two holders could wait for each other.
    pub fn try_resize(&mut self, size: u64) -> bool {
        let (held_units, required_units) = (self.0.num_permits(), count_units(size) as usize);
        if required_units <= held_units {
            drop(self.0.split(held_units - required_units));
            return true;
        }
        let added_units = u32::try_from(required_units - held_units).unwrap_or(u32::MAX);
        let added = self
            .0
            .semaphore()
            .clone()
            .try_acquire_many_owned(added_units);
        added.map(|added| self.0.merge(added)).is_ok()
    }

    /// `other` must come from the same budget.
    pub fn merge(&mut self, other: Self) {
        self.0.merge(other.0);
    }

    /// Moves all bytes to the result.
    pub fn take_bytes(&mut self) -> Self {
        let permit = self.0.split(self.0.num_permits());
        Self(permit.expect("a permit can be split at its own count"))
    }

    /// Moves the smallest possible reservation to the result.
    pub fn split_unit(&mut self) -> Self {
        let permit = self.0.split(self.0.num_permits().min(1));
        Self(permit.expect("a permit can be split within its own count"))
    }

    pub fn get_size(&self) -> u64 {
        self.0.num_permits() as u64 * UNIT_BYTES
    }

    /// Takes the size of `bytes`, and lasts until the last slice of the result is dropped.
    pub fn attach_to(mut self, bytes: Bytes) -> Bytes {
        self.try_resize(bytes.len() as u64);
        attach_guard(bytes, self)
    }
}

/// Keeps `guard` until the last slice of the result is dropped.
pub fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    Bytes::from_owner(GuardedBytes {
        bytes,
        _guard: guard,
    })
}

struct GuardedBytes<T> {
    bytes: Bytes,
    _guard: T,
}

impl<T> AsRef<[u8]> for GuardedBytes<T> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_reservation_shrinks_to_its_bytes_and_lasts_as_long_as_any_slice() {
        let budget = ByteBudget::new("test", 1 << 20);
        let reservation = budget.reserve(1 << 20, Duration::ZERO).await.unwrap();
        assert!(budget.reserve(0, Duration::ZERO).await.is_err());
        let slice = reservation.attach_to(vec![0; 128 << 10].into()).slice(..1);
        assert_eq!(budget.get_reserved_bytes(), 128 << 10);
        drop(slice);
        assert_eq!(budget.get_reserved_bytes(), 0);
    }
}
