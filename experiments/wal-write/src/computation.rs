//! `wal-write` without arguments: encoding and the aggregate check, inline and as a job, at n = 100.

use crate::print_percentiles;
use certda_core::*;
use certda_net::{JobClass, get_system_environment};
use std::sync::Arc;
use std::time::{Duration, Instant};

const SAMPLE_COUNT: usize = 300;

async fn time_work<F: FnOnce() + Send + 'static>(name: &str, create_work: impl Fn() -> F) {
    let environment = get_system_environment();
    let (mut inline_times, mut job_times) = (Vec::new(), Vec::new());
    for index in 0..2 * SAMPLE_COUNT {
        let work = create_work();
        // Lets the threads go idle, as they do between two posts.
        tokio::time::sleep(Duration::from_millis(1)).await;
        let started_at = Instant::now();
        if index % 2 == 0 {
            work();
            inline_times.push(started_at.elapsed());
        } else {
            environment.run_job(JobClass::Compute, work).await;
            job_times.push(started_at.elapsed());
        }
    }
    print_percentiles(&format!("{name}, inline"), inline_times);
    print_percentiles(&format!("{name}, job"), job_times);
}

#[tokio::main(worker_threads = 2)]
pub async fn time_computation() {
    let keys: Vec<_> = (0..100)
        .map(|seed| ValidatorKeys::from_seed([seed; 32]))
        .collect();
    let infos =
        (keys.iter().zip(1..)).map(|(keys, port)| keys.to_info(format!("127.0.0.1:{port}")));
    let admin_key = Ed25519SecretKey::from_seed([200; 32]).public_key();
    let network = Network::new(admin_key, Parameters::default(), infos.collect());
    let network = Arc::new(network.unwrap());
    let (codec, app_id, blob_id) = (network.codec(), AppId::ZERO, BlobId::ZERO);
    for size_kib in [1, 16, 64, 512] {
        time_work(&format!("encode {size_kib} KiB"), || {
            let bytes = vec![1; size_kib << 10].into();
            move || drop(codec.encode_blob(app_id, bytes))
        })
        .await;
    }
    let subject = Subject::Blob { app_id, blob_id };
    let message = VoteMessage::new(&network, &subject, Timestamp(0));
    let votes: Vec<_> = keys[..67]
        .iter()
        .map(|keys| message.sign(&keys.vote_key))
        .collect();
    time_work("check 67 votes", || {
        let mut aggregator = VoteAggregator::new(network.clone(), subject, Timestamp(0));
        for (index, vote) in (0..).zip(&votes) {
            aggregator.add_vote(ValidatorIndex(index), vote);
        }
        move || drop(aggregator.build_certificate().unwrap())
    })
    .await;
}
