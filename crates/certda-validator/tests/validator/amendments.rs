use crate::fixture::{Fixture, VALIDATOR, call};
use certda_core::testing::{create_network, replace_validators};
use certda_core::{Epoch, List, Parameters, Request, Response};
use certda_store::{Disk, MemoryDisk, Store};
use std::time::Duration;

#[tokio::test(start_paused = true)]
async fn anyone_gets_the_amendments_after_an_epoch() {
    let first = create_network(4, Parameters::default());
    let network = replace_validators(&replace_validators(&first, &[]), &[]);
    let amendments: Vec<_> = network.list_amendments(Epoch::FIRST).cloned().collect();
    let disk = MemoryDisk::new();
    Store::initialize(&disk, &first, VALIDATOR).unwrap();
    let fixture = Fixture::start_on_disk(network, disk).await;
    let session = fixture.open_anonymous_session();
    for (epoch, expected) in [(0, &amendments[..]), (1, &amendments[1..]), (u16::MAX, &[])] {
        let response = call(
            &session,
            Request::GetAmendments {
                after_epoch: Epoch(epoch),
            },
        )
        .await;
        assert_eq!(response, Response::Amendments(List(expected.to_vec())));
    }
}

/// Returns the epoch of a validator that is given an amendment with `free_bytes` on its disk.
async fn submit_amendment(free_bytes: u64) -> Epoch {
    let fixture = Fixture::start(Parameters::default()).await;
    // The first maintenance creates the reserve file.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let used_bytes = fixture
        .disk
        .get_space()
        .map(|own| own.total_bytes - own.free_bytes);
    (fixture.disk).set_capacity(Some(used_bytes.unwrap() + free_bytes));
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(
        fixture
            .validator
            .get_status()
            .problem
            .unwrap()
            .contains("full")
    );
    let later = replace_validators(&fixture.network, &[]);
    let amendment = later.list_amendments(Epoch::FIRST).next().unwrap();
    let request = Request::SubmitAmendment(Box::new(amendment.clone()));
    call(&fixture.open_anonymous_session(), request).await;
    fixture.validator.get_network().epoch()
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_applies_an_amendment_in_its_headroom() {
    assert_eq!(submit_amendment(16 << 10).await, Epoch(1));
}

/// Other files have taken the headroom.
#[tokio::test(start_paused = true)]
async fn a_disk_without_a_free_block_applies_an_amendment() {
    assert_eq!(submit_amendment(0).await, Epoch(1));
}
