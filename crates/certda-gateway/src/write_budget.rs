//! The memory for request bodies. A write waits for it before its body is read, so TCP pushes back.
//!
//! Small and large bodies have separate budgets, so a small write never waits for a large one. Of
//! each, an app has a share, so a stalled app cannot exhaust it. A request acquires in one order
//! (small before large, share before total), which rules out a deadlock. Bodies of unknown length grow
//! in the large budget, and those that may still grow always leave room for one to reach its limit.
//!
//! The shares of a few apps add up to the total. So between share and total, a small body takes either
//! its app's allowance or a part of the surplus, which leaves a quarter of the total to the allowances.

use crate::budget::{ByteBudget, Reservation};
use crate::error::{ApiError, Reason};
use crate::memory::BudgetCapacities;
use bytes::Bytes;
use futures::FutureExt;
use std::time::Duration;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

pub const MAX_SMALL_BODY_BYTES: u64 = 1 << 20;
/// A waiting write occupies a connection, and one app must not occupy all of them.
pub const MAX_WAITING_WRITES_PER_APP: usize = 256;
/// An allowance is at most the small budget divided by this.
const ALLOWANCE_DIVISOR: u64 = 64;

/// Waiting blobs must leave memory and waiting slots to the states that follow them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteKind {
    Blob,
    /// With or without its block.
    State,
}

struct SizeClasses {
    small: ByteBudget,
    large: ByteBudget,
    /// The part of `small` that bodies of unknown length may hold while they wait for `large`.
    promotions: ByteBudget,
    /// The part of `small` that [`WriteKind::Blob`] may hold.
    small_blobs: ByteBudget,
    /// The part of `small` that blocks may hold while they wait for earlier sequences.
    read_ahead: ByteBudget,
}

impl SizeClasses {
    /// Each class holds at least its largest body.
    fn new(names: [&'static str; 2], capacities: [u64; 2], max_blob_bytes: u64) -> Self {
        let max_small_bytes = MAX_SMALL_BODY_BYTES.min(max_blob_bytes);
        Self {
            small: ByteBudget::new(names[0], capacities[0].max(max_small_bytes)),
            large: ByteBudget::new(names[1], capacities[1].max(max_blob_bytes)),
            small_blobs: ByteBudget::new(names[0], (capacities[0] / 4 * 3).max(max_small_bytes)),
            read_ahead: ByteBudget::new("read-ahead", capacities[0] / 4),
            promotions: ByteBudget::new(
                "waiting chunked write",
                (capacities[0] / 2).max(max_small_bytes),
            ),
        }
    }

    /// In the order of acquisition.
    fn select_budgets(&self, kind: WriteKind, size: u64) -> Vec<&ByteBudget> {
        match kind {
            _ if size > MAX_SMALL_BODY_BYTES => vec![&self.large],
            WriteKind::Blob => vec![&self.small_blobs, &self.small],
            WriteKind::State => vec![&self.small],
        }
    }

    async fn reserve_parts(
        &self,
        kind: WriteKind,
        size: u64,
        deadline: Instant,
    ) -> Result<Vec<Reservation>, ApiError> {
        let mut parts = Vec::new();
        for budget in self.select_budgets(kind, size) {
            let timeout = deadline.saturating_duration_since(Instant::now());
            parts.push(budget.reserve(size, timeout).await?);
        }
        Ok(parts)
    }
}

pub struct WriteBudget {
    total: SizeClasses,
    /// The part of `total.small` that all apps together may hold beyond their allowances.
    surplus: SizeClasses,
    /// The part of `total.large` that growing bodies may hold.
    growing_bodies: ByteBudget,
    share_capacities: [u64; 2],
    max_blob_bytes: u64,
    queue_timeout: Duration,
}

pub struct AppShare {
    classes: SizeClasses,
    /// By [`WriteKind`].
    allowances: [ByteBudget; 2],
    /// By [`WriteKind`].
    waiting_writes: [Semaphore; 2],
    synchronizations: Semaphore,
}

/// The memory of one body.
pub struct BodyReservation {
    /// The last is that of the total.
    parts: Vec<Reservation>,
    size: u64,
    /// From `growing_bodies`.
    growth: Option<Reservation>,
}

impl BodyReservation {
    /// Takes the size of `bytes`, and lasts until the last slice of the result is dropped.
    pub fn attach_to(self, bytes: Bytes) -> Bytes {
        (self.parts.into_iter()).fold(bytes, |bytes, part| part.attach_to(bytes))
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }
}

/// An app's share and the total of each size class.
pub struct RetrievalClasses {
    small: (ByteBudget, ByteBudget),
    large: (ByteBudget, ByteBudget),
}

impl RetrievalClasses {
    pub fn select_budgets(&self, size: u64) -> &(ByteBudget, ByteBudget) {
        match size > MAX_SMALL_BODY_BYTES {
            true => &self.large,
            false => &self.small,
        }
    }
}

impl AppShare {
    /// A `synchronize` has no body, so no budget bounds the connections that it occupies.
    pub fn admit_synchronization(&self) -> Result<SemaphorePermit<'_>, ApiError> {
        self.synchronizations.try_acquire().map_err(|_| {
            Reason::Overloaded.with_message(format!(
                "{MAX_WAITING_WRITES_PER_APP} requests to synchronize this app are in progress; retry later"
            ))
        })
    }

