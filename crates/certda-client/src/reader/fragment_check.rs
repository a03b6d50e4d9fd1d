//! Verification of a response to `GetFragments`.

use super::blob_fetch::CheckedAnswer;
use certda_core::{
    BlobId, FRAGMENT_LIST_BYTES, FragmentAnswer, Network, Response, Subject, Timestamp,
    ValidatorIndex,
};

/// The bytes of fragment data in `answers`.
pub(crate) fn count_fragment_bytes(answers: &[FragmentAnswer]) -> usize {
    let get_length = |answer: &FragmentAnswer| match answer {
        FragmentAnswer::Found(fragment) => fragment.data.len(),
        _ => 0,
    };
    answers.iter().map(get_length).sum()
}

/// Whether a response with `fragment_bytes` of data is large enough to explain a prefix. Only then
/// does its follow-up get a new timeout, so short prefixes cannot stall a reader.
pub(crate) fn is_full_response(fragment_bytes: usize) -> bool {
    fragment_bytes >= FRAGMENT_LIST_BYTES / 2
}

/// The answers in `response`, if it has one for a non-empty prefix of `requested_count` blobs.
pub(crate) fn parse_fragments_response(
    response: Response,
    requested_count: usize,
) -> Result<Vec<FragmentAnswer>, String> {
    match response {
        Response::Fragments(list) if (1..=requested_count).contains(&list.0.len()) => Ok(list.0),
        Response::Fragments(list) => Err(format!(
            "{} answers for {requested_count} blobs",
            list.0.len()
        )),
        _ => Err("the response to GetFragments is not Fragments".to_owned()),
    }
}

/// Verifies what `validator` answered about `blob_id`. An error describes an answer that no honest
/// validator gives.
pub(crate) fn check_fragment_answer(
    network: &Network,
    now: Timestamp,
    validator: ValidatorIndex,
    blob_id: BlobId,
    answer: FragmentAnswer,
) -> Result<CheckedAnswer, String> {
    let codec = network.codec();
    match answer {
        FragmentAnswer::Found(fragment) => {
            let expected_index = codec.assign_fragment(blob_id, validator);
            if fragment.index != expected_index {
                return Err(format!(
                    "fragment index {} of blob {blob_id}, expected {expected_index}",
                    fragment.index
                ));
            }
            let fragment = codec.verify_fragment(blob_id, fragment);
            fragment
                .map(CheckedAnswer::Fragment)
                .map_err(|error| error.to_string())
        }
        FragmentAnswer::InvalidEncoding(certificate) => {
            let subject = certificate.subject;
            if !matches!(subject, Subject::InvalidEncoding { .. }) || subject.blob_id() != blob_id {
                return Err(format!("the certificate is not about blob {blob_id}"));
            }
            // Its proof may be gone, while a later post of the same blob is still stored.
            let retention = network.find_longest_retention();
            if retention.is_some_and(|retention| certificate.timestamp + retention < now) {
                return Ok(CheckedAnswer::NotServed);
            }
            let certificate = certificate.verify(network);
            let certificate = certificate.map_err(|error| error.to_string())?;
            // A longer retention keeps the proof past its promise, unless it was deleted before.
            let is_expired = network.is_expired(&certificate, now);
            Ok(
                match is_expired || network.is_old_epoch(certificate.epoch) {
                    true => CheckedAnswer::OldInvalidEncoding(certificate),
                    false => CheckedAnswer::InvalidEncoding(certificate),
                },
            )
        }
        FragmentAnswer::NotFound => Ok(CheckedAnswer::Denial),
        FragmentAnswer::CatchingUp => Ok(CheckedAnswer::NotServed),
    }
}
