//! One encoded request to several validators, with the replies in one queue.

use crate::fixture::*;
use certda_core::*;
use certda_net::*;
use futures::task::{ArcWake, waker};
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll};

fn create_tag(validator: u16, attempt: u32) -> ReplyTag {
    let validator = ValidatorIndex(validator);
    ReplyTag { validator, attempt }
}

/// In the order of their attempts.
async fn take_replies(replies: &mut Replies, count: usize) -> Vec<Reply> {
    let mut taken = Vec::new();
    while taken.len() < count {
        taken.extend(poll_fn(|context| replies.poll_replies(context, count - taken.len())).await);
    }
    taken.sort_by_key(|reply| reply.tag.attempt);
    taken
}

#[derive(Default)]
struct WakeCounter(AtomicUsize);

impl ArcWake for WakeCounter {
    fn wake_by_ref(counter: &Arc<Self>) {
        counter.0.fetch_add(1, SeqCst);
    }
}

/// The server decodes canonically, so an equal request of an equal size had equal bytes.
#[tokio::test]
async fn a_shared_request_with_a_fragment_is_sent_as_the_whole_request() {
    let fixture = Fixture::start();
    let credential = fixture.create_credential(0, &create_admin_key());
    let create_fragment = |length| Some(testing::create_placeholder_fragment(vec![9; length]));
    for pool in [
        fixture.create_pool(),
        create_following_pool(SharedNetwork::new(fixture.network.clone()), Some(2)),
    ] {
        pool.add_credential(credential.clone());
        // A small request omits what the connection's last intent had.
        for (kind, omitted_byte_counts) in [(0, [0, 263, 0]), (1, [135, 135, 0]), (2, [0; 3])] {
            let create_request = |fragment| list_uploads(&credential, fragment)[kind].clone();
            // A fragment that was left in the shared request reaches no validator.
            let request = SharedRequest::new(create_request(create_fragment(5)));
            let fragments = [None, create_fragment(0), create_fragment(100_000)];
            for (fragment, omitted_bytes) in fragments.into_iter().zip(omitted_byte_counts) {
                let mut replies = Replies::default();
                pool.send(create_tag(0, 0), &request, fragment.clone(), &mut replies);
                assert_eq!(
                    take_replies(&mut replies, 1).await[0].result,
                    Ok(Response::Done)
                );
                let expected = create_request(fragment);
                let metadata = fixture.service.admitted_frames.lock().pop().unwrap();
                let payload_bytes = encode(&expected).len() - omitted_bytes;
                assert_eq!(
                    metadata,
                    RequestMetadata::from_request(&expected, payload_bytes)
                );
                assert!(fixture.service.uploads.lock().pop() == Some(expected));
            }
        }
        let (request, mut replies) = (SharedRequest::new(PLAIN_REQUEST), Replies::default());
        pool.send(create_tag(0, 0), &request, create_fragment(5), &mut replies);
        assert_eq!(
            take_replies(&mut replies, 1).await[0].result,
            Ok(Response::Done)
        );
    }
}

#[tokio::test]
async fn each_reply_has_its_tag_and_refusals_and_failures_are_errors() {
    let fixture = Fixture::start();
    let (pool, mut replies) = (fixture.create_pool(), Replies::default());
    let stranger = fixture.create_credential(0, &create_admin_key());
    let sends = [
        // Validator 1 never answers, and there is no validator 4.
        (create_tag(1, 9), PLAIN_REQUEST),
        (create_tag(4, 0), PLAIN_REQUEST),
        (create_tag(0, 1), create_numbered_request(5)),
        (create_tag(0, 2), create_app_request(&stranger)),
        (create_tag(0, 3), HELD_REQUEST),
    ];
    for (tag, request) in sends.clone() {
        pool.send(tag, &SharedRequest::new(request), None, &mut replies);
    }
    let mut taken = take_replies(&mut replies, 3).await;
    fixture.server_task.abort();
    taken.extend(take_replies(&mut replies, 1).await);
    let tags = taken.iter().map(|reply| reply.tag);
    assert!(tags.eq(sends[1..].iter().map(|(tag, _)| *tag)), "{taken:?}");
    let app_id = stranger.key.app_id();
    assert!(matches!(
        taken[0].result,
        Err(CallError::Unreachable { .. })
    ));
    assert_eq!(
        taken[1].result,
        Ok(Response::Repaired { attempted_count: 5 })
    );
    assert_eq!(taken[2].result, Err(Refusal::UnknownApp { app_id }.into()));
    assert!(matches!(
        taken[3].result,
        Err(CallError::Unreachable { .. })
    ));
}

