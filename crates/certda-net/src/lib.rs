//! TLS connections, framing and the runtime environment of certda.
//!
//! Clients and validators reach the outside only through [`Transport`], [`Service`] and
//! [`Environment`], so the simulation runs the same code as production.

mod amendment_fetch;
mod channel;
mod channel_socket;
mod client_connection;
mod congestion;
mod connection_table;
mod cpu_times;
mod deferred_polling;
mod environment;
mod epoch_check;
mod frame;
mod header;
mod header_check;
mod heartbeat;
mod inline_budget;
mod intent_cache;
mod link;
mod ordered_watch;
mod poll_schedule;
mod poller;
mod pool;
mod prefetch;
mod process;
mod randomness;
mod rate_limiter;
mod raw_stream;
mod read_buffer;
mod replies;
mod resolver;
mod responder;
mod server;
mod server_connection;
mod service;
mod socket;
mod system_environment;
mod thread_pool;
mod tls;
mod transport;
mod wake_timer;
mod window_warmer;

pub use amendment_fetch::fetch_amendments;
pub use connection_table::Eviction;
pub use cpu_times::CpuTimes;
pub use deferred_polling::wait_before_polling;
pub use environment::*;
pub use epoch_check::{
    ConnectionEpoch, check_request_epoch, is_bound_to_epoch, is_late_submission,
};
pub use frame::*;
pub use header::*;
pub use link::compute_max_queue_bytes;
pub use ordered_watch::OrderedWatch;
pub use pool::*;
pub use prefetch::prefetch_value;
pub use process::*;
pub use rate_limiter::*;
pub use raw_stream::*;
pub use read_buffer::READ_BUFFER_POOL_BYTES;
pub use replies::{Replies, Reply, ReplyTag, SharedRequest};
pub use responder::Responder;
pub use server::*;
pub use service::*;
pub use system_environment::*;
pub use tls::{ConnectError, RawStream, open_raw_stream, start_raw_stream};
pub use transport::*;
