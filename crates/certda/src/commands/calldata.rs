//! `certda calldata`: the arguments of the contracts in `contracts/`, in Ethereum's ABI encoding.

use super::audit::PendingEvidence;
use crate::exit::ExitReason;
use crate::input::read_unverified_artifact;
use crate::options::GlobalOptions;
use crate::output::{print_result, write_standard_output};
use anyhow::Result;
use blake3::CHUNK_LEN;
use blake3::hazmat::HasherExt;
use certda_core::{
    Amendment, Artifact, BlsPublicKey, BlsSignature, Certificate, Committee, Epoch, Network,
    RangeProof, StateHeader, Subject, encode,
};
use serde_json::json;
use std::path::{Path, PathBuf};

const WORD_BYTES: usize = 32;
/// What `submitAmendment` can hash in one transaction with 100 validators. It is half of this if
/// keys change too. Verifiers of release 0.3.0 have no other function.
const MAX_UNPRUNED_GRANT_COUNT: usize = 3000;
/// The headers that a contract can hash in one transaction.
const MAX_HEADERS_PER_CALL: usize = 640;

#[derive(clap::Subcommand)]
pub enum CalldataCommand {
    /// Print an epoch's hash, retention and vote keys, for the deployment of a verifier
    Committee {
        /// The default is the latest known epoch
        #[arg(long)]
        epoch: Option<u16>,
    },
    /// Call the verifier's submitAmendment, or submitPrunedAmendment if it keeps many grants
    SubmitAmendment {
        /// The epoch that the amendment begins. The default is the latest known epoch
        #[arg(long)]
        epoch: Option<u16>,
    },
    /// Call the verifier's verifyCertificate
    VerifyCertificate {
        /// A certificate of any kind
        file: PathBuf,
    },
    /// Call the verifier's verifyRangeProof, which also succeeds for an invalid encoding
    VerifyRangeProof {
        /// A range proof
        file: PathBuf,
    },
    /// Call the verifier's verifyOpening, which also succeeds for an invalid encoding
    VerifyOpening {
        /// A range proof
        file: PathBuf,
    },
    /// Call the settlement contract's submitState
    SubmitState {
        /// A state certificate
        file: PathBuf,
    },
    /// Call the settlement contract's challengeState
    ChallengeState {
        /// A state certificate
        state_certificate: PathBuf,
        /// The certificate that the state's block is an invalid encoding
        invalid_encoding_certificate: PathBuf,
    },
    /// Call the settlement contract's challengeAncestor, or challengeState if no ancestor is needed.
    /// A long chain takes several calls, one on each line
    ChallengeAncestor {
        /// The --output-dir of `audit check-pending`
        directory: PathBuf,
        /// The certificate of the submitted state, which shows an epoch that the contract accepts
        #[arg(long, value_name = "FILE")]
        submitted: Option<PathBuf>,
    },
    /// Call the settlement contract's recordInvalidEncoding
    RecordInvalidEncoding {
        /// The certificate of an invalid encoding
        file: PathBuf,
    },
    /// Call the settlement contract's verifyBlockRange, which also succeeds for an unchallenged
    /// invalid encoding
    VerifyBlockRange {
        /// A range proof with a state certificate
        file: PathBuf,
    },
}

