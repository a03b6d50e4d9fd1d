//! Operators change a running network with the commands of docs/epochs.md.

use crate::harness::*;
use bytes::Bytes;
use certda_client::{Client, KeyRole, Reader, Writer, read_key_file, read_network_file};
use certda_core::*;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::sync::Arc;
use std::time::Duration;

/// A new validator's recovery takes the vote window and twice the clock allowance.
pub const SHORT_WINDOW: &str = "--vote-window 4s --clock-allowance 1s";

fn create_block(sequence: u64) -> Bytes {
    sequence.to_le_bytes().repeat(300).into()
}

fn format_config(seat: usize) -> String {
    format!("--config net/validators/{seat}/validator.toml")
}

/// Returns the arguments of `network approve`, without `--config`.
pub fn create_draft(workspace: &Workspace, name: &str, changes: &str) -> String {
    let draft = workspace.run_json(&format!("network amend {changes} --output {name}"));
    format!(
        "network approve {name} --hash {}",
        get_text(&draft, "amendment_hash")
    )
}

pub fn approve_draft(workspace: &Workspace, approve: &str, seat: usize) -> Value {
    workspace.run_json(&format!("{approve} {}", format_config(seat)))
}

/// Every try must fail. On a busy machine, a refusal can also name a seat that answered late.
fn wait_for_refusal(workspace: &Workspace, approve: &str, seat: usize, text: &str) {
    wait_until(|| {
        let output =
            workspace.run_command(&format!("{approve} {} --timeout 3s", format_config(seat)));
        assert_exit_code(&output, 3);
        String::from_utf8_lossy(&output.stderr).contains(text)
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn every_operator_is_replaced_under_load_and_the_first_network_file_reads_every_block() {
    let workspace = Arc::new(Workspace::with_localnet(SHORT_WINDOW));
    let first = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    let app_directory = workspace.resolve_path("net/apps/app-0");
    let writer = (Writer::open(Client::new(first.clone()), &app_directory).await).unwrap();
    let operators = workspace.clone();
    let changes = tokio::task::spawn_blocking(move || {
        operators.wait_until_ready();
        operators.run_json("localnet rotate-key --dir net 2");
        operators.run_json("localnet replace --dir net 0-3")
    });
    let mut epochs = Vec::new();
    while !changes.is_finished() {
        let sequence = epochs.len() as u64;
        let post = writer.post_block(create_block(sequence), StateRoot::ZERO, Some(sequence));
        epochs.push(post.await.unwrap().epoch);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(changes.await.unwrap()["epoch"], 5);
    assert_eq!((epochs[0], epochs[epochs.len() - 1]), (Epoch(0), Epoch(5)));

    // No validator that has signed a block of epoch 0 is left.
    let client = Client::new(first.clone());
    let reader = Reader::new(client.clone());
    workspace.run_json("localnet kill --dir net 1");
    for sequence in 0..epochs.len() as u64 {
        let (_, block) = reader.get_block(writer.app_id(), sequence).await.unwrap();
        assert_eq!(block, create_block(sequence), "sequence {sequence}");
    }
    for (old, new) in first
        .validators()
        .iter()
        .zip(client.network.get_latest().validators())
    {
        assert_ne!(old.identity_key, new.identity_key);
    }
}

#[test]
fn operators_replace_the_admin_key_and_rotate_a_key_after_a_rival_draft() {
    let workspace = Workspace::with_localnet(SHORT_WINDOW);
    workspace.wait_until_ready();
    workspace.write_file("first.toml", workspace.read_file("net/network.toml"));
    workspace.write_blob("block", 1000);
    let post = |app: usize, sequence: u64| {
        format!(
            "post block --sequence {sequence} --state-root {} --app-dir net/apps/app-{app}",
            format_root(1)
        )
    };
    workspace.run_json(&post(0, 0));
    let app_id = get_text(&workspace.run_json(&post(1, 0)), "app_id");

    workspace.run_json("keygen admin --output admin.key --public-output admin.toml");
    workspace.run_json("keygen validator --seat 3 --output net/validators/3/validator.key.next --public-output 3.toml");
    workspace.assert_failure(
        "network amend --admin admin.toml --output draft",
        2,
        "--keep-all-grants",
    );
    workspace.assert_failure(
        "network amend --move 4=host:1 --output draft",
        1,
        "seat 4 does not exist",
    );
    let changes = "--validator 3.toml --admin admin.toml --keep-grants net/apps/app-0/grant.toml";
    let approve = create_draft(&workspace, "draft", changes);
    let rival = create_draft(&workspace, "rival", "");

    let unconfirmed = format!("network approve draft {}", format_config(3));
    for text in [
        "\"app-0\": keeps its grant",
        "\"app-1\": loses its grant",
        "keeps seat 3",
        "nothing was approved",
    ] {
        workspace.assert_failure(&unconfirmed, 2, text);
    }
    let wrong_hash = format!("{unconfirmed} --hash {}", format_root(1));
    workspace.assert_failure(&wrong_hash, 1, "--hash is");
    for _ in 0..2 {
        let result = approve_draft(&workspace, &approve, 0);
        assert_eq!(result["approved_by"], json!([0]));
        assert_eq!(result["waiting_for"], "2 more of 3 approvals");
    }
    approve_draft(&workspace, &rival, 1);
    workspace.run_json(&format!("network withdraw {}", format_config(2)));
    for seat in [1, 2] {
        workspace.assert_failure(
            &format!("{approve} {}", format_config(seat)),
            1,
            "is closed",
        );
    }
    let status = String::from_utf8(workspace.run_command("status").stdout).unwrap();
    assert_eq!(status.matches("1 of 3 approvals").count(), 2, "{status}");

    let retry = create_draft(&workspace, "retry", "--retry draft");
    for (seat, is_in_force) in [(1, false), (2, false), (3, true), (0, true)] {
        assert_eq!(
            approve_draft(&workspace, &retry, seat)["is_in_force"],
            is_in_force
        );
    }
    workspace.assert_failure(
        &format!("{rival} {}", format_config(0)),
        6,
        "another amendment",
    );
    wait_until(|| {
        !workspace
            .resolve_path("net/validators/3/validator.key.next")
            .exists()
    });

    workspace.run_json(&post(0, 1));
    workspace.assert_failure(&post(1, 1), 7, "revoked");
    let apps = workspace.run_json("app list");
    let app = (apps.as_array().unwrap().iter()).find(|app| app["app_id"] == app_id);
    assert_eq!(app.unwrap()["is_revoked"], true);
    assert_eq!(
        workspace.run_json(&format!("head --app-id {app_id}"))["sequence"],
        0
    );
    let grant =
        format!("app grant --app-id {app_id} --label again --serial-number 0 --output grant.toml");
    workspace.assert_failure(&format!("{grant} --admin-key net/admin.key"), 1, "admin");
    workspace.run_json(&format!("{grant} --admin-key admin.key"));
    workspace.run_json("app publish grant.toml");
    assert_eq!(workspace.run_json(&post(1, 1))["sequence"], 1);

    let updated = workspace.run_json("network update --network first.toml");
    assert_eq!(
        (&updated["previous_epoch"], &updated["epoch"]),
        (&json!(0), &json!(1))
    );
    assert_eq!(
        read_network_file(&workspace.resolve_path("first.toml"))
            .unwrap()
            .epoch(),
        Epoch(1)
    );
}

#[test]
fn each_block_is_kept_for_the_retention_of_its_epoch() {
    let workspace = Workspace::with_localnet(&format!("{SHORT_WINDOW} --apps 1 --retention 5s"));
    let app_id = workspace.get_app_id();
    let change_retention = |retention: &str, review: &str| {
        workspace.wait_until_ready();
        let changes = format!("--retention {retention}");
        let approve = create_draft(&workspace, retention, &changes);
        let unconfirmed = format!("network approve {retention} {}", format_config(0));
        workspace.assert_failure(&unconfirmed, 2, review);
        approve_draft(&workspace, &approve, 0);
        approve_draft(&workspace, &approve, 1);
        approve_draft(&workspace, &format!("{approve} --wait"), 2);
    };
    // Returns the length of the promise.
    let post_block = |sequence: u8| {
        workspace.write_blob("block", 1000 + usize::from(sequence));
        let root = format_root(sequence);
        let summary = workspace.run_json(&format!("post block --state-root {root}"));
        let timestamp_ms = summary["timestamp_ms"].as_u64().unwrap();
        Some(summary["retained_until_ms"].as_u64()? - timestamp_ms)
    };
    let get_exit_code = |sequence: u8| {
        let get = format!("get --app-id {app_id} --sequence {sequence} --output -");
        workspace.run_command(&get).status.code()
    };
    assert_eq!(post_block(0), Some(5000));
    wait_until(|| get_exit_code(0) == Some(4));

    change_retention("1h", "retention: 5s becomes 1h");
    assert_eq!(post_block(1), Some(3_600_000));
    change_retention("2s", "disks are freed after 1h");
    assert_eq!(post_block(2), Some(2000));
    // A new validator fetches block 1, which two of the three retentions would have deleted.
    std::thread::sleep(Duration::from_secs(5));
    workspace.run_json("localnet replace --dir net 0");
    workspace.run_json("localnet kill --dir net 2-3");
    workspace.run_json(&format!("get --app-id {app_id} --sequence 1 --output copy"));
    workspace.run_json("localnet start --dir net 2-3");

    change_retention("unlimited", "retention: 2s becomes unlimited");
    assert_eq!(post_block(3), None);
    assert_eq!([0, 1, 2, 3].map(get_exit_code), [4, 0, 0, 0].map(Some));
    let replay = format!("audit replay --app-id {app_id} --from oldest");
    assert_eq!(workspace.run_json(&replay)["missed_count"], 0);
    let finite = "network amend --retention 1d --output draft";
    workspace.assert_failure(finite, 1, "cannot follow an unlimited one");
}

#[test]
fn outdated_files_of_an_operator_are_reported_and_leave_the_data_directory_intact() {
    let workspace = Workspace::with_localnet(SHORT_WINDOW);
    let key_path = "net/validators/0/validator.key";
    let previous_key = workspace.read_file(key_path);
    let first_network_file = workspace.read_file("net/network.toml");
    workspace.wait_until_ready();
    workspace.run_json("localnet rotate-key --dir net 0");
    wait_until(|| workspace.read_file(key_path) != previous_key);
    let current_key = workspace.read_file(key_path);
    let approve = create_draft(&workspace, "draft", "");

    // On another directory the previous key is a retired validator, whose seat's port is in use.
    workspace.write_file("previous.key", &previous_key);
    let config = "data_directory = 'data'\nkey = 'previous.key'\nnetwork = 'net/network.toml'";
    workspace.write_file("retired.toml", config);
    workspace.run_json("network update");
    workspace.assert_failure("validator --config retired.toml", 0, "seat to another key");
    workspace.run_json("localnet down --dir net");

    workspace.write_file(key_path, previous_key);
    let mut validator = (workspace.build_command(&format!("validator {}", format_config(0))))
        .spawn()
        .unwrap();
    // Without the check, it would run as a retired validator.
    let mut first_line = String::new();
    (BufReader::new(validator.stderr.take().unwrap()).read_line(&mut first_line)).unwrap();
    validator.kill().unwrap();
    validator.wait().unwrap();
    assert!(first_line.contains("key has been replaced"), "{first_line}");

    workspace.write_file("net/network.toml", first_network_file);
    let approve = format!("--state-dir empty {approve} {}", format_config(1));
    workspace.assert_failure(&approve, 3, "0 validators answer in epoch 0");

    workspace.write_file(key_path, current_key);
    workspace.run_json("localnet up --dir net");
    let log = String::from_utf8(workspace.read_file("net/validators/0/validator.log")).unwrap();
    assert!(!log.contains("locks may be lost"), "{log}");
}

#[test]
fn two_running_validators_swap_their_ports() {
    // One amendment moves at most `f` seats.
    let workspace = Workspace::with_localnet(&format!("{SHORT_WINDOW} --validators 7"));
    // Without `listen`, a validator follows the port of its seat.
    workspace.run_json("localnet down --dir net");
    let start_validator = |seat: usize| {
        let name = format!("net/validators/{seat}/validator.toml");
        let config = String::from_utf8(workspace.read_file(&name)).unwrap();
        let lines = config.lines().filter(|line| !line.starts_with("listen"));
        workspace.write_file(&format!("{name}.moved"), Vec::from_iter(lines).join("\n"));
        workspace.spawn_process(&format!("validator --config {name}.moved"))
    };
    let _validators = [0, 1].map(start_validator);
    workspace.run_json("localnet start --dir net 2-6");
    let wait_for_epoch = |epoch: u64| {
        wait_until(|| {
            let output = workspace.run_command("status --json");
            let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            (0..7).all(|seat| {
                let validator = &status[seat];
                validator["epoch"] == epoch && validator["state"] == "ready"
            })
        });
    };
    wait_for_epoch(0);
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    let [first, second] = [0, 1].map(|seat| &network.validators()[seat].address);
    let changes = format!("--move 0={second} --move 1={first}");
    let approve = create_draft(&workspace, "draft", &changes);
    for seat in 0..5 {
        approve_draft(&workspace, &approve, seat);
    }
    wait_for_epoch(1);
}

#[test]
fn a_draft_moves_only_the_seats_that_it_names_and_each_file_keeps_its_addresses() {
    let workspace = Workspace::with_localnet(SHORT_WINDOW);
    workspace.wait_until_ready();
    let list_addresses = |name: &str| {
        let network = read_network_file(&workspace.resolve_path(name)).unwrap();
        Vec::from_iter(network.validators().iter().map(|info| info.address.clone()))
    };
    let text = String::from_utf8(workspace.read_file("net/network.toml")).unwrap();
    workspace.write_file("own.toml", text.replace("127.0.0.1:", "localhost:"));
    let names = ["net/network.toml", "own.toml"];
    let expected = names.map(list_addresses);
    assert_ne!(expected[0], expected[1]);

    let moves = create_draft(&workspace, "moves", "--move 0=localhost:1 1=localhost:2");
    wait_for_refusal(&workspace, &moves, 2, "the limit is 1: [0, 1]");
    let occupied = format!("network amend --move 0={} --output draft", expected[0][1]);
    workspace.assert_failure(&occupied, 1, "the address of seat 1");

    workspace.run_json("keygen validator --network own.toml --seat 3 --output net/validators/3/validator.key.next --public-output 3.toml");
    let approve = create_draft(&workspace, "draft", "--network own.toml --validator 3.toml");
    for seat in 0..3 {
        approve_draft(&workspace, &approve, seat);
    }
    for name in names {
        let updated = workspace.run_json(&format!("network update --network {name}"));
        assert_eq!(updated["epoch"], 1);
    }
    assert_eq!(names.map(list_addresses), expected);
}

#[test]
fn an_attempt_that_too_few_validators_can_commit_is_reported_as_closed() {
    let workspace = Workspace::with_localnet(SHORT_WINDOW);
    workspace.wait_until_ready();
    let approve = create_draft(&workspace, "draft", "");
    approve_draft(&workspace, &approve, 0);
    workspace.run_json(&format!("network withdraw {}", format_config(0)));
    workspace.run_json("localnet kill --dir net 3");
    let wait = get_text(&approve_draft(&workspace, &approve, 1), "waiting_for");
    assert!(wait.contains("is closed on seats [0]"), "{wait}");
    workspace.assert_failure(&format!("{approve} {}", format_config(0)), 1, "is closed");
}

#[test]
fn a_rotation_waits_until_the_next_key_is_readable() {
    let workspace = Workspace::with_localnet(SHORT_WINDOW);
    workspace.wait_until_ready();
    let next_path = "net/validators/3/validator.key.next";
    workspace.run_json("keygen validator --seat 3 --output next.key --public-output 3.toml");
    // As on a volume that is not mounted.
    let target = workspace.resolve_path("mounted.key");
    std::os::unix::fs::symlink(&target, workspace.resolve_path(next_path)).unwrap();
    let approve = create_draft(&workspace, "draft", "--validator 3.toml");
    for seat in 0..3 {
        approve_draft(&workspace, &approve, seat);
    }
    let read_log =
        || String::from_utf8(workspace.read_file("net/validators/3/validator.log")).unwrap();
    wait_until(|| read_log().contains("cannot enter the epoch"));

    std::fs::rename(workspace.resolve_path("next.key"), target).unwrap();
    wait_until(|| workspace.run_json("status")[3]["epoch"] == 1);
    assert!(read_log().contains("is_retired=false"), "{}", read_log());
}

#[test]
fn a_key_without_a_seat_waits_unless_its_directory_has_a_validators_data() {
    let workspace = Workspace::with_localnet(SHORT_WINDOW);
    workspace.run_json("localnet kill --dir net 3");
    workspace.run_json("keygen validator --seat 3 --output new.key");
    std::fs::create_dir_all(workspace.resolve_path("data/.snapshot")).unwrap();
    for (name, directory) in [("successor", "data"), ("used", "net/validators/3/data")] {
        let config = "key = 'new.key'\nnetwork = 'net/network.toml'\n";
        workspace.write_file(name, format!("{config}data_directory = '{directory}'"));
    }
    let mut successor = (workspace
        .build_command("validator --config successor")
        .spawn())
    .unwrap();
    let mut log = BufReader::new(successor.stderr.take().unwrap()).lines();
    let is_waiting = log.any(|line| line.unwrap().contains("waiting for an amendment"));
    // This one starts later, so it ends after any equal timeout of the successor.
    let output = workspace.run_command("validator --config used");
    let exit_status = successor.try_wait().unwrap();
    successor.kill().unwrap();
    successor.wait().unwrap();
    assert_eq!((is_waiting, exit_status), (true, None));
    assert_exit_code(&output, 1);
    assert!(String::from_utf8_lossy(&output.stderr).contains("holds a validator's data"));
}

#[test]
fn a_key_is_rotated_while_another_validator_is_down() {
    let workspace = Workspace::with_localnet(SHORT_WINDOW);
    workspace.wait_until_ready();
    workspace.run_json("localnet kill --dir net 1");
    workspace.run_json("keygen validator --seat 3 --output next.key --public-output 3.toml");
    let approve = create_draft(&workspace, "draft", "--validator 3.toml");
    wait_for_refusal(&workspace, &approve, 0, "the limit is 1: [1, 3]");

    workspace.write_file(
        "net/validators/3/validator.key.next",
        workspace.read_file("next.key"),
    );
    approve_draft(&workspace, &approve, 0);
    approve_draft(&workspace, &approve, 2);
    approve_draft(&workspace, &format!("{approve} --wait"), 3);
    workspace.write_blob("block", 1000);
    let state = workspace.run_json(&format!("post block --state-root {}", format_root(1)));
    assert_eq!(state["epoch"], 1);
}

#[test]
fn one_address_with_a_rotated_key_suffices_beside_silent_ones() {
    let workspace = Workspace::with_localnet(SHORT_WINDOW);
    let first = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    workspace.wait_until_ready();
    workspace.run_json("localnet rotate-key --dir net 0");
    let mut text = first.to_toml();
    let _listeners = [1, 2, 3].map(|seat| {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let addresses = [
            first.validators()[seat].address.clone(),
            listener.local_addr().unwrap().to_string(),
        ];
        let [previous, silent] = addresses.map(|address| format!("{address:?}"));
        text = text.replace(&previous, &silent);
        listener
    });
    workspace.write_file("outdated.toml", text);
    // On a busy machine, the command may end before its fetch.
    wait_until(|| {
        let status = "--state-dir empty status --network outdated.toml --timeout 2s --json";
        let statuses: Value =
            serde_json::from_slice(&workspace.run_command(status).stdout).unwrap();
        statuses[0]["epoch"] == 1
    });
}

fn read_seat_keys(workspace: &Workspace, seat: u16) -> ValidatorKeys {
    let path = workspace.resolve_path(&format!("net/validators/{seat}/validator.key"));
    ValidatorKeys::from_seed(read_key_file(&path, KeyRole::Validator).unwrap())
}

/// Seats 0 to 2 sign `statement`, and the client is that of a liar in seat 3.
fn certify_for_liar<S: Statement>(
    workspace: &Workspace,
    network: Arc<Network>,
    (statement, attempt): (S, Timestamp),
) -> (Client, Certificate<S>) {
    let message = VoteMessage::new(&network, &statement, attempt);
    let mut votes = VoteAggregator::new(network.clone(), statement, attempt);
    for signer in 0..3 {
        let vote = message.sign(&read_seat_keys(workspace, signer).vote_key);
        votes.add_vote(ValidatorIndex(signer), &vote);
    }
    let client = Client::new(network);
    client.transport.add_credential(Credential {
        principal: Principal::Validator(ValidatorIndex(3)),
        key: read_seat_keys(workspace, 3).identity_key,
    });
    (client, votes.build_certificate().unwrap().into_inner())
}

/// Locks `seat` on an amendment with `retention_ms`, as a liar can who has seen a quorum's approvals.
async fn lock_seat(workspace: &Workspace, seat: u16, retention_ms: u64, attempt: Timestamp) {
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    let mut amendment = network.create_amendment().unwrap();
    amendment.retention_ms = Some(retention_ms);
    let draft = Draft { amendment, attempt };
    let (client, certificate) =
        certify_for_liar(workspace, network, (draft.create_statement(), attempt));
    let request = Request::Commit {
        prepared: Box::new(PreparedAmendment {
            amendment: draft.amendment,
            certificate,
        }),
        timestamp: client.environment.now(),
    };
    client.call(ValidatorIndex(seat), &request).await.unwrap();
}

/// The reservation is one that the clocks of a quorum have allowed while they were centuries ahead.
#[tokio::test(flavor = "multi_thread")]
async fn a_draft_exceeds_the_attempts_of_a_clock_error() {
    let workspace = Workspace::with_localnet(SHORT_WINDOW);
    workspace.wait_until_ready();
    let network = read_network_file(&workspace.resolve_path("net/network.toml")).unwrap();
    let (client, reservation) = certify_for_liar(
        &workspace,
        network,
        (ReservationStatement, Timestamp(1 << 44)),
    );
    let request = Request::ExchangeReservation(Some(reservation));
    client.call(ValidatorIndex(0), &request).await.unwrap();
    for seat in [0, 1] {
        workspace.run_json(&format!("network withdraw {}", format_config(seat)));
    }
    let approve = create_draft(&workspace, "draft", "");
    approve_draft(&workspace, &approve, 0);
    approve_draft(&workspace, &approve, 1);
    approve_draft(&workspace, &format!("{approve} --wait"), 2);
    assert_eq!(workspace.run_json("network update")["epoch"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_that_only_the_drafter_has_seen_clears_an_earlier_one() {
    let workspace = Workspace::with_localnet(&format!("{SHORT_WINDOW} --retention 1h"));
    workspace.wait_until_ready();
    // Seats 1 and 2 close both attempts, and seats 0 and 3 never run together.
    for seat in [1, 2] {
        workspace.run_json(&format!("network withdraw {}", format_config(seat)));
    }
    workspace.run_json("localnet kill --dir net 3");
    lock_seat(&workspace, 0, 7_200_000, Timestamp(1)).await;
    workspace.run_json(&format!("network withdraw {}", format_config(0)));
    workspace.run_json("localnet kill --dir net 0");
    workspace.run_json("localnet start --dir net 3");
    lock_seat(&workspace, 3, 10_800_000, Timestamp(2)).await;
    create_draft(&workspace, "locked", "--retry-locked");
    workspace.run_json("localnet kill --dir net 3");
    workspace.run_json("localnet start --dir net 0");

    let approve = create_draft(&workspace, "retry", "--retry locked");
    approve_draft(&workspace, &approve, 0);
    approve_draft(&workspace, &approve, 1);
    approve_draft(&workspace, &format!("{approve} --wait"), 2);
    assert_eq!(
        workspace.run_json("network update")["retention_ms"],
        10_800_000
    );
}
