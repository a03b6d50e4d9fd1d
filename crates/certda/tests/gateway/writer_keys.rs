//! `certda keygen writer` and `certda app delegate`, as the command line and a running gateway see them.

use crate::support::*;
use certda_client::{DELEGATION_FILE, KeyRole, WRITER_KEY_FILE, read_key_file};
use certda_core::Ed25519SecretKey;
use std::fs::{copy, read, remove_file, rename, write};
use tokio::io::AsyncWriteExt;

/// Creates an app directory with a writer key and the first app's grant, and returns the public key.
fn create_writer_directory(network: &TestNetwork, name: &str) -> String {
    let keygen = network
        .0
        .run_json(&format!("keygen writer --app-dir net/{name}"));
    let grant_path = network.get_path(&format!("{name}/grant.toml"));
    copy(network.get_path("apps/app-0/grant.toml"), grant_path).unwrap();
    get_text(&keygen, "writer_key").to_owned()
}

fn install_writer_key(network: &TestNetwork, name: &str) {
    for file in [DELEGATION_FILE, WRITER_KEY_FILE] {
        let [source, target] = [name, "apps/app-0"].map(|own| network.get_path(own).join(file));
        copy(source, target.with_extension("new")).unwrap();
        rename(target.with_extension("new"), target).unwrap();
    }
}

#[tokio::test]
async fn a_running_gateway_continues_the_chain_with_each_new_key_and_earlier_keys_are_refused() {
    let network = TestNetwork::start();
    let (workspace, app_id) = (&network.0, network.0.get_app_id());
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    expect_json(gateway.put_block(0, "first")).await;
    // A connection without a key in force may send no frame of this size.
    workspace.write_blob("large", MAX_BLOB_BYTES);
    let delegate = |name: &str, options: &str| {
        let writer_key = create_writer_directory(&network, name);
        workspace.run_json(&format!(
            "app delegate --app-key net/app.key --writer-key {writer_key} --output net/{name}/delegation.toml {options}"
        ))
    };
    copy(
        network.get_path("apps/app-0/app.key"),
        network.get_path("app.key"),
    )
    .unwrap();

    assert_eq!(delegate("first", "")["stored_count"], 4);
    let large_block = generate_bytes(MAX_BLOB_BYTES);
    expect_error(gateway.put_block(1, &large_block), 403, "key_replaced").await;
    expect_error(gateway.put("/put", "payload"), 403, "key_replaced").await;
    workspace.assert_failure("post large", 7, "replaced this key");
    install_writer_key(&network, "first");
    remove_file(network.get_path("apps/app-0/app.key")).unwrap();
    wait_for_status(|| gateway.put_block(1, &large_block), 200).await;

    // The gateway's connection puts this one in force.
    let serial_number = delegate("second", "--offline")["serial_number"].clone();
    workspace.run_json("post large --app-dir net/first");
    install_writer_key(&network, "second");
    wait_until("the second delegation", async || {
        let apps = workspace.run_json("app list");
        let mut apps = apps.as_array().unwrap().iter();
        apps.any(|app| app["delegation"]["serial_number"] == serial_number)
    })
    .await;
    wait_for_status(|| gateway.put_block(2, "third"), 200).await;
    workspace.assert_failure("post large --app-dir net/first", 7, "replaced this key");
    workspace.assert_failure("app publish net/first/delegation.toml", 1, "is not above");
    assert_eq!(workspace.run_json("synchronize")["next_sequence"], 3);
    let block_path = format!("/v1/apps/{app_id}/blocks/0");
    assert_eq!(expect_bytes(gateway.get(&block_path)).await, b"first");
    workspace.run_json("audit replay --all");
}

#[tokio::test]
async fn a_gateway_whose_directory_has_the_next_key_gives_no_final_refusal() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    expect_json(gateway.put_block(0, "first")).await;
    let header = "Content-Length: 1\r\nConnection: close";
    let mut upload = gateway
        .begin_request("PUT", "/v1/apps/{app}/blobs", header)
        .await;
    let writer_key = create_writer_directory(&network, "next");
    network.0.run_json(&format!(
        "app delegate --app-key net/apps/app-0/app.key --writer-key {writer_key} --output net/next/delegation.toml"
    ));
    install_writer_key(&network, "next");
    wait_until("the next key", async || {
        let status = gateway
            .put_block(1, "second")
            .send()
            .await
            .unwrap()
            .status();
        assert!(status == 200 || status == 503, "{status}");
        status == 200
    })
    .await;
    upload.write_all(b"0").await.unwrap();
    let response = read_until_closed(upload).await;
    assert!(
        response.contains("\"preempted\"") || response.starts_with("HTTP/1.1 200"),
        "{response}"
    );
}

#[test]
fn a_detached_signature_admits_the_writer_of_an_app_that_has_never_connected() {
    let network = TestNetwork::start();
    let (workspace, app_id) = (&network.0, network.0.get_app_id());
    let writer_key = create_writer_directory(&network, "writer");
    workspace.write_blob("blob", 100);
    let post = "post blob --app-dir net/writer";
    workspace.assert_failure(post, 1, "delegation.toml: the file does not exist");

    let delegate = format!("app delegate --app-id {app_id} --writer-key {writer_key}");
    let request = workspace.run_json(&format!("{delegate} --message-output net/message"));
    let seed = read_key_file(&network.get_path("apps/app-0/app.key"), KeyRole::App).unwrap();
    let message = read(network.get_path("message")).unwrap();
    assert_eq!(request["message"], hex::encode(&message));
    let signature = Ed25519SecretKey::from_seed(seed).sign(&message);
    write(network.get_path("signature"), signature.0).unwrap();

    let finish = format!(
        "{delegate} --signature net/signature --output net/writer/delegation.toml --serial-number"
    );
    workspace.assert_failure(
        &format!("{finish} 1"),
        5,
        "the signature is not that of app",
    );
    workspace.assert_failure(&format!("{finish} 0"), 2, "expected an integer from 1");
    for _ in 0..2 {
        workspace.run_json(&format!("{finish} {}", request["serial_number"]));
    }
    workspace.run_json(&format!("{post} --state-root {STATE_ROOT}"));
    let shown = workspace.run_json("app show --app-dir net/writer");
    assert_eq!(shown["app_id"], app_id);
    assert_eq!(shown["delegation"]["writer_key"], writer_key);
    workspace.assert_failure("post blob", 7, "replaced this key");
}
