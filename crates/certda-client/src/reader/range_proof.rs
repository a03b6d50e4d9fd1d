//! Proving a byte range of a certified blob.

use super::{ReadError, Reader};
use bytes::Bytes;
use certda_core::{AppId, Certificate, RangeProof, RangeProofError, Verified, check_range_length};

/// Why no range proof was built.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ProveError {
    /// The state or its blob was not retrieved.
    #[error(transparent)]
    Read(#[from] ReadError),
    /// The range is empty, too long, or not within the blob.
    #[error(transparent)]
    Proof(#[from] RangeProofError),
}

impl Reader {
    /// Proves `length` bytes at `offset` of the block at `sequence`. Retrieves the whole block, so
    /// an invalid encoding gives [`ReadError::InvalidEncoding`] and no proof.
    pub async fn prove_block_range(
        &self,
        app_id: AppId,
        sequence: u64,
        offset: u64,
        length: u64,
    ) -> Result<RangeProof, ProveError> {
        check_range_length(length).map_err(RangeProofError::from)?;
        let (certificate, blob) = self.get_block(app_id, sequence).await?;
        Ok((self.build_range_proof(certificate, blob, offset, length)).await?)
    }

    /// Like [`Self::prove_block_range`], for the blob of `certificate`.
    pub async fn prove_range(
        &self,
        certificate: &Verified<Certificate>,
        offset: u64,
        length: u64,
    ) -> Result<RangeProof, ProveError> {
        check_range_length(length).map_err(RangeProofError::from)?;
        let blob = self.get_certified_blob(certificate).await?;
        Ok((self.build_range_proof(certificate.clone(), blob, offset, length)).await?)
    }

    async fn build_range_proof(
        &self,
        certificate: Verified<Certificate>,
        blob: Bytes,
        offset: u64,
        length: u64,
    ) -> Result<RangeProof, RangeProofError> {
        self.run_compute_job(move |network| {
            RangeProof::build(network, certificate, blob, offset, length)
        })
        .await
    }
}
