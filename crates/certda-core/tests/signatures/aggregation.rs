use crate::committee::{Committee, *};
use blst::min_sig::Signature;
use certda_core::*;

struct Round<'a> {
    committee: &'a Committee,
    aggregator: VoteAggregator,
}

impl<'a> Round<'a> {
    fn new(committee: &'a Committee) -> Self {
        let aggregator =
            VoteAggregator::new(committee.network.clone(), create_subject(0), TIMESTAMP);
        Self {
            committee,
            aggregator,
        }
    }

    /// Adds votes for the subject with `subject_index`, of which only 0 is valid.
    fn add_votes(&mut self, validators: impl IntoIterator<Item = u16>, subject_index: u16) {
        for validator in validators {
            let vote = self
                .committee
                .sign_vote(validator, &create_subject(subject_index));
            self.aggregator.add_vote(ValidatorIndex(validator), &vote);
        }
    }

    fn add_shifted_vote(&mut self, validator: u16, offset: Signature) {
        let vote = self.committee.sign_vote(validator, &create_subject(0));
        let shifted = Vote(sum_points([parse_point(&vote.0), offset]).serialize());
        self.aggregator
            .add_vote(ValidatorIndex(validator), &shifted);
    }

    fn assert_signers(&mut self, expected: impl IntoIterator<Item = u16>) {
        let certificate = self.aggregator.build_certificate().unwrap().into_inner();
        assert_eq!(certificate.signers, self.committee.create_bitmap(expected));
        assert!(certificate.verify(&self.committee.network).is_ok());
    }

    fn assert_invalid_voters(&self, expected: impl IntoIterator<Item = u16>) {
        let mut actual: Vec<_> = self
            .aggregator
            .invalid_voters()
            .iter()
            .map(|voter| voter.0)
            .collect();
        actual.sort_unstable();
        assert_eq!(actual, Vec::from_iter(expected));
    }
}

#[test]
fn needs_67_votes_and_includes_late_ones() {
    let mut round = Round::new(&LARGE_COMMITTEE);
    round.add_votes(0..66, 0);
    round.add_votes([65], 0);
    let vote = LARGE_COMMITTEE.sign_vote(66, &create_subject(0));
    round.aggregator.add_vote(ValidatorIndex(100), &vote);
    assert_eq!(round.aggregator.vote_count(), 66);
    assert!(round.aggregator.build_certificate().is_none());
    round.add_votes([66], 0);
    round.assert_signers(0..67);
    round.add_votes([67], 1);
    round.add_votes(68..100, 0);
    round.assert_signers((0..67).chain(68..100));
    round.assert_invalid_voters([67]);
}

#[test]
fn finds_33_invalid_votes() {
    let mut round = Round::new(&LARGE_COMMITTEE);
    let is_invalid = |validator: &u16| *validator < 66 && validator % 2 == 1;
    for validator in 0..100 {
        assert!(round.aggregator.build_certificate().is_none());
        round.add_votes([validator], is_invalid(&validator).into());
    }
    round.assert_signers((0..100).filter(|validator| !is_invalid(validator)));
    round.assert_invalid_voters((0..100).filter(is_invalid));
}

#[test]
fn refuses_votes_that_are_not_finite_subgroup_points() {
    let committee = Committee::new(10);
    let mut round = Round::new(&committee);
    round
        .aggregator
        .add_vote(ValidatorIndex(0), &Vote([0x11; 96]));
    let infinity = Vote(parse_point(&encode_infinity::<48>()).serialize());
    round.aggregator.add_vote(ValidatorIndex(1), &infinity);
    round.add_shifted_vote(2, create_cofactor_point());
    round.add_votes(0..10, 0);
    round.assert_signers(3..10);
    round.assert_invalid_voters(0..3);
}

