//! A network of seven validators, and valid values of every type on it.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use certda_core::*;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

pub const VALIDATOR: ValidatorIndex = ValidatorIndex(1);
pub const START: Timestamp = Timestamp(1_600_000_000_000);
pub const RETENTION: Duration = Duration::from_hours(1);
pub const CHANNEL_BINDING: ChannelBinding = [9; 32];
const VALIDATOR_COUNT: u8 = 7;
const BLOCK_COUNT: u8 = 4;
const INVALID_BLOB_BYTES: u64 = 100;

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::new);

pub struct Block {
    pub blob: EncodedBlob,
    pub signed_header: SignedHeader,
    pub certificate: Certificate,
}

impl Block {
    pub fn create_lock(&self, kind: LockKind) -> Lock {
        let proposal = self.signed_header.into();
        Lock { proposal, kind }
    }
}

pub struct Fixture {
    pub network: Arc<Network>,
    pub app_key: Ed25519SecretKey,
    pub grant: AppGrant,
    pub blocks: Vec<Block>,
    pub blob_certificate: Certificate,
    pub invalid_proof: InvalidEncodingProof,
    /// Certifies the invalid blob as the successor of the last block.
    pub invalid_state_certificate: Certificate,
    pub invalid_encoding_certificate: Certificate,
    pub equivocation: EquivocationProof,
    pub blob_proposal: BlobProposal,
    /// Replaces the second block's header.
    pub replacement: StateProposal,
    /// A mark after the first block, and a confirmed and a prepared intent for the next two.
    pub intents: Intents,
}

impl Fixture {
    fn new() -> Self {
        let admin_key = Ed25519SecretKey::from_seed([200; 32]);
        let app_key = Ed25519SecretKey::from_seed([201; 32]);
        let app_id = app_key.app_id();
        let network = create_network(admin_key.public_key());
        let codec = network.codec();

        let mut blocks: Vec<Block> = Vec::new();
        for index in 0..BLOCK_COUNT {
            let bytes = Bytes::from_iter((0..index * 70).map(|byte| byte ^ index));
            let blob = codec.encode_blob(app_id, bytes).unwrap();
            let previous = blocks.last().map(|block| &block.signed_header.header);
            let root = StateRoot([index; 32]);
            let header = StateHeader::new_successor(app_id, previous, blob.blob_id(), root);
            let timestamp = START + Duration::from_secs(index.into());
            blocks.push(Block {
                blob,
                signed_header: SignedHeader::sign(&app_key, network.id(), header, timestamp),
                certificate: certify_subject(&network, Subject::State(header), timestamp),
            });
        }

        let (blob_id, invalid_proof) = create_invalid_proof(&network, app_id);
        let proof_blob_id = codec.encode_proof_blob(&invalid_proof).unwrap().blob_id();
        let last_header = blocks.last().map(|block| &block.signed_header.header);
        let invalid_header =
            StateHeader::new_successor(app_id, last_header, blob_id, StateRoot::ZERO);
        let first = blocks[0].signed_header;
        let conflicting_header = StateHeader {
            blob_id,
            ..first.header
        };
        let certify = |subject| certify_subject(&network, subject, START);
        let SignedHeader {
            header, timestamp, ..
        } = blocks[1].signed_header;
        let replacing_header = StateHeader { blob_id, ..header };
        let (label, quota) = ("ledger".to_owned(), Quota::default());
        Self {
            grant: AppGrant::sign(&admin_key, network.id(), app_id, label, 1, quota),
            blob_certificate: certify(Subject::Blob { app_id, blob_id }),
            invalid_state_certificate: certify(Subject::State(invalid_header)),
            invalid_encoding_certificate: certify(Subject::InvalidEncoding {
                app_id,
                blob_id,
                proof_blob_id,
            }),
            equivocation: EquivocationProof {
                first,
                second: SignedHeader::sign(&app_key, network.id(), conflicting_header, START),
            },
            blob_proposal: BlobProposal::sign(&app_key, network.id(), blob_id, START),
            replacement: StateProposal::sign(
                &app_key,
                network.id(),
                replacing_header,
                timestamp,
                true,
            ),
            intents: create_intents(&app_key, network.id(), &blocks),
            invalid_proof: invalid_proof.into_inner(),
            blocks,
            app_key,
            network,
        }
    }

    pub fn list_certificates(&self) -> Vec<Certificate> {
        let other_certificates = [
            &self.blob_certificate,
            &self.invalid_state_certificate,
            &self.invalid_encoding_certificate,
        ];
        (self.blocks.iter().map(|block| &block.certificate))
            .chain(other_certificates)
            .cloned()
            .collect()
    }

    /// Only what the validators signed may verify.
    pub fn check_certificate(&self, certificate: &Certificate) {
        if certificate.clone().verify(&self.network).is_ok() {
            assert!(self.list_certificates().contains(certificate));
        }
    }

    /// Only what the app signed may verify.
    pub fn check_signed_header(&self, signed_header: SignedHeader) {
        if signed_header.verify(self.network.id()).is_ok() {
            let mut headers = self.blocks.iter().map(|block| block.signed_header);
            assert!(
                signed_header == self.equivocation.second
                    || headers.any(|header| header == signed_header)
            );
        }
    }

