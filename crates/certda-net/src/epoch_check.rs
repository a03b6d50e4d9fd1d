//! Gives every answer the epoch of its request (H2 of journal/epochs.md).

use crate::RequestHeader;
use certda_core::{Authentication, Epoch, Principal, Refusal, Request, SharedNetwork};

/// Whether `request` is served only in the epoch that its sender names. The exceptions verify
/// themselves, and a client that lags needs them to catch up.
pub fn is_bound_to_epoch(request: &Request) -> bool {
    !matches!(
        request,
        Request::Authenticate(_) | Request::GetAmendments { .. } | Request::SubmitAmendment(_)
    )
}

/// A server calls this before a request that [`is_bound_to_epoch`], and again once it has the response.
pub fn check_request_epoch(request_epoch: u32, validator_epoch: Epoch) -> Result<(), Refusal> {
    let validator_epoch = validator_epoch.0.into();
    match request_epoch == validator_epoch {
        true => Ok(()),
        false => Err(Refusal::WrongEpoch {
            request_epoch,
            validator_epoch,
        }),
    }
}

/// Whether a one-way `request` is served although its epoch has ended. A certificate verifies itself
/// and gets no answer that could be counted, and its writer would never learn of the refusal.
pub fn is_late_submission(request: &Request, request_epoch: u32, validator_epoch: Epoch) -> bool {
    matches!(request, Request::SubmitCertificate { .. }) && request_epoch < validator_epoch.0.into()
}

/// The epoch as one connection of a server sees it.
pub struct ConnectionEpoch {
    /// `None` for a server that stays in epoch 0.
    network: Option<SharedNetwork>,
    /// The epoch in which the first validator's `Authenticate` arrived.
    peer_epoch: Option<Epoch>,
}

impl ConnectionEpoch {
    pub fn new(network: Option<SharedNetwork>) -> Self {
        Self {
            network,
            peer_epoch: None,
        }
    }

    pub fn get_latest(&self) -> Epoch {
        self.network
            .as_ref()
            .map_or(Epoch::FIRST, SharedNetwork::epoch)
    }

    /// Refuses a request of another epoch, and a request behind the authentication of an earlier one.
    pub fn admit_request(
        &mut self,
        header: &RequestHeader,
        request: Request,
    ) -> Result<Request, Refusal> {
        let epoch = self.get_latest();
        if let Request::Authenticate(Authentication {
            principal: Principal::Validator(_),
            ..
        }) = request
        {
            self.peer_epoch.get_or_insert(epoch);
        }
        if is_bound_to_epoch(&request)
            && !(header.is_one_way && is_late_submission(&request, header.epoch, epoch))
        {
            check_request_epoch(header.epoch, epoch)?;
        }
        match self
            .peer_epoch
            .is_some_and(|peer_epoch| peer_epoch != epoch)
        {
            true => Err(Refusal::NotAValidator),
            false => Ok(request),
        }
    }

    /// Whether the connection must close, because its client may have lost its seat.
    pub fn has_outdated_peer(&self) -> bool {
        self.peer_epoch
            .is_some_and(|epoch| epoch != self.get_latest())
    }
}
