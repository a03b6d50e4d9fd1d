//! App directories that are unusable, added or removed, and their tokens.

use crate::support::*;
use certda_client::{Writer, read_grant_file};
use reqwest::RequestBuilder;
use rustix::process::Resource;
use std::fs::{copy, create_dir, remove_file, rename, write};
use std::time::Duration;
use tokio::io::AsyncWriteExt;

const TOKENS: [&str; 3] = [
    "token-of-the-first-app",
    "token-of-the-second-app",
    "token-of-the-gateway",
];

fn read_app_ids(network: &TestNetwork) -> [String; 2] {
    [0, 1].map(|index| {
        let path = network.get_path(&format!("apps/app-{index}/grant.toml"));
        read_grant_file(&path).unwrap().app_id.to_string()
    })
}

fn put_blob(gateway: &TestGateway, app_id: &str) -> RequestBuilder {
    gateway.put(&format!("/v1/apps/{app_id}/blobs"), "blob")
}

#[tokio::test]
async fn an_unusable_app_directory_gets_a_warning_and_is_served_once_it_is_repaired() {
    let network = TestNetwork::start();
    let [first, second] = read_app_ids(&network);
    let get_path = |path| network.get_path(path);
    rename(get_path("apps/app-0/grant.toml"), get_path("grant.toml")).unwrap();
    create_dir(get_path("apps/truncated")).unwrap();
    write(get_path("apps/truncated/app.key"), "version = ").unwrap();
    write(get_path("apps/notes.txt"), "not a directory").unwrap();

    let log = std::fs::File::create(get_path("gateway.log")).unwrap();
    let command = network.create_gateway_command("--apps-dir apps");
    let gateway = TestGateway::start_with_log(command, log.into()).await;
    expect_json(put_blob(&gateway, &second)).await;
    expect_error(put_blob(&gateway, &first), 403, "app_not_held").await;
    // The directory that happens to be usable is not "the only app".
    expect_error(gateway.put("/put", "payload"), 403, "app_not_held").await;

    rename(get_path("grant.toml"), get_path("apps/app-0/grant.toml")).unwrap();
    wait_for_status(|| put_blob(&gateway, &first), 200).await;
    let log = std::fs::read_to_string(get_path("gateway.log")).unwrap();
    for (name, expected_count) in [
        ("grant.toml", 1),
        ("app.key", 1),
        ("notes.txt", 0),
        ("added the app", 1),
    ] {
        assert_eq!(log.matches(name).count(), expected_count, "{log}");
    }
}

#[tokio::test]
async fn neither_of_two_copies_of_an_app_directory_is_served() {
    let network = TestNetwork::start();
    let [_, second] = read_app_ids(&network);
    create_dir(network.get_path("apps/a-backup")).unwrap();
    for name in ["app.key", "grant.toml"] {
        let get_path = |directory| network.get_path(directory).join(name);
        copy(get_path("apps/app-0"), get_path("apps/a-backup")).unwrap();
    }
    assert_eq!(
        network.start_gateway("--apps-dir apps").await.app_ids,
        [second]
    );
}

#[tokio::test]
async fn apps_are_added_and_removed_without_a_restart() {
    let network = TestNetwork::start();
    let [first, second] = read_app_ids(&network);
    let move_app = |from, to| rename(network.get_path(from), network.get_path(to)).unwrap();
    create_dir(network.get_path("served")).unwrap();
    let gateway = network.start_gateway("--apps-dir served").await;
    let put_block = |gateway: &TestGateway, sequence| {
        gateway.put(&build_block_path(sequence).replace("{app}", &first), "x")
    };
    move_app("apps/app-0", "served/a");
    wait_for_status(|| put_block(&gateway, 0), 200).await;
    move_app("apps/app-1", "served/b");
    wait_for_status(|| put_blob(&gateway, &second), 200).await;
    let commitment = expect_bytes(gateway.put("/put", "payload")).await;
    assert!(hex::encode(commitment).contains(&first));

    // Another gateway continues the chain.
    let other_gateway = network.start_gateway("--apps-dir apps").await;
    move_app("served/a", "apps/app-0");
    wait_for_status(|| put_block(&gateway, 0), 403).await;
    wait_for_status(|| put_block(&other_gateway, 1), 200).await;
    expect_json(put_blob(&gateway, &second)).await;

    // Another app takes the same path.
    move_app("served/b", "retired");
    move_app("apps/app-0", "served/b");
    wait_for_status(|| put_block(&gateway, 2), 200).await;
    expect_error(put_blob(&gateway, &second), 403, "app_not_held").await;
}

