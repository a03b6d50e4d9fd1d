//! The pool against a correct server.

use crate::fixture::*;
use certda_core::*;
use certda_net::*;
use futures::FutureExt;
use futures::future::join_all;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn messages_of_every_size_arrive_intact() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let mut expected_bytes = 0;
    for length in (16_270..16_390).chain([0, 1, 65_536, 131_072, 1 << 20]) {
        let (request, expected) = create_echo_request(length);
        expected_bytes += encode(&expected).len() as u64;
        assert!(pool.call(VALIDATOR, &request).await == Ok(expected));
    }
    assert_eq!(pool.received_bytes(), expected_bytes);
    wait_until(|| fixture.service.count_permits() == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fragments_of_four_largest_blobs_are_sent_concurrently() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let length = fixture.network.codec().compute_fragment_length(64 << 20);
    let (request, expected) = create_echo_request(length);
    let calls: Vec<_> = (0..4).map(|_| pool.call(VALIDATOR, &request)).collect();
    for call in calls {
        assert_eq!(call.await.map(|response| response == expected), Ok(true));
    }
}

#[tokio::test]
async fn a_connection_has_a_round_trip_time_of_at_most_that_of_its_call() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    assert_eq!(pool.get_min_round_trip_time(VALIDATOR), None);
    let started_at = tokio::time::Instant::now();
    let (request, _) = create_echo_request(1);
    pool.call(VALIDATOR, &request).await.unwrap();
    let time = pool.get_min_round_trip_time(VALIDATOR).unwrap();
    assert!(!time.is_zero() && time <= started_at.elapsed(), "{time:?}");
}

#[tokio::test]
async fn calls_and_notifications_arrive_in_order() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let mut calls = Vec::new();
    for sequence in 0..5000 {
        let request = create_numbered_request(sequence);
        if sequence % 3 == 0 {
            pool.notify(VALIDATOR, &request);
        } else {
            calls.push((sequence, pool.call(VALIDATOR, &request)));
        }
        if sequence % 50 == 0 {
            tokio::task::yield_now().await;
        }
    }
    for (attempted_count, call) in calls {
        assert_eq!(call.await, Ok(Response::Repaired { attempted_count }));
    }
    assert!(fixture.service.sequences.lock().iter().copied().eq(0..5000));
}

#[tokio::test]
async fn deferred_notifications_keep_their_order_and_need_no_later_request() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let has_received = |count| {
        fixture
            .service
            .sequences
            .lock()
            .iter()
            .copied()
            .eq(0..count)
    };
    let defer_requests = |sequences: std::ops::Range<u16>| {
        drop(start_broadcasts(&pool, &PLAIN_REQUEST));
        for sequence in sequences {
            let request = SharedRequest::new(create_numbered_request(sequence));
            pool.notify_all(&mut [VALIDATOR].into_iter(), &request);
        }
    };
    // Before the connection, before a call, and beyond the limit on deferred frames.
    for (start, end) in [(0, 2), (3, 5), (6, 100)] {
        defer_requests(start..end);
        let call = pool.call(VALIDATOR, &create_numbered_request(end));
        assert!(call.await.is_ok() && has_received(end + 1));
    }
    for sequence in 101..103 {
        defer_requests(sequence..sequence + 1);
        wait_until(|| has_received(sequence + 1)).await;
    }
    defer_requests(103..104);
    drop(pool);
    wait_until(|| has_received(104)).await;
}

#[tokio::test]
async fn slow_and_abandoned_calls_do_not_affect_later_ones() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    drop(pool.call(VALIDATOR, &HELD_REQUEST));
    let mut held_call = pool.call(VALIDATOR, &HELD_REQUEST);
    assert_eq!(
        pool.call(VALIDATOR, &PLAIN_REQUEST).await,
        Ok(Response::Done)
    );
    assert_eq!((&mut held_call).now_or_never(), None);
    fixture.service.response_gate.add_permits(2);
    assert_eq!(held_call.await, Ok(Response::Done));
    assert_eq!(fixture.service.released_count.load(SeqCst), 2);
    assert_eq!(
        pool.call(VALIDATOR, &PLAIN_REQUEST).await,
        Ok(Response::Done)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn three_hundred_apps_share_one_connection() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let apps = (0..300).map(|index| {
        let credential = fixture.create_credential(index, &create_admin_key());
        let pool = pool.clone();
        tokio::spawn(async move {
            pool.add_credential(credential.clone());
            let request = create_app_request(&credential);
            assert_eq!(pool.call(VALIDATOR, &request).await, Ok(Response::Done));
            let (request, expected) = create_echo_request(16_000 + usize::from(index));
            for _ in 0..5 {
                assert!(pool.call(VALIDATOR, &request).await.as_ref() == Ok(&expected));
            }
        })
    });
    join_all(apps).await.into_iter().for_each(Result::unwrap);
    assert_eq!(fixture.service.count_sessions(), 1);
}

