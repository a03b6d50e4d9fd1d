//! Senders that hold their reservations must not block others, nor take memory without a bound.

mod frames;
mod memory_sum;
mod read_floods;

use super::pool::Share;
use super::*;
use certda_core::testing::{create_admin_key, create_network, create_placeholder_fragment};
use certda_core::{
    FRAGMENT_LIST_BYTES, FragmentAnswer, List, NetworkId, Parameters, Response, hash_with_domain,
};
use certda_net::ClientProgress;
use futures::future::join_all;
use std::future::poll_fn;
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicUsize, Ordering};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const NOMINAL_FRAGMENT_BYTES: usize = 15_424;
const LARGE_FRAGMENT_BYTES: usize = 2 << 20;
static FRAGMENT_DATA: [u8; LARGE_FRAGMENT_BYTES] = [0; _];

fn create_admission() -> Arc<Admission> {
    start_admission(28)
}

fn start_admission(validator_count: u8) -> Arc<Admission> {
    let network = create_network(validator_count, Parameters::default());
    let admission = Arc::new(Admission::new(&network, &Limits::default()));
    let timer_admission = admission.clone();
    tokio::spawn(async move { timer_admission.scheduler.run_timer().await });
    admission
}

fn open_connection(admission: &Admission, host: u32) -> Arc<ConnectionAccount> {
    let source = Ipv4Addr::from_bits(0x7f00_0000 + host);
    admission.open_connection(ConnectionOwner::from_source(source.into()))
}

/// Acts as a client that moves `bytes_per_second`, until the validator closes its connection.
async fn wait_for_eviction(connection: &ConnectionAccount, bytes_per_second: u64) {
    let mut progress = ClientProgress {
        moved_bytes: 0,
        is_waiting: true,
    };
    loop {
        let eviction = poll_fn(|context| {
            let eviction = connection.poll_eviction(context, progress);
            progress.moved_bytes = 0;
            eviction
        });
        if timeout(Duration::from_millis(100), eviction).await.is_ok() {
            return;
        }
        progress.moved_bytes = bytes_per_second / 10;
    }
}

async fn read_fragments(
    admission: &Admission,
    connection: &Arc<ConnectionAccount>,
    fragment_bytes: usize,
) -> Result<(usize, Reservation), Refusal> {
    read_as(
        admission,
        connection,
        ReadKind::FragmentList,
        fragment_bytes,
    )
    .await
}

/// Returns the fragment bytes in the response, and what the response holds until it is written.
async fn read_as(
    admission: &Admission,
    connection: &Arc<ConnectionAccount>,
    kind: ReadKind,
    fragment_bytes: usize,
) -> Result<(usize, Reservation), Refusal> {
    let answer = FragmentAnswer::Found(create_placeholder_fragment(
        &FRAGMENT_DATA[..fragment_bytes],
    ));
    let read = |limits: ReadLimits| {
        let extra_count = match kind {
            ReadKind::FragmentList => limits.list_bytes / fragment_bytes,
            _ => 0,
        };
        let answers = vec![answer.clone(); 1 + extra_count];
        std::future::ready(Ok(if fragment_bytes > limits.fragment_bytes {
            ReadOutput::Oversized {
                byte_count: fragment_bytes,
            }
        } else {
            ReadOutput::Response(Response::Fragments(List(answers)))
        }))
    };
    let reservation = Reservation::default();
    match admission
        .run_read(connection, kind, &reservation, read)
        .await?
    {
        Response::Fragments(answers) => Ok((answers.0.len() * fragment_bytes, reservation)),
        response => panic!("unexpected response: {response:?}"),
    }
}

/// Starts 256 readers at 64 addresses, which reconnect when evicted. Returns their unread bytes.
fn spawn_slow_readers(admission: &Arc<Admission>, fragment_bytes: usize) -> Arc<AtomicUsize> {
    let unread_bytes = Arc::new(AtomicUsize::new(0));
    for index in 0..256 {
        let (admission, unread_bytes) = (admission.clone(), unread_bytes.clone());
        tokio::spawn(async move {
            loop {
                let connection = open_connection(&admission, 1 + index % 64);
                let read_slowly = async || {
                    let result = read_fragments(&admission, &connection, fragment_bytes).await;
                    if let Ok((byte_count, _reservation)) = result {
                        unread_bytes.fetch_add(byte_count, Ordering::Relaxed);
                        wait_for_eviction(&connection, 1 << 10).await;
                        unread_bytes.fetch_sub(byte_count, Ordering::Relaxed);
                    }
                };
                join_all((0..8).map(|_| read_slowly())).await;
                sleep(Duration::from_millis(200)).await;
            }
        });
    }
    unread_bytes
}