#[tokio::test]
async fn a_removed_apps_key_is_not_proved_on_new_connections() {
    let network = TestNetwork::start();
    let [first, second] = read_app_ids(&network);
    let (client, get_path) = (network.create_client(), |path| network.get_path(path));
    // It shares the gateway's connections, and so shows whether they prove the app's key.
    let writer = Writer::open(
        client.clone().with_timeout(Duration::from_secs(3)),
        &get_path("apps/app-0"),
    )
    .await
    .unwrap();
    let mut config = certda_gateway::GatewayConfig::default();
    config.apps.parent_directory = Some(get_path("apps"));
    let mut gateway = network.start_gateway("").await;
    gateway.url = format!("http://{}", spawn_gateway(client, config).await);

    // The first round adds the app again on the connections that it was removed on.
    for restarts_validators in [false, true] {
        rename(get_path("apps/app-0"), get_path("removed")).unwrap();
        wait_for_status(|| put_blob(&gateway, &first), 403).await;
        if restarts_validators {
            network.run_localnet("kill");
            network.run_localnet("start");
            wait_for_status(|| put_blob(&gateway, &second), 200).await;
            assert!(writer.post_blob("other".into()).await.is_err());
        }
        rename(get_path("removed"), get_path("apps/app-0")).unwrap();
        wait_for_status(|| put_blob(&gateway, &first), 200).await;
    }
}

#[tokio::test]
async fn an_apps_token_authorizes_only_that_app_and_changes_without_a_restart() {
    let network = TestNetwork::start();
    let [first, second] = read_app_ids(&network);
    let token_path = network.get_path("apps/app-0/gateway.token");
    write(&token_path, format!("{}\r\n", TOKENS[0])).unwrap();
    write(network.get_path("apps/app-1/gateway.token"), TOKENS[1]).unwrap();
    write(network.get_path("token"), TOKENS[2]).unwrap();
    let gateway = (network.start_gateway("--apps-dir apps --token-file token")).await;
    for (app_id, statuses) in [(&first, [200, 401, 200]), (&second, [401, 200, 200])] {
        for (token, status) in TOKENS.into_iter().zip(statuses) {
            expect_status(put_blob(&gateway, app_id).bearer_auth(token), status).await;
        }
    }
    drop(gateway);

    // On loopback, an app without any token is open to local programs.
    let gateway = network.start_gateway("--apps-dir apps").await;
    let put_first = || put_blob(&gateway, &first);
    expect_error(put_first(), 401, "unauthorized").await;
    write(&token_path, "short").unwrap();
    wait_for_status(|| put_first().bearer_auth(TOKENS[0]), 401).await;
    expect_error(put_first(), 401, "unauthorized").await;
    expect_error(put_first().bearer_auth("short"), 401, "unauthorized").await;
    write(&token_path, TOKENS[2]).unwrap();
    wait_for_status(|| put_first().bearer_auth(TOKENS[2]), 200).await;

    // `rm -r` may delete the token before the key.
    remove_file(&token_path).unwrap();
    wait_for_status(|| put_first().bearer_auth(TOKENS[2]), 401).await;
    expect_error(put_first(), 401, "unauthorized").await;
    drop(gateway);
    let gateway = network.start_gateway("--apps-dir apps").await;
    expect_error(put_blob(&gateway, &first), 401, "unauthorized").await;
    write(&token_path, "\u{feff}None\r\n").unwrap();
    wait_for_status(|| put_blob(&gateway, &first), 200).await;
}

/// Copies the first app to `directory`, up to its token file.
fn copy_key_and_grant(network: &TestNetwork, directory: &str) {
    std::fs::create_dir_all(network.get_path(directory)).unwrap();
    for name in ["grant.toml", "app.key"] {
        let get_path = |directory| network.get_path(directory).join(name);
        copy(get_path("apps/app-0"), get_path(directory)).unwrap();
    }
}

/// The status of a write without a token, once the gateway holds the app.
async fn get_first_status(gateway: &TestGateway, app_id: &str) -> u16 {
    let mut status = 403;
    wait_until("the app", async || {
        let response = put_blob(gateway, app_id).send().await.unwrap();
        status = response.status().as_u16();
        status != 403
    })
    .await;
    status
}

/// Returns the status of a write while a copy to `served/a` lacks its token file.
async fn write_during_copy(
    existing_directory: &str,
    options: &str,
    is_gateway_started_first: bool,
) -> u16 {
    let network = TestNetwork::start();
    let [first, _] = read_app_ids(&network);
    std::fs::create_dir_all(network.get_path(existing_directory)).unwrap();
    let copy_files = || copy_key_and_grant(&network, "served/a");
    (!is_gateway_started_first).then(copy_files);
    let gateway = network.start_gateway(options).await;
    is_gateway_started_first.then(copy_files);
    let status = get_first_status(&gateway, &first).await;
    write(network.get_path("served/a/gateway.token"), TOKENS[0]).unwrap();
    wait_for_status(|| put_blob(&gateway, &first).bearer_auth(TOKENS[0]), 200).await;
    status
}