#[tokio::test]
async fn the_caller_is_woken_by_the_expected_count_of_replies_or_by_an_error() {
    let fixture = Fixture::start();
    let (pool, mut replies) = (fixture.create_pool(), Replies::default());
    let counter = Arc::new(WakeCounter::default());
    let waker = waker(counter.clone());
    let mut context = Context::from_waker(&waker);
    // The call's response follows the reply on the connection.
    let send_and_wait = async |request, replies: &mut Replies| {
        pool.send(
            create_tag(0, 0),
            &SharedRequest::new(request),
            None,
            replies,
        );
        pool.call(VALIDATOR, &PLAIN_REQUEST).await.unwrap();
        counter.0.load(SeqCst)
    };
    assert!(replies.poll_replies(&mut context, 3).is_pending());
    for expected_count in [0, 0, 1] {
        assert_eq!(
            send_and_wait(PLAIN_REQUEST, &mut replies).await,
            expected_count
        );
    }
    let taken = replies.poll_replies(&mut context, 3);
    assert_eq!(taken.map(|replies| replies.len()), Poll::Ready(3));
    assert!(replies.poll_replies(&mut context, 3).is_pending());
    let refused_request = create_app_request(&fixture.create_credential(0, &create_admin_key()));
    assert_eq!(send_and_wait(refused_request, &mut replies).await, 2);
}

#[tokio::test]
async fn dropped_replies_withdraw_no_request_and_leave_later_calls_alone() {
    let fixture = Fixture::start();
    let (pool, mut replies) = (fixture.create_pool(), Replies::default());
    pool.send(
        create_tag(0, 0),
        &SharedRequest::new(HELD_REQUEST),
        None,
        &mut replies,
    );
    drop(replies);
    wait_until(|| fixture.service.held_count.load(SeqCst) == 1).await;
    fixture.service.response_gate.add_permits(1);
    wait_until(|| fixture.service.released_count.load(SeqCst) == 1).await;
    let result = pool.call(VALIDATOR, &create_numbered_request(5)).await;
    assert_eq!(result, Ok(Response::Repaired { attempted_count: 5 }));
}

#[tokio::test]
async fn a_notification_reaches_each_listed_validator_once_with_its_app() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let credential = fixture.create_credential(0, &create_admin_key());
    pool.add_credential(credential.clone());
    let request = SharedRequest::new(create_upload(&credential, None));
    for _is_busy in [false, true] {
        for (validators, expected_count) in [(0..5, 1), (1..5, 0)] {
            pool.notify_all(&mut validators.map(ValidatorIndex), &request);
            pool.call(VALIDATOR, &PLAIN_REQUEST).await.unwrap();
            let uploads = std::mem::take(&mut *fixture.service.uploads.lock());
            assert_eq!(uploads, vec![request.request().clone(); expected_count]);
        }
        drop(start_broadcasts(&pool, &PLAIN_REQUEST));
    }
}

#[tokio::test]
async fn concurrent_broadcasts_keep_their_order_and_all_get_replies() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    pool.call(VALIDATOR, &PLAIN_REQUEST).await.unwrap();
    let _open_broadcasts = start_broadcasts(&pool, &HELD_REQUEST);
    let mut broadcasts = Vec::new();
    for sequence in 0..200 {
        let (request, mut replies) = (create_numbered_request(sequence), Replies::default());
        pool.send(
            create_tag(0, 0),
            &SharedRequest::new(request),
            None,
            &mut replies,
        );
        broadcasts.push((sequence, replies));
        if sequence % 10 == 0 {
            tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        }
    }
    for (attempted_count, mut replies) in broadcasts {
        let result = &take_replies(&mut replies, 1).await[0].result;
        assert_eq!(*result, Ok(Response::Repaired { attempted_count }));
    }
    assert!(fixture.service.sequences.lock().iter().copied().eq(0..200));
}
