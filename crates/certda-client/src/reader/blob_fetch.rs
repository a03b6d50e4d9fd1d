//! The progress of one blob within a fetch: whom to ask next, and when the outcome is known.

use certda_core::{
    BlobId, Certificate, Network, Thresholds, ValidatorIndex, Verified, VerifiedFragment,
};

/// The result of fetching one blob's fragments.
#[derive(Debug)]
#[expect(
    clippy::large_enum_variant,
    reason = "a box would change the public API"
)]
pub enum FetchOutcome {
    /// Not decoded yet: pass them to `Codec::reconstruct_blob`.
    Fragments(Vec<VerifiedFragment>),
    /// A `Subject::InvalidEncoding` certificate about the blob, of the current or the previous epoch.
    InvalidEncoding(Verified<Certificate>),
    /// A quorum denied the blob.
    NotFound,
    /// Too few fragments arrived, and no quorum denied the blob.
    Unavailable {
        /// The verified fragments that arrived.
        fragment_count: usize,
    },
}

/// What one validator's answer proves about one blob.
pub(crate) enum CheckedAnswer {
    Fragment(VerifiedFragment),
    InvalidEncoding(Verified<Certificate>),
    /// Only its proof confirms it (H8), since correct validators may hold different proofs.
    OldInvalidEncoding(Verified<Certificate>),
    Denial,
    /// No fragment, and no denial.
    NotServed,
}

pub(super) struct BlobFetch {
    pub blob_id: BlobId,
    /// Known from the first verified fragment.
    pub size: Option<usize>,
    /// The validators that answered without a fragment.
    pub non_holders: Vec<ValidatorIndex>,
    /// One for each [`CheckedAnswer::OldInvalidEncoding`].
    pub old_certificates: Vec<Verified<Certificate>>,
    thresholds: Thresholds,
    /// The validators that have not been asked, the preferred one last.
    candidates: Vec<ValidatorIndex>,
    fragments: Vec<VerifiedFragment>,
    invalid_encoding: Option<Verified<Certificate>>,
    denial_count: usize,
    /// Requests in flight, and those of them that are past the hedge delay.
    in_flight_count: usize,
    late_count: usize,
    /// The misses that add no spare request.
    excused_count: usize,
    /// A later attempt continues from the fragments, so even fewer than `k` are of use.
    is_resumable: bool,
}

impl BlobFetch {
    /// `candidates` has every validator, the preferred one last.
    pub fn new(network: &Network, blob_id: BlobId, candidates: Vec<ValidatorIndex>) -> Self {
        Self {
            blob_id,
            size: None,
            non_holders: Vec::new(),
            thresholds: network.thresholds(),
            candidates,
            fragments: Vec::new(),
            invalid_encoding: None,
            old_certificates: Vec::new(),
            denial_count: 0,
            in_flight_count: 0,
            late_count: 0,
            excused_count: 0,
            is_resumable: false,
        }
    }

    /// Continues from the `fragments` of an earlier attempt, whose holders are not asked again.
    pub fn restore_fragments(&mut self, network: &Network, fragments: Vec<VerifiedFragment>) {
        self.is_resumable = true;
        for fragment in fragments {
            let holder = (network.codec()).locate_fragment(self.blob_id, fragment.fragment().index);
            self.candidates.retain(|&candidate| candidate != holder);
            self.add_fragment(fragment);
        }
    }

    /// Continues to await the request that an earlier attempt sent to `validator`.
    pub fn restore_late_request(&mut self, validator: ValidatorIndex) {
        self.candidates.retain(|&candidate| candidate != validator);
        self.in_flight_count += 1;
        self.late_count += 1;
    }

    fn add_fragment(&mut self, fragment: VerifiedFragment) {
        self.size = usize::try_from(fragment.fragment().header.size).ok();
        self.fragments.push(fragment);
    }

    fn count_expected_fragments(&self) -> usize {
        self.fragments.len() + self.in_flight_count - self.late_count
    }

