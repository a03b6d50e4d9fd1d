//! The cryptography that one validator cannot avoid for one block, timed on this machine.

use super::report::round_figure;
use crate::resources::get_thread_cpu_time;
use anyhow::{Context, Result, ensure};
use certda_core::{
    BatchItem, BlobId, Certificate, Ed25519SecretKey, HashHint, MIN_VALIDATOR_COUNT, Network,
    Parameters, StateHeader, StateRoot, Statement, Subject, Timestamp, ValidatorKeys,
    VoteAggregator, VoteMessage, sign_votes, verify_certificates,
};
use certda_net::get_system_environment;
use serde::{Deserialize, Serialize};
use std::hint::black_box;
use std::sync::Arc;

const BATCH_LENGTH: u8 = 64;
const ROUND_COUNT: usize = 5;

/// Microseconds of CPU for each operation: the median of five rounds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CryptographyFloor {
    /// One BLS signature in a full batch, with its hash to the curve.
    pub vote_us: f64,
    /// One Ed25519 verification.
    pub app_signature_us: f64,
    /// One of 64 certificates with equal bitmaps and cached messages.
    pub certificate_us: f64,
    pub fragment_hash_us: f64,
    pub total_us: f64,
}

/// Uses the smallest committee: a batch with equal bitmaps adds up its keys once, so a larger one
/// would raise the floor by only a few microseconds.
pub fn measure_floor(fragment_bytes: usize) -> Result<CryptographyFloor> {
    let generate_seed = || get_system_environment().generate_seed();
    let keys = [(); MIN_VALIDATOR_COUNT].map(|()| ValidatorKeys::from_seed(generate_seed()));
    let app_key = Ed25519SecretKey::from_seed(generate_seed());
    let validators = (keys.iter().zip(1..))
        .map(|(keys, port): (_, u16)| keys.to_info(format!("127.0.0.1:{port}")))
        .collect();
    let network = Arc::new(Network::new(
        app_key.public_key(),
        Parameters::default(),
        validators,
    )?);
    let create_batch_item = |index| {
        let blob_id = BlobId([index; 32]);
        let header = StateHeader::new_successor(app_key.app_id(), None, blob_id, StateRoot::ZERO);
        certify_subject(&network, &keys, Subject::State(header))
    };
    let batch: Vec<_> = (0..BATCH_LENGTH)
        .map(create_batch_item)
        .collect::<Result<_>>()?;

    let messages: Vec<_> = (batch.iter())
        .map(|(certificate, _)| {
            certificate
                .subject
                .encode_vote_message(network.id(), network.epoch(), Timestamp(0))
        })
        .map(|message| {
            let hint = HashHint::compute(&message);
            (message, Some(hint))
        })
        .collect();
    let vote_us = measure_batch(|| {
        black_box(sign_votes(&keys[0].vote_key, &messages));
        true
    })?;
    let proposal = &messages[0].0;
    let (public_key, signature) = (app_key.public_key(), app_key.sign(proposal));
    let app_signature_us = measure_batch(|| {
        (0..BATCH_LENGTH).all(|_| public_key.is_valid_signature(black_box(proposal), &signature))
    })?;
    let certificate_us = measure_batch(|| {
        let items = batch.iter().map(|(certificate, message)| BatchItem {
            signature_hint: None,
            certificate: certificate.clone(),
            message: Some(*message),
        });
        let results = verify_certificates(&network, items.collect(), generate_seed());
        results.iter().all(Result::is_ok)
    })?;
    let fragment = vec![1; fragment_bytes];
    let fragment_hash_us = measure_batch(|| {
        for _ in 0..BATCH_LENGTH {
            black_box(blake3::hash(black_box(&fragment)));
        }
        true
    })?;
    Ok(CryptographyFloor {
        vote_us,
        app_signature_us,
        certificate_us,
        fragment_hash_us,
        total_us: round_figure(vote_us + app_signature_us + certificate_us + fragment_hash_us),
    })
}

fn certify_subject(
    network: &Arc<Network>,
    keys: &[ValidatorKeys],
    subject: Subject,
) -> Result<(Certificate, VoteMessage)> {
    let message = VoteMessage::new(network, &subject, Timestamp(0));
    let mut aggregator = VoteAggregator::new(network.clone(), subject, Timestamp(0));
    for (index, keys) in network.thresholds().validator_indexes().zip(keys) {
        aggregator.add_vote(index, &message.sign(&keys.vote_key));
    }
    let certificate = aggregator
        .build_certificate()
        .context("valid votes gave no certificate")?;
    Ok((certificate.into_inner(), message))
}

/// `run_batch` performs `BATCH_LENGTH` operations, and returns whether they all succeeded.
fn measure_batch(run_batch: impl Fn() -> bool) -> Result<f64> {
    let mut cpu_times = Vec::new();
    for _ in 0..ROUND_COUNT {
        let cpu_time_before = get_thread_cpu_time();
        ensure!(run_batch(), "a valid signature failed verification");
        cpu_times.push(get_thread_cpu_time() - cpu_time_before);
    }
    cpu_times.sort();
    let median_us = cpu_times[ROUND_COUNT / 2].as_secs_f64() * 1e6;
    Ok(round_figure(median_us / f64::from(BATCH_LENGTH)))
}
