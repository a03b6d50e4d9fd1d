//! Runs the commands of the key and token runbooks, as docs/runbooks.md prints them.
//!
//! As root, each service has a user of its own, like in the systemd installation. Otherwise all have the caller's.

use crate::harness::assert_exit_code;
use crate::support::*;
use reqwest::RequestBuilder;
use rustix::process::geteuid;
use std::fs::{create_dir, read, read_to_string};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

const RUNBOOKS: &str = include_str!("../../../../docs/runbooks.md");
const GATEWAY_USER: &str = "certda-gateway";
const VALIDATOR_USER: &str = "certda-validator";
const ADD_APP: &str = "Add an app or change its quota";

/// The shell blocks of the section with `heading`.
fn list_blocks(heading: &str) -> Vec<&'static str> {
    let (_, rest) = RUNBOOKS.split_once(&format!("\n## {heading}\n")).unwrap();
    let blocks = rest.split("\n## ").next().unwrap().split("```sh\n").skip(1);
    (blocks.map(|block| block.split_once("```").unwrap().0)).collect()
}

fn get_user_id(name: &str) -> u32 {
    match geteuid().is_root() {
        true => 1_999_999_998 + u32::from(name == GATEWAY_USER),
        false => geteuid().as_raw(),
    }
}

/// The network's directory is the operator's working directory, and its `etc` stands for /etc/certda.
struct Installation(TestNetwork);

impl Installation {
    fn start() -> Self {
        let installation = Self(TestNetwork::start_with(
            "--vote-window 4s --clock-allowance 1s",
        ));
        create_dir(installation.0.get_path("etc")).unwrap();
        // The services may be unable to search the build directory. This process does not write the copy,
        // since another test's child could inherit the descriptor, and a file that is open for writing cannot run.
        let mut copy = Command::new("cp");
        copy.arg(env!("CARGO_BIN_EXE_certda"))
            .arg(installation.0.get_path("certda"));
        assert_exit_code(&copy.output().unwrap(), 0);
        installation.run_script(
            "install -m 644 network.toml etc/
             chmod 755 .. . etc certda
             install -d -o certda-gateway gateway-state",
        );
        installation
    }

