//! The bound on all attempts of an epoch, which outlasts lost disks (A7 of journal/epochs.md).

use crate::{Certificate, Epoch, NetworkId, Statement, Timestamp, encode};
use borsh::{BorshDeserialize, BorshSerialize};

/// What a vote for a [`Reservation`] signs. It promises nothing, so its signer stores nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReservationStatement;

impl Statement for ReservationStatement {
    fn encode_vote_message(
        &self,
        network_id: NetworkId,
        epoch: Epoch,
        attempt: Timestamp,
    ) -> Vec<u8> {
        encode(&("certda/v1/reservation", network_id, epoch.to_u64(), attempt))
    }
}

/// Its timestamp is an attempt. A validator approves or closes only attempts up to a reservation that a
/// quorum has stored, so a recovery finds a bound on its forgotten approvals that no liar can invent.
pub type Reservation = Certificate<ReservationStatement>;
