//! `certda prove`, and `certda verify` on its proofs.

use crate::harness::{Workspace, format_root, get_text};

#[test]
fn a_proven_range_verifies_offline() {
    let workspace = Workspace::with_localnet("");
    workspace.write_blob("block", 100_000);
    let root = format_root(1);
    let state = workspace.run_json(&format!(
        "post block --state-root {root} --certificate state"
    ));
    let selector = format!("--app-id {} --sequence", get_text(&state, "app_id"));
    // The second fragment starts at 50,048.
    let range = "--offset 49000 --length 2KiB";
    let summary = workspace.run_json(&format!("prove {selector} 0 {range} --output by-sequence"));
    assert_eq!(
        summary["proof_size"],
        workspace.read_file("by-sequence").len()
    );
    workspace.run_json(&format!(
        "prove --certificate state {range} --output by-certificate"
    ));
    for (arguments, exit_code, text) in [
        ("1 --offset 0 --length 1", 4, "not found"),
        ("0 --offset 99999 --length 2", 2, "size of 100000 bytes"),
        ("0 --offset 0 --length 0", 2, "length is 0"),
        ("1 --offset 0 --length 2MiB", 2, "expected 1 to 1048576"),
    ] {
        let command = format!("prove {selector} {arguments} --output refused");
        workspace.assert_failure(&command, exit_code, text);
    }
    assert!(!workspace.resolve_path("refused").exists());

    workspace.run_json("localnet down --dir net");
    let prove_offline = format!("prove --certificate state {range} --output offline --blob");
    workspace.run_json(&format!("{prove_offline} block"));
    let expected_bytes = hex::encode(&workspace.read_file("block")[49_000..][..2048]);
    for name in ["by-sequence", "by-certificate", "offline"] {
        let verdict = workspace.run_json(&format!("verify {name}"));
        assert_eq!(verdict["kind"], "range_proof");
        assert_eq!(verdict["header_hash"], state["header_hash"]);
        assert_eq!(verdict["offset"], 49_000);
        assert_eq!(verdict["blob_size"], 100_000);
        assert_eq!(verdict["bytes"], expected_bytes);
        assert!(get_text(&verdict, "statement").contains("invalid encoding"));
    }

    workspace.write_blob("other", 100_000);
    assert_eq!(
        workspace.run_json("verify offline --blob block")["blob_size"],
        100_000
    );
    workspace.assert_failure("verify offline --blob other", 5, "not the certified blob");
    workspace.assert_failure(&format!("{prove_offline} other"), 5, "have blob id");
    let mut tampered = workspace.read_file("offline");
    *tampered.last_mut().unwrap() ^= 1;
    workspace.write_file("tampered", tampered);
    workspace.assert_failure("verify tampered", 5, "range proof does not hold");
}
