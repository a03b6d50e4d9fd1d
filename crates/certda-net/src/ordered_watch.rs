//! A watched value whose waiters wake in the order in which they began to wait.

use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::Notify;

/// `tokio::sync::watch` wakes its receivers in a random order, so a simulation with several of them
/// would not replay.
#[derive(Default)]
pub struct OrderedWatch<T> {
    value: RwLock<T>,
    has_changed: Notify,
}

impl<T> OrderedWatch<T> {
    pub fn new(value: T) -> Self {
        Self {
            value: RwLock::new(value),
            has_changed: Notify::new(),
        }
    }

    pub fn borrow(&self) -> RwLockReadGuard<'_, T> {
        self.value.read()
    }

    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        modify(&mut self.value.write());
        self.has_changed.notify_waiters();
    }

    /// Evaluates `condition` now, and again after each modification.
    pub async fn wait_for(&self, condition: impl Fn(&T) -> bool) {
        loop {
            let has_changed = self.has_changed.notified();
            if condition(&self.borrow()) {
                return;
            }
            has_changed.await;
        }
    }
}