    fn admit_waiting_write(&self, kind: WriteKind) -> Result<SemaphorePermit<'_>, ApiError> {
        self.waiting_writes[kind as usize].try_acquire().map_err(|_| {
            Reason::Overloaded.with_message(format!(
                "{MAX_WAITING_WRITES_PER_APP} writes of this app are waiting for memory; retry later"
            ))
        })
    }
}

impl WriteBudget {
    pub fn new(
        capacities: &BudgetCapacities,
        max_blob_bytes: u64,
        queue_timeout: Duration,
    ) -> Self {
        let (small_bytes, large_bytes) =
            (capacities.small_write_bytes, capacities.large_write_bytes);
        let names = ["small write", "large write"];
        let spare_bytes = large_bytes.saturating_sub(max_blob_bytes);
        Self {
            total: SizeClasses::new(names, [small_bytes, large_bytes], max_blob_bytes),
            surplus: SizeClasses::new(names, [small_bytes / 4 * 3, 0], max_blob_bytes),
            growing_bodies: ByteBudget::new(
                names[1],
                spare_bytes - spare_bytes % MAX_SMALL_BODY_BYTES,
            ),
            share_capacities: [small_bytes / 4, large_bytes / 2],
            max_blob_bytes,
            queue_timeout,
        }
    }

    pub fn create_app_share(&self) -> AppShare {
        let names = ["app's small write", "app's large write"];
        let allowance_bytes =
            (self.total.small.get_capacity_bytes() / ALLOWANCE_DIVISOR).min(MAX_SMALL_BODY_BYTES);
        AppShare {
            classes: SizeClasses::new(names, self.share_capacities, self.max_blob_bytes),
            allowances: std::array::from_fn(|_| ByteBudget::new(names[0], allowance_bytes)),
            waiting_writes: [MAX_WAITING_WRITES_PER_APP; 2].map(Semaphore::new),
            synchronizations: Semaphore::new(MAX_WAITING_WRITES_PER_APP),
        }
    }

    pub fn get_retrieval_classes(&self, share: &AppShare) -> RetrievalClasses {
        RetrievalClasses {
            small: (share.classes.small.clone(), self.total.small.clone()),
            large: (share.classes.large.clone(), self.total.large.clone()),
        }
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.total.small.get_reserved_bytes() + self.total.large.get_reserved_bytes()
    }

