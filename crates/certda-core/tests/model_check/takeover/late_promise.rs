//! The shortest run in which a late promise made a takeover drop a signed header.

use super::chain::{Chain, Event, Step};
use crate::fixtures::{create_header, create_intent, create_round};
use certda_core::{
    AppId, IntentKind, Promises, RoundPromise, Thresholds, Timestamp, ValidatorIndex, Verified,
};

fn handle_event(chain: &mut Chain, event: Event) -> Vec<Step> {
    chain.handle_event(event);
    std::iter::from_fn(|| chain.poll_step()).collect()
}

#[test]
fn a_missing_fragment_counts_only_if_it_was_requested_after_the_promise() {
    let (header, mut intent) = (create_header("a"), create_intent("a", 0, false));
    intent.kind = IntentKind::Prepared {
        timestamp: Timestamp(0),
        is_replacement: false,
        fast_quorum: 3,
    };
    let mut promises = Promises::new(AppId::ZERO, Thresholds::new(4).unwrap(), None);
    let mut add_promise = |validator, has_intent: bool| {
        let mut promise = RoundPromise::default();
        (promise.intents.accepted).extend(has_intent.then(|| intent.clone()));
        promises.add_promise(ValidatorIndex(validator), Verified::new_unchecked(promise));
        Event::Promised(Box::new(promises.clone()))
    };
    let create_request = |promise_count| Step::StoreCandidate {
        header,
        needs_offer: false,
        keepers: certda_core::Keepers::Unknown,
        promise_count,
    };
    let report_absence = |promise_count| Event::BlobAbsent {
        header,
        validators: [1, 2, 3].map(ValidatorIndex).into(),
        promise_count,
    };
    let mut chain = Chain::new(AppId::ZERO);
    chain.begin_takeover(create_round(1));
    add_promise(0, true);
    add_promise(1, false);
    assert_eq!(
        handle_event(&mut chain, add_promise(2, false)),
        [create_request(3)]
    );
    assert_eq!(handle_event(&mut chain, report_absence(3)), []);
    // Validator 3 has accepted the earlier writer's `Prepare` since it lacked its fragment.
    assert_eq!(
        handle_event(&mut chain, add_promise(3, true)),
        [create_request(4)]
    );
    assert_eq!(handle_event(&mut chain, report_absence(3)), []);
    let steps = handle_event(&mut chain, report_absence(4));
    assert!(matches!(
        steps[..],
        [Step::EndTakeover { .. }, Step::SendMark(_)]
    ));
}