    pub fn check_state_proposal(&self, proposal: &StateProposal) {
        if !proposal.is_replacement() {
            self.check_signed_header(proposal.signed_header);
        } else if proposal.clone().verify(&self.network).is_ok() {
            assert_eq!(proposal.signed_header, self.replacement.signed_header);
        }
    }

    /// Only what the app signed may verify.
    pub fn check_intents(&self, intents: &Intents) {
        let (app_id, network_id) = (self.grant.app_id, self.network.id());
        let round = (intents.round).filter(|round| round.is_signed_by(app_id, network_id));
        assert!(round.is_none() || round == self.intents.round);
        let mark = (intents.mark).filter(|mark| mark.is_signed_by(app_id, network_id));
        assert!(mark.is_none() || mark == self.intents.mark);
        for intent in &intents.accepted {
            let is_signed = intent.is_signed_by(app_id, network_id, round);
            assert_eq!(is_signed, self.intents.accepted.contains(intent));
        }
    }

    pub fn check_blob_proposal(&self, proposal: &BlobProposal) {
        if proposal.clone().verify(&self.network).is_err() {
            return;
        }
        let expected = match &proposal.authorization {
            Authorization::State(state) => {
                self.check_state_proposal(state);
                StateProposal::clone(state).into()
            }
            // The signature of its round is not checked, but the intent's own covers it.
            Authorization::Intent(intent) => {
                assert!(self.intents.accepted.contains(intent));
                BlobProposal::from_intent(intent).unwrap()
            }
            _ => self.blob_proposal.clone(),
        };
        assert_eq!(*proposal, expected);
    }

    /// Whatever header `fragment` has, it may verify for a block only if it is that block's.
    pub fn check_fragment(&self, fragment: &Fragment) {
        let codec = self.network.codec();
        let blob_id = codec.compute_blob_id(&fragment.header);
        let is_valid = codec.verify_fragment(blob_id, fragment.clone()).is_ok();
        for block in &self.blocks {
            if is_valid && block.blob.blob_id() == blob_id {
                let holder = codec.locate_fragment(blob_id, fragment.index);
                assert_eq!(*fragment, block.blob.get_fragment(holder));
            }
        }
    }
}

/// Decodes `bytes`, and asserts that they are the only encoding of the value.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let value = decode(bytes).ok()?;
    assert_eq!(encode(&value), bytes);
    Some(value)
}

fn create_intents(key: &Ed25519SecretKey, network_id: NetworkId, blocks: &[Block]) -> Intents {
    let round = WriterRound::sign(key, network_id, 1, Default::default());
    let (timestamp, is_replacement) = (START, false);
    let kinds = [
        IntentKind::Confirmed {
            timestamp,
            is_replacement,
        },
        IntentKind::Prepared {
            timestamp,
            is_replacement,
            fast_quorum: VALIDATOR_COUNT.into(),
        },
    ];
    let sign_intent = |(block, kind): (&Block, _)| {
        Intent::sign(key, network_id, round, block.signed_header.header, kind)
    };
    Intents {
        round: Some(round),
        accepted: blocks[1..].iter().zip(kinds).map(sign_intent).collect(),
        mark: Some(Mark::sign(key, network_id, round, 1, 0)),
    }
}

fn create_network(admin_key: Ed25519PublicKey) -> Arc<Network> {
    let validators = (0..VALIDATOR_COUNT).map(|index| {
        ValidatorKeys::from_seed([index; 32]).to_info(format!("validator-{index}.invalid:7000"))
    });
    let parameters = Parameters {
        max_blob_bytes: 1 << 16,
        retention: Some(RETENTION),
        ..Parameters::default()
    };
    Arc::new(Network::new(admin_key, parameters, validators.collect()).unwrap())
}

fn certify_subject<S: Statement>(
    network: &Arc<Network>,
    subject: S,
    timestamp: Timestamp,
) -> Certificate<S> {
    let message = VoteMessage::new(network, &subject, timestamp);
    let mut aggregator = VoteAggregator::new(network.clone(), subject, timestamp);
    for index in 1..VALIDATOR_COUNT {
        let vote = message.sign(&ValidatorKeys::from_seed([index; 32]).vote_key);
        aggregator.add_vote(ValidatorIndex(index.into()), &vote);
    }
    aggregator.build_certificate().unwrap().into_inner()
}

fn create_invalid_proof(
    network: &Network,
    app_id: AppId,
) -> (BlobId, Verified<InvalidEncodingProof>) {
    let codec = network.codec();
    let length = codec.compute_fragment_length(INVALID_BLOB_BYTES);
    let data = (0..VALIDATOR_COUNT).map(|index| Bytes::from(vec![index + 1; length]));
    let mut fragments =
        (codec.commit_fragments(app_id, INVALID_BLOB_BYTES, data.collect())).unwrap();
    fragments.truncate(network.thresholds().data_fragment_count());
    (codec.verify_proof(InvalidEncodingProof { fragments })).unwrap()
}
