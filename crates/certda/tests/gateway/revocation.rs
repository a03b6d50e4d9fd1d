//! `certda app revoke`, as the command line, a running gateway and an auditor see it.

use crate::support::*;
use certda_client::{WriteError, Writer};
use certda_core::{Request, StateRoot};
use serde_json::Value;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

fn is_listed_as_revoked(apps: &Value, app_id: &str) -> bool {
    let mut apps = apps.as_array().into_iter().flatten();
    apps.any(|app| app["app_id"] == app_id && app["is_revoked"] == true)
}

#[tokio::test]
async fn a_revoked_app_cannot_write_and_continues_its_chain_after_a_later_grant() {
    let network = TestNetwork::start_with("--vote-window 4s --clock-allowance 1s");
    let (workspace, app_id) = (&network.0, network.0.get_app_id());
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    expect_json(gateway.put_block(0, "first")).await;
    workspace.write_blob("blob", 100);

    network.run_localnet("kill 3");
    let admin_flags = format!("--admin-key net/admin.key --app-id {app_id}");
    let revocation = workspace.run_json(&format!("app revoke {admin_flags}"));
    assert_eq!(revocation["label"], "app-0");
    assert_eq!(revocation["stored_count"], 3);
    expect_error(gateway.put_block(1, "second"), 403, "revoked").await;
    expect_error(gateway.put("/put", "payload"), 403, "revoked").await;
    workspace.assert_failure("post blob", 7, "revoked");
    workspace.run_json("post blob --app-dir net/apps/app-1");

    // The error needs two refusals, so one is from the validator that was down.
    network.run_localnet("start 3");
    workspace.wait_until_ready();
    network.run_localnet("kill 0-1");
    workspace.assert_failure("post blob", 7, "revoked");
    network.run_localnet("start 0-1");
    workspace.wait_until_ready();
    network.run_localnet("wipe 2");
    network.run_localnet("start 2");
    workspace.wait_until_ready();

    let block_path = format!("/v1/apps/{app_id}/blocks/0");
    assert_eq!(expect_bytes(gateway.get(&block_path)).await, b"first");
    assert!(is_listed_as_revoked(
        &workspace.run_json("app list"),
        &app_id
    ));
    for path in ["/v1/apps", "/v1/status"] {
        wait_until(path, async || {
            is_listed_as_revoked(&expect_json(gateway.get(path)).await["apps"], &app_id)
        })
        .await;
    }
    workspace.run_json("audit replay --all");
    workspace.run_json("audit availability --all");

    workspace.assert_failure(
        "app publish net/apps/app-0/grant.toml",
        1,
        "have another grant",
    );
    workspace.run_json(&format!(
        "app grant {admin_flags} --label app-0 --output later.toml"
    ));
    workspace.run_json("app publish later.toml");
    wait_for_status(|| gateway.put_block(1, "second"), 200).await;
    assert!(!is_listed_as_revoked(
        &workspace.run_json("app list"),
        &app_id
    ));
}

#[test]
fn a_revocation_needs_the_admin_key_and_a_quorum_and_outranks_the_stored_grant() {
    let network = TestNetwork::start();
    let (workspace, app_id) = (&network.0, network.0.get_app_id());
    let admin_flags = format!("--admin-key net/admin.key --app-id {app_id}");
    let serial_number = 1_u64 << 60;
    workspace.run_json(&format!(
        "app grant {admin_flags} --label x --serial-number {serial_number} --output later.toml"
    ));
    workspace.run_json("app publish later.toml");
    let revoke = format!("app revoke {admin_flags}");
    workspace.assert_failure(
        &format!("{revoke} --serial-number 5"),
        1,
        "have another grant",
    );
    workspace.assert_failure(
        &revoke.replace("admin.key", "apps/app-0/app.key"),
        1,
        "admin",
    );
    assert_eq!(
        workspace.run_json(&revoke)["serial_number"],
        serial_number + 1
    );
    network.run_localnet("kill 0-1");
    workspace.assert_failure(&format!("{revoke} --timeout 1s"), 3, "latest grant");
}

/// Validators pause a shared connection for refused fragments, which would delay its other apps.
#[tokio::test]
async fn a_revoked_writer_sends_no_further_fragment_until_a_later_grant() {
    let network = TestNetwork::start();
    let fragment_count = Arc::new(AtomicUsize::new(0));
    let counter = fragment_count.clone();
    let client = network.create_filtered_client(move |_, request| {
        let has_fragment = match request {
            Request::Propose(proposal) => proposal.fragment.is_some(),
            Request::Prepare { fragment, .. } => fragment.is_some(),
            _ => false,
        };
        counter.fetch_add(has_fragment.into(), Relaxed);
        true
    });
    let writer = (Writer::open(client, &network.get_path("apps/app-0")).await).unwrap();
    let admin_flags = format!("--admin-key net/admin.key --app-id {}", writer.app_id());
    network.0.run_json(&format!("app revoke {admin_flags}"));
    for is_first_post in [true, false] {
        let blob_result = writer.post_blob("blob".into()).await;
        let block_result = (writer.post_block("block".into(), StateRoot([1; 32]), Some(0))).await;
        for result in [blob_result, block_result] {
            assert!(matches!(result, Err(WriteError::Revoked)), "{result:?}");
        }
        assert_eq!(fragment_count.swap(0, Relaxed) > 0, is_first_post);
    }

    network.0.run_json(&format!(
        "app grant {admin_flags} --label app-0 --output later.toml"
    ));
    network.0.run_json("app publish later.toml");
    writer.post_blob("blob".into()).await.unwrap();
}

#[tokio::test]
async fn a_running_gateway_presents_a_grant_that_is_only_saved_in_its_directory() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    expect_json(gateway.put_block(0, "first")).await;
    let options = format!("--admin-key net/admin.key --app-id {}", gateway.app_ids[0]);
    network.0.run_json(&format!(
        "app revoke {options} --serial-number {}",
        1_u64 << 60
    ));
    expect_error(gateway.put_block(1, "second"), 403, "revoked").await;
    network.0.run_json(&format!(
        "app grant {options} --serial-number {} --label a --output net/apps/app-0/grant.toml",
        1_u64 << 61
    ));
    wait_for_status(|| gateway.put_block(1, "second"), 200).await;
}
