//! The token bucket, which the gateway shares.

pub(crate) use certda_net::{RateLimiter, sleep_unless_zero as wait_out};
