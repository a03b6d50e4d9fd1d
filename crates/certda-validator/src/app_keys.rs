//! What an app's account keeps about its keys, so that no request needs the app's state for that.

use certda_core::{
    AppGrant, AppId, Delegation, KeyRank, NetworkId, Refusal, SignerTable, to_milliseconds,
};
use certda_net::RateLimiter;
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::Instant;

/// No quota pays for the sync and the forwarding of a delegation.
const DELEGATIONS_PER_SECOND: u64 = 1;
const DELEGATION_BURST: Duration = Duration::from_secs(2);
/// An app gets a table for its key once it signs this often within `SIGNATURE_WINDOW`. The tables are
/// limited, and would otherwise go to the first apps that sign at all.
const TABLE_SIGNATURE_COUNT: u32 = 4;
const SIGNATURE_WINDOW: Duration = Duration::from_secs(8);
/// The table is then built after fewer than this many further signatures, selected by the app's id.
/// A build costs as much as half a block, and after a start all apps qualify in the same second.
const TABLE_DELAY_RANGE: u32 = 16;

#[derive(Default)]
pub(crate) struct AppKeys {
    app_table: OnceLock<Box<SignerTable>>,
    /// The start of the current window and its signatures, until the app has a table.
    recent_signatures: Mutex<Option<(Instant, u32)>>,
    /// Empty for an app that has never delegated, whose requests therefore take no lock here.
    writer_keys: OnceLock<Box<Mutex<WriterKeys>>>,
    /// That of the last authentication, if it is not the one that opened the account.
    pub presented_grant: Mutex<Option<Box<AppGrant>>>,
}

struct WriterKeys {
    /// May lag the app's state, which has the last word.
    current_rank: KeyRank,
    table: Option<Arc<SignerTable>>,
    delegations: RateLimiter,
}

impl AppKeys {
    fn get_writer_keys(&self) -> &Mutex<WriterKeys> {
        self.writer_keys.get_or_init(|| {
            Box::new(Mutex::new(WriterKeys {
                current_rank: KeyRank::APP_KEY,
                table: None,
                delegations: RateLimiter::new(DELEGATIONS_PER_SECOND, DELEGATION_BURST),
            }))
        })
    }

    /// `rank` is that of the app's state.
    pub fn raise_rank(&self, rank: KeyRank) {
        if rank != KeyRank::APP_KEY {
            let mut keys = self.get_writer_keys().lock();
            keys.current_rank = keys.current_rank.max(rank);
        }
    }

    /// Refuses a key that a delegation has replaced.
    pub fn check_rank(&self, rank: KeyRank) -> Result<(), Refusal> {
        (self.writer_keys.get()).map_or(Ok(()), |keys| rank.check_against(keys.lock().current_rank))
    }

    /// Charges a verified delegation that outranks the stored one.
    pub fn reserve_delegation(&self) -> Result<(), Refusal> {
        let (limiter, now) = (
            &mut self.get_writer_keys().lock().delegations,
            Instant::now(),
        );
        let delay = limiter.get_delay(now);
        if !delay.is_zero() {
            let retry_after_ms = to_milliseconds(delay);
            return Err(Refusal::QuotaExceeded { retry_after_ms });
        }
        limiter.charge(1, now);
        Ok(())
    }

    /// Called for each signature. `None` for an app that has never signed often.
    pub fn get_app_table(&self, app_id: AppId) -> Option<&SignerTable> {
        if self.app_table.get().is_none() {
            let (mut recent, now) = (self.recent_signatures.lock(), Instant::now());
            recent.take_if(|(started_at, count)| {
                *count < TABLE_SIGNATURE_COUNT && now - *started_at > SIGNATURE_WINDOW
            });
            let (_, count) = recent.get_or_insert((now, 0));
            *count += 1;
            if *count < TABLE_SIGNATURE_COUNT + u32::from(app_id.0[0]) % TABLE_DELAY_RANGE {
                return None;
            }
        }
        Some((self.app_table).get_or_init(|| Box::new(SignerTable::from_app_key(app_id))))
    }

    /// Verifies `delegation`, unless it is the last one that was verified.
    pub fn get_writer_table(
        &self,
        app_id: AppId,
        network_id: NetworkId,
        delegation: &Delegation,
    ) -> Result<Arc<SignerTable>, Refusal> {
        let cached = self.get_writer_keys().lock().table.clone();
        if let Some(table) = cached.filter(|table| table.get_delegation() == Some(delegation)) {
            return Ok(table);
        }
        let table = Arc::new(SignerTable::from_delegation(
            app_id,
            network_id,
            *delegation,
        )?);
        self.get_writer_keys().lock().table = Some(table.clone());
        Ok(table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_app_that_signs_often_gets_a_table_and_it_keeps_it() {
        let (keys, app_id) = (AppKeys::default(), AppId([0; 32]));
        let mut results = Vec::new();
        for interval_s in [5, 5, 5, 5, 5, 50, 1, 1, 1, 50] {
            tokio::time::sleep(Duration::from_secs(interval_s)).await;
            results.push(keys.get_app_table(app_id).is_some());
        }
        assert_eq!(results, [[false; 8].as_slice(), &[true; 2]].concat());
    }

    #[tokio::test(start_paused = true)]
    async fn apps_that_start_together_get_their_tables_in_different_seconds() {
        let mut apps =
            Vec::from_iter((0..=u8::MAX).map(|byte| (AppKeys::default(), AppId([byte; 32]))));
        let mut build_counts = Vec::new();
        for _ in 0..20 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let built = apps.extract_if(.., |(keys, app_id)| keys.get_app_table(*app_id).is_some());
            build_counts.push(built.count());
        }
        assert_eq!(build_counts, [[0; 3].as_slice(), &[16; 16], &[0]].concat());
    }
}
