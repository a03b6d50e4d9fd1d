//! What a connection pool and the validators' servers add to a scripted transport: the check of each
//! request's epoch, the pinning of identity keys, and the amendments.

use certda_client::Client;
use certda_core::*;
use certda_net::{CallError, SharedTransport, Transport, check_request_epoch, is_late_submission};
use futures::future::{BoxFuture, FutureExt, pending};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const ROUND_TRIP: Duration = Duration::from_millis(4);
/// A fetch opens a connection of its own.
const FETCH_DURATION: Duration = Duration::from_millis(12);

/// The validators' side, which all clients share.
#[derive(Default)]
pub struct Seats {
    /// By validator index: the network that the validator is in.
    pub networks: Vec<Arc<Network>>,
    /// They claim a later epoch, and never serve its amendments.
    pub stalling_validators: BTreeSet<usize>,
    pub unreachable_validators: BTreeSet<usize>,
    pub fetch_count: usize,
}

pub type SharedSeats = Arc<Mutex<Seats>>;

pub fn create_seats(network: &Arc<Network>) -> SharedSeats {
    Arc::new(Mutex::new(Seats {
        networks: vec![network.clone(); network.validators().len()],
        ..Seats::default()
    }))
}

/// `network` after `count` amendments that change nothing.
pub fn advance_epochs(network: &Arc<Network>, count: usize) -> Arc<Network> {
    (0..count).fold(network.clone(), |network, _| {
        testing::replace_validators(&network, &[])
    })
}

pub fn add_epoch_checks(client: Client, seats: &SharedSeats) -> Client {
    let transport = Arc::new(EpochTransport {
        inner: client.transport.clone(),
        network: client.network.clone(),
        seats: seats.clone(),
    });
    Client {
        transport,
        ..client
    }
}

struct EpochTransport {
    inner: SharedTransport,
    network: SharedNetwork,
    seats: SharedSeats,
}

impl Seats {
    fn check_request(&self, index: usize, sender: &Network) -> Result<(), CallError> {
        let network = &self.networks[index];
        if self.unreachable_validators.contains(&index)
            || network.validators()[index] != sender.validators()[index]
        {
            let cause = "no connection to the expected identity key".to_owned();
            return Err(CallError::Unreachable { cause });
        }
        let epoch = match self.stalling_validators.contains(&index) {
            true => Epoch(u16::MAX),
            false => network.epoch(),
        };
        Ok(check_request_epoch(sender.epoch().0.into(), epoch)?)
    }
}

impl Transport for EpochTransport {
    fn add_credential(&self, _: Credential) {}

    fn call(
        &self,
        validator: ValidatorIndex,
        request: &Request,
    ) -> BoxFuture<'static, Result<Response, CallError>> {
        let (index, sender) = (validator.to_usize(), self.network.get_latest());
        let mut seats = self.seats.lock();
        if let Request::GetAmendments { after_epoch } = request {
            seats.fetch_count += 1;
            if seats.stalling_validators.contains(&index)
                || seats.unreachable_validators.contains(&index)
            {
                return pending().boxed();
            }
            let mut page = seats.networks[index].create_amendment_page(*after_epoch);
            page.truncate(2);
            let response = Ok(Response::Amendments(List(page)));
            return sleep(FETCH_DURATION).map(|()| response).boxed();
        }
        if let Err(error) = seats.check_request(index, &sender) {
            // A stalling validator answers first, so that it is asked first.
            let divisor = 1 + u32::from(seats.stalling_validators.contains(&index));
            return sleep(ROUND_TRIP / divisor).map(|()| Err(error)).boxed();
        }
        drop(seats);
        self.inner.call(validator, request)
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        if let Request::SubmitAmendment(_) = request {
            return;
        }
        let validator_epoch = self.seats.lock().networks[validator.to_usize()].epoch();
        match is_late_submission(request, self.network.epoch().0.into(), validator_epoch) {
            true => self.inner.notify(validator, request),
            false => drop(self.call(validator, request)),
        }
    }

    fn received_bytes(&self) -> u64 {
        0
    }
}
