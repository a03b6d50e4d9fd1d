//! Decodes an upload without copying its fragment's data.

use crate::response_decoding::decode_fragment;
use crate::{DecodeError, Fragment, Proposal, Request, decode};
use borsh::BorshDeserialize;
use bytes::Bytes;

/// The variant indexes of `Request`.
const PROPOSE_TAG: u8 = 1;
const PREPARE_TAG: u8 = 28;
const STORE_BLOB_TAG: u8 = 32;
/// The variant index of `Option::Some`.
const SOME_TAG: u8 = 1;

/// Equal to [`decode`], but the data of an upload's fragment keeps `payload` in memory.
pub fn decode_request(payload: &Bytes) -> Result<Request, DecodeError> {
    decode_upload(payload).map_or_else(|| decode(payload), Ok)
}

/// Returns `None` for a request without a fragment, and for a malformed one.
fn decode_upload(payload: &Bytes) -> Option<Request> {
    let (tag, mut input) = payload.split_first()?;
    match *tag {
        PROPOSE_TAG => decode_proposal(payload, input).map(Request::Propose),
        STORE_BLOB_TAG => decode_proposal(payload, input).map(Request::StoreBlob),
        PREPARE_TAG => Some(Request::Prepare {
            intent: BorshDeserialize::deserialize(&mut input).ok()?,
            fragment: Some(decode_last_fragment(payload, input)?),
        }),
        _ => None,
    }
}

fn decode_proposal(payload: &Bytes, mut input: &[u8]) -> Option<Proposal> {
    let (body, hash_hint) = BorshDeserialize::deserialize(&mut input).ok()?;
    Some(Proposal {
        body,
        hash_hint,
        fragment: Some(decode_last_fragment(payload, input)?),
    })
}

fn decode_last_fragment(payload: &Bytes, input: &[u8]) -> Option<Fragment> {
    let mut input = input.strip_prefix(&[SOME_TAG])?;
    decode_fragment(payload, &mut input).filter(|_| input.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::create_placeholder_fragment;
    use crate::*;

    fn encode_uploads() -> [Bytes; 3] {
        let (key, id) = (Ed25519SecretKey::from_seed([1; 32]), NetworkId::ZERO);
        let (fragment, timestamp) = (Some(create_placeholder_fragment(vec![7; 9])), Timestamp(5));
        let proposal = Proposal {
            body: ProposalBody::Blob(BlobProposal::sign(&key, id, BlobId::ZERO, timestamp)),
            hash_hint: Some(HashHint::ZERO),
            fragment: fragment.clone(),
        };
        let round = WriterRound::sign(&key, id, 1, (0, [0; 16]));
        let header = StateHeader::new_successor(key.app_id(), None, BlobId::ZERO, StateRoot::ZERO);
        let kind = IntentKind::Prepared {
            timestamp,
            is_replacement: false,
            fast_quorum: 4,
        };
        let intent = Box::new(Intent::sign(&key, id, round, header, kind));
        let requests = [
            Request::Propose(proposal.clone()),
            Request::StoreBlob(proposal),
            Request::Prepare { intent, fragment },
        ];
        requests.map(|request| encode(&request).into())
    }

    #[test]
    fn fragment_data_is_a_slice_of_the_payload() {
        for payload in encode_uploads() {
            let fragment = match decode_request(&payload).unwrap() {
                Request::Propose(proposal) | Request::StoreBlob(proposal) => proposal.fragment,
                Request::Prepare { fragment, .. } => fragment,
                _ => None,
            };
            assert!((payload.as_ptr_range()).contains(&fragment.unwrap().data.as_ptr()));
        }
    }

    #[test]
    fn result_equals_the_derived_decoder_for_every_prefix_and_altered_byte() {
        for valid in encode_uploads() {
            let mut payloads = vec![valid.to_vec(), [&valid[..], &[0]].concat()];
            for index in 0..valid.len() {
                payloads.push(valid[..index].to_vec());
                for mask in [1, 2, 0x80] {
                    let mut altered = valid.to_vec();
                    altered[index] ^= mask;
                    payloads.push(altered);
                }
            }
            for payload in payloads.into_iter().map(Bytes::from) {
                assert_eq!(decode_request(&payload), decode(&payload));
            }
        }
    }
}
