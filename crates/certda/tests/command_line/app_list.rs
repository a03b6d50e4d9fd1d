//! `certda app list`.

use crate::harness::*;
use serde_json::Value;

/// The certified blobs and bytes of the app with `label`.
pub fn read_usage(workspace: &Workspace, label: &str) -> Option<(u64, u64)> {
    let apps = workspace.run_json("app list");
    let app = apps.as_array()?.iter().find(|app| app["label"] == label)?;
    (app["certified_blob_count"].as_u64()).zip(app["certified_bytes"].as_u64())
}

#[test]
fn usage_counts_each_blob_once_and_survives_the_repair_of_every_validator() {
    let flags = "--validators 4 --apps 2 --vote-window 4s --clock-allowance 1s";
    let workspace = Workspace::with_localnet(flags);
    assert_eq!(workspace.run_json("app list"), Value::Array(Vec::new()));
    workspace.write_blob("block", 1001);
    workspace.write_blob("blob", 70_003);
    let post_block = format!("post block --state-root {}", format_root(1));
    workspace.run_json(&post_block);
    workspace.run_json("post block");
    let head = workspace.run_json(&format!("post block --state-root {}", format_root(2)));
    workspace.run_json("post blob");
    workspace.run_json("post blob --app-dir net/apps/app-1");
    let expected = [Some((2, 71_004)), Some((1, 70_003))];
    let read_usages = || ["app-0", "app-1"].map(|label| read_usage(&workspace, label));
    wait_until(|| read_usages() == expected);

    let apps = workspace.run_json("app list");
    let app = (apps.as_array().unwrap().iter()).find(|app| app["app_id"] == head["app_id"]);
    let app = app.unwrap();
    assert_eq!(app["head"]["header_hash"], head["header_hash"]);
    assert_eq!(
        app["quota"],
        workspace.run_json("app show")["grant"]["quota"]
    );
    let table = String::from_utf8(workspace.run_command("app list").stdout).unwrap();
    let row = table.lines().find(|line| line.contains("app-0")).unwrap();
    assert_eq!(
        Vec::from_iter(row.split_whitespace().skip(4)),
        ["false", "1", "false", "2", "71004"]
    );

    for index in 0..4 {
        workspace.run_json(&format!("localnet wipe --dir net {index}"));
        workspace.run_json(&format!("localnet start --dir net {index}"));
        assert_eq!(read_usages(), expected);
        workspace.wait_until_ready();
    }
    assert_eq!(read_usages(), expected);
    workspace.run_json("localnet kill --dir net 0-1");
    workspace.assert_failure("app list --timeout 1s", 3, "cannot list the apps");
}

#[test]
fn expired_blobs_leave_the_usage() {
    let flags = "--validators 4 --retention 15s --vote-window 4s --clock-allowance 1s";
    let workspace = Workspace::with_localnet(flags);
    workspace.write_blob("blob", 500);
    workspace.run_json("post blob");
    wait_until(|| read_usage(&workspace, "app-0") == Some((1, 500)));
    wait_until(|| read_usage(&workspace, "app-0") == Some((0, 0)));
}

#[test]
fn a_published_grant_lowers_the_quota_without_the_app() {
    let workspace = Workspace::with_localnet("--validators 4");
    workspace.write_blob("blob", 1 << 20);
    let app_id = workspace.run_json("post blob")["app_id"].clone();
    let create_grant = format!(
        "app grant --admin-key net/admin.key --app-id {} --label app-0 --output lower.toml",
        app_id.as_str().unwrap()
    );
    workspace.run_json(&format!("{create_grant} --quota 1KiB/s"));
    assert_eq!(
        workspace.run_json("app publish lower.toml")["stored_count"],
        4
    );
    workspace.write_blob("large", 2 << 20);
    workspace.run_json("post large");
    workspace.write_blob("small", 10);
    workspace.assert_failure("post small --timeout 3s", 3, "quota");

    workspace.run_json(&format!("{create_grant} --serial-number 1"));
    workspace.assert_failure("app publish lower.toml", 1, "have another grant");
}