/// A function's signature, and the first four bytes of its Keccak-256 hash.
#[derive(Clone, Copy)]
struct Function(&'static str, u32);

const SUBMIT_AMENDMENT: Function = Function("submitAmendment(bytes,bytes,bytes)", 0x359f_8328);
const SUBMIT_PRUNED_AMENDMENT: Function = Function(
    "submitPrunedAmendment(bytes,bytes,bytes,bytes)",
    0xda94_ef64,
);
const VERIFY_CERTIFICATE: Function = Function("verifyCertificate(bytes,bytes)", 0xf2ed_22c8);
const VERIFY_RANGE_PROOF: Function = Function("verifyRangeProof(bytes,bytes)", 0x035a_aaa2);
const VERIFY_OPENING: Function = Function("verifyOpening(bytes32,bytes)", 0xc8e7_c8a9);
const SUBMIT_STATE: Function = Function("submitState(bytes,bytes)", 0x0152_7c60);
const CHALLENGE_STATE: Function = Function("challengeState(bytes,bytes,bytes,bytes)", 0xd239_5817);
const CHALLENGE_ANCESTOR: Function = Function(
    "challengeAncestor(bytes,bytes,bytes,bytes,bytes)",
    0x292e_2c41,
);
const RECORD_INVALID_ANCESTOR: Function = Function(
    "recordInvalidAncestor(bytes32,bytes,bytes,bytes)",
    0xa046_e8ee,
);
const RECORD_INVALID_ENCODING: Function =
    Function("recordInvalidEncoding(bytes,bytes)", 0xf9c9_0157);
const VERIFY_BLOCK_RANGE: Function = Function("verifyBlockRange(uint64,bytes)", 0x5a46_e8f7);

type Call = (Function, Vec<Argument>);

enum Argument {
    Word([u8; WORD_BYTES]),
    Bytes(Vec<u8>),
}

pub fn run_calldata(options: &GlobalOptions, command: CalldataCommand) -> Result<()> {
    let network = &*options.read_network()?;
    let call = match command {
        CalldataCommand::Committee { epoch } => {
            return print_committee(options, network, get_committee(network, epoch)?);
        }
        CalldataCommand::SubmitAmendment { epoch } => {
            encode_amendment(get_committee(network, epoch)?)?
        }
        CalldataCommand::VerifyCertificate { file } => {
            let certificate = read_certificate(&file, network)?;
            (VERIFY_CERTIFICATE, encode_certificate(network, certificate))
        }
        CalldataCommand::VerifyRangeProof { file } => {
            let proof = read_range_proof(&file, network)?;
            let signature_y = encode_signature_y(&proof.certificate.signature);
            let file = Artifact::RangeProof(proof).to_bytes(network.id());
            (VERIFY_RANGE_PROOF, vec![Argument::Bytes(file), signature_y])
        }
        CalldataCommand::VerifyOpening { file } => {
            let proof = read_range_proof(&file, network)?;
            let blob_id = Argument::Word(proof.certificate.subject.blob_id().0);
            let opening = Argument::Bytes(encode(&proof.opening));
            (VERIFY_OPENING, vec![blob_id, opening])
        }
        CalldataCommand::SubmitState { file } => {
            let certificate = read_certificate(&file, network)?;
            get_sequence(&file, &certificate)?;
            (SUBMIT_STATE, encode_certificate(network, certificate))
        }
        CalldataCommand::ChallengeState {
            state_certificate,
            invalid_encoding_certificate,
        } => (
            CHALLENGE_STATE,
            encode_challenge(network, &state_certificate, &invalid_encoding_certificate)?,
        ),
        CalldataCommand::ChallengeAncestor {
            directory,
            submitted,
        } => {
            let calls = encode_ancestor_challenge(network, &directory, submitted.as_deref())?;
            return calls
                .into_iter()
                .try_for_each(|call| print_call(options, call));
        }
        CalldataCommand::RecordInvalidEncoding { file } => {
            let certificate = read_certificate(&file, network)?;
            if !matches!(certificate.subject, Subject::InvalidEncoding { .. }) {
                return Err(build_kind_error(
                    &file,
                    "the certificate of an invalid encoding",
                ));
            }
            (
                RECORD_INVALID_ENCODING,
                encode_certificate(network, certificate),
            )
        }
        CalldataCommand::VerifyBlockRange { file } => {
            let proof = read_range_proof(&file, network)?;
            let sequence = encode_integer(get_sequence(&file, &proof.certificate)?);
            let opening = Argument::Bytes(encode(&proof.opening));
            (VERIFY_BLOCK_RANGE, vec![Argument::Word(sequence), opening])
        }
    };
    print_call(options, call)
}

fn print_call(options: &GlobalOptions, (function, arguments): Call) -> Result<()> {
    let calldata = format_hex(&encode_call(function, &arguments));
    if options.json {
        return print_result(true, &json!({"function": function.0, "calldata": calldata}));
    }
    write_standard_output(format!("{calldata}\n").as_bytes())
}

fn get_committee(network: &Network, epoch: Option<u16>) -> Result<&Committee> {
    let (latest, epoch) = (network.epoch(), epoch.map_or(network.epoch(), Epoch));
    network.get_committee(epoch).ok_or_else(|| {
        ExitReason::Unavailable.to_error(format!(
            "--epoch is {epoch}, and the latest known epoch is {latest}; run `certda network update`"
        ))
    })
}

/// Reading `network` has checked each key's proof of possession.
fn print_committee(
    options: &GlobalOptions,
    network: &Network,
    committee: &Committee,
) -> Result<()> {
    let vote_keys = encode_vote_keys(committee.validators().iter().map(|info| &info.vote_key))?;
    let committee = json!({
        "network_id": format_hex(&network.id().0),
        "validator_count": network.validators().len(),
        "epoch": committee.epoch().0,
        "amendment_hash": format_hex(&committee.hash().0),
        "retention_ms": (committee.parameters().retention).map_or(0, |retention| retention.as_millis()),
        "vote_keys": format_hex(&vote_keys),
    });
    print_result(options.json, &committee)
}

/// The certified amendment that defines `committee`, its `signatureY`, and its new vote keys.
fn encode_amendment(committee: &Committee) -> Result<Call> {
    let certified = committee.amendment().ok_or_else(|| {
        ExitReason::NotFound.to_error(
            "epoch 0 has no amendment; if the network is in a later epoch, run `certda network update`",
        )
    })?;
    let (amendment, mut encoded) = (&certified.amendment, encode(certified));
    let chaining_values = prune_kept_grants(amendment, &mut encoded);
    let vote_keys = amendment.seat_changes.iter().map(|change| &change.vote_key);
    let mut arguments = vec![
        Argument::Bytes(encoded),
        encode_signature_y(&certified.certificate.signature),
        Argument::Bytes(encode_vote_keys(vote_keys)?),
    ];
    if chaining_values.is_empty() {
        return Ok((SUBMIT_AMENDMENT, arguments));
    }
    arguments.push(Argument::Bytes(chaining_values));
    Ok((SUBMIT_PRUNED_AMENDMENT, arguments))
}

/// If `amendment` keeps too many grants, removes from `encoded` each chunk of the hashed message
/// that holds only kept grants. Returns the chaining values of those chunks.
fn prune_kept_grants(amendment: &Amendment, encoded: &mut Vec<u8>) -> Vec<u8> {
    let grant_hashes =
        (amendment.admin_change.as_ref()).map_or(&[][..], |own| &own.kept_grant_hashes);
    let divisor = if amendment.seat_changes.is_empty() {
        1
    } else {
        2
    };
    if grant_hashes.len() <= MAX_UNPRUNED_GRANT_COUNT / divisor {
        return Vec::new();
    }
    // The hashed message starts with the domain.
    let domain_bytes = encode(&"certda/v1/amendment").len();
    let grants_end = domain_bytes + encode(amendment).len() - encode(&amendment.retention_ms).len();
    let start = (grants_end - size_of_val(grant_hashes)).next_multiple_of(CHUNK_LEN);
    let end = grants_end / CHUNK_LEN * CHUNK_LEN;
    let pruned = Vec::from_iter(encoded.drain(start - domain_bytes..end - domain_bytes));
    let chunks = (start as u64..)
        .step_by(CHUNK_LEN)
        .zip(pruned.chunks(CHUNK_LEN));
    let hash_chunk = |(offset, chunk)| {
        (blake3::Hasher::new().set_input_offset(offset).update(chunk)).finalize_non_root()
    };
    chunks.flat_map(hash_chunk).collect()
}

/// Encodes each key as a G2 point of EIP-2537.
fn encode_vote_keys<'a>(keys: impl Iterator<Item = &'a BlsPublicKey>) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    for key in keys {
        for coordinate in key.to_coordinates()? {
            bytes.extend([0; 16].into_iter().chain(coordinate));
        }
    }
    Ok(bytes)
}

