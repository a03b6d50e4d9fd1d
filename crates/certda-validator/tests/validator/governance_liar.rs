//! A Byzantine validator in the vote on an amendment, under seeded schedules of rival drafts,
//! withdrawals, crashes and lost disks.
//!
//! The liar signs with its own key only. Every other signature in its certificates is a response of a
//! correct validator, so a second certificate would be a fork.

use crate::cluster::Cluster;
use crate::governance::*;
use certda_core::testing::create_validator_keys;
use certda_core::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::sleep;

const CORRECT_INDEXES: [u8; 3] = [0, 1, 2];
const SEED_COUNT: u64 = 48;
const STEP_COUNT: usize = 8;
const RIVAL_COUNT: usize = 2;
/// Covers the vote window and the full pass after a loss of locks.
const RECOVERY_PERIOD: Duration = Duration::from_secs(60);

/// A linear congruential generator, with Knuth's constants.
struct Random(u64);

impl Random {
    fn select_index(&mut self, count: usize) -> usize {
        self.0 = (self.0.wrapping_mul(6_364_136_223_846_793_005))
            .wrapping_add(1_442_695_040_888_963_407);
        usize::try_from(self.0 >> 33).unwrap() % count
    }

    /// Each correct validator, with a probability of `percent`.
    fn select_validators(&mut self, percent: usize) -> Vec<u8> {
        Vec::from_iter((CORRECT_INDEXES.into_iter()).filter(|_| self.select_index(100) < percent))
    }
}

fn sign_as_liar(network: &Network, statement: &impl Statement, timestamp: Timestamp) -> Vote {
    VoteMessage::new(network, statement, timestamp).sign(&create_validator_keys(LIAR).vote_key)
}

/// Sends `request` to `indexes`, and aggregates their votes with the liar's.
async fn collect_certificate<S: Statement>(
    cluster: &Cluster,
    (statement, timestamp): (S, Timestamp),
    request: &Request,
    indexes: &[u8],
) -> Option<Certificate<S>> {
    let own_vote = sign_as_liar(&cluster.network, &statement, timestamp);
    let mut aggregator = VoteAggregator::new(cluster.network.clone(), statement, timestamp);
    aggregator.add_vote(ValidatorIndex(LIAR.into()), &own_vote);
    for &index in indexes {
        if let Response::Vote(vote) = send_as(cluster, LIAR, index, request.clone()).await {
            aggregator.add_vote(ValidatorIndex(index.into()), &vote);
        }
    }
    aggregator.build_certificate().map(Verified::into_inner)
}

/// The certificates that the liar has formed and withholds.
#[derive(Default)]
struct Liar {
    prepared: Vec<PreparedAmendment>,
    certified: Vec<CertifiedAmendment>,
    /// The lock that its status claims while it collects commits.
    reported_lock: watch::Sender<Option<DraftId>>,
}

impl Liar {
    async fn collect_approvals(&mut self, cluster: &Cluster, draft: &Draft) {
        let request = Request::GetApproval(draft.compute_id());
        let subject = (draft.create_statement(), draft.attempt);
        let certificate = collect_certificate(cluster, subject, &request, &CORRECT_INDEXES).await;
        self.prepared
            .extend(certificate.map(|certificate| PreparedAmendment {
                amendment: draft.amendment.clone(),
                certificate,
            }));
    }

    async fn collect_commits(&mut self, cluster: &Cluster, prepared_index: usize, indexes: &[u8]) {
        let (prepared, timestamp) = (self.prepared[prepared_index].clone(), cluster.get_time());
        let subject = (prepared.create_commit_statement(), timestamp);
        let amendment = prepared.amendment.clone();
        let prepared = Box::new(prepared);
        let request = Request::Commit {
            prepared,
            timestamp,
        };
        // The first request locks a validator, which commits once a quorum reports that lock.
        self.reported_lock
            .send_replace(Some(self.prepared[prepared_index].draft_id()));
        for &index in indexes {
            send_as(cluster, LIAR, index, request.clone()).await;
        }
        let certificate = collect_certificate(cluster, subject, &request, indexes).await;
        self.reported_lock.send_replace(None);
        self.certified
            .extend(certificate.map(|certificate| CertifiedAmendment {
                amendment,
                certificate,
            }));
    }

