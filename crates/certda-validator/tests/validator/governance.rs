//! Four validators choose an amendment, beside rival drafts, crashes, a lost disk and a liar.

use crate::cluster::Cluster;
use crate::fixture::call;
use certda_core::testing::{certify_statement, create_validator_keys};
use certda_core::*;
use certda_net::JobClass;
use std::time::Duration;
use tokio::time::sleep;

/// Longer than the validators' longest pause between two tries.
pub const RETRY_PERIOD: Duration = Duration::from_secs(25);
/// Covers the withdrawal that ends a recovery.
pub const WITHDRAWAL_PERIOD: Duration = Duration::from_secs(15);
pub const LIAR: u8 = 3;

/// Drafts with different values of `port` are rivals. Like `network amend`, it chooses an open attempt.
pub async fn create_draft(cluster: &Cluster, port: u16) -> Draft {
    sleep(Duration::from_millis(1)).await;
    let mut amendment = cluster.network.create_amendment().unwrap();
    amendment.addresses[usize::from(LIAR)] = format!("moved:{port}");
    let closed = (cluster.nodes.keys()).map(|index| get_agreement(cluster, *index).current_attempt);
    let attempt = (cluster.get_time()).max(closed.max().unwrap() + Duration::from_millis(1));
    Draft { amendment, attempt }
}

pub async fn send_as(cluster: &Cluster, sender: u8, receiver: u8, request: Request) -> Response {
    call(
        &cluster.nodes[&receiver].connect_peer(sender).await,
        request,
    )
    .await
}

pub fn create_approval(draft: &Draft) -> Request {
    Request::Approve {
        draft: Box::new(draft.clone()),
        expects_rotation: false,
    }
}

pub async fn approve_draft(cluster: &Cluster, draft: &Draft, indexes: &[u8]) {
    for &index in indexes {
        let response = send_as(cluster, index, index, create_approval(draft)).await;
        assert_eq!(response, Response::Done, "validator {index}");
    }
    sleep(Duration::from_millis(100)).await;
}

#[track_caller]
fn assert_refusal(response: Response, text: &str) {
    let is_expected =
        matches!(&response, Response::Refused(refusal) if refusal.to_string().contains(text));
    assert!(is_expected, "expected {text:?} in {response:?}");
}

pub async fn assert_refuses_draft(cluster: &Cluster, index: u8, draft: &Draft, text: &str) {
    assert_refusal(
        send_as(cluster, index, index, create_approval(draft)).await,
        text,
    );
}

/// What a liar can form from `q` approvals of `draft`.
fn create_commit(cluster: &Cluster, draft: &Draft) -> Request {
    let certificate = certify_statement(&cluster.network, draft.create_statement(), draft.attempt);
    Request::Commit {
        prepared: Box::new(PreparedAmendment {
            amendment: draft.amendment.clone(),
            certificate: certificate.into_inner(),
        }),
        timestamp: cluster.get_time(),
    }
}

/// Two locks are no quorum, so neither validator commits.
async fn lock_validators(cluster: &Cluster, draft: &Draft, indexes: [u8; 2]) {
    for index in indexes {
        let response = send_as(cluster, LIAR, index, create_commit(cluster, draft)).await;
        assert_eq!(response, Response::Done, "validator {index}");
    }
}

pub fn get_agreement(cluster: &Cluster, index: u8) -> AgreementStatus {
    cluster.nodes[&index].validator.get_status().agreement
}

/// Every running validator has the amendment of `expected`, or none.
pub async fn assert_amendment(cluster: &Cluster, expected: Option<&Draft>) {
    for (index, node) in &cluster.nodes {
        let after_epoch = Epoch::FIRST;
        let session = node.open_anonymous_session();
        let response = call(&session, Request::GetAmendments { after_epoch });
        let Response::Amendments(List(amendments)) = response.await else {
            panic!("validator {index} lists no amendments");
        };
        let found = amendments.first().map(|certified| &certified.amendment);
        assert_eq!(
            found,
            expected.map(|draft| &draft.amendment),
            "validator {index}"
        );
    }
}