    /// Waits for `size` bytes in arrival order. `share` is `None` for the gateway's only app.
    pub async fn reserve_body(
        &self,
        share: Option<&AppShare>,
        kind: WriteKind,
        size: u64,
    ) -> Result<BodyReservation, ApiError> {
        let _permit = (share.map(|share| share.admit_waiting_write(kind))).transpose()?;
        let deadline = Instant::now() + self.queue_timeout;
        let mut parts = Vec::new();
        if let Some(share) = share {
            parts = share.classes.reserve_parts(kind, size, deadline).await?;
            if size <= MAX_SMALL_BODY_BYTES {
                let allowance = &share.allowances[kind as usize];
                let fits_allowance = size <= allowance.get_capacity_bytes();
                tokio::select! {
                    biased;
                    part = allowance.wait_for_bytes(size), if fits_allowance => parts.push(part),
                    surplus = self.surplus.reserve_parts(kind, size, deadline) => parts.extend(surplus?),
                }
            }
        }
        parts.extend(self.total.reserve_parts(kind, size, deadline).await?);
        Ok(BodyReservation {
            parts,
            size,
            growth: None,
        })
    }

    /// Permits a small block to be received before its turn. `None` unless that leaves room for the
    /// largest small block of an earlier sequence.
    pub fn try_reserve_read_ahead(
        &self,
        share: Option<&AppShare>,
        size: u64,
    ) -> Option<Vec<Reservation>> {
        let max_small_bytes = MAX_SMALL_BODY_BYTES.min(self.max_blob_bytes);
        let reserve = |classes: &SizeClasses| {
            let required_bytes = classes.read_ahead.get_capacity_bytes() + max_small_bytes;
            (size <= max_small_bytes && required_bytes <= classes.small.get_capacity_bytes())
                .then(|| classes.read_ahead.try_reserve(size).ok())?
        };
        ((share.map(|share| &share.classes).into_iter()).chain([&self.total]))
            .map(reserve)
            .collect()
    }

    /// Raises the reservation of a body of unknown length to at least `size`, above the small bodies.
    pub async fn grow_body(
        &self,
        share: Option<&AppShare>,
        kind: WriteKind,
        body: &mut BodyReservation,
        size: u64,
    ) -> Result<(), ApiError> {
        if body.size > MAX_SMALL_BODY_BYTES {
            return self.grow_large_body(body, size).await;
        }
        let promote = async || {
            let _permit = (share.map(|share| share.admit_waiting_write(kind))).transpose()?;
            let mut large = BodyReservation {
                parts: Vec::new(),
                size: 0,
                growth: None,
            };
            // The share may hold only one largest body, so two could not both grow in it.
            if let Some(AppShare { classes, .. }) = share {
                let part = classes
                    .large
                    .reserve(self.max_blob_bytes, self.queue_timeout);
                large.parts.push(part.await?);
            }
            self.grow_large_body(&mut large, size).await.map(|()| large)
        };
        *body = match promote().now_or_never() {
            Some(result) => result?,
            None => {
                let _waiting_bytes = (share.map(|share| &share.classes).into_iter())
                    .chain([&self.total])
                    .map(|classes| classes.promotions.try_reserve(MAX_SMALL_BODY_BYTES))
                    .collect::<Result<Vec<_>, _>>()?;
                promote().await?
            }
        };
        Ok(())
    }