#[tokio::test]
async fn of_many_apps_the_idle_ones_are_not_proved_and_each_can_write_after_a_reconnection() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let credentials = (0..2000).map(|index| fixture.create_credential(index, &create_admin_key()));
    let requests = Vec::from_iter(credentials.map(|credential| {
        pool.add_credential(credential.clone());
        create_app_request(&credential)
    }));
    for connection_count in 1..=2 {
        // The first request is queued while the link connects, and the others after that.
        for index in [1999, 1998, 1999, 0] {
            let mut result = pool.call(VALIDATOR, &requests[index]).await;
            while connection_count == 2 && matches!(result, Err(CallError::Unreachable { .. })) {
                tokio::time::sleep(Duration::from_millis(10)).await;
                result = pool.call(VALIDATOR, &requests[index]).await;
            }
            assert_eq!(result, Ok(Response::Done));
        }
        let frame_count = fixture.service.admitted_frames.lock().len();
        assert!(frame_count < connection_count * 530, "{frame_count} frames");
        let oversized_request = create_echo_request(MAX_FRAME_BYTES).0;
        assert!(pool.call(VALIDATOR, &oversized_request).await.is_err());
    }
}

#[tokio::test]
async fn call_reports_why_its_authentication_was_refused() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let credential = fixture.create_credential(0, &Ed25519SecretKey::from_seed([7; 32]));
    let (app_id, request) = (credential.key.app_id(), create_app_request(&credential));
    pool.add_credential(credential);
    for _ in 0..2 {
        let expected = Refusal::InvalidGrant { app_id };
        assert_eq!(pool.call(VALIDATOR, &request).await, Err(expected.into()));
    }
    pool.add_credential(fixture.create_credential(0, &create_admin_key()));
    assert_eq!(pool.call(VALIDATOR, &request).await, Ok(Response::Done));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_call_reports_only_a_refusal_that_arrived_after_it_began() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let credential = fixture.create_credential(0, &Ed25519SecretKey::from_seed([7; 32]));
    let (app_id, request) = (credential.key.app_id(), create_app_request(&credential));
    let refused = Err(Refusal::InvalidGrant { app_id }.into());
    pool.add_credential(credential);
    assert_eq!(pool.call(VALIDATOR, &request).await, refused);
    let large_request = create_echo_request(MAX_FRAME_BYTES).0;
    let mut result = pool.call(VALIDATOR, &large_request).await;
    assert_ne!(result, refused);
    // The call that opens the next connection gets the current cause.
    while matches!(result, Err(CallError::Unreachable { .. })) {
        tokio::time::sleep(Duration::from_millis(10)).await;
        result = pool.call(VALIDATOR, &large_request).await;
    }
    assert_eq!(result, refused);
}

#[tokio::test]
async fn temporarily_refused_authentication_is_repeated() {
    let fixture = Fixture::start();
    fixture.service.is_overloaded.store(true, SeqCst);
    let pool = fixture.create_pool();
    let credential = fixture.create_credential(0, &create_admin_key());
    let request = create_app_request(&credential);
    pool.add_credential(credential);
    // The refusal has ended by the time of the answer, so the call does not report it.
    let result = pool.call(VALIDATOR, &request).await;
    assert!(
        matches!(result, Err(CallError::Unreachable { .. })),
        "{result:?}"
    );
    assert_eq!(pool.call(VALIDATOR, &request).await, Ok(Response::Done));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn oversized_call_gets_its_refusal_and_the_pool_reconnects_with_its_credentials() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let credential = fixture.create_credential(0, &create_admin_key());
    let request = create_app_request(&credential);
    pool.add_credential(credential);
    let result = pool
        .call(VALIDATOR, &create_echo_request(MAX_FRAME_BYTES).0)
        .await;
    assert!(matches!(
        result,
        Err(CallError::Refused(Refusal::FrameTooLarge { .. }))
    ));
    for _ in 0..6000 {
        match pool.call(VALIDATOR, &request).await {
            Err(CallError::Unreachable { .. }) => {
                tokio::time::sleep(Duration::from_millis(10)).await
            }
            result => return assert_eq!(result, Ok(Response::Done)),
        }
    }
    panic!("the pool did not reconnect");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn later_steps_of_a_write_omit_its_intent_only_on_the_same_connection() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let credential = fixture.create_credential(0, &create_admin_key());
    let [prepare, proposal, _] = list_uploads(&credential, None);
    let Request::Prepare { intent, .. } = prepare.clone() else {
        panic!("expected Prepare");
    };
    let confirmation = Request::ConfirmIntent(intent);
    pool.add_credential(credential);
    let measure_omitted_bytes = async |request: &Request| {
        while let Err(error) = pool.call(VALIDATOR, request).await {
            assert!(matches!(error, CallError::Unreachable { .. }), "{error}");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(fixture.service.uploads.lock().last(), Some(request));
        let frames = fixture.service.admitted_frames.lock();
        encode(request).len() - frames.last().unwrap().payload_bytes
    };
    assert_eq!(measure_omitted_bytes(&prepare).await, 0);
    assert_eq!(measure_omitted_bytes(&confirmation).await, 263);
    assert_eq!(measure_omitted_bytes(&proposal).await, 135);

    // Ends the connection.
    let oversized_request = create_echo_request(MAX_FRAME_BYTES).0;
    pool.call(VALIDATOR, &oversized_request).await.unwrap_err();
    assert_eq!(measure_omitted_bytes(&proposal).await, 0);
    assert_eq!(measure_omitted_bytes(&confirmation).await, 0);
    assert_eq!(measure_omitted_bytes(&proposal).await, 135);
}

#[tokio::test]
async fn lost_connection_fails_its_calls() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let call = pool.call(VALIDATOR, &HELD_REQUEST);
    wait_until(|| fixture.service.held_count.load(SeqCst) == 1).await;
    fixture.server_task.abort();
    let Err(CallError::Unreachable { cause }) = call.await else {
        panic!("expected Unreachable");
    };
    assert!(cause.starts_with(fixture.get_address()), "{cause}");
}

