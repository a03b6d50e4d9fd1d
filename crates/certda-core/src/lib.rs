//! Formats, cryptography and protocol rules of certda, free of I/O.
//!
//! Time, randomness and "this record is synced" are arguments, so the validator, the simulation
//! and the model checker run the same rules.

mod app_state;
mod artifact;
mod bls;
mod catch_up;
mod certificate;
mod certificate_batch;
mod codec;
mod denial;
mod duration_text;
mod ed25519;
mod encoding;
mod equivocation;
mod fragment;
mod grant;
mod ids;
mod inventory;
mod locks;
mod message;
mod network;
mod network_file;
mod proposal;
mod receipt;
mod record;
mod refusal;
mod response_decoding;
mod status;
mod subject;
#[cfg(feature = "testing")]
pub mod testing;
mod thresholds;
mod timestamp;
mod toml_text;
mod unresolved;
mod usage;
mod verified;
mod vote;
mod vote_keys;
mod voting_rule;

pub use app_state::*;
pub use artifact::*;
pub use bls::*;
pub use catch_up::*;
pub use certificate::*;
pub use certificate_batch::*;
pub use codec::*;
pub use denial::*;
pub use duration_text::*;
pub use ed25519::*;
pub use encoding::*;
pub use equivocation::*;
pub use fragment::*;
pub use grant::*;
pub use ids::*;
pub use inventory::*;
pub use locks::*;
pub use message::*;
pub use network::*;
pub use proposal::*;
pub use receipt::*;
pub use record::*;
pub use refusal::*;
pub use response_decoding::decode_response;
pub use status::*;
pub use subject::*;
pub use thresholds::*;
pub use timestamp::*;
pub use toml_text::parse_toml;
pub use unresolved::*;
pub use usage::*;
pub use verified::*;
pub use vote::*;
pub use voting_rule::*;