    /// Doubles the reservation. If `growing_bodies` is full, it takes the blob limit, so it never waits again.
    async fn grow_large_body(&self, body: &mut BodyReservation, size: u64) -> Result<(), ApiError> {
        let size = size.next_power_of_two().min(self.max_blob_bytes);
        let can_double = match &mut body.growth {
            Some(growth) => growth.try_resize(size),
            None => {
                body.growth = self.growing_bodies.try_reserve(size).ok();
                body.growth.is_some()
            }
        };
        let size = if can_double {
            size
        } else {
            self.max_blob_bytes
        };
        let added = (self
            .total
            .large
            .reserve(size - body.size, self.queue_timeout))
        .await?;
        match body.parts.last_mut().filter(|_| body.size > 0) {
            Some(total) => total.merge(added),
            None => body.parts.push(added),
        }
        body.size = size;
        body.growth.take_if(|_| size == self.max_blob_bytes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn waiting_blobs_delay_no_state() {
        for has_share in [true, false] {
            let capacities = BudgetCapacities::new(203 << 20, 64 << 20);
            let budget = WriteBudget::new(&capacities, 64 << 20, Duration::from_secs(90));
            let share = has_share.then(|| budget.create_app_share());
            let reserve = |kind| budget.reserve_body(share.as_ref(), kind, 512 << 10);
            let blobs = futures::future::join_all((0..1000).map(|_| reserve(WriteKind::Blob)));
            let states = async {
                tokio::time::sleep(Duration::from_secs(1)).await;
                let reserve_at_once = |_| reserve(WriteKind::State).now_or_never()?.ok();
                Vec::from_iter((0..16).filter_map(reserve_at_once)).len()
            };
            assert_eq!(tokio::join!(blobs, states).1, 16);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_bodies_of_twelve_apps_delay_no_body_of_another() {
        let capacities = BudgetCapacities::new(1 << 30, 64 << 20);
        let budget = WriteBudget::new(&capacities, 64 << 20, Duration::from_secs(90));
        let shares = Vec::from_iter((0..13).map(|_| budget.create_app_share()));
        let reserve = |index: usize, kind| budget.reserve_body(Some(&shares[index]), kind, 1 << 20);
        let kinds = [WriteKind::Blob, WriteKind::State];
        let stalled = (0..2400).map(|index| reserve(index % 12, kinds[index / 1200]));
        let others = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            kinds.map(|kind| reserve(12, kind).now_or_never())
        };
        let (_stalled, others) = tokio::join!(futures::future::join_all(stalled), others);
        assert!(matches!(others, [Some(Ok(_)), Some(Ok(_))]));
    }

    #[tokio::test(start_paused = true)]
    async fn bodies_that_all_grow_to_the_blob_limit_never_wait_for_each_other_in_a_cycle() {
        for (max_buffered_bytes, max_blob_bytes) in [
            (329 << 20, 64 << 20),
            (64 << 20, 64 << 20),
            (99 << 20, 10_000_000),
        ] {
            let capacities = BudgetCapacities::new(max_buffered_bytes, max_blob_bytes);
            let budget = WriteBudget::new(&capacities, max_blob_bytes, Duration::from_secs(600));
            let receive_body = async |_| {
                let (share, kind) = (budget.create_app_share(), WriteKind::State);
                let mut body = budget.reserve_body(Some(&share), kind, 1 << 20).await?;
                while let size = body.get_size()
                    && size < max_blob_bytes
                {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    (budget.grow_body(Some(&share), kind, &mut body, size + 1)).await?;
                }
                Ok::<_, ApiError>(())
            };
            (futures::future::try_join_all((0..20).map(receive_body)).await).unwrap();
            assert_eq!(budget.get_reserved_bytes(), 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn refuses_beyond_the_waiting_limit_at_once_and_the_others_at_the_timeout() {
        let queue_timeout = Duration::from_secs(90);
        let budget = WriteBudget::new(
            &BudgetCapacities::new(1 << 20, 1 << 20),
            1 << 20,
            queue_timeout,
        );
        let share = budget.create_app_share();
        let reserve = || budget.reserve_body(Some(&share), WriteKind::State, 1 << 20);
        let _held = reserve().await.unwrap();
        let start = Instant::now();
        let writes = (0..=MAX_WAITING_WRITES_PER_APP)
            .map(|_| reserve().map(|result| (result.err().unwrap().reason, start.elapsed())));
        let mut expected = vec![(Reason::Overloaded, queue_timeout); MAX_WAITING_WRITES_PER_APP];
        expected.push((Reason::Overloaded, Duration::ZERO));
        let mut refusals = futures::future::join_all(writes).await;
        refusals.sort_by_key(|(_, elapsed)| std::cmp::Reverse(*elapsed));
        assert_eq!(refusals, expected);
    }
}
