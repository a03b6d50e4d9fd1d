//! The requests of the host, and the networks that it holds handles of.

use crate::failure::Failure;
use crate::views::{CertificateView, NetworkView, RangeView, Response};
use borsh::BorshDeserialize;
use certda_core::{
    AppId, Artifact, BatchItem, Certificate, CertifiedAmendment, Network, StateConfirmation,
    SubjectHash, decode, parse_hex, verify_certificates,
};
use std::collections::BTreeMap;

/// The variant's index is the request's first byte. A file is binary or hex.
#[derive(BorshDeserialize)]
pub enum Request {
    ParseNetwork {
        toml: String,
    },
    ReleaseNetwork {
        handle: u32,
    },
    /// Creates another network, and leaves that of `handle` unchanged.
    ApplyAmendments {
        handle: u32,
        amendments: Vec<String>,
    },
    VerifyCertificates {
        handle: u32,
        random_seed: [u8; 32],
        files: Vec<Vec<u8>>,
    },
    ComputeBlobId {
        handle: u32,
        app_id: AppId,
        bytes: Vec<u8>,
    },
    VerifyRangeProof {
        handle: u32,
        file: Vec<u8>,
    },
    VerifyStateConfirmation {
        handle: u32,
        header_hash: SubjectHash,
        confirmation: String,
    },
}

#[derive(Default)]
pub struct Verifier {
    networks: BTreeMap<u32, Network>,
    next_handle: u32,
}

impl Verifier {
    pub fn handle_request(&mut self, bytes: Vec<u8>) -> Result<Response, Failure> {
        let request = decode(&bytes)?;
        // A large blob's parity reuses this memory.
        drop(bytes);
        match request {
            Request::ParseNetwork { toml } => Ok(self.insert_network(Network::from_toml(&toml)?)),
            Request::ReleaseNetwork { handle } => {
                self.networks.remove(&handle);
                Ok(Response::Empty)
            }
            Request::ApplyAmendments { handle, amendments } => {
                let amendments: Result<Vec<CertifiedAmendment>, _> =
                    (amendments.iter().map(|text| decode_hex(text))).collect();
                let network = self.get_network(handle)?.apply_amendments(amendments?)?;
                Ok(self.insert_network(network))
            }
            Request::VerifyCertificates {
                handle,
                random_seed,
                files,
            } => Ok(verify_files(self.get_network(handle)?, &files, random_seed)),
            Request::ComputeBlobId {
                handle,
                app_id,
                bytes,
            } => {
                let codec = self.get_network(handle)?.codec();
                let blob = codec.encode_stored_blob(app_id, bytes.into())?;
                Ok(Response::BlobId(blob.blob_id()))
            }
            Request::VerifyRangeProof { handle, file } => {
                verify_range_proof(self.get_network(handle)?, &file)
            }
            Request::VerifyStateConfirmation {
                handle,
                header_hash,
                confirmation,
            } => {
                let confirmation: StateConfirmation = decode_hex(&confirmation)?;
                confirmation.verify(self.get_network(handle)?, header_hash)?;
                Ok(Response::Empty)
            }
        }
    }

    fn insert_network(&mut self, network: Network) -> Response {
        let handle = self.next_handle;
        self.next_handle += 1;
        let view = NetworkView::new(handle, &network);
        self.networks.insert(handle, network);
        Response::Network(view)
    }

    fn get_network(&self, handle: u32) -> Result<&Network, Failure> {
        let create_failure = || Failure::new("invalid_network", format!("unknown handle {handle}"));
        self.networks.get(&handle).ok_or_else(create_failure)
    }
}

fn decode_hex<T: BorshDeserialize>(text: &str) -> Result<T, Failure> {
    let bytes = parse_hex(text).map_err(|error| Failure::new("malformed", error))?;
    Ok(decode(&bytes)?)
}

fn parse_certificate(network: &Network, file: &[u8]) -> Result<Certificate, Failure> {
    match Artifact::from_bytes(file, network.id())? {
        Artifact::Certificate(certificate) => Ok(certificate),
        _ => Err(Failure::new("malformed", "the file is not a certificate")),
    }
}

fn verify_files(network: &Network, files: &[Vec<u8>], random_seed: [u8; 32]) -> Response {
    let parsed = Vec::from_iter(files.iter().map(|file| parse_certificate(network, file)));
    let items = parsed.iter().flatten().cloned().map(BatchItem::from);
    let mut results = verify_certificates(network, items.collect(), random_seed).into_iter();
    let create_view = |parsed: Result<Certificate, Failure>| {
        parsed?;
        let verified = results.next().expect("each item has a result")?;
        Ok(CertificateView::new(verified, network))
    };
    Response::Certificates(parsed.into_iter().map(create_view).collect())
}

fn verify_range_proof(network: &Network, file: &[u8]) -> Result<Response, Failure> {
    let artifact = Artifact::from_bytes(file, network.id())?;
    let binary_file = artifact.to_bytes(network.id());
    let Artifact::RangeProof(proof) = artifact else {
        return Err(Failure::new("malformed", "the file is not a range proof"));
    };
    let range = proof.verify(network)?;
    Ok(Response::Range(Box::new(RangeView {
        certificate: CertificateView::new(range.certificate, network),
        blob_size: range.blob_size,
        offset: range.offset,
        bytes: hex::encode(range.bytes),
        proof: hex::encode(binary_file),
    })))
}