#[tokio::test]
async fn an_app_whose_copy_pauses_before_its_token_file_is_never_open() {
    let statuses = tokio::join!(
        write_during_copy("served", "--apps-dir served", true),
        write_during_copy("served/a", "--apps-dir served", true),
        write_during_copy("served", "--app-dir apps/app-1 --app-dir served/a", true),
        write_during_copy("served", "--apps-dir served", false),
    );
    assert_eq!(statuses, (401, 401, 401, 401));
}

#[tokio::test]
async fn a_standby_with_only_the_key_and_the_grant_continues_the_chain() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let first_state = expect_json(gateway.put_block(0, "first")).await;
    drop(gateway);
    copy_key_and_grant(&network, "standby");
    write(network.get_path("token"), TOKENS[2]).unwrap();
    let gateway = (network.start_gateway("--app-dir standby --token-file token")).await;
    // The gateway can write to no file.
    gateway.set_soft_limit(Resource::Fsize, Some(0));
    let second_state = expect_json(gateway.put_block(1, "second").bearer_auth(TOKENS[2])).await;
    assert_eq!(network.get_path("standby").read_dir().unwrap().count(), 2);
    assert_eq!(
        second_state["previous_header_hash"],
        first_state["header_hash"]
    );
}

#[tokio::test]
async fn a_temporary_copy_does_not_close_an_app_without_a_token() {
    let network = TestNetwork::start();
    let [first, second] = read_app_ids(&network);
    let gateway = network.start_gateway("--apps-dir apps").await;
    copy_key_and_grant(&network, "apps/a-copy");
    // The removal of the other app shows that a scan has seen the copy.
    rename(network.get_path("apps/app-1"), network.get_path("retired")).unwrap();
    wait_for_status(|| put_blob(&gateway, &second), 403).await;
    expect_json(put_blob(&gateway, &first)).await;
}

#[tokio::test]
async fn a_rotated_gateway_token_replaces_the_old_one_and_no_file_opens_the_gateway() {
    let network = TestNetwork::start();
    let token_path = network.get_path("token");
    write(&token_path, TOKENS[0]).unwrap();
    let gateway = (network.start_gateway("--app-dir apps/app-0 --token-file token")).await;
    let put_payload = || gateway.put("/put", "payload");
    for new_text in [Some("none"), None] {
        write(&token_path, TOKENS[1]).unwrap();
        wait_for_status(|| put_payload().bearer_auth(TOKENS[1]), 200).await;
        expect_error(put_payload().bearer_auth(TOKENS[0]), 401, "unauthorized").await;
        (new_text.map_or_else(|| remove_file(&token_path), |text| write(&token_path, text)))
            .unwrap();
        wait_for_status(|| put_payload().bearer_auth(TOKENS[1]), 401).await;
        expect_error(put_payload(), 401, "unauthorized").await;
    }
}

#[tokio::test]
async fn a_token_file_that_cannot_be_read_is_503_and_not_a_wrong_token() {
    let network = TestNetwork::start();
    let log_path = network.get_path("gateway.log");
    for (options, name) in [
        ("--token-file token", "token"),
        ("", "apps/app-0/gateway.token"),
    ] {
        write(network.get_path(name), TOKENS[0]).unwrap();
        let options = format!("--app-dir apps/app-0 --client-timeout 10m {options}");
        let log = std::fs::File::create(&log_path).unwrap();
        let command = network.create_gateway_command(&options);
        let gateway = TestGateway::start_with_log(command, log.into()).await;
        let mut socket = gateway.connect().await;
        gateway.wait_for_metric("open_connections", 2).await;
        gateway.set_soft_limit(Resource::Nofile, Some(0));
        let warning = format!("{name}: Too many open files");
        let has_warning = async || {
            std::fs::read_to_string(&log_path)
                .unwrap()
                .contains(&warning)
        };
        wait_until(&warning, has_warning).await;

        let request = format!(
            "PUT /put HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\nConnection: close\r\n\r\n",
            TOKENS[0]
        );
        socket.write_all(request.as_bytes()).await.unwrap();
        let response = read_until_closed(socket).await;
        assert!(response.starts_with("HTTP/1.1 503"), "{response}");
        gateway.set_soft_limit(Resource::Nofile, None);
        wait_for_status(
            || gateway.put("/put", "payload").bearer_auth(TOKENS[0]),
            200,
        )
        .await;
    }
}

