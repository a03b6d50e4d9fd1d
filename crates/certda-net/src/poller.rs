//! One task that reads all sockets of a pool, and can pause so that replies share a wake-up.
//!
//! tokio wakes a thread for every message on a socket that it watches. So the sockets are in an
//! epoll instance of the pool, and tokio watches only an outer instance, which holds that one and a
//! timer. During a pause the inner instance is masked, and an arriving message wakes nobody.

use crate::heartbeat::INTERVAL;
use crate::link::Link;
use crate::poll_schedule::PollSchedule;
use futures::future::{FutureExt, OptionFuture};
use parking_lot::Mutex;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

const EVENT_BATCH_LENGTH: usize = 256;
/// The outer instance's events are never read.
const UNUSED_DATA: EventData = EventData::new_u64(0);

/// Its task ends once the last link is dropped.
#[derive(Default)]
pub(crate) struct Poller {
    pub schedule: Arc<PollSchedule>,
    links: OnceLock<Vec<Weak<Link>>>,
    task: Mutex<Option<(Arc<OwnedFd>, AbortHandle)>>,
}

impl Poller {
    /// Takes its three descriptors now, so that a connection later needs only its own. If that fails,
    /// each connection attempt tries again, and reports the error.
    pub fn start(&self, links: &[Arc<Link>]) {
        (self.links).get_or_init(|| links.iter().map(Arc::downgrade).collect());
        let _ = self.ensure_task();
    }

    /// Returns the inner epoll instance.
    fn ensure_task(&self) -> io::Result<Arc<OwnedFd>> {
        let mut guard = self.task.lock();
        if let Some((sockets, _)) = &*guard {
            return Ok(sockets.clone());
        }
        let links = self.links.get().cloned().unwrap_or_default();
        let task = PollerTask::new(self.schedule.clone(), links)?;
        let sockets = task.sockets.clone();
        *guard = Some((sockets.clone(), tokio::spawn(task.run()).abort_handle()));
        Ok(sockets)
    }

    /// The socket's events go to the link at `link_index`, until the socket is closed.
    pub fn register_socket(&self, socket: &impl AsFd, link_index: usize) -> io::Result<()> {
        let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
        let data = EventData::new_u64(link_index as u64);
        Ok(epoll::add(self.ensure_task()?, socket, data, flags)?)
    }
}

impl Drop for Poller {
    fn drop(&mut self) {
        if let Some((_, task)) = self.task.get_mut() {
            task.abort();
        }
    }
}

struct PollerTask {
    schedule: Arc<PollSchedule>,
    links: Vec<Weak<Link>>,
    /// The inner epoll instance.
    sockets: Arc<OwnedFd>,
    /// tokio's timers are too coarse for a pause.
    pause_timer: OwnedFd,
    outer_epoll: AsyncFd<OwnedFd>,
    /// Stays set until the sockets are watched again.
    pause_end: Option<Instant>,
    silence_check_at: Option<Instant>,
}

impl PollerTask {
    fn new(schedule: Arc<PollSchedule>, links: Vec<Weak<Link>>) -> io::Result<Self> {
        let sockets = epoll::create(CreateFlags::CLOEXEC)?;
        let pause_timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let outer_epoll = epoll::create(CreateFlags::CLOEXEC)?;
        epoll::add(&outer_epoll, &sockets, UNUSED_DATA, EventFlags::IN)?;
        epoll::add(&outer_epoll, &pause_timer, UNUSED_DATA, EventFlags::IN)?;
        Ok(Self {
            schedule,
            links,
            sockets: Arc::new(sockets),
            pause_timer,
            // SAFETY: an `OwnedFd` keeps its descriptor open and unchanged until it is dropped.
            outer_epoll: unsafe {
                AsyncFd::register_with_interest(outer_epoll, Interest::READABLE)
            }?,
            pause_end: None,
            silence_check_at: None,
        })
    }

    /// A failure aborts the process, like the panic of a job. The pool would otherwise look connected,
    /// and neither read a response nor detect a silent validator.
    async fn run(mut self) {
        // The panic hook has printed a panic's message.
        if let Ok(Err(error)) = AssertUnwindSafe(self.poll_sockets()).catch_unwind().await {
            eprintln!("the poller of a connection pool has failed: {error}");
        }
        std::process::abort();
    }

    async fn poll_sockets(&mut self) -> io::Result<std::convert::Infallible> {
        loop {
            let has_read = self.handle_events()?;
            let wake_at = self.handle_timers();
            (self.wait_for_work(self.schedule.select_pause(has_read), wake_at)).await?;
        }
    }

    async fn wait_for_work(
        &mut self,
        pause: Option<Duration>,
        wake_at: Option<Instant>,
    ) -> io::Result<()> {
        let is_pause_ending = self.pause_end.is_some() && pause.is_none();
        self.set_pause(pause)?;
        // Unmasking wakes nobody if the inner instance is still in the outer one's ready list. So a
        // message that has arrived since the last read might never be reported.
        if is_pause_ending {
            return Ok(());
        }
        tokio::select! {
            biased;
            guard = self.outer_epoll.readable() => match guard {
                Ok(mut guard) => guard.clear_ready(),
                // The runtime is shutting down, and drops this task.
                Err(_) => std::future::pending().await,
            },
            () = self.schedule.has_changed.notified() => {}
            Some(()) = OptionFuture::from(wake_at.map(sleep_until)) => {}
        }
        Ok(())
    }