#[tokio::test(start_paused = true)]
async fn slow_readers_in_bounded_memory_do_not_block_another_reader() {
    for (fragment_bytes, max_delay_ms) in
        [(NOMINAL_FRAGMENT_BYTES, 250), (LARGE_FRAGMENT_BYTES, 6000)]
    {
        let admission = create_admission();
        let unread_bytes = spawn_slow_readers(&admission, fragment_bytes);
        let connection = open_connection(&admission, 0);
        for _ in 0..5 {
            sleep(Duration::from_millis(700)).await;
            let started_at = Instant::now();
            read_fragments(&admission, &connection, fragment_bytes)
                .await
                .unwrap();
            let delay = started_at.elapsed();
            assert!(
                delay.as_millis() <= max_delay_ms,
                "{fragment_bytes}: {delay:?}"
            );
            let max_bytes =
                admission.pool.get_capacity(Share::LargeResponses) + SMALL_BUFFER_POOL_BYTES;
            assert!(unread_bytes.load(Ordering::Relaxed) <= max_bytes);
        }
        assert!(!connection.is_evicted());
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_pool_evicts_neither_its_oldest_reader_nor_one_that_keeps_up() {
    let admission = create_admission();
    let (oldest, fast, mut reservations) = (
        open_connection(&admission, 100),
        open_connection(&admission, 101),
        Vec::new(),
    );
    let others = (0..12).map(|host| open_connection(&admission, host));
    for connection in [oldest.clone()]
        .into_iter()
        .chain(others)
        .chain([fast.clone()])
    {
        reservations.push(
            read_fragments(&admission, &connection, LARGE_FRAGMENT_BYTES)
                .await
                .unwrap(),
        );
    }
    spawn_slow_readers(&admission, LARGE_FRAGMENT_BYTES);
    let evictions = futures::future::select(
        Box::pin(wait_for_eviction(&oldest, 1 << 10)),
        Box::pin(wait_for_eviction(&fast, 1 << 20)),
    );
    assert!(timeout(Duration::from_secs(5), evictions).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn readers_take_a_small_rate_only_while_apps_write() {
    let admission = create_admission();
    let measure_bytes = async |duration| {
        let deadline = Instant::now() + duration;
        let read_until_deadline = async |host| {
            let (connection, mut total_bytes) = (open_connection(&admission, host), 0);
            while Instant::now() < deadline {
                let response = read_fragments(&admission, &connection, NOMINAL_FRAGMENT_BYTES);
                total_bytes += response.await.unwrap().0;
            }
            total_bytes
        };
        join_all((0..60).map(read_until_deadline))
            .await
            .iter()
            .sum::<usize>()
    };
    admission.load.record_upload(0);
    let byte_count = measure_bytes(Duration::from_secs(1)).await;
    assert!((20 << 20..32 << 20).contains(&byte_count), "{byte_count}");
    sleep(Duration::from_secs(2)).await;
    assert!(measure_bytes(Duration::from_millis(100)).await > 200 << 20);
}

#[tokio::test(start_paused = true)]
async fn slow_proof_downloads_are_bounded_and_served_in_order() {
    const PROOF_BYTES: usize = 64 << 20;
    const HOLD_DURATION: Duration = Duration::from_secs(600);
    // Each download in progress holds a clone of the token.
    let (admission, download_token) = (create_admission(), Arc::new(()));
    let mut slow_peers = JoinSet::<()>::new();
    for _ in 0..27 {
        let (admission, download_token) = (admission.clone(), Arc::downgrade(&download_token));
        slow_peers.spawn(async move {
            loop {
                let download = async || {
                    let _token = download_token.upgrade();
                    assert!(download_token.strong_count() <= 1 + 2);
                    sleep(HOLD_DURATION).await;
                };
                (admission
                    .proof_downloads
                    .run_download(PROOF_BYTES, download))
                .await;
            }
        });
    }
    sleep(Duration::from_millis(100)).await;
    assert_eq!(Arc::strong_count(&download_token), 1 + 2);

    let started_at = Instant::now();
    let codec = create_network(28, Parameters::default()).codec();
    let list_bytes = FRAGMENT_LIST_BYTES + codec.compute_fragment_length(64 << 20);
    let admit_frame = |frame| admission.admit_peer_frame(ValidatorIndex(1), frame);
    let _list_frame = admit_frame(list_bytes).await.unwrap();
    assert!(admit_frame(PROOF_BYTES).await.is_err());
    let downloads = &admission.proof_downloads;
    (downloads.run_download(SMALL_PROOF_BYTES, || std::future::ready(()))).await;
    assert_eq!(started_at.elapsed(), Duration::ZERO);
    // A download within `TIMED_DOWNLOAD_TIMEOUT`, and one as slow as the faulty peers'.
    for (duration, max_delay) in [
        (Duration::from_secs(59), 3 * HOLD_DURATION),
        (HOLD_DURATION, 29 * HOLD_DURATION),
    ] {
        let download = downloads.run_download(PROOF_BYTES, || sleep(duration));
        assert!(timeout(max_delay, download).await.unwrap().1.is_some());
    }
    assert!(slow_peers.try_join_next().is_none());
}

#[tokio::test(start_paused = true)]
async fn unread_metadata_responses_are_bounded() {
    const RESPONSE_BYTES: usize = 1 << 20;
    let reader = ConnectionOwner::from_source(Ipv4Addr::LOCALHOST.into());
    for (owner, max_count) in [
        (reader, 48),
        (ConnectionOwner::Peer(ValidatorIndex(0)), 4 + 16),
    ] {
        let admission = create_admission();
        let reservations: Vec<_> = (0..200).map(|_| Reservation::default()).collect();
        let results = join_all(reservations.iter().map(async |reservation| {
            let read = |_| async {
                let cause = "x".repeat(RESPONSE_BYTES);
                Ok(ReadOutput::Response(Response::Refused(
                    Refusal::StorageFailed { cause },
                )))
            };
            let connection = admission.open_connection(owner);
            let response = admission.run_read(&connection, ReadKind::Metadata, reservation, read);
            timeout(Duration::from_secs(600), response).await
        }))
        .await;
        let is_refused = |result: &&_| matches!(result, Ok(Err(Refusal::Overloaded)));
        let buffered_count = results.len() - results.iter().filter(is_refused).count();
        assert!(buffered_count <= max_count, "{owner:?}: {buffered_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_with_many_connections_puts_little_debt_ahead_of_another() {
    let admission = create_admission();
    admission.load.record_upload(0);
    let read_metadata = async |host| {
        let (connection, reservation) = (open_connection(&admission, host), Reservation::default());
        let read = |_| async { Ok(ReadOutput::Response(Response::Done)) };
        admission
            .run_read(&connection, ReadKind::Metadata, &reservation, read)
            .await
    };
    let measure_delay = async {
        sleep(Duration::from_secs(1)).await;
        let started_at = Instant::now();
        read_metadata(0).await.unwrap();
        started_at.elapsed()
    };
    let (_, delay) = tokio::join!(
        join_all((0..15_000).map(|_| read_metadata(1))),
        measure_delay
    );
    assert!(delay < Duration::from_millis(10), "{delay:?}");
}

#[tokio::test(start_paused = true)]
async fn a_full_bucket_is_not_spent_at_once() {
    let (admin_key, quota) = (create_admin_key(), Quota::default());
    let grant = AppGrant::sign(
        &admin_key,
        create_network(28, Parameters::default()).id(),
        AppId::ZERO,
        String::new(),
        0,
        quota,
    );
    let account = create_admission().open_account(grant, quota, None);
    let delays: Vec<_> = (0..160)
        .map(|_| {
            account
                .reserve_upload(UploadKind::State, UploadCost::Blob(0))
                .unwrap()
        })
        .collect();
    assert_eq!(delays[16], Duration::ZERO);
    assert_eq!(delays[159].as_millis(), 143);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_repeats_proofs_is_limited_and_others_are_not() {
    let network = create_network(28, Parameters::default());
    let admission = Admission::new(&network, &Limits::default());
    let reserve_proof = |peer| admission.reserve_proof(ValidatorIndex(peer), 512 << 10);
    assert_eq!((0..100).filter(|_| reserve_proof(1).is_ok()).count(), 9);
    assert_eq!(reserve_proof(2), Ok(()));
    tokio::time::advance(Duration::from_secs(2)).await;
    assert_eq!(reserve_proof(1), Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_client_read_does_not_queue_behind_the_reads_of_all_repairers() {
    const READ_DURATION: Duration = Duration::from_millis(100);
    let admission = create_admission();
    // Models the pool of read threads, which starts jobs in order.
    let read_threads = Semaphore::new(16);
    let run_read = async |connection: &Arc<ConnectionAccount>| {
        let read = |_| async {
            let _thread = read_threads.acquire().await;
            sleep(READ_DURATION).await;
            Ok(ReadOutput::Response(Response::Done))
        };
        (admission.run_read(
            connection,
            ReadKind::FragmentList,
            &Reservation::default(),
            read,
        ))
        .await
    };
    let repair_reads = join_all((0..28 * 4).map(async |index| {
        let peer = ConnectionOwner::Peer(ValidatorIndex(index % 28));
        run_read(&admission.open_connection(peer)).await.unwrap();
    }));
    let client_read = async {
        sleep(Duration::from_millis(1)).await;
        let started_at = Instant::now();
        run_read(&open_connection(&admission, 2)).await.unwrap();
        started_at.elapsed()
    };
    assert_eq!(tokio::join!(repair_reads, client_read).1, READ_DURATION);
}