fn read_certificate(path: &Path, network: &Network) -> Result<Certificate> {
    Ok(crate::input::read_certificate(path, network)?.into_inner())
}

fn read_range_proof(path: &Path, network: &Network) -> Result<RangeProof> {
    let artifact = read_unverified_artifact(path, network)?;
    crate::input::verify_artifact(artifact.clone(), path, network)?;
    match artifact {
        Artifact::RangeProof(proof) => Ok(proof),
        _ => Err(build_kind_error(path, "a range proof")),
    }
}

fn get_sequence(path: &Path, certificate: &Certificate) -> Result<u64> {
    let header = certificate.subject.state_header();
    (header.map(|header| header.sequence))
        .ok_or_else(|| build_kind_error(path, "the certificate of a state"))
}

fn build_kind_error(path: &Path, expected: &str) -> anyhow::Error {
    ExitReason::Invalid.to_error(format!("{}: expected {expected}", path.display()))
}

fn encode_challenge(
    network: &Network,
    state_path: &Path,
    verdict_path: &Path,
) -> Result<Vec<Argument>> {
    let state = read_certificate(state_path, network)?;
    get_sequence(state_path, &state)?;
    let verdict = read_certificate(verdict_path, network)?;
    let expected_id = state.subject.blob_id();
    if !matches!(verdict.subject, Subject::InvalidEncoding { blob_id, .. } if blob_id == expected_id)
    {
        let expected = format!("the certificate that blob {expected_id} is an invalid encoding");
        return Err(build_kind_error(verdict_path, &expected));
    }
    let arguments = [state, verdict].map(|certificate| encode_certificate(network, certificate));
    Ok(arguments.into_iter().flatten().collect())
}