#[tokio::test]
async fn queue_to_a_paused_validator_is_bounded() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let count_accepted = |validator, request: &Request| {
        let results = (0..100_000).map(|_| pool.call(validator, request).now_or_never());
        results
            .take_while(|result| *result != Some(Err(CallError::QueueFull)))
            .count()
    };
    assert_eq!(count_accepted(ValidatorIndex(1), &PLAIN_REQUEST), 8192);
    assert_eq!(
        count_accepted(ValidatorIndex(2), &create_echo_request(10 << 20).0),
        12
    );
    assert_eq!(
        pool.call(VALIDATOR, &PLAIN_REQUEST).await,
        Ok(Response::Done)
    );
}

#[tokio::test]
async fn dropped_pool_delivers_its_queue_and_closes() {
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    pool.notify(VALIDATOR, &create_echo_request(4 << 20).0);
    pool.notify(VALIDATOR, &create_numbered_request(9));
    drop(pool);
    wait_until(|| *fixture.service.sequences.lock() == [9]).await;
    wait_until(|| fixture.service.count_sessions() == 0).await;
}

#[tokio::test]
async fn wrong_key_and_other_network_are_named() {
    let fixture = Fixture::start();
    let (address, validators) = (fixture.get_address(), fixture.network.validators());
    let result = open_raw_stream(address, fixture.network.id(), validators[1].identity_key).await;
    assert!(matches!(result, Err(ConnectError::WrongKey { .. })));
    let result = open_raw_stream(address, NetworkId::ZERO, validators[0].identity_key).await;
    assert!(matches!(result, Err(ConnectError::OtherNetwork { .. })));
    assert_eq!(fixture.service.count_sessions(), 0);
}

#[tokio::test]
async fn abandoned_calls_count_against_a_bounded_pool_until_they_are_answered() {
    let fixture = Fixture::start();
    let pool = create_following_pool(SharedNetwork::new(fixture.network.clone()), Some(4));
    for _ in 0..100 {
        assert_eq!(
            pool.call(VALIDATOR, &Request::GetStatus).now_or_never(),
            None
        );
    }
    // A notification needs no permit, and arrives after every call that was sent.
    pool.notify(VALIDATOR, &create_numbered_request(0));
    wait_until(|| fixture.service.sequences.lock().len() == 1).await;
    assert_eq!(fixture.service.held_count.load(SeqCst), 4);

    let calls = join_all((0..10).map(|_| pool.call(VALIDATOR, &Request::GetStatus)));
    fixture.service.response_gate.add_permits(14);
    assert!(calls.await.iter().all(Result::is_ok));
    assert_eq!(fixture.service.held_count.load(SeqCst), 14);
}

/// The server shares the test's one thread, which a task blocks between the wake-up of the
/// connection and its poll.
#[tokio::test]
async fn a_response_reports_how_long_its_connection_has_waited_for_the_cpu() {
    const BUSY_TIME: Duration = Duration::from_millis(200);
    let fixture = Fixture::start();
    let pool = fixture.create_pool();
    let tag = ReplyTag {
        validator: VALIDATOR,
        attempt: 0,
    };
    let mut replies = Replies::default();
    pool.send(tag, &SharedRequest::new(HELD_REQUEST), None, &mut replies);
    pool.call(VALIDATOR, &PLAIN_REQUEST).await.unwrap();
    fixture.service.response_gate.add_permits(1);
    std::thread::sleep(BUSY_TIME);
    let replies = std::future::poll_fn(|context| replies.poll_replies(context, 1)).await;
    assert!(replies[0].queue_time >= BUSY_TIME, "{replies:?}");
}
