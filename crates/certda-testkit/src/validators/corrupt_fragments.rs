//! Serves fragments with a changed bit, path, size or length, or a forged invalid-encoding claim.

use super::{ByzantineValidator, Exchange};
use crate::forgery::forge_certificate;
use certda_core::{BlobId, FragmentAnswer, Response, Subject};

pub(super) async fn answer_request(adversary: &ByzantineValidator, exchange: Exchange) -> Response {
    let mut response = exchange.honest_response.await;
    if let Response::Fragments(answers) = &mut response {
        for answer in &mut answers.0 {
            corrupt_answer(adversary, answer);
        }
    }
    response
}

fn corrupt_answer(adversary: &ByzantineValidator, answer: &mut FragmentAnswer) {
    let FragmentAnswer::Found(fragment) = answer else {
        return;
    };
    let client = &adversary.client;
    match adversary.select_variant(8) {
        0 => fragment.merkle_path[0].0[0] ^= 1,
        1 => fragment.header.size ^= 1,
        2 => fragment.data.truncate(1),
        3 => {
            let subject = Subject::InvalidEncoding {
                app_id: fragment.header.app_id,
                blob_id: client.network.codec().compute_blob_id(&fragment.header),
                proof_blob_id: BlobId(adversary.generate_seed()),
            };
            let certificate = forge_certificate(
                &client.network.get_latest(),
                subject,
                client.environment.now(),
            );
            *answer = FragmentAnswer::InvalidEncoding(certificate);
        }
        _ => {
            let mut data = fragment.data.to_vec();
            data[0] ^= 1;
            fragment.data = data.into();
        }
    }
}
