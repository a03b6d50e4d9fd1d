//! The OP Stack Alt-DA wire contract.

use crate::support::*;
use certda_client::read_network_file;
use certda_core::{Certificate, NetworkId, decode, encode};
use reqwest::Method;
use serde_json::Value;

/// After the type, the layer, the version and the network id.
const EPOCH_OFFSET: usize = 35;
const CERTIFICATE_OFFSET: usize = 43;

/// The commitment that an earlier release made for the same certificate.
fn convert_to_version_0(commitment: &[u8]) -> Vec<u8> {
    [&commitment[..2], &[0], &commitment[CERTIFICATE_OFFSET..]].concat()
}

fn build_get_path(commitment: &[u8]) -> String {
    format!("/get/0x{}", hex::encode(commitment))
}

fn read_network_id(network: &TestNetwork, file_name: &str) -> NetworkId {
    read_network_file(&network.get_path(file_name))
        .unwrap()
        .id()
}

fn format_network_id_option(network: &TestNetwork, file_name: &str) -> String {
    format!("--network-id {}", read_network_id(network, file_name))
}

async fn expect_verdict(gateway: &TestGateway, commitment: &[u8], expected_code: u8) {
    let response = expect_status(gateway.get(&build_get_path(commitment)), 418).await;
    let verdict: Value = response.json().await.unwrap();
    assert_eq!(verdict["StatusCode"], expected_code);
    assert!(verdict["Msg"].is_string());
}

#[tokio::test]
async fn every_spelling_returns_a_raw_commitment_that_another_gateway_resolves() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let reader = network.start_gateway("").await;
    let network_id = read_network_id(&network, "network.toml");
    let expected_prefix = [&[0x01, 0x63, 0x02][..], &network_id.0, &[0; 8]].concat();
    for method in [Method::POST, Method::PUT] {
        for path in ["/put", "/put/"] {
            let payload = format!("{method} {path}");
            let request = gateway.create_request(method.clone(), path);
            let commitment = expect_bytes(request.body(payload.clone())).await;
            assert_eq!(commitment[..CERTIFICATE_OFFSET], expected_prefix);
            let digits = hex::encode(&commitment);
            for path in [
                build_get_path(&convert_to_version_0(&commitment)),
                format!("/get/0x{digits}"),
                format!("/get/{digits}?l1_inclusion_block_number=7"),
            ] {
                assert_eq!(expect_bytes(reader.get(&path)).await, payload.as_bytes());
            }
        }
    }
    let commitment = expect_bytes(gateway.put("/put?commitment_mode=standard", "plain")).await;
    assert_eq!(commitment[0], 0x02);
    let legacy_commitment = [&[0], &commitment[CERTIFICATE_OFFSET - 2..]].concat();
    for commitment in [commitment, legacy_commitment] {
        let path = build_get_path(&commitment) + "?commitment_mode=standard";
        assert_eq!(expect_bytes(reader.get(&path)).await, b"plain");
    }
}

#[tokio::test]
async fn only_verdicts_that_every_gateway_reaches_are_418() {
    let network = TestNetwork::start();
    let pin = format_network_id_option(&network, "network.toml");
    let options = format!("--app-dir apps/app-0 --alt-da-layer 7 {pin}");
    let gateway = network.start_gateway(&options).await;
    let commitment = expect_bytes(gateway.put("/put", "payload")).await;
    assert_eq!(commitment[1], 7);
    let flip_bit = |offset: usize| {
        let mut tampered = commitment.clone();
        tampered[offset] ^= 1;
        tampered
    };

    expect_verdict(&gateway, &commitment[..EPOCH_OFFSET], 1).await;
    // The certificate ends with its epoch, a bitmap of one byte and its signature.
    let other_epoch = flip_bit(commitment.len() - 48 - 1 - 2);
    for (tampered, expected_code) in [
        (commitment[..90].to_vec(), 1),
        (other_epoch, 1),
        (flip_bit(90), 3),
    ] {
        expect_verdict(&gateway, &tampered, expected_code).await;
        expect_verdict(&gateway, &convert_to_version_0(&tampered), expected_code).await;
    }
    // Another type, layer or format version, a keccak commitment, and bad hex.
    let others = [flip_bit(0), flip_bit(1), flip_bit(2), vec![0; 33]];
    for path in (others.iter().map(|other| build_get_path(other))).chain(["/get/0xzz".into()]) {
        expect_error(gateway.get(&path), 400, "invalid_request").await;
    }
    let keccak_put = gateway.put(&format!("/put/0x00{STATE_ROOT}"), "payload");
    expect_error(keccak_put, 400, "invalid_request").await;
}

