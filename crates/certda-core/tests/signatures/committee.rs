//! A committee with its secret keys, and point arithmetic that bypasses the code under test.

use blst::min_sig::{AggregateSignature, Signature};
use blst::{MultiPoint, blst_p1_affine};
use certda_core::*;
use std::sync::{Arc, LazyLock};

pub const TIMESTAMP: Timestamp = Timestamp(1_800_000_000_000);
pub static LARGE_COMMITTEE: LazyLock<Committee> = LazyLock::new(|| Committee::new(100));

pub struct Committee {
    pub network: Arc<Network>,
    pub keys: Vec<ValidatorKeys>,
}

impl Committee {
    pub fn new(validator_count: u16) -> Self {
        let keys: Vec<_> = (0..validator_count)
            .map(|index| ValidatorKeys::from_seed(hash_with_domain("validator", &index)))
            .collect();
        let validators = (7000..)
            .zip(&keys)
            .map(|(port, keys)| keys.to_info(format!("127.0.0.1:{port}")));
        let admin_key = Ed25519SecretKey::from_seed([1; 32]).public_key();
        let network = Network::new(admin_key, Parameters::default(), validators.collect());
        Self {
            network: Arc::new(network.unwrap()),
            keys,
        }
    }

    /// The same validators in a network with another id.
    pub fn create_other_network(&self) -> Self {
        let admin_key = Ed25519SecretKey::from_seed([2; 32]).public_key();
        let network = Network::new(
            admin_key,
            Parameters::default(),
            self.network.validators().to_vec(),
        );
        Self {
            network: Arc::new(network.unwrap()),
            keys: self.keys.clone(),
        }
    }

    pub fn hash_message(&self, subject: &impl Statement) -> VoteMessage {
        VoteMessage::new(&self.network, subject, TIMESTAMP)
    }

    pub fn sign_vote(&self, validator: u16, subject: &Subject) -> Vote {
        self.hash_message(subject)
            .sign(&self.keys[usize::from(validator)].vote_key)
    }

    pub fn create_bitmap(&self, signers: impl IntoIterator<Item = u16>) -> SignerBitmap {
        SignerBitmap::from_signers(
            self.network.thresholds(),
            signers.into_iter().map(ValidatorIndex),
        )
    }

    /// Aggregates the votes of `signers`, whether or not they are a quorum.
    pub fn certify_subject<S: Statement>(
        &self,
        subject: S,
        signers: impl IntoIterator<Item = u16>,
    ) -> Certificate<S> {
        let signers: Vec<_> = signers.into_iter().collect();
        let message = self.hash_message(&subject);
        let votes = signers
            .iter()
            .map(|signer| parse_point(&message.sign(&self.keys[usize::from(*signer)].vote_key).0));
        Certificate {
            subject,
            timestamp: TIMESTAMP,
            epoch: self.network.epoch(),
            signature: BlsSignature(sum_points(votes).compress()),
            signers: self.create_bitmap(signers),
        }
    }
}

pub fn create_subject(index: u16) -> Subject {
    Subject::Blob {
        app_id: AppId([3; 32]),
        blob_id: BlobId(hash_with_domain("blob", &index)),
    }
}

pub fn parse_point(bytes: &[u8]) -> Signature {
    Signature::from_bytes(bytes).unwrap()
}

pub fn sum_points(points: impl IntoIterator<Item = Signature>) -> Signature {
    let points: Vec<_> = points.into_iter().collect();
    let sum = AggregateSignature::aggregate(&Vec::from_iter(&points), false);
    sum.unwrap().to_signature()
}

pub fn negate_point(point: Signature) -> Signature {
    let point = blst_p1_affine::from(point);
    let mut negated = point;
    // SAFETY: both pointers are references.
    unsafe { blst::blst_fp_cneg(&mut negated.y, &point.y, true) };
    negated.into()
}

pub fn shift_signature(signature: BlsSignature, offset: Signature) -> BlsSignature {
    BlsSignature(sum_points([parse_point(&signature.0), offset]).compress())
}