    /// Sends one of the `max_age` latest prepare certificates to some correct validators.
    async fn reveal_prepare(&mut self, cluster: &Cluster, random: &mut Random, max_age: usize) {
        if !self.prepared.is_empty() {
            let age = random.select_index(max_age.min(self.prepared.len()));
            let indexes = random.select_validators(35);
            (self.collect_commits(cluster, self.prepared.len() - 1 - age, &indexes)).await;
        }
    }
}

/// The liar gives each validator another answer. Unless `is_connected`, the correct validators'
/// requests of both rounds reach nobody else, so that the liar alone has their votes.
fn set_responses(cluster: &Cluster, liar: &Liar, is_connected: bool) {
    let reported_lock = liar.reported_lock.subscribe();
    let network = cluster.network.clone();
    let status = cluster.nodes[&LIAR].validator.get_status();
    cluster.set_script(move |sender, receiver, request| {
        let refusal = Response::Refused(Refusal::Overloaded);
        match (request, receiver) {
            (Request::GetApproval(_) | Request::Commit { .. }, _) if receiver != LIAR => {
                (!is_connected && sender != receiver).then_some(refusal)
            }
            (Request::GetApproval(id), LIAR) => {
                let amendment_hash = id.amendment_hash;
                let attempt = id.attempt + Duration::from_millis(u64::from(sender != 0));
                let vote = sign_as_liar(&network, &ApprovalStatement { amendment_hash }, attempt);
                Some(Response::Vote(vote))
            }
            (Request::Commit { prepared, .. }, LIAR) => Some(match sender {
                0 => refusal,
                _ => {
                    let statement = prepared.create_commit_statement();
                    Response::Vote(sign_as_liar(&network, &statement, Timestamp(1)))
                }
            }),
            (Request::GetStatus, LIAR) => {
                let mut status = status.clone();
                status.time = Timestamp([0, u64::MAX, u64::MAX / 2][usize::from(sender)]);
                let lock = *reported_lock.borrow();
                status.agreement.lock = lock;
                status.agreement.current_attempt =
                    lock.map_or(Timestamp(u64::MAX), |id| id.attempt);
                Some(Response::Status(status.into()))
            }
            _ => None,
        }
    });
}

/// Returns the drafts that operators were asked to approve, by their amendment's hash.
async fn run_faults(
    cluster: &mut Cluster,
    liar: &mut Liar,
    random: &mut Random,
) -> BTreeMap<AmendmentHash, Draft> {
    let mut drafts = BTreeMap::new();
    for _ in 0..STEP_COUNT {
        let port = u16::try_from(1 + random.select_index(RIVAL_COUNT)).unwrap();
        let draft = create_draft(cluster, port).await;
        for index in random.select_validators(80) {
            // A lock or a withdrawal may refuse it.
            send_as(cluster, index, index, create_approval(&draft)).await;
        }
        liar.collect_approvals(cluster, &draft).await;
        drafts.insert(draft.amendment.compute_hash(), draft);
        liar.reveal_prepare(cluster, random, 3).await;
        let index = CORRECT_INDEXES[random.select_index(CORRECT_INDEXES.len())];
        match random.select_index(8) {
            0 => {
                send_as(cluster, index, index, Request::Withdraw).await;
                sleep(WITHDRAWAL_PERIOD).await;
            }
            1 => {
                let disk = cluster.stop_node(index).unwrap();
                disk.crash(random.0);
                cluster.start_node(index, disk).await;
            }
            2 => {
                cluster.start_node(index, Default::default()).await;
                liar.reveal_prepare(cluster, random, usize::MAX).await;
                sleep(RECOVERY_PERIOD + WITHDRAWAL_PERIOD).await;
            }
            _ => {}
        }
    }
    drafts
}

