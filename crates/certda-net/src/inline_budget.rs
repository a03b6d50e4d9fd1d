//! The share of an async thread's time that short jobs may take.
//!
//! A job on another thread waits twice for a core, and its result is in that core's cache. So an idle
//! thread runs a short job itself, and a busy one hands it over. See journal/writer-cost.md.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// Jobs take at most the inverse of this of a thread's time.
const TIME_TO_JOB_RATIO: u32 = 8;
/// Allows 2 ms of jobs in a row, which covers those of one block.
const MAX_DEBT: Duration = Duration::from_millis(16);

thread_local! {
    /// When the earlier jobs are paid for.
    static DEBT_END: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Returns `job` if this thread's budget is exhausted.
pub(crate) fn try_run_inline<Job: FnOnce()>(job: Job) -> Result<(), Job> {
    let started_at = Instant::now();
    let debt_end = DEBT_END.get().map_or(started_at, |end| end.max(started_at));
    if debt_end > started_at + MAX_DEBT {
        return Err(job);
    }
    job();
    DEBT_END.set(Some(debt_end + TIME_TO_JOB_RATIO * started_at.elapsed()));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_is_returned_after_a_long_one() {
        let long_job = || std::thread::sleep(Duration::from_millis(500));
        assert!(try_run_inline(long_job).is_ok());
        assert!(try_run_inline(|| unreachable!()).is_err());
    }
}