    /// Returns whether there were any.
    fn handle_events(&self) -> io::Result<bool> {
        let mut buffer = [MaybeUninit::<Event>::uninit(); EVENT_BATCH_LENGTH];
        // More batches than every socket takes once would let a flood keep the thread.
        let mut has_events = false;
        for _ in 0..=self.links.len() / EVENT_BATCH_LENGTH {
            // With a timeout of zero, no signal interrupts it.
            let (events, _) = epoll::wait(&self.sockets, &mut buffer, Some(&Timespec::default()))?;
            has_events |= !events.is_empty();
            // Responses to single calls can be large, so the links' tasks decrypt them in parallel.
            let is_inline = !self.schedule.has_single_calls();
            for event in events {
                let index = usize::try_from(event.data.u64()).unwrap_or(usize::MAX);
                if let Some(link) = self.links.get(index).and_then(Weak::upgrade) {
                    link.handle_event(event.flags, is_inline);
                }
            }
        }
        Ok(has_events)
    }

    /// Returns when to call it again.
    fn handle_timers(&mut self) -> Option<Instant> {
        let (now, links) = (Instant::now(), self.links.iter().filter_map(Weak::upgrade));
        let (is_flush_due, flush_at) = self.schedule.take_flush_deadlines(now);
        if is_flush_due {
            links.clone().for_each(|link| link.flush_due_frames(now));
        }
        if self.silence_check_at.take_if(|time| *time <= now).is_some() {
            self.schedule.stop_silence_checks();
            if links.filter(|link| link.count_silent_interval()).count() > 0 {
                self.schedule.start_silence_checks();
            }
        }
        if self.schedule.needs_silence_checks() {
            self.silence_check_at.get_or_insert(now + INTERVAL);
        }
        flush_at.into_iter().chain(self.silence_check_at).min()
    }

    fn set_pause(&mut self, pause: Option<Duration>) -> io::Result<()> {
        let now = Instant::now();
        let last_end = std::mem::replace(&mut self.pause_end, pause.map(|pause| now + pause));
        // Zero disarms the timer of a pause that has ended early.
        if pause.is_some() || last_end.is_some_and(|end| end > now) {
            let pause = pause.unwrap_or_default();
            let timer = Itimerspec {
                it_interval: Timespec::default(),
                it_value: pause.try_into().map_err(io::Error::other)?,
            };
            timerfd_settime(&self.pause_timer, TimerfdTimerFlags::empty(), &timer)?;
        }
        if last_end.is_some() != pause.is_some() {
            let flags = pause.map_or(EventFlags::IN, |_| EventFlags::empty());
            epoll::modify(&self.outer_epoll, &self.sockets, UNUSED_DATA, flags)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;
    use std::os::unix::net::UnixStream;
    use std::os::unix::process::ExitStatusExt;

    #[tokio::test]
    async fn a_failure_of_the_poller_aborts_the_process() {
        const CHILD_VARIABLE: &str = "CERTDA_TEST_FAILING_POLLER";
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            let (current, maximum) = (Some(0), Some(0));
            let no_core_dump = rustix::process::Rlimit { current, maximum };
            rustix::process::setrlimit(rustix::process::Resource::Core, no_core_dump).unwrap();
            let mut task = PollerTask::new(Arc::default(), Vec::new()).unwrap();
            // `epoll_wait` refuses a descriptor that is no epoll instance.
            task.sockets = Arc::new(UnixStream::pair().unwrap().0.into());
            return task.run().await;
        }
        let output = std::process::Command::new(std::env::current_exe().unwrap())
            .args(["a_failure_of_the_poller_aborts_the_process", "--nocapture"])
            .env(CHILD_VARIABLE, "1")
            .output()
            .unwrap();
        assert_eq!(output.status.signal(), Some(libc::SIGABRT), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("connection pool has failed"));
    }

    #[tokio::test]
    async fn a_message_that_arrives_as_a_pause_ends_is_read() {
        let mut task = PollerTask::new(Arc::default(), Vec::new()).unwrap();
        let (mut sender, receiver) = UnixStream::pair().unwrap();
        let flags = EventFlags::IN | EventFlags::ET;
        epoll::add(&task.sockets, &receiver, UNUSED_DATA, flags).unwrap();
        let read_messages = async {
            for pause in [Some(Duration::from_millis(1)), None, None].repeat(10) {
                if pause.is_some() {
                    task.wait_for_work(pause, None).await.unwrap();
                }
                sender.write_all(&[0]).unwrap();
                task.wait_for_work(None, None).await.unwrap();
                while !task.handle_events().unwrap() {
                    task.wait_for_work(None, None).await.unwrap();
                }
            }
        };
        (tokio::time::timeout(Duration::from_secs(20), read_messages).await).unwrap();
    }
}
