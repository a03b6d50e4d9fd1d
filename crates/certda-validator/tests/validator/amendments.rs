use crate::fixture::{Fixture, VALIDATOR, call};
use certda_core::testing::{create_network, replace_validators};
use certda_core::{Epoch, List, Parameters, Request, Response};
use certda_store::{MemoryDisk, Store};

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
