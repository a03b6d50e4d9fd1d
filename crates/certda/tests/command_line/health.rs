//! `certda status`, the probes and the log agree with a real write.

use crate::amendments::{SHORT_WINDOW, approve_draft, create_draft};
use crate::harness::*;
use certda::localnet::find_free_ports;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

const UNAVAILABLE: i32 = 3;

fn get_validator(workspace: &Workspace, index: usize) -> Value {
    workspace.run_json("localnet status --dir net")[index].take()
}

fn get_status_code(validator: &Value, path: &str) -> String {
    request_status_code(&get_text(validator, "metrics_address"), path).unwrap()
}

fn request_status_code(address: &str, path: &str) -> Option<String> {
    let mut stream = TcpStream::connect(address).ok()?;
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).ok()?;
    Some(response.split(' ').nth(1)?.to_owned())
}

fn wait_for_probes(workspace: &Workspace, index: usize, expected_code: &str) {
    let validator = get_validator(workspace, index);
    for path in ["/health", "/ready"] {
        wait_until(|| get_status_code(&validator, path) == expected_code);
    }
}

fn wait_for_log_entry(workspace: &Workspace, index: usize, text: &str) {
    let name = format!("net/validators/{index}/validator.log");
    wait_until(|| String::from_utf8_lossy(&workspace.read_file(&name)).contains(text));
}

#[track_caller]
fn assert_status_and_write(workspace: &Workspace, exit_code: i32) {
    assert_exit_code(&workspace.run_command("status"), exit_code);
    let timeout = if exit_code == 0 { "60s" } else { "3s" };
    let output = workspace.run_with_input(&format!("post - --timeout {timeout}"), b"blob");
    assert_exit_code(&output, exit_code);
}

fn run_program(program: &str, flags: &str, paths: &[&Path]) {
    let status = Command::new(program)
        .args(flags.split_whitespace())
        .args(paths)
        .status();
    assert!(status.unwrap().success(), "{program} {flags} {paths:?}");
}

/// Returns once validator `index` has noticed the damage.
fn corrupt_index(workspace: &Workspace, index: usize) {
    let directory = workspace.resolve_path(&format!("net/validators/{index}"));
    // A merge can replace a table before the scrub has read it.
    wait_until(|| {
        let tables = std::fs::read_dir(directory.join("data/index/tables"));
        let log = std::fs::read_to_string(directory.join("validator.log")).unwrap();
        if log.contains("corrupt") {
            return true;
        }
        for table in tables.into_iter().flatten().flatten() {
            let file = std::fs::File::options().write(true).open(table.path());
            let _ = file.and_then(|mut file| file.write_all(b"damaged!"));
        }
        false
    });
}

#[test]
fn validators_rebuild_their_corrupt_indexes_without_an_operator_and_keep_their_locks() {
    let workspace = Workspace::with_localnet(SHORT_WINDOW);
    workspace.write_blob("block-0", 1000);
    workspace.run_json(&format!("post block-0 --state-root {}", format_root(1)));
    let get_pids = || [0, 1].map(|index| get_validator(&workspace, index)["pid"].take());
    let expected_pids = get_pids();
    for index in [0, 1] {
        corrupt_index(&workspace, index);
        wait_for_log_entry(&workspace, index, "building the index from the segments");
    }
    workspace.wait_until_ready();
    workspace.run_json(&format!(
        "post block-0 --sequence 1 --state-root {}",
        format_root(2)
    ));
    assert_eq!(get_pids(), expected_pids);
    for index in [0, 1] {
        let log = workspace.read_file(&format!("net/validators/{index}/validator.log"));
        assert!(!String::from_utf8_lossy(&log).contains("locks may be lost"));
    }
}

#[test]
fn a_validator_restarts_its_own_build_although_its_binary_was_replaced() {
    let workspace = Workspace::with_localnet(SHORT_WINDOW);
    let executable = workspace.resolve_path("certda");
    let original = Path::new(env!("CARGO_BIN_EXE_certda"));
    run_program("cp", "", &[original, &executable]);
    workspace.run_json("localnet kill --dir net 0");
    let mut command = workspace.build_command_for(&executable, "localnet start --dir net 0");
    assert_exit_code(&command.output().unwrap(), 0);
    workspace.write_file("replacement", "#!/bin/sh\nexit 1\n");
    let replacement = workspace.resolve_path("replacement");
    run_program("install", "-m 755", &[&replacement, &executable]);
    workspace.write_blob("block-0", 1000);
    workspace.run_json(&format!("post block-0 --state-root {}", format_root(1)));
    let expected_pid = get_validator(&workspace, 0)["pid"].take();
    corrupt_index(&workspace, 0);
    wait_for_log_entry(&workspace, 0, "restarting to rebuild the corrupt index");
    wait_until(|| {
        assert_eq!(get_validator(&workspace, 0)["pid"], expected_pid);
        let log = workspace.read_file("net/validators/0/validator.log");
        String::from_utf8_lossy(&log).contains("building the index from the segments")
    });
    workspace.wait_until_ready();
}

