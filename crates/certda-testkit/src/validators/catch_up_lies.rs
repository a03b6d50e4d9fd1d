//! Answers queries for heads and locks with nothing, or with forgeries that would frame an app.

use super::{ByzantineValidator, Exchange};
use crate::forgery::{forge_certificate, forge_header, forge_lock};
use certda_core::{AppState, BootId, EquivocationProof, Lock, LockKind, Locks, Response, Subject};

pub(super) async fn answer_request(adversary: &ByzantineValidator, exchange: Exchange) -> Response {
    let (network, now) = (
        &adversary.client.network.get_latest(),
        adversary.client.environment.now(),
    );
    let variant = adversary.select_variant(6);
    let mut response = exchange
        .edit_app_states(|app_id, state| {
            let [first, second] = [adversary.generate_seed(), adversary.generate_seed()]
                .map(|seed| forge_header(app_id, state.head_header(), seed));
            match variant {
                0 => {
                    let proposal = forge_lock(network, first, now).into();
                    state.locks = Locks::from_iter([Lock {
                        proposal,
                        kind: LockKind::Own,
                    }]);
                }
                1 => state.head = Some(forge_certificate(network, Subject::State(first), now)),
                2 => {
                    state.equivocation = Some(Box::new(EquivocationProof {
                        first: forge_lock(network, first, now),
                        second: forge_lock(network, second, now),
                    }));
                }
                _ => *state = AppState::default(),
            }
        })
        .await;
    if let Response::Apps(page) = &mut response {
        match variant {
            // An empty answer is valid, so it counts toward the peer's quorum.
            3 | 4 => (page.apps.0, page.has_more) = (Vec::new(), false),
            5 => page.boot_id = BootId([adversary.generate_seed()[0]; 16]),
            _ => {}
        }
    }
    response
}