/// Every validator loses what it has not synced.
pub async fn crash_all(cluster: &mut Cluster) {
    let disks = [0, 1, 2, 3].map(|index| cluster.stop_node(index).unwrap());
    for (index, disk) in (0..).zip(disks) {
        disk.crash(index.into());
        cluster.start_node(index, disk).await;
    }
    sleep(Duration::from_secs(60)).await;
}

fn drop_requests(
    cluster: &Cluster,
    is_dropped: impl Fn(u8, u8, &Request) -> bool + Send + 'static,
) {
    cluster.set_script(move |sender, receiver, request| {
        is_dropped(sender, receiver, request).then_some(Response::Refused(Refusal::Overloaded))
    });
}

#[tokio::test(start_paused = true)]
async fn only_the_own_operator_approves_and_withdraws() {
    let cluster = Cluster::start().await;
    let draft = create_draft(&cluster, 1).await;
    for request in [create_approval(&draft), Request::Withdraw] {
        assert_refusal(
            send_as(&cluster, 1, 0, request.clone()).await,
            "only the operator",
        );
        let app = cluster.connect_app(0).await.session;
        for session in [app, cluster.nodes[&0].open_anonymous_session()] {
            let response = call(&session, request.clone()).await;
            assert_eq!(response, Response::Refused(Refusal::NotAValidator));
        }
    }
    assert_eq!(get_agreement(&cluster, 0), AgreementStatus::default());
}

#[tokio::test(start_paused = true)]
async fn a_rotation_is_refused_if_the_validator_lacks_the_keys() {
    let cluster = Cluster::start().await;
    let mut draft = create_draft(&cluster, 1).await;
    draft.amendment = testing::create_replacement(&cluster.network, &[(0, 9)]);
    let request = Request::Approve {
        draft: Box::new(draft),
        expects_rotation: true,
    };
    assert_refusal(
        send_as(&cluster, 0, 0, request).await,
        "would lose its seat",
    );
}

#[tokio::test(start_paused = true)]
async fn a_seat_is_not_changed_while_another_is_down() {
    let mut cluster = Cluster::start().await;
    cluster.stop_node(3);
    let mut draft = create_draft(&cluster, 1).await;
    draft.amendment = testing::create_replacement(&cluster.network, &[(2, 9)]);
    assert_refuses_draft(&cluster, 0, &draft, "the limit is 1: [2, 3]").await;
    draft.amendment = testing::create_replacement(&cluster.network, &[(3, 9)]);
    approve_draft(&cluster, &draft, &[0, 1, 2]).await;
    sleep(RETRY_PERIOD).await;
    assert_amendment(&cluster, Some(&draft)).await;
}

#[tokio::test(start_paused = true)]
async fn a_seat_is_not_changed_beside_a_failed_disk_but_beside_a_suspension() {
    let cluster = Cluster::start().await;
    let report_status = |edit: fn(&mut ValidatorStatus)| {
        let validator = cluster.nodes[&1].validator.clone();
        cluster.set_script(move |_, receiver, request| {
            let mut status = validator.get_status();
            edit(&mut status);
            (receiver == 1 && *request == Request::GetStatus)
                .then(|| Response::Status(status.into()))
        });
    };
    let mut draft = create_draft(&cluster, 1).await;
    draft.amendment = testing::create_replacement(&cluster.network, &[(3, 9)]);
    report_status(|status| {
        (status.accepts_writes, status.problem) = (false, Some("the disk has failed".into()));
    });
    assert_refuses_draft(&cluster, 0, &draft, "the limit is 1: [1, 3]").await;
    report_status(|status| status.suspended_app_count = 1);
    approve_draft(&cluster, &draft, &[0]).await;
}

/// Runs `operate` while all clocks are 5 minutes ahead, and then corrects them.
pub async fn run_with_clock_error(operate: impl AsyncFnOnce(&Cluster, &Draft)) -> (Cluster, Draft) {
    const CLOCK_ERROR: Duration = Duration::from_secs(300);
    let mut cluster = Cluster::start().await;
    sleep(CLOCK_ERROR).await;
    let draft = create_draft(&cluster, 1).await;
    operate(&cluster, &draft).await;
    cluster.network = cluster.nodes[&0].validator.get_network().get_latest();
    cluster.step_clocks_back(CLOCK_ERROR).await;
    sleep(Duration::from_secs(60)).await;
    (cluster, draft)
}