#[test]
fn failed_storage_counts_against_the_quorum() {
    let workspace = Workspace::with_localnet("--validators 4");
    for (index, exit_code) in [(0, 0), (1, UNAVAILABLE)] {
        let pid = get_validator(&workspace, index)["pid"].as_i64().unwrap();
        let pid = Pid::from_raw(pid.try_into().unwrap());
        let limit = Rlimit {
            current: Some(0),
            maximum: Some(0),
        };
        prlimit(pid, Resource::Fsize, limit).unwrap();
        wait_for_probes(&workspace, index, "503");
        assert_status_and_write(&workspace, exit_code);
    }
}

#[test]
fn a_recovery_that_cannot_be_recorded_is_a_problem_that_names_the_file() {
    let workspace = Workspace::with_localnet(&format!("--validators 4 {SHORT_WINDOW}"));
    workspace.run_json("localnet kill --dir net 0");
    let directory = workspace.resolve_path("net/validators/0");
    std::fs::remove_dir_all(directory.join("data")).unwrap();
    std::fs::remove_file(directory.join("validator.key.recovery")).unwrap();
    let temporary_path = directory.join("validator.key.recovery.tmp");
    std::os::unix::fs::symlink("/dev/full", &temporary_path).unwrap();
    workspace.run_json("localnet start --dir net 0");
    wait_for_log_entry(&workspace, 0, "cannot record the end of the full pass");
    wait_for_probes(&workspace, 0, "503");
    let problem = get_text(&get_validator(&workspace, 0), "problem");
    assert!(problem.contains("validator.key.recovery"), "{problem}");

    std::fs::remove_file(temporary_path).unwrap();
    wait_for_probes(&workspace, 0, "200");
}

/// An ext4 image that is mounted until the drop.
struct LoopMount(PathBuf);

impl LoopMount {
    fn new(workspace: &Workspace) -> Self {
        let [image, path] = ["disk.img", "disk"].map(|name| workspace.resolve_path(name));
        std::fs::create_dir(&path).unwrap();
        run_program("truncate", "--size 256M", &[&image]);
        run_program("mkfs.ext4", "-q", &[&image]);
        run_program("mount", "-o loop", &[&image, &path]);
        Self(path)
    }
}

impl Drop for LoopMount {
    fn drop(&mut self) {
        // Fails if the file system is not frozen.
        let _ = Command::new("fsfreeze")
            .arg("--unfreeze")
            .arg(&self.0)
            .output();
        run_program("umount", "--lazy", &[&self.0]);
    }
}

#[test]
#[ignore = "needs permission to mount; .ci/privileged runs it"]
fn a_frozen_disk_counts_against_the_quorum_until_it_is_thawed() {
    let workspace = Workspace::with_localnet("--validators 4");
    let mount = LoopMount::new(&workspace);
    workspace.run_json("localnet kill --dir net 0-1");
    // Nothing has been certified, so the validator can be initialized again on the image.
    let data_directory = workspace.resolve_path("net/validators/0/data");
    std::fs::remove_dir_all(&data_directory).unwrap();
    std::os::unix::fs::symlink(&mount.0, data_directory).unwrap();
    workspace.run_json("validator --config net/validators/0/validator.toml --init");
    workspace.run_json("localnet start --dir net 0");
    wait_until(|| workspace.run_command("status").status.success());

    run_program("fsfreeze", "--freeze", &[&mount.0]);
    wait_for_log_entry(&workspace, 0, "the disk is stalled");
    wait_for_probes(&workspace, 0, "503");
    assert_status_and_write(&workspace, UNAVAILABLE);
    // The pending commit does not block the report.
    assert!(get_text(&get_validator(&workspace, 0), "problem").contains("stalled"));

    run_program("fsfreeze", "--unfreeze", &[&mount.0]);
    wait_for_log_entry(&workspace, 0, "healthy again");
    assert_status_and_write(&workspace, 0);
}

#[test]
fn a_change_of_group_and_mode_on_every_validator_halts_nothing() {
    let workspace = Workspace::with_localnet("--validators 4");
    assert_status_and_write(&workspace, 0);
    workspace.run_json("localnet kill --dir net");
    for index in 0..4 {
        let path = workspace.resolve_path(&format!("net/validators/{index}/data"));
        run_program("chgrp", "--recursive --reference", &[&path, &path]);
        run_program("chmod", "--recursive g+rwX", &[&path]);
    }
    workspace.run_json("localnet start --dir net");
    workspace.wait_until_ready();
    assert_status_and_write(&workspace, 0);
}