/// A finite point whose order divides the cofactor. Adding it to a signature changes no pairing.
pub fn create_cofactor_point() -> Signature {
    let mut order =
        parse_hex("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001").unwrap();
    order.reverse();
    let curve_point = (1..=u8::MAX).find_map(|x| {
        let mut bytes = [0; 48];
        (bytes[0], bytes[47]) = (0x80, x);
        Signature::uncompress(&bytes).ok()
    });
    let product = [blst_p1_affine::from(curve_point.unwrap())].mult(&order, 255);
    let point = AggregateSignature::from(product).to_signature();
    assert!(!point.subgroup_check());
    point
}

/// The compressed point at infinity of either group.
pub fn encode_infinity<const LENGTH: usize>() -> [u8; LENGTH] {
    std::array::from_fn(|index| if index == 0 { 0xc0 } else { 0 })
}

/// Every way to corrupt `valid`, with a name and the expected error. The committee size must not be
/// a multiple of 8, and `valid` must be signed by exactly the first `q` validators.
pub fn tamper_certificate(
    committee: &Committee,
    valid: &Certificate,
) -> Vec<(&'static str, Certificate, CertificateError)> {
    use CertificateError::*;
    let thresholds = committee.network.thresholds();
    let (validator_count, quorum) = (thresholds.validator_count(), thresholds.quorum());
    let last_signer = u16::try_from(quorum - 1).unwrap();
    let bitmap_length = valid.signers.0.len();
    let modify = |change: &dyn Fn(&mut Certificate)| {
        let mut certificate = valid.clone();
        change(&mut certificate);
        certificate
    };
    let with_signature = |signature| modify(&|certificate| certificate.signature = signature);
    let with_signers = |signers| Certificate {
        signers,
        ..valid.clone()
    };
    let other_kind = match valid.subject {
        Subject::Blob { app_id, blob_id } => Subject::InvalidEncoding {
            app_id,
            blob_id,
            proof_blob_id: blob_id,
        },
        subject => Subject::Blob {
            app_id: subject.app_id(),
            blob_id: subject.blob_id(),
        },
    };
    let below_quorum = committee.certify_subject(valid.subject, 0..last_signer);
    let mut padded_quorum = below_quorum.clone();
    padded_quorum.signers.0[bitmap_length - 1] |= 0x80;
    let other_network = committee
        .create_other_network()
        .certify_subject(valid.subject, 0..=last_signer);
    let length_error = |actual| BitmapLength {
        expected: bitmap_length,
        actual,
    };
    let unknown_signer = UnknownSigner { validator_count };
    let too_few_signers = TooFewSigners {
        signer_count: quorum - 1,
        quorum,
    };
    let shifted = shift_signature(valid.signature, create_cofactor_point());
    let invalid_encoding = InvalidPoint(PointError::InvalidEncoding);
    vec![
        ("below_quorum", below_quorum, too_few_signers),
        ("quorum_with_padding_bit", padded_quorum, unknown_signer),
        (
            "long_bitmap",
            modify(&|certificate| certificate.signers.0.push(0)),
            length_error(bitmap_length + 1),
        ),
        (
            "short_bitmap",
            modify(&|certificate| certificate.signers.0.truncate(1)),
            length_error(1),
        ),
        (
            "other_signers",
            with_signers(committee.create_bitmap(1..=last_signer + 1)),
            InvalidSignature,
        ),
        (
            "all_signers",
            with_signers(
                committee.create_bitmap(thresholds.validator_indexes().map(|index| index.0)),
            ),
            InvalidSignature,
        ),
        ("other_network", other_network, InvalidSignature),
        (
            "other_timestamp",
            modify(&|certificate| certificate.timestamp.0 += 1),
            InvalidSignature,
        ),
        (
            "other_kind",
            modify(&|certificate| certificate.subject = other_kind),
            InvalidSignature,
        ),
        (
            "negated_signature",
            modify(&|certificate| certificate.signature.0[0] ^= 0x20),
            InvalidSignature,
        ),
        (
            "no_compression_flag",
            modify(&|certificate| certificate.signature.0[0] ^= 0x80),
            invalid_encoding.clone(),
        ),
        (
            "coordinate_above_modulus",
            modify(&|certificate| certificate.signature.0[0] |= 0x1f),
            invalid_encoding,
        ),
        (
            "outside_subgroup",
            with_signature(shifted),
            InvalidPoint(PointError::NotInSubgroup),
        ),
        (
            "infinity",
            with_signature(BlsSignature(encode_infinity())),
            InvalidPoint(PointError::Infinity),
        ),
    ]
}