async fn assert_new_draft_passes(cluster: &Cluster) {
    let draft = create_draft(cluster, 2).await;
    approve_draft(cluster, &draft, &[0, 1, 2]).await;
    sleep(RETRY_PERIOD).await;
    let epoch = cluster.nodes[&0].validator.get_network().epoch();
    assert_eq!(epoch, draft.amendment.epoch);
}

#[tokio::test(start_paused = true)]
async fn an_amendment_during_a_clock_error_blocks_no_later_one() {
    let approve =
        async |cluster: &Cluster, draft: &Draft| approve_draft(cluster, draft, &[0, 1, 2]).await;
    assert_new_draft_passes(&run_with_clock_error(approve).await.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_draft_of_a_clock_error_can_be_finished_by_a_validator_that_missed_it() {
    let approve = async |cluster: &Cluster, draft: &Draft| {
        drop_requests(cluster, |_, receiver, request| {
            receiver == 1 && *request != Request::GetStatus
        });
        approve_draft(cluster, draft, &[0, 2]).await;
    };
    let (mut cluster, draft) = run_with_clock_error(approve).await;
    assert_eq!(get_agreement(&cluster, 1), AgreementStatus::default());
    cluster.stop_node(LIAR);
    drop_requests(&cluster, |_, _, _| false);
    approve_draft(&cluster, &draft, &[1]).await;
    sleep(RETRY_PERIOD).await;
    assert_amendment(&cluster, Some(&draft)).await;
}

#[tokio::test(start_paused = true)]
async fn a_draft_that_is_ahead_of_the_clocks_and_of_the_reservation_is_refused() {
    let cluster = Cluster::start().await;
    let mut draft = create_draft(&cluster, 1).await;
    draft.attempt = Timestamp(u64::MAX);
    assert_refuses_draft(&cluster, 1, &draft, "the draft can be approved in").await;
    let request = Request::SignReservation {
        attempt: draft.attempt,
        previous: None,
    };
    assert_refusal(
        send_as(&cluster, LIAR, 0, request).await,
        "can be approved in",
    );
}

#[tokio::test(start_paused = true)]
async fn an_approval_and_a_withdrawal_need_a_quorum_that_stores_their_reservation() {
    let cluster = Cluster::start().await;
    drop_requests(&cluster, |_, receiver, request| {
        receiver >= 2 && matches!(request, Request::ExchangeReservation(Some(_)))
    });
    let draft = create_draft(&cluster, 1).await;
    for request in [
        create_approval(&draft),
        create_approval(&draft),
        Request::Withdraw,
    ] {
        assert_refusal(send_as(&cluster, 0, 0, request).await, "cannot reserve");
    }
    assert_eq!(
        get_agreement(&cluster, 0).current_attempt,
        Timestamp::default()
    );
}

/// Validator 2 stands for a new seat. Its predecessor may still answer a full pass of the previous epoch.
#[tokio::test(start_paused = true)]
async fn a_seat_counts_for_a_reservation_only_after_its_full_pass() {
    let mut cluster = Cluster::start().await;
    let disk = cluster.stop_node(0).unwrap();
    cluster.start_node(2, Default::default()).await;
    let mut draft = create_draft(&cluster, 1).await;
    draft.amendment = cluster.network.create_amendment().unwrap();
    assert_refuses_draft(&cluster, 1, &draft, "cannot reserve").await;

    cluster.start_node(0, disk).await;
    sleep(Duration::from_secs(60)).await;
    cluster.stop_node(0);
    assert!(!get_agreement(&cluster, 2).is_recovering);
    draft.attempt = cluster.get_time();
    approve_draft(&cluster, &draft, &[1, 2, LIAR]).await;
    sleep(RETRY_PERIOD).await;
    assert_amendment(&cluster, Some(&draft)).await;
}

/// The restart shifts the times at which validator 1 grants a vote against those of validator 0.
#[tokio::test(start_paused = true)]
async fn an_approval_that_was_repeated_during_an_outage_succeeds_after_it() {
    let mut cluster = Cluster::start().await;
    let draft = create_draft(&cluster, 1).await;
    let repeat_approval = async |cluster: &Cluster, max_count| {
        for _ in 0..max_count {
            if send_as(cluster, 0, 0, create_approval(&draft)).await == Response::Done {
                return true;
            }
            sleep(Duration::from_secs(2)).await;
        }
        false
    };
    cluster.stop_node(LIAR);
    drop_requests(&cluster, |_, receiver, request| {
        receiver == 2 && matches!(request, Request::SignReservation { .. })
    });
    assert!(!repeat_approval(&cluster, 4).await);
    let disk = cluster.stop_node(1).unwrap();
    cluster.start_node(1, disk).await;
    assert!(!repeat_approval(&cluster, 50).await);
    drop_requests(&cluster, |_, _, _| false);
    assert!(repeat_approval(&cluster, 12).await);
}

#[tokio::test(start_paused = true)]
async fn a_liar_gets_a_limited_number_of_reservations_and_forges_none() {
    let cluster = Cluster::start().await;
    let mut vote_count = 0;
    for _ in 0..100 {
        let (attempt, previous) = (cluster.get_time(), None);
        let response = send_as(
            &cluster,
            LIAR,
            0,
            Request::SignReservation { attempt, previous },
        );
        vote_count += usize::from(matches!(response.await, Response::Vote(_)));
    }
    assert_eq!(vote_count, 32);
    let mut forged =
        certify_statement(&cluster.network, ReservationStatement, cluster.get_time()).into_inner();
    forged.timestamp = Timestamp(u64::MAX);
    let request = Request::ExchangeReservation(Some(forged.clone()));
    assert_refusal(
        send_as(&cluster, LIAR, 0, request).await,
        "invalid certificate",
    );
    cluster.set_script(move |_, receiver, request| {
        let response = Response::Reservation {
            boot_id: BootId([0; 16]),
            reservation: Some(forged.clone()),
        };
        (receiver == LIAR && matches!(request, Request::ExchangeReservation(_))).then_some(response)
    });
    assert_new_draft_passes(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn approvals_during_a_clock_error_block_no_amendment() {
    let approve =
        async |cluster: &Cluster, draft: &Draft| approve_draft(cluster, draft, &[0, 1]).await;
    assert_new_draft_passes(&run_with_clock_error(approve).await.0).await;
}

#[tokio::test(start_paused = true)]
async fn withdrawals_during_a_clock_error_block_no_amendment() {
    let withdraw = async |cluster: &Cluster, _: &Draft| {
        for index in [0, 1] {
            assert_eq!(
                send_as(cluster, index, index, Request::Withdraw).await,
                Response::Done
            );
        }
    };
    assert_new_draft_passes(&run_with_clock_error(withdraw).await.0).await;
}

#[tokio::test(start_paused = true)]
async fn rival_drafts_wait_for_a_retry_that_takes_each_operator_one_command() {
    let cluster = Cluster::start().await;
    let (first, second) = (
        create_draft(&cluster, 1).await,
        create_draft(&cluster, 2).await,
    );
    approve_draft(&cluster, &first, &[0, 1]).await;
    approve_draft(&cluster, &second, &[2, 3]).await;
    assert_refuses_draft(&cluster, 2, &first, "is closed").await;
    sleep(RETRY_PERIOD).await;
    assert_amendment(&cluster, None).await;
    let retry = create_draft(&cluster, 1).await;
    approve_draft(&cluster, &retry, &[3, 2, 1]).await;
    assert_amendment(&cluster, Some(&first)).await;
}

#[tokio::test(start_paused = true)]
async fn approvals_and_locks_outlast_crashes_and_one_lock_finishes_the_change() {
    let mut cluster = Cluster::start().await;
    let draft = create_draft(&cluster, 1).await;
    approve_draft(&cluster, &draft, &[0, 1]).await;
    // The first start replays the record, and the second reads it from the checkpoint.
    for _ in 0..2 {
        crash_all(&mut cluster).await;
        assert_eq!(
            get_agreement(&cluster, 1).approval,
            Some(draft.compute_id())
        );
    }
    drop_requests(&cluster, |sender, receiver, request| match request {
        Request::GetApproval(_) => sender != 2,
        Request::Commit { .. } => sender != receiver,
        _ => false,
    });
    approve_draft(&cluster, &draft, &[2]).await;
    crash_all(&mut cluster).await;
    let locks = [0, 1, 2, 3].map(|index| get_agreement(&cluster, index).lock);
    assert_eq!(locks, [None, None, Some(draft.compute_id()), None]);
    assert_refuses_draft(&cluster, 2, &create_draft(&cluster, 2).await, "is locked").await;
    assert_amendment(&cluster, None).await;

    drop_requests(&cluster, |_, _, request| {
        matches!(request, Request::GetApproval(_))
    });
    sleep(RETRY_PERIOD).await;
    assert_amendment(&cluster, Some(&draft)).await;
}

#[tokio::test(start_paused = true)]
async fn a_wiped_validator_approves_no_rival_of_an_amendment_whose_certificate_is_hidden() {
    let mut cluster = Cluster::start().await;
    drop_requests(&cluster, |_, _, request| {
        matches!(request, Request::GetApproval(_) | Request::Commit { .. })
    });
    let hidden = create_draft(&cluster, 1).await;
    approve_draft(&cluster, &hidden, &[0, 1]).await;
    lock_validators(&cluster, &hidden, [LIAR, 1]).await;
    for index in [0, 1] {
        let commit = send_as(&cluster, LIAR, index, create_commit(&cluster, &hidden)).await;
        assert!(matches!(commit, Response::Vote(_)), "{commit:?}");
    }

    cluster.start_node(1, Default::default()).await;
    let early_rival = create_draft(&cluster, 2).await;
    assert_refuses_draft(&cluster, 1, &early_rival, "has lost data").await;
    let commit = send_as(&cluster, LIAR, 1, create_commit(&cluster, &early_rival)).await;
    assert_refusal(commit, "has lost data");
    sleep(Duration::from_secs(60) + WITHDRAWAL_PERIOD).await;
    assert_eq!(get_agreement(&cluster, 1).lock, Some(hidden.compute_id()));
    assert_refuses_draft(&cluster, 1, &early_rival, "is closed").await;
    assert_refuses_draft(&cluster, 1, &create_draft(&cluster, 2).await, "is locked").await;

    // Validator 1 has closed the attempt, and the liar stays silent.
    cluster.stop_node(LIAR);
    drop_requests(&cluster, |_, _, _| false);
    sleep(RETRY_PERIOD).await;
    assert_amendment(&cluster, None).await;
    approve_draft(&cluster, &create_draft(&cluster, 1).await, &[0, 1, 2]).await;
    assert_amendment(&cluster, Some(&hidden)).await;
}

#[tokio::test(start_paused = true)]
async fn invalid_signatures_of_a_liar_certify_nothing_and_delay_nothing() {
    let cluster = Cluster::start().await;
    let (draft, rival) = (
        create_draft(&cluster, 1).await,
        create_draft(&cluster, 2).await,
    );
    let message = VoteMessage::new(&cluster.network, &rival.create_statement(), rival.attempt);
    let invalid_vote = message.sign(&create_validator_keys(LIAR).vote_key);
    cluster.set_script(move |_, receiver, request| {
        let is_signed = matches!(request, Request::GetApproval(_) | Request::Commit { .. });
        (receiver == LIAR && is_signed).then_some(Response::Vote(invalid_vote))
    });
    approve_draft(&cluster, &draft, &[0, 1]).await;
    let mut forged = create_commit(&cluster, &draft);
    if let Request::Commit { prepared, .. } = &mut forged {
        prepared.amendment = rival.amendment.clone();
        prepared.certificate.subject = rival.create_statement();
    }
    assert_refusal(
        send_as(&cluster, LIAR, 0, forged).await,
        "invalid certificate",
    );
    sleep(RETRY_PERIOD).await;
    assert_amendment(&cluster, None).await;
    approve_draft(&cluster, &draft, &[2]).await;
    assert_amendment(&cluster, Some(&draft)).await;
}

#[tokio::test(start_paused = true)]
async fn a_prepare_certificate_that_a_liar_reveals_after_the_withdrawals_stops_no_rival() {
    let mut cluster = Cluster::start().await;
    let abandoned = create_draft(&cluster, 1).await;
    approve_draft(&cluster, &abandoned, &[0, 1]).await;
    cluster.stop_node(LIAR);
    for index in 0..3 {
        assert_eq!(
            send_as(&cluster, index, index, Request::Withdraw).await,
            Response::Done
        );
        let commit = send_as(&cluster, LIAR, index, create_commit(&cluster, &abandoned)).await;
        assert_refusal(commit, "is closed");
    }
    sleep(WITHDRAWAL_PERIOD).await;
    let rival = create_draft(&cluster, 2).await;
    approve_draft(&cluster, &rival, &[0, 1, 2]).await;
    assert_amendment(&cluster, Some(&rival)).await;
}

#[tokio::test(start_paused = true)]
async fn a_locked_validator_accepts_its_operators_approval_and_verifies_the_lock_once() {
    let cluster = Cluster::start().await;
    drop_requests(&cluster, |_, _, request| {
        matches!(request, Request::Commit { .. })
    });
    let draft = create_draft(&cluster, 1).await;
    lock_validators(&cluster, &draft, [1, 2]).await;
    let mut job_counts = Vec::new();
    for sender in [1, 2] {
        cluster.nodes[&0].host.take_job_starts(JobClass::Compute);
        let commit = send_as(&cluster, sender, 0, create_commit(&cluster, &draft)).await;
        assert!(matches!(commit, Response::Vote(_)), "{commit:?}");
        job_counts.push(
            cluster.nodes[&0]
                .host
                .take_job_starts(JobClass::Compute)
                .len(),
        );
    }
    assert!(job_counts[0] > 0 && job_counts[1] == 0, "{job_counts:?}");
    approve_draft(&cluster, &draft, &[0]).await;
}

#[tokio::test(start_paused = true)]
async fn an_approval_succeeds_if_the_lock_on_its_draft_arrives_during_the_request() {
    let cluster = Cluster::start().await;
    drop_requests(&cluster, |_, _, request| {
        matches!(request, Request::Commit { .. })
    });
    let draft = create_draft(&cluster, 1).await;
    lock_validators(&cluster, &draft, [1, 2]).await;
    let peer = cluster.nodes[&0].connect_peer(1).await;
    let operator = cluster.nodes[&0].connect_peer(0).await;
    let (commit, approval) = tokio::join!(
        biased;
        call(&peer, create_commit(&cluster, &draft)),
        call(&operator, create_approval(&draft)),
    );
    assert!(matches!(commit, Response::Vote(_)), "{commit:?}");
    assert_eq!(approval, Response::Done);
    assert_eq!(get_agreement(&cluster, 0).approval, None);
}

#[tokio::test(start_paused = true)]
async fn a_closed_attempt_is_verified_only_if_it_clears_the_lock() {
    let cluster = Cluster::start().await;
    drop_requests(&cluster, |_, _, request| {
        matches!(request, Request::Commit { .. })
    });
    let (first, second) = (
        create_draft(&cluster, 1).await,
        create_draft(&cluster, 2).await,
    );
    send_as(&cluster, LIAR, 0, create_commit(&cluster, &first)).await;
    assert_eq!(
        send_as(&cluster, 0, 0, Request::Withdraw).await,
        Response::Done
    );
    assert_eq!(get_agreement(&cluster, 0).lock, Some(first.compute_id()));
    for (draft, is_verified) in [(&second, true), (&second, false), (&first, false)] {
        cluster.nodes[&0].host.take_job_starts(JobClass::Compute);
        assert_refusal(
            send_as(&cluster, LIAR, 0, create_commit(&cluster, draft)).await,
            "is closed",
        );
        let jobs = cluster.nodes[&0].host.take_job_starts(JobClass::Compute);
        assert_eq!(
            (!jobs.is_empty(), get_agreement(&cluster, 0).lock),
            (is_verified, None)
        );
    }
}
