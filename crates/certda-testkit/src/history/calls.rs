//! The SDK's calls, each recorded with its result.

use super::{Content, Encoded, History, Operation, Post, PostResult, Read, ReadResult, ReadTarget};
use bytes::Bytes;
use certda_client::{
    Auditor, ReadError, Reader, ReplayError, ReplayItem, ReplayOptions, WriteError, Writer,
};
use certda_core::{AppId, Certificate, Codec, StateRoot, Timestamp, Verified};
use futures::StreamExt;

type CertificateResult<E> = Result<Verified<Certificate>, E>;

impl History {
    /// `post_block` with a `state_root`, and `post_blob` without.
    pub async fn post_bytes(
        &self,
        writer: &Writer,
        bytes: Bytes,
        state_root: Option<StateRoot>,
        sequence: Option<u64>,
    ) -> CertificateResult<WriteError> {
        let (start_ms, content) = (self.now(), Content::from_bytes(&bytes));
        let result = match state_root {
            Some(state_root) => writer.post_block(bytes, state_root, sequence).await,
            None => writer.post_blob(bytes).await,
        };
        let post = Post {
            app_id: writer.app_id(),
            is_honest: true,
            state_root,
            sequence,
            content,
            result: match &result {
                Ok(certificate) => PostResult::Certificate(encode_certificate(certificate)),
                Err(WriteError::Preempted | WriteError::SequenceRequired { .. }) => {
                    PostResult::Preempted
                }
                Err(error) => PostResult::Error(error.to_string()),
            },
        };
        self.record_operation(start_ms, Operation::Post(post));
        result
    }

    pub async fn synchronize_writer(&self, writer: &Writer) -> Result<u64, WriteError> {
        let start_ms = self.now();
        let (app_id, next_sequence) = (writer.app_id(), writer.synchronize().await?);
        let operation = Operation::Synchronize {
            app_id,
            next_sequence,
        };
        self.record_operation(start_ms, operation);
        Ok(next_sequence)
    }

    /// Reads the blob of `certificate`. Only an audit passes the certificate to the reader; other
    /// reads use the blob id alone, so that they can expose a false denial.
    pub async fn read_blob(
        &self,
        reader: &Reader,
        certificate: &Verified<Certificate>,
        is_audit: bool,
    ) {
        let (start_ms, codec) = (self.now(), reader.client().network.codec());
        let result = if is_audit {
            reader.get_certified_blob(certificate).await
        } else {
            reader.get_blob(certificate.subject.blob_id()).await
        };
        self.record_blob_read(start_ms, codec, certificate, is_audit, result);
    }

    /// Reads the state at `sequence`, or the head without one.
    pub async fn read_state(
        &self,
        reader: &Reader,
        app_id: AppId,
        sequence: Option<u64>,
        is_audit: bool,
    ) -> CertificateResult<ReadError> {
        let start_ms = self.now();
        let result = match sequence {
            Some(sequence) => reader.get_state(app_id, sequence).await,
            None => reader.get_head(app_id).await,
        };
        let target = sequence.map_or(ReadTarget::Head, ReadTarget::State);
        self.record_state_read(start_ms, app_id, target, is_audit, result.clone());
        result
    }

    /// Reads the state at `sequence`, and then its blob.
    pub async fn read_block(&self, reader: &Reader, app_id: AppId, sequence: u64, is_audit: bool) {
        if let Ok(certificate) = self
            .read_state(reader, app_id, Some(sequence), is_audit)
            .await
        {
            self.read_blob(reader, &certificate, is_audit).await;
        }
    }

    /// Records each item of a replay as a read of the next sequence, so that a skipped, repeated
    /// or omitted item is a wrong result.
    pub async fn replay_app(&self, reader: &Reader, app_id: AppId, from: u64, to: u64) {
        let (start_ms, codec) = (self.now(), reader.client().network.codec());
        let options = ReplayOptions {
            from,
            to: Some(to),
            ..ReplayOptions::default()
        };
        let mut items = Auditor::new(reader.clone(), 1).replay_app(app_id, options);
        let mut sequence = from;
        while sequence <= to {
            let state = match items.next().await {
                Some(Ok(ReplayItem::Block { certificate, bytes })) => Ok((certificate, Ok(bytes))),
                Some(Ok(ReplayItem::InvalidEncoding { certificate, proof })) => {
                    let (blob_id, proof) = (certificate.subject.blob_id(), Box::new(proof));
                    Ok((
                        certificate,
                        Err(ReadError::InvalidEncoding { blob_id, proof }),
                    ))
                }
                Some(Ok(ReplayItem::Expired {
                    certificate,
                    last_sequence,
                    ..
                })) => {
                    let timestamp = certificate.timestamp;
                    sequence = last_sequence;
                    Ok((certificate, Err(ReadError::Expired { timestamp })))
                }
                Some(Ok(_)) => continue,
                Some(Err(ReplayError::Read {
                    sequence: failed_sequence,
                    cause,
                })) => {
                    sequence = failed_sequence;
                    Err(cause)
                }
                Some(Err(error)) => Err(ReadError::Unavailable {
                    cause: error.to_string(),
                }),
                None => Err(ReadError::NotFound),
            };
            let certificate = state.clone().map(|(certificate, _)| certificate);
            self.record_state_read(
                start_ms,
                app_id,
                ReadTarget::State(sequence),
                false,
                certificate,
            );
            let Ok((certificate, blob)) = state else {
                return;
            };
            self.record_blob_read(start_ms, codec, &certificate, false, blob);
            sequence += 1;
        }
    }

    fn record_state_read(
        &self,
        start_ms: Timestamp,
        app_id: AppId,
        target: ReadTarget,
        is_audit: bool,
        result: CertificateResult<ReadError>,
    ) {
        let read = Read {
            app_id,
            target,
            is_audit,
            certificate: result.as_deref().ok().map(encode_certificate),
            result: result.map_or_else(to_read_result, |_| ReadResult::Certificate),
        };
        self.record_operation(start_ms, Operation::Read(read));
    }

    fn record_blob_read(
        &self,
        start_ms: Timestamp,
        codec: Codec,
        certificate: &Certificate,
        is_audit: bool,
        result: Result<Bytes, ReadError>,
    ) {
        let app_id = certificate.subject.app_id();
        let describe_bytes = |bytes: Bytes| ReadResult::Bytes {
            content: Content::from_bytes(&bytes),
            encoded_blob_id: codec
                .encode_blob(app_id, bytes)
                .ok()
                .map(|blob| blob.blob_id()),
        };
        let read = Read {
            app_id,
            target: ReadTarget::Blob(certificate.subject.blob_id()),
            is_audit,
            certificate: None,
            result: result.map_or_else(to_read_result, describe_bytes),
        };
        self.record_operation(start_ms, Operation::Read(read));
    }
}

fn encode_certificate(certificate: &Certificate) -> Box<Encoded<Certificate>> {
    Box::new(Encoded(certificate.clone()))
}

fn to_read_result(error: ReadError) -> ReadResult {
    match error {
        ReadError::InvalidEncoding { proof, .. } => {
            ReadResult::InvalidEncoding(Encoded(proof.into_inner()))
        }
        ReadError::Expired { .. } => ReadResult::Expired,
        ReadError::Pending => ReadResult::Pending,
        ReadError::NotFound => ReadResult::NotFound,
        ReadError::Unavailable { cause } => ReadResult::Unavailable(cause),
    }
}
