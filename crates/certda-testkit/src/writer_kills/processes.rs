//! The writer processes of one app.

use super::messages::{Command, Event};
use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{self, Child};
use tokio::sync::mpsc;

const EVENT_QUEUE_LENGTH: usize = 1024;

/// `None` follows the last event of a process.
type ProcessEvent = (usize, Option<Event>);

pub(super) struct WriterProcesses {
    command: process::Command,
    children: BTreeMap<usize, Child>,
    next_index: usize,
    events: (mpsc::Sender<ProcessEvent>, mpsc::Receiver<ProcessEvent>),
}

impl WriterProcesses {
    pub fn new(mut command: process::Command) -> Self {
        (command.stdin(Stdio::piped()).stdout(Stdio::piped())).kill_on_drop(true);
        Self {
            command,
            children: BTreeMap::new(),
            next_index: 0,
            events: mpsc::channel(EVENT_QUEUE_LENGTH),
        }
    }

    pub fn list_indexes(&self) -> Vec<usize> {
        self.children.keys().copied().collect()
    }

    pub fn start_process(&mut self) -> Result<usize> {
        let mut child = self.command.spawn()?;
        let output = child.stdout.take().context("the writer has no stdout")?;
        let (index, events) = (self.next_index, self.events.0.clone());
        tokio::spawn(async move {
            let mut lines = BufReader::new(output).lines();
            while let Ok(Some(line)) = lines.next_line().await
                && let Ok(event) = serde_json::from_str(&line)
            {
                drop(events.send((index, Some(event))).await);
            }
            drop(events.send((index, None)).await);
        });
        self.children.insert(index, child);
        self.next_index += 1;
        Ok(index)
    }

    fn get_child(&mut self, index: usize) -> Result<&mut Child> {
        (self.children.get_mut(&index)).with_context(|| format!("writer {index} has exited"))
    }

    pub async fn send_command(&mut self, index: usize, command: Command) -> Result<()> {
        let line = serde_json::to_string(&command)? + "\n";
        let input = self.get_child(index)?.stdin.as_mut();
        let input = input.context("the writer has no stdin")?;
        Ok(input.write_all(line.as_bytes()).await?)
    }

    pub fn send_signal(&mut self, index: usize, signal: Signal) -> Result<()> {
        let id = self.get_child(index)?.id();
        let pid = id.and_then(|id| Pid::from_raw(id.try_into().ok()?));
        Ok(kill_process(pid.context("the writer has no pid")?, signal)?)
    }

    /// Cancel safe.
    pub async fn receive_event(&mut self) -> Result<ProcessEvent> {
        self.events.1.recv().await.context("the queue is closed")
    }

    /// After its last event. Fails unless SIGKILL has ended it.
    pub async fn reap_process(&mut self, index: usize) -> Result<()> {
        let status = self.get_child(index)?.wait().await?;
        self.children.remove(&index);
        let is_killed = status.signal() == Some(Signal::KILL.as_raw());
        ensure!(is_killed, "writer {index} exited by itself: {status}");
        Ok(())
    }
}
