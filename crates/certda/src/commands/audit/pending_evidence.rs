//! The directory with what a challenge of an invalid block needs, if that has no state certificate.

use crate::exit::ExitReason;
use crate::input::{read_certificate, read_text};
use crate::output::write_output;
use anyhow::{Context, Result};
use certda_core::{
    Artifact, BlobId, Certificate, Network, StateHeader, Subject, SubjectHash, Verified,
};
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

#[derive(Default)]
pub struct PendingEvidence {
    pub headers: BTreeMap<SubjectHash, StateHeader>,
    pub states: BTreeMap<StateHeader, Verified<Certificate>>,
    pub invalid_encodings: BTreeMap<BlobId, Verified<Certificate>>,
}

pub struct AncestorChallenge<'a> {
    pub state: &'a Certificate,
    pub invalid_encoding: &'a Certificate,
    /// From the predecessor of `state` back to the invalid block's.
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

    fn insert_certificate(&mut self, certificate: Verified<Certificate>) {
        match certificate.subject {
            Subject::State(header) => self.states.insert(header, certificate),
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

    /// That of the lowest invalid block which the headers link to a state, with the fewest headers.
    pub fn find_challenge(&self) -> Option<AncestorChallenge<'_>> {
        let find_lowest = |(header, state): (&StateHeader, _)| {
            let get_predecessor =
                |own: &StateHeader| self.headers.get(&own.previous_header_hash).copied();
            let mut headers = Vec::from_iter(std::iter::successors(
                get_predecessor(header),
                get_predecessor,
            ));
            while headers
                .pop_if(|own| !self.invalid_encodings.contains_key(&own.blob_id))
                .is_some()
            {}
            Some(AncestorChallenge {
                state: std::ops::Deref::deref(state),
                invalid_encoding: self.invalid_encodings.get(&headers.last()?.blob_id)?,
                headers,
            })
        };
        let challenges = self.states.iter().filter_map(find_lowest);
        challenges.min_by_key(|own| {
            (
                own.headers.last().map(|header| header.sequence),
                own.headers.len(),
            )
        })
    }
}
