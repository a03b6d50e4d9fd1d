//! Which amendment may follow a network's latest epoch, and the network that results.

use crate::network::{check_addresses, check_keys};
use crate::{
    Amendment, AmendmentError, AmendmentHash, Certificate, CertifiedAmendment, Committee, Epoch,
    MAX_AMENDMENT_BYTES, MAX_KEPT_GRANT_COUNT, MAX_LIST_LENGTH, Network, Parameters, Statement,
    ValidatorIndex, encode, to_milliseconds,
};
use std::sync::Arc;
use std::time::Duration;

/// A page of amendments ends with the one that takes it past this size.
const AMENDMENT_PAGE_BYTES: usize = 256 << 10;

impl Amendment {
    /// The seats that get a new address. Every other seat keeps the address in each party's own file.
    pub fn list_moves(&self) -> impl Iterator<Item = (ValidatorIndex, &str)> + Clone {
        let addresses = self.addresses.iter().map(String::as_str);
        ((0..=u16::MAX).map(ValidatorIndex).zip(addresses))
            .filter(|(_, address)| !address.is_empty())
    }
}

impl Network {
    /// The next amendment that changes nothing, for a caller to edit. `None` in the last epoch.
    pub fn create_amendment(&self) -> Option<Amendment> {
        Some(Amendment {
            epoch: self.epoch().get_next()?,
            previous_hash: self.committee().hash(),
            addresses: vec![String::new(); self.validators().len()],
            seat_changes: Vec::new(),
            admin_change: None,
            retention_ms: self.parameters().retention.map(to_milliseconds),
        })
    }

    /// Checks that `amendment` is valid as the next one. The result does not depend on local addresses.
    pub fn check_amendment(&self, amendment: &Amendment) -> Result<(), AmendmentError> {
        self.build_committee(amendment).map(drop)
    }

    /// Verifies consecutive `amendments`, and returns the network after the last. Those of known
    /// epochs are only compared by their hashes.
    pub fn apply_amendments(
        &self,
        amendments: impl IntoIterator<Item = CertifiedAmendment>,
    ) -> Result<Self, AmendmentError> {
        let mut network = self.clone();
        for certified in amendments {
            network.append_amendment(certified)?;
        }
        Ok(network)
    }

    /// Fails unless the amendments of one network are a prefix of the other's.
    pub fn check_history(&self, other: &Self) -> Result<(), AmendmentError> {
        let epoch = self.epoch().min(other.epoch());
        let [known_hash, hash] =
            [self, other].map(|network| network.committees[usize::from(epoch.0)].hash());
        (known_hash == hash)
            .then_some(())
            .ok_or(AmendmentError::Conflict {
                epoch,
                known_hash,
                hash,
            })
    }

    /// The certified amendments that define the epochs after `after_epoch`, ascending.
    pub fn list_amendments(&self, after_epoch: Epoch) -> impl Iterator<Item = &CertifiedAmendment> {
        let committees = self.committees.iter().skip(usize::from(after_epoch.0) + 1);
        committees.filter_map(|committee| committee.amendment())
    }

    /// The prefix of [`Self::list_amendments`] that fits in a response. It is empty only if that list is.
    pub fn create_amendment_page(&self, after_epoch: Epoch) -> Vec<CertifiedAmendment> {
        let mut page_bytes = 0;
        (self.list_amendments(after_epoch).take(MAX_LIST_LENGTH))
            .take_while(|certified| {
                let has_room = page_bytes <= AMENDMENT_PAGE_BYTES;
                page_bytes += encode(certified).len();
                has_room
            })
            .cloned()
            .collect()
    }

    /// Changes nothing after an error.
    pub(crate) fn append_amendment(
        &mut self,
        certified: CertifiedAmendment,
    ) -> Result<(), AmendmentError> {
        let CertifiedAmendment {
            amendment,
            certificate,
        } = &certified;
        if let Some(known) = self.get_committee(amendment.epoch) {
            let (epoch, known_hash, hash) = (known.epoch(), known.hash(), amendment.compute_hash());
            return match known_hash == hash {
                true => Ok(()),
                false => Err(AmendmentError::Conflict {
                    epoch,
                    known_hash,
                    hash,
                }),
            };
        }
        let mut committee =
            self.verify_amendment(amendment, certificate, certificate.subject.amendment_hash)?;
        committee.amendment = Some(certified);
        self.committees.push(Arc::new(committee));
        Ok(())
    }

    /// Checks `amendment`, and that the latest committee has signed it in `certificate`, whose subject
    /// has `signed_hash`. The certificate comes first: it bounds the work that a stranger can cause.
    pub(crate) fn verify_amendment(
        &self,
        amendment: &Amendment,
        certificate: &Certificate<impl Statement>,
        signed_hash: AmendmentHash,
    ) -> Result<Committee, AmendmentError> {
        self.check_link(amendment)?;
        let (expected, actual) = (self.epoch(), certificate.epoch);
        if actual != expected {
            return Err(AmendmentError::WrongSigningEpoch { expected, actual });
        }
        let (expected, actual) = (amendment.compute_hash(), signed_hash);
        if actual != expected {
            return Err(AmendmentError::WrongHash { expected, actual });
        }
        certificate.clone().verify(self)?;
        self.build_committee(amendment)
    }

