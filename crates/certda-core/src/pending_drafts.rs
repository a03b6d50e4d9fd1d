//! The drafts that validators report in their statuses, for display.

use crate::{AgreementStatus, DraftId, ValidatorIndex};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Rests on unverified reports, so a faulty validator can invent one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingDraft {
    pub id: DraftId,
    /// Without the validators that have withdrawn since.
    pub approved_by: Vec<ValidatorIndex>,
    /// The validators that have seen a quorum's approvals.
    pub locked_by: Vec<ValidatorIndex>,
}

/// The drafts in `reports`, which are of one epoch. That with the most locks, and then approvals, is first.
pub fn list_pending_drafts(
    reports: impl IntoIterator<Item = (ValidatorIndex, AgreementStatus)>,
) -> Vec<PendingDraft> {
    let mut drafts = BTreeMap::<DraftId, (Vec<_>, Vec<_>)>::new();
    for (validator, report) in reports {
        if let Some(id) = report.find_open_approval() {
            drafts.entry(id).or_default().0.push(validator);
        }
        if let Some(id) = report.lock {
            drafts.entry(id).or_default().1.push(validator);
        }
    }
    let mut drafts =
        Vec::from_iter(
            drafts
                .into_iter()
                .map(|(id, (approved_by, locked_by))| PendingDraft {
                    id,
                    approved_by,
                    locked_by,
                }),
        );
    drafts.sort_by_key(|draft| Reverse((draft.locked_by.len(), draft.approved_by.len(), draft.id)));
    drafts
}

impl AgreementStatus {
    /// `approval`, unless the validator has withdrawn or has seen a later attempt prepared.
    pub fn find_open_approval(&self) -> Option<DraftId> {
        (self.approval).filter(|id| id.attempt == self.current_attempt)
    }
}
