//! The votes with which an app shows that a sequence has no certificate (S16).

use crate::{AppId, Certificate, NetworkId, Statement, Timestamp, encode};
use borsh::{BorshDeserialize, BorshSerialize};

/// "I have voted for no header of this app at this sequence, and from now on I vote only for
/// headers that the app signed after the timestamp."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Denial {
    pub app_id: AppId,
    pub sequence: u64,
}

/// A quorum's denials. Any certificate would have shared a correct signer with them.
pub type Denials = Certificate<Denial>;

impl Statement for Denial {
    fn encode_vote_message(&self, network_id: NetworkId, timestamp: Timestamp) -> Vec<u8> {
        encode(&("certda/v1/denial", network_id, self, timestamp))
    }
}
