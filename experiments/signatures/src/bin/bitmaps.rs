//! Times batches of certificates with unequal bitmaps. The argument selects scenarios by label.

use certda_core::*;
use std::sync::Arc;
use std::time::Instant;

const BATCH_LENGTH: usize = 256;
const ROUND_COUNT: usize = 41;
const TIMESTAMP: Timestamp = Timestamp(1_800_000_000_000);

/// Each certificate lacks `absent_count` of the first `slow_count` validators.
fn create_batch(
    network: &Arc<Network>,
    votes: &[Vec<SignedVote>],
    subjects: &[Subject],
    [absent_count, slow_count]: [usize; 2],
) -> Vec<Certificate> {
    let certify = |(index, subject): (usize, &Subject)| {
        let mut absent = Vec::from_iter(0..slow_count);
        absent.sort_by_cached_key(|validator| hash_with_domain("order", &(index, *validator)));
        let mut aggregator = VoteAggregator::new(network.clone(), *subject, TIMESTAMP);
        for (validator, votes) in network.thresholds().validator_indexes().zip(votes) {
            if !absent[..absent_count].contains(&validator.to_usize()) {
                aggregator.add_vote(validator, &votes[index].vote);
            }
        }
        aggregator.build_certificate().unwrap().into_inner()
    };
    subjects.iter().enumerate().map(certify).collect()
}

fn main() {
    let filter = std::env::args().nth(1).unwrap_or_default();
    let keys = Vec::from_iter((0..100).map(|index| ValidatorKeys::from_seed([index; 32])));
    let validators = (7000..).zip(&keys);
    let validators = validators.map(|(port, keys)| keys.to_info(format!("127.0.0.1:{port}")));
    let admin_key = Ed25519SecretKey::from_seed([0; 32]).public_key();
    let network = Network::new(admin_key, Parameters::default(), validators.collect());
    let network = Arc::new(network.unwrap());
    let subjects = Vec::from_iter((0..BATCH_LENGTH).map(|index| Subject::Blob {
        app_id: AppId::ZERO,
        blob_id: BlobId(hash_with_domain("blob", &index)),
    }));
    let messages = Vec::from_iter(subjects.iter().map(|subject| {
        let bytes = subject.encode_vote_message(network.id(), network.epoch(), TIMESTAMP);
        (bytes, None)
    }));
    let votes = Vec::from_iter(
        keys.iter()
            .map(|keys| sign_votes(&keys.vote_key, &messages)),
    );
    let scenarios = [[0, 0], [1, 100], [4, 20], [16, 33], [33, 100]];
    let add_lengths = |counts| [4, 16, 32, 64, BATCH_LENGTH].map(|length| (counts, length));
    for (counts, length) in scenarios.into_iter().flat_map(add_lengths) {
        let label = format!("{length} that lack {} of {}", counts[0], counts[1]);
        if !label.contains(&filter) {
            continue;
        }
        let batch = create_batch(&network, &votes, &subjects[..length], counts);
        let hints = Vec::from_iter(batch.iter().map(|own| own.signature.compute_hint()));
        let mut times = Vec::from_iter((0..ROUND_COUNT).map(|round| {
            let items = (0..length).map(|index| BatchItem {
                certificate: batch[index].clone(),
                message: Some(votes[0][index].message),
                signature_hint: hints[index],
            });
            let (seed, start) = (hash_with_domain("seed", &round), Instant::now());
            let results = verify_certificates(&network, items.collect(), seed);
            assert!(results.iter().all(Result::is_ok));
            start.elapsed().as_secs_f64() * 1e6 / length as f64
        }));
        times.sort_by(f64::total_cmp);
        let (min, median) = (times[0], times[ROUND_COUNT / 2]);
        println!("{label:<24} min {min:>6.1} us, median {median:>6.1} us");
    }
}
