//! Kills a posting process again and again, and then requires a new one to extend the chain.

use super::Run;
use super::disks::replace_directory;
use crate::history::{Event, Operation};
use crate::trace::CrashMode;
use anyhow::{Context, Result, bail, ensure};
use certda_client::{APP_GRANT_FILE, APP_KEY_FILE, APP_TOKEN_FILE};
use rustix::process::{Pid, Signal, kill_process};
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

pub(super) struct PostingProcess {
    pub child: Child,
    pub lines: Lines<BufReader<ChildStdout>>,
}

impl Run {
    pub(super) async fn crash_app(
        &self,
        app: usize,
        mode: CrashMode,
        count: usize,
        size: usize,
    ) -> Result<()> {
        let directory = self.cluster.localnet.layout().app_directory(app);
        let app_id = self.clients.get_app_id(app);
        let crash_and_recover = async {
            if let CrashMode::LostDirectory | CrashMode::LostDirectoryWithFastQuorum = mode {
                return self.crash_gateways(app, mode, count, size).await;
            }
            let start_ms = self.history.now();
            for _ in 0..count {
                self.kill_while_posting(&directory, size, mode).await?;
                change_directory(&directory, mode).await?;
            }
            if let CrashMode::StaleWriter | CrashMode::TwoProcesses = mode {
                (self.history).record_operation(start_ms, Operation::ConcurrentWriters { app_id });
            }
            let (is_success, message) = self
                .finish_process(self.spawn_process(&directory, size, Some(1))?)
                .await?;
            ensure!(is_success, "it cannot post after its crashes: {message}");
            self.record_equivocation(app).await
        };
        crash_and_recover
            .await
            .with_context(|| format!("app {app} in mode {mode:?}"))
    }

    /// The process reports each intent and proposal that it sends and each vote that it gets, so killing it
    /// after a random number of reports hits every stage of a post, on a host of any speed.
    async fn kill_while_posting(
        &self,
        directory: &Path,
        size: usize,
        mode: CrashMode,
    ) -> Result<()> {
        let mut process = self.spawn_process(directory, size, None)?;
        self.record_random_event_count(&mut process).await?;
        match mode {
            CrashMode::TwoProcesses => {
                // A full pipe would stop the first process.
                let record_events = async {
                    loop {
                        self.record_random_event_count(&mut process).await?;
                    }
                };
                tokio::select! {
                    result = self.post_in_second_process(directory, size) => result?,
                    result = record_events => return result,
                }
            }
            CrashMode::StaleWriter => {
                send_signal(&process, Signal::STOP)?;
                self.post_in_second_process(directory, size).await?;
                send_signal(&process, Signal::CONT)?;
                self.record_random_event_count(&mut process).await?;
            }
            _ => {}
        }
        let [delay_ms, ..] = self.cluster.client.environment.generate_seed();
        if delay_ms % 2 == 1 {
            tokio::time::sleep(Duration::from_millis(u64::from(delay_ms % 16))).await;
        }
        process.child.start_kill()?;
        self.finish_process(process).await.map(drop)
    }

    /// Records up to three posts' worth of events.
    async fn record_random_event_count(&self, process: &mut PostingProcess) -> Result<()> {
        let [high, low, ..] = self.cluster.client.environment.generate_seed();
        let reports_per_post = 4 * self.cluster.localnet.network().validators().len() + 1;
        for _ in 0..=usize::from(u16::from_be_bytes([high, low])) % (3 * reports_per_post) {
            if !self.record_next_event(process).await? {
                let (mut message, stderr) = (String::new(), process.child.stderr.as_mut());
                let stderr = stderr.context("no standard error")?;
                stderr.read_to_string(&mut message).await?;
                bail!("its process exited by itself: {}", message.trim());
            }
        }
        Ok(())
    }

    async fn post_in_second_process(&self, directory: &Path, size: usize) -> Result<()> {
        let process = self.spawn_process(directory, size, Some(1))?;
        let (is_success, message) = self.finish_process(process).await?;
        ensure!(is_success, "a second process cannot post: {message}");
        Ok(())
    }

    fn spawn_process(
        &self,
        directory: &Path,
        size: usize,
        post_count: Option<u64>,
    ) -> Result<PostingProcess> {
        let (size, count) = (size.to_string(), post_count.unwrap_or(u64::MAX).to_string());
        self.spawn_command(
            directory,
            &["post-loop", "--size", &size, "--count", &count],
        )
    }

    pub(super) fn spawn_command(
        &self,
        directory: &Path,
        arguments: &[&str],
    ) -> Result<PostingProcess> {
        let mut child = Command::new(&self.cluster.executable)
            .args(arguments)
            .arg("--network")
            .arg(self.cluster.localnet.layout().network_file())
            .arg("--app-dir")
            .arg(directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let lines = BufReader::new(child.stdout.take().context("no standard output")?).lines();
        Ok(PostingProcess { child, lines })
    }

    /// Returns `false` at the end of the output.
    async fn record_next_event(&self, process: &mut PostingProcess) -> Result<bool> {
        let Some(line) = process.lines.next_line().await? else {
            return Ok(false);
        };
        self.history
            .record_event(serde_json::from_str::<Event>(&line)?);
        Ok(true)
    }

    /// Returns whether the process succeeded, and its standard error.
    pub(super) async fn finish_process(
        &self,
        mut process: PostingProcess,
    ) -> Result<(bool, String)> {
        while self.record_next_event(&mut process).await? {}
        let output = process.child.wait_with_output().await?;
        Ok((
            output.status.success(),
            String::from_utf8_lossy(&output.stderr).trim().to_owned(),
        ))
    }
}

fn send_signal(process: &PostingProcess, signal: Signal) -> Result<()> {
    let id = process.child.id().context("the process has exited")?;
    let pid = Pid::from_raw(id.try_into()?).context("the process id is 0")?;
    Ok(kill_process(pid, signal)?)
}

pub(super) async fn change_directory(directory: &Path, mode: CrashMode) -> Result<()> {
    let copy = directory.with_extension("copy");
    match mode {
        CrashMode::Kill | CrashMode::StaleWriter | CrashMode::TwoProcesses => {}
        CrashMode::MovedDirectory => {
            // Through a copy, as between two hosts: every file gets a new identity.
            replace_directory(directory, &copy).await?;
            replace_directory(&copy, directory).await?;
        }
        CrashMode::ReadOnlyFiles
        | CrashMode::LostDirectory
        | CrashMode::LostDirectoryWithFastQuorum => {
            std::fs::rename(directory, &copy)?;
            std::fs::create_dir(directory)?;
            for name in [APP_KEY_FILE, APP_GRANT_FILE, APP_TOKEN_FILE] {
                std::fs::copy(copy.join(name), directory.join(name))?;
                if mode == CrashMode::ReadOnlyFiles {
                    std::fs::set_permissions(directory.join(name), Permissions::from_mode(0o400))?;
                }
            }
            std::fs::remove_dir_all(copy)?;
        }
    }
    Ok(())
}
