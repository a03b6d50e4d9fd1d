//! The apps' usage, and the list of apps in pages.

use crate::scripted_network::ScriptedNetwork;
use crate::scripted_validator::{Behavior, FAULTS};
use certda_client::ReadError;
use certda_core::{AppId, AppUsage};
use std::num::NonZeroUsize;
use std::ops::Range;

fn set_usage(network: &ScriptedNetwork, range: Range<usize>, app_id: AppId, counts: (u64, u64)) {
    let (blob_count, blob_bytes) = counts;
    network.update_validators(range, |validator| {
        validator.usage.insert(
            app_id,
            AppUsage {
                blob_count,
                blob_bytes,
            },
        );
    });
}

#[tokio::test(start_paused = true)]
async fn faulty_validators_cannot_move_a_figure_outside_the_correct_range() {
    for (validator_count, faulty_count) in [(4, 1), (6, 1), (9, 2), (10, 3)] {
        for lie in [(0, 0), (u64::MAX, u64::MAX), (0, u64::MAX), (u64::MAX, 0)] {
            let (network, app_id) = (ScriptedNetwork::new(validator_count), AppId::ZERO);
            let validator_count = usize::from(validator_count);
            set_usage(&network, 0..faulty_count, app_id, lie);
            set_usage(&network, faulty_count..validator_count, app_id, (10, 1000));
            set_usage(&network, faulty_count..faulty_count + 1, app_id, (11, 1100));
            // The only quorum thus includes every faulty validator.
            let quorum = network.network.thresholds().quorum();
            network.set_behavior(quorum..validator_count, Behavior::Silent);
            let usage = network.create_reader().get_usage(&[app_id]).await.unwrap()[0];
            assert!((10..=11).contains(&usage.blob_count), "{usage:?}");
            assert!((1000..=1100).contains(&usage.blob_bytes), "{usage:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn usage_is_unavailable_without_a_quorum_of_ready_validators() {
    let network = ScriptedNetwork::new(4);
    network.set_behavior(0..2, Behavior::CatchingUp);
    let result = network.create_reader().get_usage(&[AppId::ZERO]).await;
    assert!(
        matches!(result, Err(ReadError::Unavailable { .. })),
        "{result:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn pages_list_each_app_once_with_its_own_usage() {
    let network = ScriptedNetwork::new(4);
    let mut app_ids = Vec::from_iter((0..6).map(|_| network.add_app().app_id()));
    app_ids.sort();
    let expected = Vec::from_iter(app_ids.into_iter().zip(1..));
    for (app_id, blob_count) in &expected {
        set_usage(&network, 0..4, *app_id, (*blob_count, 0));
    }
    network.update_all(|validator| validator.apps_per_page = Some(4));
    for (fault, limit) in FAULTS.into_iter().zip((1..=7).cycle()) {
        network.set_behavior(0..1, fault);
        let (reader, mut listed, mut after) = (network.create_reader(), Vec::new(), None);
        loop {
            let page = reader.list_app_summaries(after, NonZeroUsize::new(limit).unwrap());
            let page = page.await.unwrap();
            assert_eq!(page.apps.len(), limit.min(expected.len() - listed.len()));
            listed.extend(
                page.apps
                    .iter()
                    .map(|app| (app.app_id, app.usage.blob_count)),
            );
            after = page.next_after;
            assert_eq!(after.is_none(), listed.len() == expected.len());
            if after.is_none() {
                break;
            }
        }
        assert_eq!(listed, expected, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn more_apps_than_one_request_holds_keep_their_order() {
    let network = ScriptedNetwork::new(4);
    let create_id = |index: u64| AppId(certda_core::hash_with_domain("app", &index));
    (0..1100).for_each(|index| set_usage(&network, 0..4, create_id(index), (index, 0)));
    let app_ids = Vec::from_iter((0..1100).map(create_id));
    let usages = network.create_reader().get_usage(&app_ids).await.unwrap();
    assert!(usages.iter().map(|usage| usage.blob_count).eq(0..1100));
}
