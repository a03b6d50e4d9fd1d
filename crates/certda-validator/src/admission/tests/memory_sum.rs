//! The sizes of the pools in docs/operations.md are those of the code.

use super::*;
use certda_net::{DEFAULT_MAX_CONNECTIONS, MAX_CONNECTION_BYTES, READ_BUFFER_POOL_BYTES};

fn list_pool_bytes(validator_count: u8) -> [(&'static str, usize); 8] {
    let network = create_network(validator_count, Parameters::default());
    let admission = Admission::new(&network, &Limits::default());
    let connection_bytes = DEFAULT_MAX_CONNECTIONS * MAX_CONNECTION_BYTES + READ_BUFFER_POOL_BYTES;
    let peer = &admission.peers[0];
    [
        ("Connections", connection_bytes),
        ("Apps' small frames", SMALL_FRAME_POOL_BYTES + BACKLOG_BYTES),
        (
            "Apps' larger frames",
            admission.pool.get_capacity(Share::LargeFrames),
        ),
        (
            "Anonymous requests and small responses",
            SMALL_BUFFER_POOL_BYTES,
        ),
        (
            "Larger responses",
            admission.pool.get_capacity(Share::LargeResponses),
        ),
        (
            "Stored fragments being loaded",
            2 * admission.stored_fragments.get_capacity(),
        ),
        ("Proof downloads", 2 * LARGE_PROOF_BUDGET_BYTES),
        (
            "Each peer's frames and responses",
            peer.frame_budget.get_capacity() + peer.response_budget.get_capacity(),
        ),
    ]
}

#[tokio::test]
async fn pools_have_their_documented_sizes_and_those_of_clients_are_below_1_gib() {
    const CLIENT_POOL_COUNT: usize = 6;
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/operations.md");
    let page = std::fs::read_to_string(path).unwrap();
    let columns = [4, 100].map(|validator_count| {
        let mut rows = list_pool_bytes(validator_count).to_vec();
        let client_bytes = rows[..CLIENT_POOL_COUNT].iter().map(|row| row.1).sum();
        assert!(client_bytes < 1 << 30, "{client_bytes}");
        rows.push(("**Pools of apps and readers**", client_bytes));
        rows
    });
    for ((name, first_bytes), (_, second_bytes)) in columns[0].iter().zip(&columns[1]) {
        let [first_mib, second_mib] =
            [first_bytes, second_bytes].map(|bytes| (bytes + (1 << 19)) >> 20);
        let row = format!("| {name} | {first_mib} | {second_mib} |");
        assert!(page.contains(&row), "{path} lacks the row {row}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: the memory bound exceeds the provisioned 2 GiB")]
async fn known_issue_the_memory_bound_exceeds_the_provisioned_memory() {
    /// The parts in no pool, for 4 validators, as calculated in journal/memory-bounds.md.
    const UNPOOLED_BYTES: usize = 1543 << 20;
    let pool_bytes: usize = list_pool_bytes(4).iter().map(|row| row.1).sum();
    assert!(
        pool_bytes + UNPOOLED_BYTES <= 2 << 30,
        "known issue: the memory bound exceeds the provisioned 2 GiB"
    );
}