/// Follows A5, while the liar reveals prepare certificates between the operators' commands.
async fn finish_change(
    cluster: &Cluster,
    liar: &mut Liar,
    random: &mut Random,
    drafts: &BTreeMap<AmendmentHash, Draft>,
) -> Draft {
    sleep(RECOVERY_PERIOD).await;
    for index in CORRECT_INDEXES {
        let response = send_as(cluster, index, index, Request::Withdraw).await;
        assert_eq!(response, Response::Done, "validator {index}");
        liar.reveal_prepare(cluster, random, usize::MAX).await;
    }
    set_responses(cluster, liar, true);
    sleep(RETRY_PERIOD).await;
    let locks = CORRECT_INDEXES.map(|index| get_agreement(cluster, index).lock);
    let mut draft = create_draft(cluster, 9).await;
    if let Some(lock) = locks.into_iter().flatten().max() {
        draft.amendment = drafts[&lock.amendment_hash].amendment.clone();
    }
    for index in CORRECT_INDEXES {
        if cluster.nodes[&index].validator.get_status().epoch == Epoch::FIRST {
            liar.reveal_prepare(cluster, random, usize::MAX).await;
            approve_draft(cluster, &draft, &[index]).await;
        }
    }
    sleep(RETRY_PERIOD).await;
    draft
}

#[tokio::test(start_paused = true)]
async fn a_liar_neither_certifies_two_amendments_nor_stops_the_retry_after_a_withdrawal() {
    let (mut rival_prepare_count, mut hidden_amendment_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let (mut cluster, mut liar) = (Cluster::start().await, Liar::default());
        let random = &mut Random(seed);
        set_responses(&cluster, &liar, false);
        let drafts = run_faults(&mut cluster, &mut liar, random).await;
        if seed % 2 == 1 {
            for prepared_index in (0..liar.prepared.len()).rev() {
                (liar.collect_commits(&cluster, prepared_index, &CORRECT_INDEXES)).await;
            }
        }
        let hashes = BTreeSet::from_iter(liar.prepared.iter().map(|own| own.amendment_hash()));
        rival_prepare_count += usize::from(hashes.len() > 1);

        let draft = finish_change(&cluster, &mut liar, random, &drafts).await;
        assert_amendment(&cluster, Some(&draft)).await;
        hidden_amendment_count += usize::from(!liar.certified.is_empty());
        // Another certificate of the same amendment is no conflict.
        for (hidden, index) in liar.certified.into_iter().zip([0, 1, 2].repeat(STEP_COUNT)) {
            assert_eq!(hidden.amendment, draft.amendment, "seed {seed} has a fork");
            let request = Request::SubmitAmendment(Box::new(hidden));
            assert_eq!(
                send_as(&cluster, LIAR, index, request).await,
                Response::Done
            );
        }
        assert_amendment(&cluster, Some(&draft)).await;
        for index in 0..=LIAR {
            cluster.stop_node(index);
        }
    }
    assert!(
        rival_prepare_count > 0 && hidden_amendment_count > 0,
        "{rival_prepare_count} seeds prepared rivals, and {hidden_amendment_count} hid an amendment"
    );
}

/// `network amend --retry-locked` drafts the highest lock that any validator reports, and the liar can
/// report one that it withholds from its peers.
#[tokio::test(start_paused = true)]
async fn a_retry_of_a_withheld_lock_is_refused_and_one_of_the_refusers_lock_succeeds() {
    let (cluster, mut liar) = (Cluster::start().await, Liar::default());
    set_responses(&cluster, &liar, false);
    let locked = create_draft(&cluster, 1).await;
    approve_draft(&cluster, &locked, &[0, 1]).await;
    liar.collect_approvals(&cluster, &locked).await;
    liar.collect_commits(&cluster, 0, &[0]).await;
    let withheld = create_draft(&cluster, 2).await;
    approve_draft(&cluster, &withheld, &[1, 2]).await;
    liar.collect_approvals(&cluster, &withheld).await;
    assert_eq!(liar.prepared.len(), 2);
    for index in CORRECT_INDEXES {
        send_as(&cluster, index, index, Request::Withdraw).await;
    }
    set_responses(&cluster, &liar, true);
    sleep(RETRY_PERIOD).await;

    let retry = create_draft(&cluster, 2).await;
    approve_draft(&cluster, &retry, &[1]).await;
    let cause = format!("locked on amendment {}", locked.amendment.compute_hash());
    assert_refuses_draft(&cluster, 0, &retry, &cause).await;

    let retry = create_draft(&cluster, 1).await;
    approve_draft(&cluster, &retry, &[2, 1]).await;
    liar.collect_commits(&cluster, 1, &CORRECT_INDEXES).await;
    approve_draft(&cluster, &retry, &[0]).await;
    sleep(RETRY_PERIOD).await;
    assert_amendment(&cluster, Some(&locked)).await;
}

