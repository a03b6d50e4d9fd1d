//! One call at a time on an idle network, through each interface in turn.

use crate::http_client::HttpClient;
use crate::{BINARY, create_payload};
use anyhow::{Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use certda::bench::LatencyHistogram;
use certda::localnet::Localnet;
use certda_client::{APP_GRANT_FILE, Client, Reader, Writer, read_grant_file};
use certda_core::{AppId, StateRoot};
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

/// Each size, its rounds, and the pause in which a post's background uploads and certificate
/// submission finish, so that they do not delay the next call.
const CASES: [(usize, usize, Duration); 3] = [
    (1 << 10, 30, Duration::from_millis(50)),
    (512 << 10, 100, Duration::from_millis(50)),
    (64 << 20, 3, Duration::from_millis(500)),
];
/// A process for each call makes the CLI slow, so it takes part in only the first rounds.
const MAX_CLI_ROUNDS: usize = 5;

enum Interface<'a> {
    Sdk(Writer, Reader),
    Gateway(&'a HttpClient),
    Cli { network: PathBuf, app: PathBuf },
}

struct Contender<'a> {
    name: &'static str,
    interface: Interface<'a>,
    app_id: AppId,
    next_sequence: u64,
}

pub async fn compare_latency(
    localnet: &Localnet,
    gateway: &HttpClient,
    first_free_app: usize,
) -> Result<()> {
    let layout = localnet.layout();
    let client = Client::new(localnet.network().clone());
    let writer = Writer::open(client.clone(), &layout.app_directory(first_free_app)).await?;
    let (network, app) = (
        layout.network_file(),
        layout.app_directory(first_free_app + 1),
    );
    let cli_app_id = read_grant_file(&app.join(APP_GRANT_FILE))?.app_id;
    let mut contenders = [
        (
            "SDK",
            writer.app_id(),
            Interface::Sdk(writer, Reader::new(client)),
        ),
        ("gateway", gateway.app_ids[0], Interface::Gateway(gateway)),
        ("CLI", cli_app_id, Interface::Cli { network, app }),
    ]
    .map(|(name, app_id, interface)| Contender {
        name,
        interface,
        app_id,
        next_sequence: 0,
    });
    // Opens connections, and takes the apps' rounds.
    for contender in &mut contenders {
        contender.measure_round(1, Duration::from_secs(1)).await?;
    }

    println!(
        "| Size | Interface | Calls | Post p50 ms | Post max ms | Read p50 ms | Read max ms |"
    );
    println!("|---|---|---|---|---|---|---|");
    for (size, round_count, pause) in CASES {
        let mut histograms: [[LatencyHistogram; 2]; 3] = Default::default();
        for round in 0..round_count {
            // The SDK and the gateway alternate in going first.
            let order = [round % 2, 1 - round % 2, 2];
            for &index in &order[..if round < MAX_CLI_ROUNDS { 3 } else { 2 }] {
                let (post, read) = contenders[index].measure_round(size, pause).await?;
                histograms[index][0].record(post);
                histograms[index][1].record(read);
            }
        }
        for (Contender { name, .. }, [posts, reads]) in contenders.iter().zip(histograms) {
            let (size, call_count) = (ByteSize(size as u64), posts.sample_count());
            let (post, read) = (posts.summarize(), reads.summarize());
            println!(
                "| {size:.0} | {name} | {call_count} | {:.1} | {:.1} | {:.1} | {:.1} |",
                post.p50, post.max, read.p50, read.max
            );
        }
    }
    Ok(())
}

impl Contender<'_> {
    /// Posts a new block and reads it back. Returns the two latencies.
    async fn measure_round(
        &mut self,
        size: usize,
        pause: Duration,
    ) -> Result<(Duration, Duration)> {
        let payload = create_payload(size);
        let bytes = payload.generate_bytes();
        let start = Instant::now();
        self.post_block(bytes, payload.state_root()).await?;
        let post_latency = start.elapsed();
        tokio::time::sleep(pause).await;

        let start = Instant::now();
        let bytes = self.get_block().await?;
        let read_latency = start.elapsed();
        ensure!(
            payload.is_equal_to(&bytes),
            "{} read other bytes",
            self.name
        );
        self.next_sequence += 1;
        Ok((post_latency, read_latency))
    }

    async fn post_block(&self, bytes: Bytes, root: StateRoot) -> Result<()> {
        let sequence = self.next_sequence;
        match &self.interface {
            Interface::Sdk(writer, _) => {
                drop(writer.post_block(bytes, root, Some(sequence)).await?)
            }
            Interface::Gateway(gateway) => {
                gateway
                    .post_block(self.app_id, sequence, bytes, root)
                    .await?
            }
            Interface::Cli { network, app } => {
                let mut command = Command::new(BINARY);
                command.args(["post", "-", "--state-root", &root.to_string()]);
                command.args(["--sequence", &sequence.to_string()]);
                command
                    .arg("--network")
                    .arg(network)
                    .arg("--app-dir")
                    .arg(app);
                run_command(command, &bytes).await?;
            }
        }
        Ok(())
    }

    async fn get_block(&self) -> Result<Bytes> {
        let (app_id, sequence) = (self.app_id, self.next_sequence);
        match &self.interface {
            Interface::Sdk(_, reader) => Ok(reader.get_block(app_id, sequence).await?.1),
            Interface::Gateway(gateway) => gateway.get_block(app_id, sequence).await,
            Interface::Cli { network, .. } => {
                let mut command = Command::new(BINARY);
                command.args(["get", "--output", "-", "--app-id", &app_id.to_string()]);
                command.args(["--sequence", &sequence.to_string(), "--network"]);
                command.arg(network);
                run_command(command, &[]).await
            }
        }
    }
}

/// Returns the standard output of a command that reads all of `input` before it writes.
async fn run_command(mut command: Command, input: &[u8]) -> Result<Bytes> {
    command.stdin(Stdio::piped());
    let mut process = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    if let Some(mut pipe) = process.stdin.take() {
        pipe.write_all(input).await?;
    }
    let output = process.wait_with_output().await?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{}: {message}", output.status);
    Ok(output.stdout.into())
}
