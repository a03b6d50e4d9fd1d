//! The directory with what a challenge of an invalid block needs, if that has no state certificate.

use crate::exit::ExitReason;
use crate::input::{read_certificate, read_text};
use crate::output::write_output;
use anyhow::{Context, Result};
use certda_core::{
    Artifact, BlobId, Certificate, Epoch, Network, StateHeader, Subject, SubjectHash, Verified,
};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

#[derive(Default)]
pub struct PendingEvidence {
    /// Includes the headers of `states`.
    pub headers: BTreeMap<SubjectHash, StateHeader>,
    pub states: BTreeMap<StateHeader, Verified<Certificate>>,
    pub invalid_encodings: BTreeMap<BlobId, Verified<Certificate>>,
}

pub struct AncestorChallenge<'a> {
    pub state: &'a Certificate,
    pub invalid_encoding: &'a Certificate,
    /// From the predecessor of `state` back to the invalid block's. Empty if `state` has that block.
    pub headers: Vec<StateHeader>,
}

impl PendingEvidence {
    /// Reads each `*.certificate` and `*.header` in `directory`, whatever the rest of its name is.
    pub fn read_directory(directory: &Path, network: &Network) -> Result<Self> {
        let mut evidence = Self::default();
        let describe_error = || format!("cannot read {}", directory.display());
        for entry in fs::read_dir(directory).with_context(describe_error)? {
            let path = entry.with_context(describe_error)?.path();
            match path.extension().and_then(|extension| extension.to_str()) {
                Some("certificate") => {
                    evidence.insert_certificate(read_certificate(&path, network)?)
                }
                Some("header") => {
                    let header: StateHeader =
                        serde_json::from_str(&read_text(&path)?).map_err(|error| {
                            ExitReason::Invalid.to_error(format!("{}: {error}", path.display()))
                        })?;
                    evidence.headers.insert(header.compute_hash(), header);
                }
                _ => {}
            }
        }
        Ok(evidence)
    }

    /// Whether `certificate` has an earlier epoch than a known one of its state or invalid blob.
    fn is_superseded(&self, certificate: &Certificate) -> bool {
        let known = match certificate.subject {
            Subject::State(header) => self.states.get(&header),
            _ => self.invalid_encodings.get(&certificate.subject.blob_id()),
        };
        known.is_some_and(|known| known.epoch > certificate.epoch)
    }

    pub fn insert_certificate(&mut self, certificate: Verified<Certificate>) {
        if self.is_superseded(&certificate) {
            return;
        }
        match certificate.subject {
            Subject::State(header) => {
                self.headers.insert(header.compute_hash(), header);
                self.states.insert(header, certificate)
            }
            Subject::InvalidEncoding { blob_id, .. } => {
                self.invalid_encodings.insert(blob_id, certificate)
            }
            Subject::Blob { .. } => None,
        };
    }

    pub fn save_certificate(
        &mut self,
        directory: &Path,
        network: &Network,
        certificate: Verified<Certificate>,
    ) -> Result<()> {
        if self.is_superseded(&certificate) {
            return Ok(());
        }
        let name = match certificate.subject.state_header() {
            Some(header) => format!("state-{}.certificate", header.compute_hash()),
            None => format!("invalid-{}.certificate", certificate.subject.blob_id()),
        };
        let artifact = Artifact::Certificate(certificate.clone().into_inner());
        write_output(&directory.join(name), &artifact.to_bytes(network.id()))?;
        self.insert_certificate(certificate);
        Ok(())
    }

    pub fn save_header(&mut self, directory: &Path, header: StateHeader) -> Result<()> {
        let hash = header.compute_hash();
        match self.headers.insert(hash, header) {
            Some(_) => Ok(()),
            None => write_output(
                &directory.join(format!("{hash}.header")),
                &serde_json::to_vec(&header)?,
            ),
        }
    }

    /// `header` and its known ancestors, the latest first.
    pub fn list_chain(&self, header: StateHeader) -> impl Iterator<Item = StateHeader> {
        let get_predecessor =
            |own: &StateHeader| self.headers.get(&own.previous_header_hash).copied();
        std::iter::successors(Some(header), get_predecessor)
    }

    /// The challenge of the lowest invalid block that the headers link to a state which the contract
    /// accepts, with the fewest headers. The contract accepts `accepted_epoch` and the later ones.
    /// If that is unknown, the latest epoch is preferred, since it expires last.
    pub fn find_challenge(&self, accepted_epoch: Option<Epoch>) -> Option<AncestorChallenge<'_>> {
        let mut headers = Vec::from_iter(&self.headers);
        headers.sort_by_key(|(_, header)| header.sequence);
        let mut lowest_invalid = BTreeMap::<SubjectHash, &StateHeader>::new();
        let mut candidates = Vec::new();
        for (hash, header) in headers {
            let is_invalid = self.invalid_encodings.contains_key(&header.blob_id);
            let inherited = lowest_invalid.get(&header.previous_header_hash).copied();
            if let Some(invalid) = inherited.or(is_invalid.then_some(header)) {
                lowest_invalid.insert(*hash, invalid);
                candidates.extend(
                    self.states
                        .get(header)
                        .map(|state| (invalid, header, state)),
                );
            }
        }
        candidates.retain(|(.., state)| Some(state.epoch) >= accepted_epoch);
        let (invalid, header, state) =
            (candidates.into_iter()).min_by_key(|(invalid, header, state)| {
                let epoch = accepted_epoch.unwrap_or(state.epoch);
                (invalid.sequence, Reverse(epoch), header.sequence)
            })?;
        let ancestors = self.list_chain(*header).skip(1);
        Some(AncestorChallenge {
            state,
            invalid_encoding: self.invalid_encodings.get(&invalid.blob_id)?,
            headers: Vec::from_iter(ancestors.take_while(|own| own.sequence >= invalid.sequence)),
        })
    }
}