    fn count_misses(&self) -> usize {
        self.thresholds.validator_count() - self.candidates.len() - self.count_expected_fragments()
    }

    /// For a full link, on which a spare request delays the others.
    pub fn excuse_misses(&mut self) {
        self.excused_count = self.count_misses();
    }

    /// The next validator to ask, if the requests in flight may not suffice.
    ///
    /// Exactly `k` are asked while all goes well. Every second miss adds a spare request, so the
    /// number of rounds is logarithmic in the number of faulty validators.
    pub fn take_candidate(&mut self) -> Option<ValidatorIndex> {
        let expected_count = self.count_expected_fragments();
        let spare_count = self.count_misses().saturating_sub(self.excused_count) / 2;
        if self.is_finished()
            || expected_count >= self.thresholds.data_fragment_count() + spare_count
        {
            return None;
        }
        let validator = self.candidates.pop()?;
        self.in_flight_count += 1;
        Some(validator)
    }

    pub fn handle_late_request(&mut self) {
        self.late_count += 1;
    }

    /// Ends a request, with `None` if it failed.
    pub fn handle_answer(
        &mut self,
        validator: ValidatorIndex,
        answer: Option<CheckedAnswer>,
        is_late: bool,
    ) {
        self.in_flight_count -= 1;
        self.late_count -= usize::from(is_late);
        match answer {
            Some(CheckedAnswer::Fragment(fragment)) if !self.has_all_fragments() => {
                self.add_fragment(fragment);
            }
            Some(CheckedAnswer::InvalidEncoding(certificate)) => {
                self.invalid_encoding = Some(certificate);
            }
            Some(CheckedAnswer::OldInvalidEncoding(certificate)) => {
                self.old_certificates.push(certificate);
                self.non_holders.push(validator);
            }
            Some(CheckedAnswer::Denial) => {
                self.denial_count += 1;
                self.non_holders.push(validator);
            }
            Some(CheckedAnswer::NotServed) => self.non_holders.push(validator),
            Some(CheckedAnswer::Fragment(_)) | None => {}
        }
    }

    pub fn has_all_fragments(&self) -> bool {
        self.fragments.len() == self.thresholds.data_fragment_count()
    }

    fn is_denied(&self) -> bool {
        self.denial_count >= self.thresholds.quorum()
    }

    /// Whether all validators were asked, and the missing answers cannot decide the outcome.
    fn is_unreachable(&self) -> bool {
        self.candidates.is_empty()
            && self.fragments.len() + self.in_flight_count < self.thresholds.data_fragment_count()
            && self.denial_count + self.in_flight_count < self.thresholds.quorum()
            && (self.old_certificates.is_empty() || self.in_flight_count == 0)
    }

    /// Whether the requests in flight can only help the next attempt.
    pub fn is_draining(&self) -> bool {
        self.is_resumable && self.in_flight_count > 0 && self.is_unreachable()
    }

    pub fn is_finished(&self) -> bool {
        self.has_all_fragments()
            || self.invalid_encoding.is_some()
            || self.old_certificates.len() > self.thresholds.max_faulty()
            || self.is_denied()
            || (self.is_unreachable() && !self.is_draining())
    }

    /// Also returns the fragments that the next attempt should start from.
    pub fn into_outcome(mut self) -> (FetchOutcome, Vec<VerifiedFragment>) {
        let is_denied = self.is_denied();
        if self.has_all_fragments() {
            return (FetchOutcome::Fragments(self.fragments), Vec::new());
        }
        match self.invalid_encoding {
            Some(certificate) => (FetchOutcome::InvalidEncoding(certificate), Vec::new()),
            None if is_denied => (FetchOutcome::NotFound, Vec::new()),
            None => {
                let fragment_count = self.fragments.len();
                // The holders could complete a quorum of denials, so they must be asked again.
                if self.denial_count + fragment_count >= self.thresholds.quorum() {
                    self.fragments.clear();
                }
                (FetchOutcome::Unavailable { fragment_count }, self.fragments)
            }
        }
    }
}