#[test]
fn votes_that_cancel_never_spoil_the_certificate() {
    let committee = Committee::new(13);
    let subgroup_point = parse_point(&committee.sign_vote(0, &create_subject(1)).0);
    for offset in [subgroup_point, create_cofactor_point()] {
        for second_liar in 1..12 {
            let mut round = Round::new(&committee);
            for validator in 0..13 {
                match validator {
                    0 => round.add_shifted_vote(0, offset),
                    _ if validator == second_liar => {
                        round.add_shifted_vote(validator, negate_point(offset))
                    }
                    _ => round.add_votes([validator], (validator == 12).into()),
                }
            }
            let certificate = round.aggregator.build_certificate().unwrap().into_inner();
            assert!(certificate.verify(&committee.network).is_ok());
            let invalid_voters = round.aggregator.invalid_voters();
            assert!(
                invalid_voters
                    .iter()
                    .all(|voter| [0, second_liar, 12].contains(&voter.0))
            );
        }
    }
}

#[test]
fn leaves_suspects_unchecked_when_the_others_are_a_quorum() {
    let committee = Committee::new(10);
    let mut round = Round::new(&committee);
    round.aggregator.mark_suspects((0..3).map(ValidatorIndex));
    round.add_votes(0..3, 1);
    round.add_votes(3..10, 0);
    assert_eq!(
        (
            round.aggregator.vote_count(),
            round.aggregator.trusted_vote_count()
        ),
        (10, 7)
    );
    round.assert_signers(3..10);
    round.assert_invalid_voters([]);
}

#[test]
fn uses_as_many_suspects_as_the_quorum_needs() {
    let committee = Committee::new(10);
    let mut round = Round::new(&committee);
    round.aggregator.mark_suspects((0..3).map(ValidatorIndex));
    round.add_votes([0, 9], 1);
    round.add_votes(1..9, 0);
    round.assert_signers([1].into_iter().chain(3..9));
    round.assert_invalid_voters([0, 9]);
}

/// Equal and opposite points are the special cases of batched point addition.
#[test]
fn refuses_copied_and_negated_votes() {
    let mut round = Round::new(&LARGE_COMMITTEE);
    let copied = parse_point(&LARGE_COMMITTEE.sign_vote(33, &create_subject(0)).0);
    for validator in 0..33 {
        let point = if validator % 3 == 0 {
            negate_point(copied)
        } else {
            copied
        };
        round
            .aggregator
            .add_vote(ValidatorIndex(validator), &Vote(point.serialize()));
    }
    round.add_votes(33..100, 0);
    round.assert_signers(33..100);
    round.assert_invalid_voters(0..33);
}

/// Late votes are checked in one sum with the accepted ones, against the key of all their voters.
#[test]
fn late_votes_never_spoil_the_certificate() {
    let committee = Committee::new(10);
    let subgroup_point = parse_point(&committee.sign_vote(0, &create_subject(1)).0);
    let votes = (0..9).map(|validator| committee.sign_vote(validator, &create_subject(0)));
    let other_votes = sum_points(votes.map(|vote| parse_point(&vote.0)));
    let last_vote = parse_point(&committee.sign_vote(9, &create_subject(0)).0);
    let create_round = || {
        let mut round = Round::new(&committee);
        round.add_votes(0..7, 0);
        round.assert_signers(0..7);
        round
    };
    // The last offset makes the sum of all ten votes infinite.
    let negated_total = negate_point(sum_points([other_votes, last_vote]));
    for offset in [subgroup_point, create_cofactor_point(), negated_total] {
        let mut round = create_round();
        round.add_votes(7..9, 0);
        round.add_shifted_vote(9, offset);
        round.assert_signers(0..9);
        round.assert_invalid_voters([9]);

        // Errors that would cancel, in separate checks.
        let mut round = create_round();
        round.add_shifted_vote(7, offset);
        round.assert_signers(0..7);
        round.add_shifted_vote(8, negate_point(offset));
        round.add_votes([9], 0);
        round.assert_signers((0..7).chain([9]));
        round.assert_invalid_voters([7, 8]);

        // In one check they do cancel, and the sum is the valid aggregate.
        let mut round = create_round();
        round.add_shifted_vote(7, offset);
        round.add_shifted_vote(8, negate_point(offset));
        round.assert_signers(0..9);
        round.add_votes([9], 0);
        round.assert_signers(0..10);
    }
}
