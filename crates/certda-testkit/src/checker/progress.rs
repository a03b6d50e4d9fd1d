//! P4: an honest post is certified within its timeout if a quorum is honest and voting throughout.

use super::{has_concurrent_writers, list_byzantine_validators, list_posts};
use crate::history::{Event, Operation, PostResult};
use certda_core::Network;

pub(super) fn check_progress(network: &Network, events: &[Event]) -> Vec<String> {
    let outages: Vec<_> = (events.iter())
        .filter_map(|event| match event.operation {
            Operation::Outage { validator, .. } => Some((validator, event.start_ms, event.end_ms)),
            _ => None,
        })
        .collect();
    let byzantine_validators = list_byzantine_validators(events);
    let mut messages = Vec::new();
    for (event, post) in list_posts(events).filter(|(_, post)| post.is_honest) {
        let error = match &post.result {
            PostResult::Error(error) => error,
            PostResult::Preempted if !has_concurrent_writers(events, post.app_id, event) => {
                "it was preempted without another writer"
            }
            _ => continue,
        };
        let mut faulty_validators = byzantine_validators.clone();
        for (validator, start_ms, end_ms) in &outages {
            if *start_ms <= event.end_ms && event.start_ms <= *end_ms {
                faulty_validators.insert(*validator);
            }
        }
        if faulty_validators.len() <= network.thresholds().max_faulty() {
            messages.push(format!(
                "the post of app {} at {} failed with {} faulty validators: {error}",
                post.app_id,
                event.start_ms,
                faulty_validators.len()
            ));
        }
    }
    messages
}
