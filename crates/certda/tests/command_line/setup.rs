//! Setting up a network from separately generated keys, as operators of real hosts do.

use crate::harness::{Workspace, get_text};
use certda::localnet::find_free_ports;
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Stdio};

pub struct ValidatorProcess(pub Child);

impl Drop for ValidatorProcess {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn network_from_public_files_admits_an_app_while_it_runs() {
    let workspace = Workspace::new();
    let admin_key = get_text(
        &workspace.run_json("keygen admin --output admin.key"),
        "admin_public_key",
    );
    for (index, address) in find_free_ports(4).unwrap().iter().enumerate() {
        workspace.run_json(&format!(
            "keygen validator --output {index}.key --address {address}"
        ));
        workspace.write_file(
            &format!("{index}.toml"),
            format!(
                "\u{feff}network = 'network.toml'\r\nkey = '{index}.key'\r\n\
                 data_directory = 'data-{index}'\r\nlisten = '{address}'\r\n"
            ),
        );
    }
    let create = format!("network create --admin-public-key {admin_key} --output network.toml");
    let first_files = "0.public.toml 1.public.toml 2.public.toml";
    workspace.assert_failure(&format!("{create} {first_files}"), 1, "found 3");
    workspace.assert_failure(
        &format!("{create} {first_files} 3.key"),
        1,
        "not a validator's public file",
    );
    let network = workspace.run_json(&format!(
        "{create} {first_files} 3.public.toml --retention 14d"
    ));
    assert_eq!(network["quorum"], 3);

    let _validators = [0, 1, 2, 3].map(|index| {
        workspace.run_json(&format!("validator --config {index}.toml --init"));
        let mut command = workspace.build_command(&format!("validator --config {index}.toml"));
        ValidatorProcess(command.stderr(Stdio::null()).spawn().unwrap())
    });

    let app_id = get_text(&workspace.run_json("keygen app --app-dir app"), "app_id");
    let grant = format!("app grant --network network.toml --app-id {app_id} --label ledger");
    workspace.run_json("keygen admin --output other.key");
    workspace.assert_failure(
        &format!("{grant} --admin-key other.key --output -"),
        1,
        "admin key",
    );
    workspace.assert_failure(
        &format!("{grant} --admin-key admin.key --output admin.key"),
        2,
        "not a grant",
    );
    workspace.run_json(&format!(
        "{grant} --admin-key admin.key --quota 1MiB/s --output app/grant.toml"
    ));
    let printed = workspace.run_command(&format!("{grant} --admin-key admin.key --output -"));
    workspace.write_file("app/grant.toml", printed.stdout);

    workspace.write_blob("blob", 1000);
    workspace.run_json("--network network.toml --app-dir app post blob --certificate certificate");
    workspace.assert_retrieves("--network network.toml --certificate certificate", "blob");
    let statuses = workspace.run_json("status --network network.toml");
    assert_eq!(statuses.as_array().unwrap().len(), 4);
}

#[test]
fn small_order_keys_are_refused() {
    let (workspace, zero_key) = (Workspace::new(), "00".repeat(32));
    let admin = workspace.run_json("keygen admin --output admin.key");
    for index in 1..=4 {
        workspace.run_json(&format!(
            "keygen validator --output {index}.key --address 127.0.0.1:{index}"
        ));
    }
    let public_file = String::from_utf8(workspace.read_file("4.public.toml")).unwrap();
    let key_line = (public_file.lines()).find(|line| line.starts_with("identity_key"));
    let zero_line = format!("identity_key = '{zero_key}'");
    workspace.write_file(
        "zero.toml",
        public_file.replace(key_line.unwrap(), &zero_line),
    );
    let format_creation = |last_file: &str, admin_key: &str| {
        format!(
            "network create --admin-public-key {admin_key} --output network.toml \
             1.public.toml 2.public.toml 3.public.toml {last_file}"
        )
    };
    let assert_refusal = |command: String, name: &str| {
        let message = format!("{name} {zero_key} is a point of small order");
        workspace.assert_failure(&command, 1, &message);
    };
    let admin_key = get_text(&admin, "admin_public_key");
    assert_refusal(
        format_creation("4.public.toml", &zero_key),
        "--admin-public-key:",
    );
    assert_refusal(
        format_creation("zero.toml", &admin_key),
        "identity_key of zero.toml:",
    );
    workspace.run_json(&format_creation("4.public.toml", &admin_key));
    let grant = "app grant --network network.toml --admin-key admin.key --label app --output -";
    assert_refusal(format!("{grant} --app-id {zero_key}"), "--app-id:");
}

#[test]
fn secret_keys_are_private_and_never_overwritten() {
    let workspace = Workspace::new();
    workspace.run_json("keygen admin --output admin.key");
    let key = workspace.read_file("admin.key");
    let metadata = workspace.resolve_path("admin.key").metadata().unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);

    workspace.assert_failure("keygen admin --output admin.key", 1, "admin.key");
    workspace.assert_failure(
        "keygen validator --output new.key --address 127.0.0.1:1 --public-output admin.key",
        1,
        "admin.key",
    );
    workspace.assert_failure("keygen admin --output -", 2, "never printed");
    assert_eq!(workspace.read_file("admin.key"), key);
}
