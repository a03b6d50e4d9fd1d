//! Decodes a list of fragments without copying their data, which is most of what a reader receives.

use crate::encoding::deserialize_list;
use crate::fragment::MAX_MERKLE_PATH_LENGTH;
use crate::{DecodeError, Fragment, FragmentAnswer, List, MAX_LIST_LENGTH, Response, decode};
use borsh::BorshDeserialize;
use bytes::Bytes;

/// The variant indexes of `Response::Fragments` and `FragmentAnswer::Found`.
const FRAGMENTS_TAG: u8 = 3;
const FOUND_TAG: u8 = 0;

/// Equal to [`decode`], but the data of each fragment in a list keeps `payload` in memory.
pub fn decode_response(payload: &Bytes) -> Result<Response, DecodeError> {
    match decode_fragment_list(payload) {
        Some(answers) => Ok(Response::Fragments(List(answers))),
        None => decode(payload),
    }
}

/// Returns `None` for another response, and for a malformed one.
fn decode_fragment_list(payload: &Bytes) -> Option<Vec<FragmentAnswer>> {
    let mut input = payload.strip_prefix(&[FRAGMENTS_TAG])?;
    let count = u32::deserialize(&mut input).ok()? as usize;
    if count > MAX_LIST_LENGTH {
        return None;
    }
    let answers = (0..count).map(|_| decode_answer(payload, &mut input));
    let answers: Option<_> = answers.collect();
    answers.filter(|_| input.is_empty())
}

fn decode_answer(payload: &Bytes, input: &mut &[u8]) -> Option<FragmentAnswer> {
    let Some(fields) = input.strip_prefix(&[FOUND_TAG]) else {
        return FragmentAnswer::deserialize(input).ok();
    };
    *input = fields;
    decode_fragment(payload, input).map(FragmentAnswer::Found)
}

/// Consumes a fragment from `input`, which is a part of `payload`.
pub(crate) fn decode_fragment(payload: &Bytes, input: &mut &[u8]) -> Option<Fragment> {
    let (header, index) = BorshDeserialize::deserialize(input).ok()?;
    let merkle_path = deserialize_list::<MAX_MERKLE_PATH_LENGTH, _, _>(input).ok()?;
    let length = u32::deserialize(input).ok()? as usize;
    Some(Fragment {
        header,
        index,
        merkle_path,
        data: payload.slice_ref(input.split_off(..length)?),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AppId, Codec, Thresholds, ValidatorIndex, encode};

    fn encode_fragment_list() -> Bytes {
        let codec = Codec::new(Thresholds::new(4).unwrap(), 1024);
        let blob = codec.encode_blob(AppId::ZERO, vec![7; 100].into()).unwrap();
        let [first, second] =
            [0, 1].map(|index| FragmentAnswer::Found(blob.get_fragment(ValidatorIndex(index))));
        let answers = vec![
            first,
            FragmentAnswer::NotFound,
            second,
            FragmentAnswer::CatchingUp,
        ];
        encode(&Response::Fragments(List(answers))).into()
    }

    #[test]
    fn fragment_data_is_a_slice_of_the_payload() {
        let payload = encode_fragment_list();
        let Ok(Response::Fragments(List(answers))) = decode_response(&payload) else {
            panic!("expected a list of fragments");
        };
        let FragmentAnswer::Found(fragment) = &answers[2] else {
            panic!("expected a fragment");
        };
        assert!(payload.as_ptr_range().contains(&fragment.data.as_ptr()));
    }

    #[test]
    fn result_equals_the_derived_decoder_for_every_prefix_and_altered_byte() {
        let valid = encode_fragment_list();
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
            assert_eq!(decode_response(&payload), decode(&payload));
        }
    }
}