fn encode_ancestor_challenge(
    network: &Network,
    directory: &Path,
    submitted_path: Option<&Path>,
) -> Result<Vec<Call>> {
    let mut evidence = PendingEvidence::read_directory(directory, network)?;
    let mut accepted_epoch = None;
    if let Some(path) = submitted_path {
        let submitted = crate::input::read_certificate(path, network)?;
        get_sequence(path, &submitted)?;
        accepted_epoch = Some(submitted.epoch);
        evidence.insert_certificate(submitted);
    }
    let challenge = evidence.find_challenge(accepted_epoch).ok_or_else(|| {
        ExitReason::NotFound.to_error(format!(
            "{} links no invalid block to a later state certificate; run `certda audit \
             check-pending` again, with the submitted state as --submitted",
            directory.display()
        ))
    })?;
    let certificates = [challenge.state, challenge.invalid_encoding].into_iter();
    let mut arguments =
        Vec::from_iter(certificates.flat_map(|own| encode_certificate(network, own.clone())));
    if challenge.headers.is_empty() {
        return Ok(vec![(CHALLENGE_STATE, arguments)]);
    }
    let encode_headers = |headers: &[StateHeader]| {
        Argument::Bytes(
            headers
                .iter()
                .flat_map(|own| encode(&Subject::State(*own)))
                .collect(),
        )
    };
    // Each call ends with the first header of the call before it.
    let (mut headers, mut calls) = (&challenge.headers[..], Vec::new());
    while headers.len() > MAX_HEADERS_PER_CALL {
        let start = headers.len() - MAX_HEADERS_PER_CALL;
        let mut step = vec![Argument::Word(headers[start].compute_hash().0)];
        step.extend(encode_certificate(
            network,
            challenge.invalid_encoding.clone(),
        ));
        step.push(encode_headers(&headers[start..]));
        calls.push((RECORD_INVALID_ANCESTOR, step));
        headers = &headers[..=start];
    }
    arguments.push(encode_headers(headers));
    calls.push((CHALLENGE_ANCESTOR, arguments));
    Ok(calls)
}

/// The certificate's file, and its `signatureY`.
fn encode_certificate(network: &Network, certificate: Certificate) -> Vec<Argument> {
    let signature_y = encode_signature_y(&certificate.signature);
    let file = Artifact::Certificate(certificate).to_bytes(network.id());
    vec![Argument::Bytes(file), signature_y]
}

fn encode_signature_y(signature: &BlsSignature) -> Argument {
    let hint = signature.compute_hint();
    Argument::Bytes(hint.map(|hint| hint.0.to_vec()).unwrap_or_default())
}

fn encode_call(Function(_, selector): Function, arguments: &[Argument]) -> Vec<u8> {
    let mut head = selector.to_be_bytes().to_vec();
    let mut tail = Vec::new();
    for argument in arguments {
        match argument {
            Argument::Word(word) => head.extend(word),
            Argument::Bytes(bytes) => {
                head.extend(encode_integer(
                    (WORD_BYTES * arguments.len() + tail.len()) as u64,
                ));
                tail.extend(encode_integer(bytes.len() as u64));
                tail.extend(bytes);
                tail.resize(tail.len().next_multiple_of(WORD_BYTES), 0);
            }
        }
    }
    [head, tail].concat()
}

fn encode_integer(value: u64) -> [u8; WORD_BYTES] {
    let mut word = [0; WORD_BYTES];
    word[WORD_BYTES - size_of::<u64>()..].copy_from_slice(&value.to_be_bytes());
    word
}

fn format_hex(bytes: &[u8]) -> String {
    format!("0x{}", hex::encode(bytes))
}