    fn check_link(&self, amendment: &Amendment) -> Result<(), AmendmentError> {
        let (epoch, latest_epoch) = (amendment.epoch, self.epoch());
        if latest_epoch.get_next() != Some(epoch) {
            return Err(AmendmentError::WrongEpoch {
                epoch,
                latest_epoch,
            });
        }
        let (expected, actual) = (self.committee().hash(), amendment.previous_hash);
        if actual != expected {
            return Err(AmendmentError::WrongPreviousHash { expected, actual });
        }
        Ok(())
    }

    fn build_committee(&self, amendment: &Amendment) -> Result<Committee, AmendmentError> {
        self.check_link(amendment)?;
        self.check_lists(amendment)?;
        let previous = self.committee();
        let parameters = Parameters {
            retention: amendment.retention_ms.map(Duration::from_millis),
            ..previous.parameters
        };
        if previous.parameters.retention.is_none() && parameters.retention.is_some() {
            return Err(AmendmentError::FiniteRetention);
        }
        parameters.validate()?;
        let mut validators = previous.validators.clone();
        check_addresses(
            amendment
                .list_moves()
                .map(|(seat, address)| (seat.to_usize(), address)),
        )?;
        for (seat, address) in amendment.list_moves() {
            address.clone_into(&mut validators[seat.to_usize()].address);
        }
        for change in &amendment.seat_changes {
            let info = &mut validators[change.seat.to_usize()];
            info.identity_key = change.identity_key;
            info.vote_key = change.vote_key;
            info.proof_of_possession = change.proof_of_possession;
        }
        check_keys(&validators)?;
        let admin_change = amendment.admin_change.as_ref();
        let admin_key = admin_change.map_or(previous.admin_key, |change| change.admin_key);
        for key in (validators.iter().map(|info| info.identity_key)).chain([admin_key]) {
            key.check_order()?;
        }
        self.check_new_keys(amendment)?;
        let seats = amendment.seat_changes.iter().map(|change| change.seat);
        Ok(Committee {
            epoch: amendment.epoch,
            hash: amendment.compute_hash(),
            admin_key,
            parameters,
            thresholds: previous.thresholds,
            vote_keys: Arc::new(previous.vote_keys.replace_keys(&validators, seats)?),
            validators,
            amendment: None,
        })
    }

    fn check_lists(&self, amendment: &Amendment) -> Result<(), AmendmentError> {
        let size = encode(amendment).len();
        if size > MAX_AMENDMENT_BYTES {
            return Err(AmendmentError::TooLarge { size });
        }
        let validator_count = self.thresholds().validator_count();
        let (expected, actual) = (validator_count, amendment.addresses.len());
        if actual != expected {
            return Err(AmendmentError::AddressCount { expected, actual });
        }
        let changes = &amendment.seat_changes;
        let (count, max_count) = (changes.len(), self.thresholds().max_faulty());
        if count > max_count {
            return Err(AmendmentError::TooManySeats { count, max_count });
        }
        if !changes.is_sorted_by(|left, right| left.seat < right.seat)
            || (changes.last()).is_some_and(|last| last.seat.to_usize() >= validator_count)
        {
            return Err(AmendmentError::InvalidSeats { validator_count });
        }
        if let Some(hashes) =
            (amendment.admin_change.as_ref()).map(|change| &change.kept_grant_hashes)
            && (hashes.len() > MAX_KEPT_GRANT_COUNT
                || !hashes.is_sorted_by(|left, right| left < right))
        {
            return Err(AmendmentError::InvalidKeptGrants);
        }
        Ok(())
    }

    /// A key that has had any role may have leaked, so it never gets another.
    fn check_new_keys(&self, amendment: &Amendment) -> Result<(), AmendmentError> {
        let first = self.first_committee();
        let first_keys = (first.validators.iter())
            .flat_map(|info| [&info.identity_key.0[..], &info.vote_key.0])
            .chain([&first.admin_key.0[..]]);
        let later_keys = (self.list_amendments(Epoch::FIRST))
            .flat_map(|certified| list_new_keys(&certified.amendment));
        let mut known_keys: Vec<_> = first_keys.chain(later_keys).collect();
        for key in list_new_keys(amendment) {
            if known_keys.contains(&key) {
                return Err(AmendmentError::ReusedKey {
                    key: hex::encode(key),
                });
            }
            known_keys.push(key);
        }
        let unsigned_identities = (amendment.seat_changes.iter())
            .filter(|change| !change.has_valid_signature(self.id()))
            .map(|change| change.identity_key);
        let unsigned_admin = (amendment.admin_change.iter())
            .filter(|change| !change.has_valid_signature(self.id()))
            .map(|change| change.admin_key);
        match unsigned_identities.chain(unsigned_admin).next() {
            Some(key) => Err(AmendmentError::InvalidKeySignature { key }),
            None => Ok(()),
        }
    }
}

fn list_new_keys(amendment: &Amendment) -> impl Iterator<Item = &[u8]> {
    (amendment.seat_changes.iter())
        .flat_map(|change| [&change.identity_key.0[..], &change.vote_key.0])
        .chain((amendment.admin_change.iter()).map(|change| &change.admin_key.0[..]))
}