#[tokio::test]
async fn a_gateway_serves_more_apps_than_it_has_descriptors() {
    let network = TestNetwork::start();
    network.run_localnet("up --apps 128");
    let mut command = network.create_gateway_command("--apps-dir apps");
    limit_descriptors(&mut command, 100);
    let gateway = TestGateway::start(command).await;
    assert_eq!(gateway.app_ids.len(), 128);
    let paths = (gateway.app_ids.iter()).map(|app_id| build_block_path(0).replace("{app}", app_id));
    futures::future::join_all(paths.map(|path| expect_json(gateway.put(&path, "block")))).await;
}

#[tokio::test]
async fn tokens_and_removals_apply_while_the_apps_directory_cannot_be_listed() {
    let network = TestNetwork::start();
    let [first, second] = read_app_ids(&network);
    let get_path = |path| network.get_path(path);
    rename(get_path("apps/app-0"), get_path("first")).unwrap();
    write(get_path("first/gateway.token"), TOKENS[0]).unwrap();
    let gateway = network
        .start_gateway("--app-dir first --apps-dir apps")
        .await;
    rename(get_path("apps"), get_path("retired")).unwrap();
    write(get_path("first/gateway.token"), TOKENS[1]).unwrap();
    let put_first = |token| put_blob(&gateway, &first).bearer_auth(token);
    wait_for_status(|| put_first(TOKENS[1]), 200).await;
    expect_error(put_first(TOKENS[0]), 401, "unauthorized").await;
    wait_for_status(|| put_blob(&gateway, &second), 403).await;
}

#[tokio::test]
async fn the_default_alt_da_app_does_not_change_while_its_directory_is_moved_out() {
    let network = TestNetwork::start();
    let [first, second] = read_app_ids(&network);
    let move_app = |from, to| rename(network.get_path(from), network.get_path(to)).unwrap();
    move_app("apps/app-1", "second");
    let gateway = network.start_gateway("--apps-dir apps").await;
    move_app("second", "apps/app-1");
    wait_for_status(|| put_blob(&gateway, &second), 200).await;
    move_app("apps/app-0", "first");
    wait_for_status(|| put_blob(&gateway, &first), 403).await;
    expect_error(gateway.put("/put", "payload"), 403, "app_not_held").await;
    move_app("first", "apps/app-0");
    wait_for_status(|| put_blob(&gateway, &first), 200).await;
    let commitment = expect_bytes(gateway.put("/put", "payload")).await;
    assert!(hex::encode(commitment).contains(&first));
}

#[tokio::test]
async fn named_pipes_in_other_app_directories_delay_no_token_change() {
    let network = TestNetwork::start();
    network.run_localnet("up --apps 4");
    let [first, _] = read_app_ids(&network);
    let token_path = network.get_path("apps/app-0/gateway.token");
    write(&token_path, TOKENS[0]).unwrap();
    let added_directory = network.get_path("added");
    rename(network.get_path("apps/app-3"), &added_directory).unwrap();
    let log_path = network.get_path("gateway.log");
    let log = std::fs::File::create(&log_path).unwrap();
    let command = network.create_gateway_command("--apps-dir apps");
    let gateway = TestGateway::start_with_log(command, log.into()).await;

    for path in [
        "apps/app-1/gateway.token",
        "apps/app-2/app.key",
        "added/grant.toml",
    ] {
        let pipe_path = network.get_path("pipe");
        let status = std::process::Command::new("mkfifo")
            .arg(&pipe_path)
            .status();
        assert!(status.unwrap().success());
        rename(pipe_path, network.get_path(path)).unwrap();
    }
    rename(added_directory, network.get_path("apps/app-3")).unwrap();
    for path in ["app-1/gateway.token", "app-3/grant.toml"] {
        let warning = format!("{path}: expected a regular file");
        wait_until(&warning, async || {
            std::fs::read_to_string(&log_path)
                .unwrap()
                .contains(&warning)
        })
        .await;
    }
    write(&token_path, TOKENS[1]).unwrap();
    wait_for_status(|| put_blob(&gateway, &first).bearer_auth(TOKENS[1]), 200).await;
    expect_status(put_blob(&gateway, &first).bearer_auth(TOKENS[0]), 401).await;
}

#[tokio::test]
async fn the_token_of_a_directory_with_an_unreadable_key_does_not_open_the_previous_app() {
    let network = TestNetwork::start();
    let [first, _] = read_app_ids(&network);
    let get_path = |path| network.get_path(path);
    write(get_path("apps/app-0/gateway.token"), TOKENS[0]).unwrap();
    let gateway = network.start_gateway("--apps-dir apps").await;
    // A copy of another app's directory has stopped inside its key file.
    write(get_path("apps/app-0/app.key"), "version = ").unwrap();
    write(get_path("apps/app-0/gateway.token"), "none").unwrap();
    wait_until("a changed token", async || {
        put_blob(&gateway, &first).send().await.unwrap().status() != 401
    })
    .await;
    expect_error(put_blob(&gateway, &first), 503, "unavailable").await;
}
