//! Runs the binary in a temporary directory, and stops its validators when the test ends.

use serde_json::Value;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

/// Only a broken test waits this long.
const WAIT_TIMEOUT: Duration = Duration::from_secs(180);

/// Commands default to the local network in `net/` and to its first app.
pub struct Workspace {
    directory: TempDir,
}

impl Workspace {
    pub fn new() -> Self {
        Self {
            directory: TempDir::with_prefix("certda-test-").unwrap(),
        }
    }

    /// Starts a local network, with `flags` added to `localnet up`.
    pub fn with_localnet(flags: &str) -> Self {
        let workspace = Self::new();
        workspace.run_json(&format!("localnet up --dir net {flags}"));
        workspace
    }

    pub fn resolve_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> Vec<u8> {
        std::fs::read(self.resolve_path(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, bytes: impl AsRef<[u8]>) {
        std::fs::write(self.resolve_path(name), bytes).unwrap();
    }

    /// Writes `size` pseudo-random bytes that depend on `name`.
    pub fn write_blob(&self, name: &str, size: usize) {
        let mut bytes = vec![0; size];
        blake3::Hasher::new()
            .update(name.as_bytes())
            .finalize_xof()
            .fill(&mut bytes);
        self.write_file(name, bytes);
    }

    /// `arguments` are separated by spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        self.build_command_for(Path::new(env!("CARGO_BIN_EXE_certda")), arguments)
    }

    pub fn build_command_for(&self, executable: &Path, arguments: &str) -> Command {
        let mut command = Command::new(executable);
        command
            .args(arguments.split_whitespace())
            .current_dir(self.directory.path())
            .env("CERTDA_NETWORK", "net/network.toml")
            .env("CERTDA_STATE_DIR", self.directory.path().join("state"))
            .env("CERTDA_APP_DIR", "net/apps/app-0")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        command
    }

    /// For a command that runs until the result is dropped.
    pub fn spawn_process(&self, arguments: &str) -> RunningProcess {
        let mut command = self.build_command(arguments);
        RunningProcess(command.stderr(Stdio::null()).spawn().unwrap())
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.run_with_input(arguments, &[])
    }

    pub fn run_with_input(&self, arguments: &str, input: &[u8]) -> Output {
        let mut child = self.build_command(arguments).spawn().unwrap();
        // A command that refuses its input closes the pipe early.
        let _ = child.stdin.take().unwrap().write_all(input);
        child.wait_with_output().unwrap()
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        let output = self.run_command(&format!("{arguments} --json"));
        assert_exit_code(&output, 0);
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Asserts the exit code, an empty standard output, and `text` in the error message.
    #[track_caller]
    pub fn assert_failure(&self, arguments: &str, exit_code: i32, text: &str) {
        let output = self.run_command(arguments);
        assert_exit_code(&output, exit_code);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains(text), "expected {text:?} in: {message}");
        assert!(output.stdout.is_empty());
    }

    /// Asserts that `get` with `selector` returns the bytes of the file `name`.
    #[track_caller]
    pub fn assert_retrieves(&self, selector: &str, name: &str) {
        let output = self.run_command(&format!("get {selector} --output -"));
        assert_exit_code(&output, 0);
        assert!(output.stdout == self.read_file(name), "{name} differs");
    }

    pub fn get_app_id(&self) -> String {
        get_text(&self.run_json("app show"), "app_id")
    }

    pub fn list_states(&self) -> Vec<String> {
        let statuses = self.run_json("localnet status --dir net");
        let statuses = statuses.as_array().unwrap().iter();
        statuses.map(|status| get_text(status, "state")).collect()
    }

    pub fn wait_until_ready(&self) {
        wait_until(|| self.list_states().iter().all(|state| state == "ready"));
    }
}

pub struct RunningProcess(std::process::Child);

impl Drop for RunningProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if self.resolve_path("net/network.toml").exists() {
            self.run_command("localnet kill --dir net");
        }
    }
}

#[track_caller]
pub fn assert_exit_code(output: &Output, expected: i32) {
    assert_eq!(
        output.status.code(),
        Some(expected),
        "standard error: {}",
        String::from_utf8_lossy(&output.stderr)
    );
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition never held");
        std::thread::sleep(Duration::from_millis(100));
    }
}

pub fn get_text(object: &Value, field: &str) -> String {
    object[field].as_str().unwrap().to_owned()
}

pub fn format_root(byte: u8) -> String {
    hex::encode([byte; 32])
}
