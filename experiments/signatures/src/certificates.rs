//! The product's operations for 100 validators, and Ed25519 lists in their place.

use crate::{derive_seed, report_time};
use certda_core::*;
use std::sync::Arc;

const VALIDATOR_COUNT: usize = 100;
const QUORUM: usize = 67;
const TIMESTAMP: Timestamp = Timestamp(1_800_000_000_000);

struct Committee {
    network: Arc<Network>,
    keys: Vec<ValidatorKeys>,
}

type SelectNonSigners = dyn Fn(usize) -> Vec<usize> + Sync;
type Signed = (Certificate, VoteMessage);

pub fn run_benchmarks() {
    let keys: Vec<_> = (0..VALIDATOR_COUNT)
        .map(|index| ValidatorKeys::from_seed(derive_seed("validator", index)))
        .collect();
    let validators = keys
        .iter()
        .enumerate()
        .map(|(index, keys)| keys.to_info(format!("validator-{index}:7000")));
    let admin_key = Ed25519SecretKey::from_seed([0; 32]).public_key();
    let network = Network::new(admin_key, Parameters::default(), validators.collect()).unwrap();
    let text = network.to_toml();
    report_time("load the network file (all cores)", 1, || {
        Network::from_toml(&text).unwrap()
    });
    let committee = Committee {
        network: Arc::new(network),
        keys,
    };
    committee.compare_schemes();
    committee.compare_batches();
    committee.measure_aggregation();
}

fn create_subject(index: usize) -> Subject {
    let blob_id = BlobId(derive_seed("blob", index));
    Subject::State(StateHeader::new_successor(
        AppId::ZERO,
        None,
        blob_id,
        StateRoot::ZERO,
    ))
}

/// Validators `0..count` in a pseudorandom order.
fn shuffle_validators(count: usize, seed: usize) -> Vec<usize> {
    let mut validators: Vec<_> = (0..count).collect();
    validators.sort_by_cached_key(|index| derive_seed("order", seed * VALIDATOR_COUNT + index));
    validators
}

impl Committee {
    fn certify(&self, index: usize, non_signers: &[usize]) -> Signed {
        let subject = create_subject(index);
        let message = VoteMessage::new(&self.network, &subject, TIMESTAMP);
        let mut aggregator = VoteAggregator::new(self.network.clone(), subject, TIMESTAMP);
        for (validator, keys) in self
            .network
            .thresholds()
            .validator_indexes()
            .zip(&self.keys)
        {
            if !non_signers.contains(&validator.to_usize()) {
                aggregator.add_vote(validator, &message.sign(&keys.vote_key));
            }
        }
        (
            aggregator.build_certificate().unwrap().into_inner(),
            message,
        )
    }

    fn compare_schemes(&self) {
        let (certificate, message) = self.certify(0, &Vec::from_iter(QUORUM..VALIDATOR_COUNT));
        let (network_id, subject) = (self.network.id(), certificate.subject);
        report_time("BLS: hash the vote message", 1, || {
            VoteMessage::new(&self.network, &subject, TIMESTAMP)
        });
        report_time("BLS: sign the hashed message", 1, || {
            message.sign(&self.keys[0].vote_key)
        });
        report_time("BLS: verify a 67-signer certificate", 1, || {
            certificate.clone().verify(&self.network).unwrap()
        });
        let bytes = subject.encode_vote_message(network_id, certificate.epoch, TIMESTAMP);
        let list: Vec<_> = self.keys[..QUORUM]
            .iter()
            .map(|keys| {
                (
                    keys.identity_key.public_key(),
                    keys.identity_key.sign(&bytes),
                )
            })
            .collect();
        report_time("Ed25519: sign", 1, || {
            self.keys[0].identity_key.sign(&bytes)
        });
        report_time("Ed25519: verify a 67-signer list", 1, || {
            assert!(
                list.iter()
                    .all(|(key, signature)| key.is_valid_signature(&bytes, signature))
            );
        });
        let size = encode(&certificate).len();
        println!(
            "certificate bytes: BLS {size}, Ed25519 list {}",
            size - 48 + 64 * QUORUM
        );
    }