#[test]
fn the_default_listener_accepts_the_advertised_address() {
    let workspace = Workspace::with_localnet("--validators 4");
    let address = get_text(&get_validator(&workspace, 0), "address");
    workspace.run_json("localnet kill --dir net 0");
    let config_name = "net/validators/0/validator.toml";
    let config = String::from_utf8(workspace.read_file(config_name)).unwrap();
    let lines = config.lines().filter(|line| !line.contains("listen"));
    workspace.write_file(config_name, Vec::from_iter(lines).join("\n"));
    let network = String::from_utf8(workspace.read_file("net/network.toml")).unwrap();

    for (advertised_host, reachable_hosts) in [
        ("[::1]", &["[::1]"][..]),
        ("127.0.0.1", &["127.0.0.1"]),
        ("localhost", &["[::1]", "127.0.0.1"]),
    ] {
        let port = find_free_ports(1).unwrap()[0].port();
        let advertised_address = format!("{advertised_host}:{port}");
        workspace.write_file(
            "net/network.toml",
            network.replace(&address, &advertised_address),
        );
        let mut command = workspace.build_command(&format!("validator --config {config_name}"));
        let _process = crate::setup::ValidatorProcess(command.spawn().unwrap());
        wait_until(|| {
            let output = workspace.run_command("status --json");
            serde_json::from_slice::<Value>(&output.stdout).unwrap()[0]["accepts_writes"] == true
        });
        for host in reachable_hosts {
            TcpStream::connect(format!("{host}:{port}")).unwrap();
        }
    }
}

#[test]
fn a_moved_validator_counts_against_the_quorum_until_its_peers_have_its_address() {
    let workspace = Workspace::with_localnet("--validators 4");
    let [old_address, stopped_address] =
        [0, 1].map(|index| get_text(&get_validator(&workspace, index), "address"));
    let new_address = find_free_ports(1).unwrap()[0].to_string();
    workspace.run_json("localnet kill --dir net 0-1");
    workspace.write_file("old.toml", workspace.read_file("net/network.toml"));
    for name in ["net/network.toml", "net/validators/0/validator.toml"] {
        let text = String::from_utf8(workspace.read_file(name)).unwrap();
        workspace.write_file(name, text.replace(&old_address, &new_address));
    }
    workspace.run_json("localnet start --dir net 0");

    wait_for_log_entry(&workspace, 2, &format!("validator 0 at {old_address}"));
    wait_for_log_entry(&workspace, 0, "2 peers answer this validator");
    let output = workspace.run_command("status --json");
    assert_exit_code(&output, UNAVAILABLE);
    let statuses: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(get_text(&statuses[0], "warning").contains(&new_address));
    assert!(get_text(&statuses[2], "warning").contains(&old_address));
    let output = workspace.run_with_input("post - --network old.toml --timeout 3s", b"blob");
    assert_exit_code(&output, UNAVAILABLE);
    let error = String::from_utf8_lossy(&output.stderr);
    for (index, address) in [old_address, stopped_address].iter().enumerate() {
        let expected = format!("validator {index}: {address}");
        assert!(error.contains(&expected), "{error}");
    }

    workspace.run_json("localnet kill --dir net 2-3");
    workspace.run_json("localnet start --dir net 2-3");
    wait_until(|| workspace.run_command("status").status.success());
    assert_status_and_write(&workspace, 0);
}

#[test]
fn a_validator_that_waits_for_its_seat_is_healthy_and_not_ready() {
    let workspace = Workspace::with_localnet(SHORT_WINDOW);
    workspace.wait_until_ready();
    let addresses = find_free_ports(2).unwrap();
    let [address, metrics_address] = [0, 1].map(|index| addresses[index].to_string());
    workspace.run_json(&format!(
        "keygen validator --seat 3 --address {address} --output new.key --public-output 3.toml"
    ));
    let files = "data_directory = 'data'\nkey = 'new.key'\nnetwork = 'net/network.toml'";
    let config = format!("{files}\nlisten = '{address}'\nmetrics_listen = '{metrics_address}'");
    workspace.write_file("new.toml", config);
    let _validator = workspace.spawn_process("validator --config new.toml");
    let has_status_code = |path, expected_code| {
        request_status_code(&metrics_address, path).as_deref() == Some(expected_code)
    };
    wait_until(|| has_status_code("/health", "200"));
    assert!(has_status_code("/ready", "503") && has_status_code("/metrics", "503"));

    let approve = create_draft(&workspace, "draft", "--validator 3.toml");
    for seat in 0..3 {
        approve_draft(&workspace, &approve, seat);
    }
    wait_until(|| has_status_code("/ready", "200"));
}
