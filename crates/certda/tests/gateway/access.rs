//! Who may write.

use crate::support::*;

const TOKEN: &str = "0123456789abcdef-token";

fn list_write_paths() -> [String; 5] {
    [
        "/put".into(),
        "/put/".into(),
        "/v1/apps/{app}/blobs".into(),
        "/v1/apps/{app}/states/0".into(),
        build_block_path(0),
    ]
}

#[tokio::test]
async fn without_a_token_web_pages_and_proxies_cannot_write() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    for path in list_write_paths() {
        for (name, value) in [
            ("origin", "https://page.example"),
            ("origin", "null"),
            ("host", "rebound.example:3100"),
            ("host", "localhost.example"),
            ("x-forwarded-for", "192.0.2.1"),
        ] {
            let request = gateway.put(&path, "payload").header(name, value);
            expect_error(request, 403, "forbidden_origin").await;
        }
    }
    for host in ["LOCALHOST:3100", "127.0.0.2", "[::1]:3100"] {
        expect_bytes(gateway.put("/put", "payload").header("host", host)).await;
    }
}

#[tokio::test]
async fn with_a_token_every_write_needs_it_and_no_read_does() {
    let network = TestNetwork::start();
    std::fs::write(network.get_path("token"), format!("\u{feff}{TOKEN}\r\n")).unwrap();
    let from_file = network.create_gateway_command("--app-dir apps/app-0 --token-file token");
    let mut from_environment = network.create_gateway_command("--app-dir apps/app-1");
    from_environment.env("CERTDA_GATEWAY_TOKEN", TOKEN);

    for command in [from_file, from_environment] {
        let gateway = TestGateway::start(command).await;
        for path in list_write_paths() {
            expect_error(gateway.put(&path, "block"), 401, "unauthorized").await;
            let with_prefix = gateway.put(&path, "block").bearer_auth(&TOKEN[..20]);
            expect_error(with_prefix, 401, "unauthorized").await;
        }
        expect_error(gateway.synchronize_app(), 401, "unauthorized").await;
        let write = gateway.put_block(0, "block").bearer_auth(TOKEN);
        expect_json(write.header("host", "gateway.example")).await;
        let read = gateway.get("/v1/apps/{app}/blocks/0");
        assert_eq!(expect_bytes(read).await, b"block");
    }
}

#[tokio::test]
async fn the_token_is_also_accepted_as_a_basic_password() {
    let network = TestNetwork::start();
    std::fs::write(network.get_path("token"), TOKEN).unwrap();
    let gateway = (network.start_gateway("--app-dir apps/app-0 --token-file token")).await;
    let put = |user, password| gateway.put("/put", "payload").basic_auth(user, password);
    for user in ["batcher", ""] {
        expect_bytes(put(user, Some(TOKEN))).await;
    }
    expect_error(put("batcher", Some(&TOKEN[1..])), 401, "unauthorized").await;
    let refusal = expect_status(put(TOKEN, None), 401).await;
    let challenges = Vec::from_iter(refusal.headers().get_all("www-authenticate"));
    assert_eq!(challenges, ["Bearer", "Basic realm=\"certda\""]);
    let from_page = put("batcher", Some(TOKEN)).header("origin", "https://page.example");
    expect_error(from_page, 403, "forbidden_origin").await;
}

#[tokio::test]
async fn refuses_to_start_with_unsafe_or_unusable_options() {
    let network = TestNetwork::start();
    // The port is taken, so nothing would be bound even if a check failed.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let off_loopback = format!("--app-dir apps/app-1 --listen 0.0.0.0:{port}");
    std::fs::write(network.get_path("token"), "short\n").unwrap();
    let unknown_app = format!("--alt-da-app {STATE_ROOT}");
    for (options, expected_message) in [
        (off_loopback.as_str(), "needs a token"),
        ("--token-file token", "at least 16"),
        ("--app-dir apps/app-2", "app-2"),
        ("--fast-quorum 2", "expected 3 to 4"),
        ("--fast-quorum 5", "expected 3 to 4"),
        ("--apps-dir missing", "cannot list the app directories"),
        ("--max-buffered 1KiB", "below the network's blob limit"),
        ("--max-memory 100MiB", "4096 connections need"),
        (&unknown_app, "not in any of the app directories"),
    ] {
        let mut command = network.create_command(&format!("gateway {options}"));
        let output = command.output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success());
        assert!(message.contains(expected_message), "{options}: {message}");
    }
}

#[tokio::test]
async fn an_app_directory_counts_once_however_it_is_named() {
    let network = TestNetwork::start();
    let before_command = "--app-dir apps/app-0 gateway --json --listen 127.0.0.1:0";
    let gateway = TestGateway::start(network.create_command(before_command)).await;
    assert_eq!(gateway.app_ids.len(), 1);
    drop(gateway);

    for (options, expected_count) in [("", 1), ("--apps-dir apps", 2)] {
        let mut command = network.create_gateway_command(options);
        command.env("CERTDA_APP_DIR", network.get_path("apps/app-1"));
        assert_eq!(
            TestGateway::start(command).await.app_ids.len(),
            expected_count
        );
    }
}