/// Validator 1 approves a draft while all clocks are ahead, loses its disk, and commits a rival with
/// validator 2. The liar hides that certificate, and reveals the first draft's prepare certificate.
async fn reveal_draft_after_clock_error(has_second_loss: bool) -> (Cluster, Liar) {
    let mut liar = Liar::default();
    let approve = async |cluster: &Cluster, draft: &Draft| {
        approve_draft(cluster, draft, &[0, 1]).await;
        liar.collect_approvals(cluster, draft).await;
    };
    let (mut cluster, _) = run_with_clock_error(approve).await;
    let replace_disk = async |cluster: &mut Cluster| {
        cluster.start_node(1, Default::default()).await;
        sleep(RECOVERY_PERIOD + WITHDRAWAL_PERIOD).await;
    };
    set_responses(&cluster, &liar, false);
    replace_disk(&mut cluster).await;
    // The liar prefers an attempt below the first draft's, which validator 1 must have closed.
    let mut rival = create_draft(&cluster, 2).await;
    let open_attempt = std::mem::replace(&mut rival.attempt, cluster.get_time());
    assert!(rival.attempt < liar.prepared[0].attempt());
    if send_as(&cluster, 1, 1, create_approval(&rival)).await != Response::Done {
        rival.attempt = open_attempt;
    }
    approve_draft(&cluster, &rival, &[1, 2]).await;
    liar.collect_approvals(&cluster, &rival).await;
    liar.collect_commits(&cluster, 1, &[1, 2]).await;
    assert_eq!(liar.certified.len(), 1);
    match has_second_loss {
        true => replace_disk(&mut cluster).await,
        false => crash_all(&mut cluster).await,
    }
    liar.collect_commits(&cluster, 0, &CORRECT_INDEXES).await;
    (cluster, liar)
}

#[tokio::test(start_paused = true)]
async fn a_forgotten_approval_from_a_clock_error_certifies_no_second_amendment() {
    let (_cluster, liar) = reveal_draft_after_clock_error(false).await;
    assert_eq!(liar.certified.len(), 1);
}

/// Validator 0 is locked on the first draft, and validators 1 and 2 have committed its rival.
#[tokio::test(start_paused = true)]
async fn a_decision_against_a_higher_lock_blocks_no_retry() {
    let (cluster, liar) = reveal_draft_after_clock_error(false).await;
    for index in CORRECT_INDEXES {
        assert_eq!(
            send_as(&cluster, index, index, Request::Withdraw).await,
            Response::Done
        );
    }
    set_responses(&cluster, &liar, true);
    sleep(RETRY_PERIOD).await;
    let retry = create_draft(&cluster, 2).await;
    assert_eq!(retry.amendment, liar.certified[0].amendment);
    approve_draft(&cluster, &retry, &CORRECT_INDEXES).await;
    sleep(RETRY_PERIOD).await;
    assert_amendment(&cluster, Some(&retry)).await;
}

#[tokio::test(start_paused = true)]
async fn two_lost_disks_after_a_clock_error_certify_no_second_amendment() {
    let (_cluster, liar) = reveal_draft_after_clock_error(true).await;
    assert_eq!(liar.certified.len(), 1);
}