#[tokio::test]
async fn a_gateway_with_several_apps_needs_an_explicit_alt_da_app() {
    let network = TestNetwork::start();
    let options = "--app-dir apps/app-0 --app-dir apps/app-1";
    let gateway = network.start_gateway(options).await;
    expect_error(gateway.put("/put", "payload"), 403, "app_not_held").await;
    let app_id = gateway.app_ids[1].clone();
    drop(gateway);

    let gateway = (network.start_gateway(&format!("{options} --alt-da-app {app_id}"))).await;
    let commitment = expect_bytes(gateway.put("/put", "payload")).await;
    assert!(hex::encode(commitment).contains(&app_id));
}

#[tokio::test]
async fn an_outage_is_503_and_never_404() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let path = build_get_path(&expect_bytes(gateway.put("/put", "payload")).await);
    drop(gateway);

    network.run_localnet("kill 1-3");
    let gateway = (network.start_gateway("--app-dir apps/app-0 --timeout 1s")).await;
    expect_error(gateway.get(&path), 503, "unavailable").await;
    expect_error(gateway.put("/put", "more"), 503, "outcome_unknown").await;
    expect_error(gateway.get("/v1/apps/{app}/head"), 503, "unavailable").await;
    expect_json(gateway.get("/health")).await;

    network.run_localnet("start 1-3");
    wait_until("the payload", async || {
        let response = gateway.get(&path).send().await.unwrap();
        assert!([200, 503].contains(&response.status().as_u16()));
        response.text().await.unwrap() == "payload"
    })
    .await;
}

#[tokio::test]
async fn a_payload_is_404_once_its_retention_has_ended() {
    let network = TestNetwork::start_with("--retention 1s");
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let path = build_get_path(&expect_bytes(gateway.put("/put", "payload")).await);
    wait_until("the validators to drop the payload", async || {
        // A validator's expiry time advances with new certificates.
        expect_bytes(gateway.put("/put", "later payload")).await;
        gateway.get(&path).send().await.unwrap().status() != 200
    })
    .await;
    expect_error(gateway.get(&path), 404, "expired").await;

    // The gateway's own clock is no proof.
    network.run_localnet("kill");
    let reader = network.start_gateway("--timeout 1s").await;
    expect_error(reader.get(&path), 503, "unavailable").await;
}

#[tokio::test]
async fn no_server_url_turns_live_data_into_404() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let path = build_get_path(&expect_bytes(gateway.put("//put/", "payload")).await);
    for prefix in ["/", "//", "/da", "/da/", "/v1", "/v1/blobs", "/get", "/put"] {
        let request = gateway.get(&format!("{prefix}{path}?l1_inclusion_block_number=7"));
        assert_eq!(expect_bytes(request).await, b"payload", "{prefix}");
    }
    assert_eq!(
        expect_bytes(gateway.get(&format!("{path}/"))).await,
        b"payload"
    );
    // The second would otherwise return the status page as the payload.
    for path in [format!("{path}/x"), format!("/?a=b{path}"), "/get/".into()] {
        expect_error(gateway.get(&path), 400, "invalid_request").await;
    }
    expect_error(gateway.put("/da/put", "payload"), 400, "invalid_request").await;
}