    fn compare_batches(&self) {
        let create_batch = |select_non_signers: &SelectNonSigners| -> Vec<Signed> {
            let certify = |index| self.certify(index, &select_non_signers(index));
            std::thread::scope(|scope| {
                let jobs = [0, 1, 2, 3].map(|part| {
                    scope.spawn(move || Vec::from_iter((part * 512..(part + 1) * 512).map(certify)))
                });
                jobs.into_iter()
                    .flat_map(|job| job.join().unwrap())
                    .collect()
            })
        };
        let equal = create_batch(&|_| Vec::new());
        for count in [1, 2, 4, 16, 64, 256, 2048] {
            self.report_batch("equal bitmaps", &equal[..count], true, 0);
        }
        self.report_batch("equal bitmaps, message not cached", &equal[..64], false, 0);
        let scenarios: [(&str, &SelectNonSigners); 3] = [
            ("one in four lacks one of 100", &|index| {
                shuffle_validators(100, index)[..usize::from(index % 4 == 0)].to_vec()
            }),
            ("each lacks 16 of the same 33", &|index| {
                shuffle_validators(33, index)[..16].to_vec()
            }),
            ("each lacks 33 of 100", &|index| {
                shuffle_validators(100, index)[..33].to_vec()
            }),
        ];
        for (label, select_non_signers) in scenarios {
            let batch = create_batch(select_non_signers);
            for count in [4, 16, 64, 128, 160, 256, 512, 2048] {
                self.report_batch(label, &batch[..count], true, 0);
            }
        }
        for invalid_count in [1, 64] {
            let mut batch = equal[..64].to_vec();
            for (certificate, _) in &mut batch[..invalid_count] {
                certificate.signature = equal[64].0.signature;
            }
            self.report_batch(
                &format!("{invalid_count} invalid"),
                &batch,
                true,
                invalid_count,
            );
        }
    }

    fn report_batch(&self, label: &str, batch: &[Signed], is_cached: bool, invalid_count: usize) {
        report_time(
            &format!("batch of {}: {label}", batch.len()),
            batch.len(),
            || {
                let items = batch.iter().map(|(certificate, message)| BatchItem {
                    signature_hint: None,
                    certificate: certificate.clone(),
                    message: is_cached.then_some(*message),
                });
                let results =
                    verify_certificates(&self.network, items.collect(), derive_seed("batch", 0));
                assert_eq!(
                    results.iter().filter(|result| result.is_err()).count(),
                    invalid_count
                );
            },
        );
    }

    /// Builds the certificate as a writer does. Invalid votes are all among the first 67 to arrive.
    fn measure_aggregation(&self) {
        let subject = create_subject(0);
        let valid = VoteMessage::new(&self.network, &subject, TIMESTAMP);
        let invalid = VoteMessage::new(&self.network, &create_subject(1), TIMESTAMP);
        for (invalid_count, are_suspects_known) in [(0, false), (1, false), (33, false), (33, true)]
        {
            let liars = &shuffle_validators(QUORUM, 0)[..invalid_count];
            let (mut votes, mut suspects) = (Vec::new(), Vec::new());
            for (validator, keys) in self
                .network
                .thresholds()
                .validator_indexes()
                .zip(&self.keys)
            {
                let is_liar = liars.contains(&validator.to_usize());
                votes.push((
                    validator,
                    if is_liar { invalid } else { valid }.sign(&keys.vote_key),
                ));
                suspects.extend((is_liar && are_suspects_known).then_some(validator));
            }
            let label = format!(
                "aggregate: {invalid_count} invalid votes, {} known suspects",
                suspects.len()
            );
            report_time(&label, 1, || {
                let mut aggregator = VoteAggregator::new(self.network.clone(), subject, TIMESTAMP);
                aggregator.mark_suspects(suspects.iter().copied());
                let certificate = votes.iter().find_map(|(validator, vote)| {
                    aggregator.add_vote(*validator, vote);
                    (aggregator.trusted_vote_count() >= QUORUM)
                        .then(|| aggregator.build_certificate())?
                });
                certificate.unwrap()
            });
        }
    }
}
