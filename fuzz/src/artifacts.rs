//! Certificate and proof files, in binary and hex: parsing, round trips and verification.

use crate::fixture::FIXTURE;
use certda_core::{Artifact, RangeProof, VerifiedArtifact, parse_hex};

pub fn check_input(input: &[u8]) {
    let network = &FIXTURE.network;
    let artifact = match Artifact::from_bytes(input, network.id()) {
        Ok(artifact) => artifact,
        Err(error) => return drop(error.to_string()),
    };
    let binary = artifact.to_bytes(network.id());
    assert!(binary == input || Ok(binary) == parse_hex(&String::from_utf8_lossy(input)));
    match artifact.verify(network) {
        Ok(VerifiedArtifact::Certificate(certificate)) => FIXTURE.check_certificate(&certificate),
        Ok(VerifiedArtifact::InvalidEncodingProof(blob_id, proof)) => {
            // With another app id or size in all of its headers, the genuine proof is a true one
            // about another blob id. Nothing else may differ.
            let mut expected = FIXTURE.invalid_proof.clone();
            let header = proof.fragments[0].header;
            for fragment in &mut expected.fragments {
                (fragment.header.app_id, fragment.header.size) = (header.app_id, header.size);
            }
            assert_eq!(proof.into_inner(), expected);
            let fragment_length = network.codec().compute_fragment_length(header.size);
            assert_eq!(fragment_length, expected.fragments[0].data.len());
            assert_eq!(blob_id, network.codec().compute_blob_id(&header));
        }
        Ok(VerifiedArtifact::EquivocationProof(proof)) => {
            assert_ne!(proof.first.header, proof.second.header);
            FIXTURE.check_signed_header(proof.first);
            FIXTURE.check_signed_header(proof.second);
        }
        Ok(VerifiedArtifact::RangeProof(range)) => {
            FIXTURE.check_certificate(&range.certificate);
            let blob_id = range.certificate.subject.blob_id();
            let mut blobs = FIXTURE.blocks.iter().map(|block| &block.blob);
            let blob = blobs.find(|blob| blob.blob_id() == blob_id).unwrap();
            assert!(blob.bytes()[range.offset as usize..].starts_with(&range.bytes));
        }
        Err(error) => drop(error.to_string()),
    }
}

pub fn create_seeds() -> Vec<Vec<u8>> {
    let proofs = [
        Artifact::InvalidEncodingProof(FIXTURE.invalid_proof.clone()),
        Artifact::EquivocationProof(FIXTURE.equivocation),
        Artifact::RangeProof(RangeProof {
            certificate: FIXTURE.blocks[3].certificate.clone(),
            opening: FIXTURE.blocks[3].blob.open_range(100, 50).unwrap(),
        }),
    ];
    let certificates = FIXTURE.list_certificates().into_iter();
    (certificates.map(Artifact::Certificate).chain(proofs))
        .map(|artifact| artifact.to_bytes(FIXTURE.network.id()))
        .flat_map(|bytes| [format!("0x{}\r\n", hex::encode(&bytes)).into(), bytes])
        .collect()
}