    /// Returns the standard output. The umask is the strictest that an operator may have.
    #[track_caller]
    fn run_script(&self, script: &str) -> String {
        let script = [GATEWAY_USER, VALIDATOR_USER]
            .iter()
            .fold(script.replace("/etc/certda", "etc"), |script, user| {
                script.replace(user, &get_user_id(user).to_string())
            });
        let script = format!("PATH=$PWD:$PATH; umask 077\n{script}");
        let output = Command::new("bash")
            .args(["-e", "-o", "pipefail", "-c", &script])
            .current_dir(self.0.get_path(""))
            .env("CERTDA_NETWORK", "network.toml")
            .env("CERTDA_STATE_DIR", "operator-state")
            .output()
            .unwrap();
        assert_exit_code(&output, 0);
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    fn create_service(&self, user: &str, arguments: &str) -> Command {
        let mut command = Command::new(self.0.get_path("certda"));
        command
            .args(arguments.split_whitespace())
            .current_dir(self.0.get_path(""))
            .uid(get_user_id(user))
            .stdout(Stdio::piped());
        command
    }

    async fn start_gateway(&self, options: &str) -> TestGateway {
        let arguments = format!(
            "gateway --json --listen 127.0.0.1:0 --network etc/network.toml --state-dir gateway-state --apps-dir etc/apps {options}"
        );
        TestGateway::start(self.create_service(GATEWAY_USER, &arguments)).await
    }

    /// Admits the app `ledger`, links its installed directory as `writer`, and returns its id.
    fn add_app(&self) -> String {
        let app_id = self.run_script("certda keygen app --app-dir ledger --json | jq -r .app_id");
        let script = list_blocks(ADD_APP).concat();
        self.run_script(
            &script
                .replace("DIR", "ledger")
                .replace(" ID", &format!(" {app_id}")),
        );
        self.run_script("ln -s etc/apps/ledger writer");
        app_id
    }

    fn read_token(&self, path: &str) -> String {
        read_to_string(self.0.get_path(path))
            .unwrap()
            .trim()
            .to_owned()
    }

    fn approve_draft(&self, configs: [&str; 3]) {
        let hash = "$(jq -r .amendment_hash draft.json)";
        for config in configs {
            self.run_script(&format!(
                "certda network approve draft.toml --hash {hash} --config {config}/validator.toml"
            ));
        }
    }

    /// Runs `block`, whose last command drafts an amendment.
    fn create_draft(&self, block: &str) {
        self.run_script(&format!("{} --json > draft.json", block.trim_end()));
    }

    async fn wait_for_delegation(&self) {
        let stored = "certda app list --json | jq -r '.[].delegation.writer_key'";
        let installed = self
            .run_script("certda app show --app-dir writer --json | jq -r .delegation.writer_key");
        wait_until("the delegation", async || {
            self.run_script(stored).contains(&installed)
        })
        .await;
    }
}

fn put_block(gateway: &TestGateway, sequence: u64, token: &str) -> RequestBuilder {
    gateway.put_block(sequence, "block").bearer_auth(token)
}

#[tokio::test]
async fn a_writer_key_keeps_the_token_and_no_leaked_token_writes_with_the_next_key() {
    let installation = Installation::start();
    let app_id = installation.add_app();
    let replace_gateway_token = list_blocks("Leaked token")[0];
    installation.run_script(replace_gateway_token);
    let read_tokens =
        || ["writer/gateway.token", "etc/gateway.token"].map(|path| installation.read_token(path));
    let leaked_tokens = read_tokens();
    let gateway = installation
        .start_gateway("--token-file etc/gateway.token")
        .await;
    expect_json(put_block(&gateway, 0, &leaked_tokens[0])).await;

    installation.run_script(list_blocks("Use a writer key")[0]);
    installation.wait_for_delegation().await;
    wait_for_status(|| put_block(&gateway, 1, &leaked_tokens[0]), 200).await;
    assert!(!installation.0.get_path("writer/app.key").exists());

    installation.run_script(replace_gateway_token);
    // The app's token has changed by the time of the command that installs the key.
    let block = list_blocks("Leaked writer key")[0];
    let (preparation, key_installation) = block.split_at(block.find("\nmv ").unwrap());
    installation.run_script(preparation);
    let tokens = read_tokens();
    installation.run_script(key_installation);
    for (token, leaked_token) in tokens.iter().zip(&leaked_tokens) {
        wait_for_status(|| put_block(&gateway, 2, token), 200).await;
        expect_error(put_block(&gateway, 3, leaked_token), 401, "unauthorized").await;
    }

    let revoke = list_blocks("Leaked app key")[0];
    installation.run_script(&revoke.replace(" ID", &format!(" {app_id}")));
    expect_error(put_block(&gateway, 3, &tokens[0]), 403, "revoked").await;
}

#[tokio::test]
async fn an_external_signer_delegates_to_the_writer_key_of_a_gateway() {
    let installation = Installation::start();
    let (blocks, add_app) = (
        list_blocks("Use a writer key"),
        list_blocks(ADD_APP).concat(),
    );
    let get_app_id = blocks[1].lines().next().unwrap();
    installation.run_script(&format!(
        "openssl genpkey -algorithm ed25519 -out app.pem; mkdir ledger; ln -s etc/apps/ledger writer
         {get_app_id}
         {}",
        add_app.replace("DIR", "ledger").replace(" ID", " $APP")
    ));
    let lines = blocks[0]
        .lines()
        .filter_map(|line| match line.contains("app delegate") {
            true => Some(blocks[1]),
            false => (!line.contains("app.key")).then_some(line),
        });
    installation.run_script(&Vec::from_iter(lines).join("\n"));
    let gateway = installation.start_gateway("").await;
    expect_json(put_block(
        &gateway,
        0,
        &installation.read_token("writer/gateway.token"),
    ))
    .await;
    expect_error(gateway.put_block(1, "block"), 401, "unauthorized").await;
}

#[tokio::test]
async fn a_new_admin_key_ends_a_revocation_by_the_leaked_one() {
    let installation = Installation::start();
    let app_id = installation.add_app();
    let gateway = installation.start_gateway("").await;
    let token = installation.read_token("writer/gateway.token");
    expect_json(put_block(&gateway, 0, &token)).await;
    installation.run_script(&format!(
        "certda app revoke --admin-key admin.key --app-id {app_id}; mkdir grants; cp writer/grant.toml grants/"
    ));
    expect_error(put_block(&gateway, 1, &token), 403, "revoked").await;

    let blocks = list_blocks("Leaked admin key");
    installation.create_draft(blocks[0]);
    installation.approve_draft(["validators/0", "validators/1", "validators/2"]);
    installation.run_script(blocks[1]);
    wait_for_status(|| put_block(&gateway, 1, &token), 200).await;
}

struct ValidatorProcess(Child);

impl Drop for ValidatorProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[tokio::test]
async fn a_validator_restarts_with_its_rotated_key_behind_a_symbolic_link() {
    let installation = Installation::start();
    installation.0.0.wait_until_ready();
    installation.run_script(
        "certda localnet kill --dir . 3
         install -d -o certda-validator volume
         mv validators/3/validator.key volume/ && ln -s ../volume/validator.key etc/
         mv validators/3/data volume/
         chown -R certda-validator volume
         install -m 644 validators/3/validator.toml etc/
         sed -i -E 's|^(network =).*|\\1 \"network.toml\"|; s|^(data_directory =).*|\\1 \"../volume/data\"|' etc/validator.toml",
    );
    let start_validator = async |epoch: u32| {
        let arguments = "validator --config etc/validator.toml";
        let mut command = installation.create_service(VALIDATOR_USER, arguments);
        let process = ValidatorProcess(command.spawn().unwrap());
        wait_for_seat(&installation, epoch).await;
        process
    };
    let process = start_validator(0).await;

    let blocks = list_blocks("Leaked validator key");
    installation.create_draft(blocks[0]);
    let next_key = read(installation.0.get_path("etc/validator.key.next")).unwrap();
    installation.approve_draft(["etc", "validators/0", "validators/1"]);
    wait_for_seat(&installation, 1).await;
    // The second run finds that the key has been moved.
    installation.run_script(&blocks[1].repeat(2));
    assert_eq!(
        read(installation.0.get_path("volume/validator.key")).unwrap(),
        next_key
    );
    drop(process);
    start_validator(1).await;
}

/// Waits until validator 3 is ready in `epoch`.
async fn wait_for_seat(installation: &Installation, epoch: u32) {
    let script = "{ certda status --json || true; } | jq -c '.[3] | [.state, .epoch]'";
    let expected = format!("[\"ready\",{epoch}]");
    wait_until(&expected, async || {
        installation.run_script(script) == expected
    })
    .await;
}
