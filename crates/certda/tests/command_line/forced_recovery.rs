//! The runbook for more than `f` lost disks.

use crate::harness::{Workspace, format_root};
use certda_client::{Client, KeyRole, read_grant_file, read_key_file, read_network_file};
use certda_core::*;
use certda_net::CallError;

const FORCE_COMMAND: &str =
    "validator --config net/validators/0/validator.toml --force-recovery-risking-forks";

#[test]
fn forced_recovery_adopts_a_single_survivors_lock_and_resumes_writes() {
    let workspace = Workspace::with_localnet("--validators 7 --vote-window 5s");
    workspace.write_blob("block", 50_000);
    workspace.run_json("post block --certificate certificate");
    workspace.wait_until_ready();
    workspace.run_json("localnet down --dir net 0");
    workspace.assert_failure(FORCE_COMMAND, 1, "no sign of lost locks");
    workspace.run_json("localnet wipe --dir net 0");
    workspace.assert_failure(FORCE_COMMAND, 1, "suffices for an ordinary recovery");

    workspace.run_json("localnet wipe --dir net 0-2");
    workspace.run_json("localnet start --dir net 1");
    propose_header(&workspace, ValidatorIndex(6), StateRoot([1; 32])).unwrap();
    workspace.assert_failure("post block --timeout 2s", 3, "of 5 votes");
    workspace.assert_failure(FORCE_COMMAND, 3, "validator 2: unreachable");
    let result = workspace.run_json(&format!("{FORCE_COMMAND} --skip-peers 2"));
    assert_eq!(result["merged_peers"], serde_json::json!([3, 4, 5, 6]));

    // Validator 6 stays down, so the lock can only come from the forced recovery.
    workspace.run_json("localnet kill --dir net 6");
    workspace.run_json("localnet start --dir net 0 2");
    let expected_locks = vec![StateRoot([1; 32])];
    assert_eq!(
        list_locked_roots(&workspace, ValidatorIndex(0)),
        expected_locks
    );

    // With validator 0, 2f + 1 peers answer, so the other two recover without force.
    workspace.run_json("localnet start --dir net 6");
    workspace.wait_until_ready();
    for index in 0..3 {
        let result = propose_header(&workspace, ValidatorIndex(index), StateRoot([2; 32]));
        assert!(
            matches!(result, Err(CallError::Refused(Refusal::Locked { .. }))),
            "{result:?}"
        );
    }
    workspace.run_json("localnet kill --dir net 5-6");
    let root = format_root(1);
    workspace.run_json(&format!(
        "post block --app-dir net/apps/app-1 --state-root {root}"
    ));
    workspace.run_json("localnet kill --dir net 3-4");
    workspace.assert_retrieves("--certificate certificate", "block");
}

#[test]
fn a_blob_post_restores_a_block_that_lost_its_fragments() {
    let workspace = Workspace::with_localnet("--apps 1 --vote-window 5s");
    workspace.write_blob("block", 50_000);
    workspace.run_json("localnet down --dir net 3");
    workspace.run_json(&format!("post block --state-root {}", format_root(1)));
    workspace.run_json("localnet wipe --dir net 0-1");
    workspace.run_json("localnet start --dir net 1 3");
    workspace.run_json(FORCE_COMMAND);
    workspace.run_json("localnet start --dir net 0");
    let selector = format!("--app-id {} --sequence 0", workspace.get_app_id());
    workspace.assert_failure(
        &format!("get {selector} --output - --timeout 2s"),
        3,
        "unavailable",
    );

    workspace.run_json("post block --timeout 2min");
    workspace.wait_until_ready();
    workspace.assert_retrieves(&selector, "block");
}

/// Sends one request as the first app.
pub fn call_validator(
    workspace: &Workspace,
    validator: ValidatorIndex,
    build_request: impl FnOnce(&Client, &Ed25519SecretKey) -> Request,
) -> Result<Response, CallError> {
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    let directory = workspace.resolve_path("net/apps/app-0");
    let seed = read_key_file(&directory.join("app.key"), KeyRole::App).unwrap();
    let principal = Principal::App(read_grant_file(&directory.join("grant.toml")).unwrap());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, key) = (Client::new(network), Ed25519SecretKey::from_seed(seed));
        let request = build_request(&client, &key);
        client
            .transport
            .add_credential(Credential { principal, key });
        client.transport.call(validator, &request).await
    })
}

fn propose_header(
    workspace: &Workspace,
    validator: ValidatorIndex,
    state_root: StateRoot,
) -> Result<Response, CallError> {
    call_validator(workspace, validator, |client, key| {
        let codec = client.network.codec();
        let blob = codec.encode_blob(key.app_id(), "state".into()).unwrap();
        let header = StateHeader::new_successor(key.app_id(), None, blob.blob_id(), state_root);
        let now = client.environment.now();
        Request::Propose(Proposal {
            body: ProposalBody::State(
                SignedHeader::sign(key, client.network.id(), header, now).into(),
            ),
            fragment: Some(blob.get_fragment(validator)),
            hash_hint: None,
        })
    })
}

fn list_locked_roots(workspace: &Workspace, validator: ValidatorIndex) -> Vec<StateRoot> {
    let response = call_validator(workspace, validator, |_, _| Request::ListApps {
        after: None,
    });
    let Ok(Response::Apps(page)) = response else {
        panic!("expected a page of apps, found {response:?}");
    };
    let locks = page.apps.0.iter().flat_map(|(_, state)| state.locks.iter());
    locks.map(|lock| lock.header().state_root).collect()
}
