//! The memory for the blobs that a writer retrieves: an earlier writer's pending blocks, and the
//! blob of a state that too few validators hold.

use crate::context::GatewayContext;
use crate::read_budget::ReadBudget;
use crate::write_budget::RetrievalClasses;
use certda_client::{MemoryGuard, RetrievalBudget};
use certda_core::AppId;
use certda_net::ConnectionOwner;
use futures::future::BoxFuture;
use std::sync::Arc;

pub struct AppRetrievalBudget {
    app_id: AppId,
    classes: RetrievalClasses,
    read_budget: Arc<ReadBudget>,
    /// No budget need hold more. Only a proof of an invalid encoding is larger.
    max_blob_bytes: u64,
}

impl AppRetrievalBudget {
    pub fn new(context: &GatewayContext, app_id: AppId, classes: RetrievalClasses) -> Self {
        Self {
            app_id,
            classes,
            read_budget: context.read_budget.clone(),
            max_blob_bytes: context.get_max_blob_bytes(),
        }
    }
}

impl RetrievalBudget for AppRetrievalBudget {
    fn try_reserve(&self, size: u64) -> Option<MemoryGuard> {
        let size = size.min(self.max_blob_bytes);
        let (share, total) = self.classes.select_budgets(size);
        Some(Box::new((
            share.try_reserve(size).ok()?,
            total.try_reserve(size).ok()?,
        )))
    }

    /// Posts that wait for this blob may fill the write budget, so it takes read memory if that is free first.
    fn wait_for_bytes(&self, size: u64) -> BoxFuture<'_, MemoryGuard> {
        let size = size.min(self.max_blob_bytes);
        let (_, total) = self.classes.select_budgets(size);
        let source = ConnectionOwner::App(self.app_id);
        Box::pin(async move {
            tokio::select! {
                biased;
                reservation = total.wait_for_bytes(size) => Box::new(reservation) as MemoryGuard,
                guard = self.read_budget.reserve_for_writer(source, size) => guard,
            }
        })
    }
}
