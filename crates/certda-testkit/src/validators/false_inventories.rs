//! Reports an inventory that never matches and never ends, to draw peers into unbounded work.

use super::{ByzantineValidator, Exchange};
use crate::forgery::forge_certificate;
use certda_core::{
    AppId, BlobId, BucketHash, CertificateKey, List, MAX_LIST_LENGTH, Request, Response, Subject,
    SubjectHash, Timestamp,
};
use std::time::Duration;

/// Just below the requester's timeout, so that it holds its lease for as long as possible.
const STALL_DURATION: Duration = Duration::from_millis(4800);

pub(super) async fn answer_request(adversary: &ByzantineValidator, exchange: Exchange) -> Response {
    let network = &adversary.client.network.get_latest();
    let mut response = exchange.honest_response.await;
    match (&exchange.request, &mut response) {
        (_, Response::Summaries(summaries)) => {
            for summary in &mut summaries.0 {
                summary.certificate_count += 1 << adversary.select_variant(20);
                summary.hash = BucketHash([adversary.generate_seed()[0]; 16]);
            }
        }
        (Request::ListCertificateKeys { after, .. }, Response::CertificateKeys(keys)) => {
            *keys = List(list_successors(*after));
        }
        (Request::GetCertificates { keys }, Response::Certificates(certificates)) => {
            let forge = |key: &CertificateKey| {
                let (app_id, blob_id) = (AppId::ZERO, BlobId(key.subject_hash.0));
                forge_certificate(network, Subject::Blob { app_id, blob_id }, key.timestamp)
            };
            certificates.0 = keys.0.iter().map(forge).collect();
            tokio::time::sleep(STALL_DURATION * u32::from(adversary.select_variant(2))).await;
        }
        (_, Response::UnresolvedAge { age_ms, .. }) => *age_ms = u64::MAX,
        (_, Response::Promises(promises)) => promises.0.fill(Some(Timestamp(u64::MAX))),
        _ => {}
    }
    response
}

/// A full, ascending page that follows `after` closely, so that another page always follows.
fn list_successors(after: CertificateKey) -> Vec<CertificateKey> {
    let mut key = after;
    let create_next_key = || {
        let SubjectHash(bytes) = &mut key.subject_hash;
        for byte in bytes.iter_mut().rev() {
            *byte = byte.wrapping_add(1);
            if *byte != 0 {
                break;
            }
        }
        key
    };
    std::iter::repeat_with(create_next_key)
        .take(MAX_LIST_LENGTH)
        .collect()
}
