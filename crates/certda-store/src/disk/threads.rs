//! The threads that run the operations of one disk. A system call cannot be cancelled, so only a
//! caller on another thread can time out. See journal/bugs/stalled-directory-takes-all-threads.md.
//!
//! No operation starts while one is overdue. That bounds the threads, and keeps a late write from
//! overtaking the operations that its caller starts after the timeout.

use crate::error::StallError;
use parking_lot::{Condvar, Mutex};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::{io, thread, time::Duration};

/// A timeout elapses in this many waits, so a pause of the process counts as one of them at most.
const WAIT_COUNT: u32 = 8;
/// A read gets its timeout once more for each multiple of this.
const READ_BYTES_PER_TIMEOUT: usize = 4 << 20;

type Job = Box<dyn FnOnce() + Send>;

#[derive(Clone, Copy, Debug)]
pub struct StallTimeouts {
    /// For a read of an open store. Its caller holds a thread that all disks share.
    pub read: Duration,
    /// For a write, and for a read during the start. The directory then counts as failed.
    pub failure: Duration,
}

impl Default for StallTimeouts {
    fn default() -> Self {
        Self {
            read: Duration::from_secs(2),
            failure: Duration::from_secs(30),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum OperationKind {
    Read { byte_count: usize },
    Write,
}

pub(super) struct DiskThreads {
    timeouts: StallTimeouts,
    has_short_read_timeout: AtomicBool,
    /// Each thread ends when its sender is dropped.
    idle_threads: Arc<Mutex<Vec<mpsc::SyncSender<Assignment>>>>,
    /// An entry is alive until its operation has returned.
    overdue_operations: Mutex<Vec<Weak<StallError>>>,
}

/// A job, and the sender that its thread returns to the idle list afterwards.
struct Assignment(Job, mpsc::SyncSender<Assignment>);

struct Completion<T> {
    result: Mutex<Option<io::Result<T>>>,
    has_result: Condvar,
}

impl DiskThreads {
    pub fn new(timeouts: StallTimeouts) -> Self {
        Self {
            timeouts,
            has_short_read_timeout: AtomicBool::new(false),
            idle_threads: Arc::default(),
            overdue_operations: Mutex::default(),
        }
    }

    pub fn shorten_read_timeout(&self) {
        self.has_short_read_timeout.store(true, Ordering::Relaxed);
    }

    pub fn run_operation<T: Send + 'static>(
        &self,
        kind: OperationKind,
        operation: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        match self.find_stall() {
            Some(stall) => Err(stall.into()),
            None => self.run_with_timeout(self.describe_timeout(kind), WAIT_COUNT, operation),
        }
    }

    /// Drops `handle` on a thread of the disk. It waits for that unless the disk is stalled.
    pub fn close_handle(&self, handle: impl Send + 'static) {
        let (stall, wait_count) = match self.find_stall() {
            Some(stall) => (stall, 0),
            None => {
                let kind = OperationKind::Read { byte_count: 0 };
                (self.describe_timeout(kind), WAIT_COUNT)
            }
        };
        let _ = self.run_with_timeout(stall, wait_count, move || {
            drop(handle);
            Ok(())
        });
    }

    /// The error of an operation of this `kind` that times out.
    fn describe_timeout(&self, kind: OperationKind) -> StallError {
        match kind {
            OperationKind::Read { byte_count }
                if self.has_short_read_timeout.load(Ordering::Relaxed) =>
            {
                let factor = 1.0 + byte_count as f64 / READ_BYTES_PER_TIMEOUT as f64;
                StallError {
                    timeout: self.timeouts.read.mul_f64(factor),
                    is_final: false,
                }
            }
            _ => StallError {
                timeout: self.timeouts.failure,
                is_final: true,
            },
        }
    }

    fn find_stall(&self) -> Option<StallError> {
        let mut operations = self.overdue_operations.lock();
        operations.retain(|operation| operation.strong_count() > 0);
        Some(*operations.iter().find_map(Weak::upgrade)?)
    }

    fn run_with_timeout<T: Send + 'static>(
        &self,
        stall: StallError,
        wait_count: u32,
        operation: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let completion = Arc::new(Completion {
            result: Mutex::new(None),
            has_result: Condvar::new(),
        });
        let (job_completion, overdue) = (completion.clone(), Arc::new(stall));
        let overdue_entry = Arc::downgrade(&overdue);
        self.start_job(Box::new(move || {
            let result = operation();
            *job_completion.result.lock() = Some(result);
            job_completion.has_result.notify_one();
            drop(job_completion);
            drop(overdue);
        }))?;
        let mut result = completion.result.lock();
        for _ in 0..wait_count {
            if result.is_none() {
                (completion.has_result).wait_for(&mut result, stall.timeout / WAIT_COUNT);
            }
        }
        result.take().unwrap_or_else(|| {
            self.overdue_operations.lock().push(overdue_entry);
            Err(stall.into())
        })
    }

    fn start_job(&self, job: Job) -> io::Result<()> {
        let idle_thread = self.idle_threads.lock().pop();
        let sender = idle_thread.map_or_else(|| self.spawn_thread(), Ok)?;
        let result = sender.send(Assignment(job, sender.clone()));
        result.map_err(|_| io::ErrorKind::ResourceBusy.into())
    }

    fn spawn_thread(&self) -> io::Result<mpsc::SyncSender<Assignment>> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let idle_threads = Arc::downgrade(&self.idle_threads);
        let run_jobs = move || {
            for Assignment(job, sender) in receiver {
                job();
                if let Some(idle_threads) = idle_threads.upgrade() {
                    idle_threads.lock().push(sender);
                }
            }
        };
        let builder = thread::Builder::new().name("certda-disk".into());
        let result = builder.spawn(run_jobs);
        result.map_err(|error| io::Error::new(io::ErrorKind::ResourceBusy, error))?;
        Ok(sender)
    }
}