#[tokio::test]
async fn a_gateway_with_a_wrong_network_file_gives_no_verdict() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let commitment = expect_bytes(gateway.put("/put", "payload")).await;
    // The same validators, under another network id.
    let text = std::fs::read_to_string(network.get_path("network.toml")).unwrap();
    let mut file: toml::Table = text.parse().unwrap();
    file["parameters"]["vote_window"] = "31s".into();
    std::fs::write(network.get_path("other.toml"), file.to_string()).unwrap();

    let pin = format_network_id_option(&network, "other.toml");
    let reader = (network.start_gateway(&format!("--network other.toml --timeout 1s {pin}"))).await;
    let commitment = convert_to_version_0(&commitment);
    for commitment in [&commitment, &commitment[..50]] {
        let request = reader.get(&build_get_path(commitment));
        let error = expect_error(request, 503, "unavailable").await;
        assert!(
            get_text(&error, "message").contains("network id"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_gateway_on_another_running_network_gives_no_verdict() {
    let (network, other_network) = (TestNetwork::start(), TestNetwork::start());
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let commitment = expect_bytes(gateway.put("/put", "payload")).await;
    let path = build_get_path(&convert_to_version_0(&commitment));
    let reader = other_network.start_gateway("").await;
    let error = expect_error(reader.get(&path), 503, "unavailable").await;
    assert!(get_text(&error, "message").contains("--network-id"));

    let pin = format_network_id_option(&network, "network.toml");
    let output = other_network.create_gateway_command(&pin).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("expected network id"));
}

#[tokio::test]
async fn a_certificate_that_no_network_accepts_gets_its_verdict_without_a_network_id() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let commitment = convert_to_version_0(&expect_bytes(gateway.put("/put", "payload")).await);
    let get_edited = |edit: fn(&mut Certificate)| {
        let mut certificate = decode(&commitment[3..]).unwrap();
        edit(&mut certificate);
        gateway.get(&build_get_path(
            &[&commitment[..3], &encode(&certificate)].concat(),
        ))
    };
    for request in [
        get_edited(|certificate| certificate.signature.0[47] ^= 1),
        get_edited(|certificate| certificate.signers.0 = vec![0b11]),
        get_edited(|certificate| certificate.signers.0.clear()),
    ] {
        let verdict: Value = expect_status(request, 418).await.json().await.unwrap();
        assert_eq!(verdict["StatusCode"], 3);
    }
    // A network of 16 validators may have signed this.
    let request = get_edited(|certificate| certificate.signers.0 = vec![0xff; 2]);
    expect_error(request, 503, "unavailable").await;
}

#[tokio::test]
async fn a_network_id_from_the_wrong_file_drops_only_commitments_of_version_0() {
    let (network, other_network) = (TestNetwork::start(), TestNetwork::start());
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let commitment = expect_bytes(gateway.put("/put", "payload")).await;
    let pin = format_network_id_option(&other_network, "network.toml");
    let reader = other_network.start_gateway(&pin).await;
    let request = reader.get(&build_get_path(&commitment));
    let error = expect_error(request, 400, "invalid_request").await;
    for network in [&network, &other_network] {
        let network_id = read_network_id(network, "network.toml").to_string();
        assert!(get_text(&error, "message").contains(&network_id), "{error}");
    }
    expect_verdict(&reader, &convert_to_version_0(&commitment), 3).await;
}

#[tokio::test]
async fn a_foreign_commitment_is_dropped_once_the_chain_lists_its_network() {
    let (network, other_network) = (TestNetwork::start(), TestNetwork::start());
    let batcher = other_network.start_gateway("--app-dir apps/app-0").await;
    let mut commitment = expect_bytes(batcher.put("/put", "payload")).await;
    let reader = network.start_gateway("").await;
    let request = reader.get(&build_get_path(&commitment));
    expect_error(request, 400, "invalid_request").await;

    let other_id = read_network_id(&other_network, "network.toml");
    let option = format!("--alt-da-skip-network {other_id}");
    expect_verdict(&network.start_gateway(&option).await, &commitment, 3).await;
    let output = (other_network.create_gateway_command(&option).output()).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("lists as another network"));

    // A foreign certificate under this network's id needs no option.
    commitment[3..EPOCH_OFFSET].copy_from_slice(&read_network_id(&network, "network.toml").0);
    expect_verdict(&reader, &commitment, 3).await;
}

#[tokio::test]
async fn a_commitment_of_a_later_epoch_gets_a_verdict_only_from_a_current_quorum() {
    let network = TestNetwork::start();
    let pin = format_network_id_option(&network, "network.toml");
    let options = format!("--app-dir apps/app-0 --timeout 3s {pin}");
    let gateway = network.start_gateway(&options).await;
    let mut commitment = expect_bytes(gateway.put("/put", "payload")).await;
    // The certificate ends with its epoch, a bitmap of one byte and its signature.
    let certificate_epoch_offset = commitment.len() - 48 - 1 - 2;
    (
        commitment[EPOCH_OFFSET],
        commitment[certificate_epoch_offset],
    ) = (1, 1);
    let truncated = &commitment[..CERTIFICATE_OFFSET + 1];
    expect_verdict(&gateway, &commitment, 3).await;
    expect_verdict(&gateway, truncated, 1).await;

    // Without a quorum, epoch 1 may exist, with a format that this release cannot decode.
    network.run_localnet("kill 0 1");
    for commitment in [&commitment, truncated] {
        let error =
            expect_error(gateway.get(&build_get_path(commitment)), 503, "unavailable").await;
        assert!(get_text(&error, "message").contains("epoch 1"), "{error}");
    }
}

#[tokio::test]
async fn a_keccak_commitment_gets_no_verdict_in_the_standard_mode() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("").await;
    let path = format!("/get/0x00{STATE_ROOT}?commitment_mode=standard");
    expect_error(gateway.get(&path), 400, "invalid_request").await;
}
