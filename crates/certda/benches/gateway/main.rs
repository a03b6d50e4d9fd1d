//! What the gateway costs: latency beside the SDK and the CLI, a write through another gateway than
//! the last one, and the nominal load on one gateway.
//!
//! `cargo bench -p certda --bench gateway` starts its own network in a temporary directory.

mod http_client;
mod latency;
mod load;
mod takeover;

use anyhow::{Context, Result, anyhow};
use certda::bench::Payload;
use certda::localnet::{LaunchCommand, Localnet, LocalnetSpec};
use clap::Parser;
use http_client::HttpClient;
use std::process::Stdio;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::signal::unix::{SignalKind, signal};

const BINARY: &str = env!("CARGO_BIN_EXE_certda");

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 100)]
    validators: usize,
    /// Apps of the load phase, each posting 512 KiB a second
    #[arg(long, default_value_t = 300)]
    apps: usize,
    /// The length of the load phase
    #[arg(long, default_value_t = 20)]
    seconds: u32,
    /// The pause after each write of the takeover phase
    #[arg(long, default_value_t = 50)]
    pause_ms: u64,
    /// Run one phase instead of all
    #[arg(long)]
    only: Option<Phase>,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Phase {
    Latency,
    Takeover,
    Load,
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    certda_net::raise_descriptor_limit();
    let directory = tempfile::tempdir()?;
    // The gateway holds `options.apps` apps; the SDK and the CLI each have one more.
    let mut spec = LocalnetSpec::new(options.validators, options.apps + 2);
    spec.parameters.retention = Some(Duration::from_secs(60));
    // The latency phase posts back to back, and must not measure the quota.
    spec.quota.bytes_per_second = 1 << 30;
    spec.quota.requests_per_second = 1000;
    let localnet = Localnet::create(directory.path(), &spec, LaunchCommand::for_certda(BINARY))?;
    // The validators would outlive this process.
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let result = tokio::select! {
        result = run_phases(&localnet, &options) => result,
        _ = interrupt.recv() => Err(anyhow!("interrupted")),
        _ = terminate.recv() => Err(anyhow!("terminated")),
    };
    localnet
        .kill_validators(&localnet.list_validators())
        .await?;
    result
}

async fn run_phases(localnet: &Localnet, options: &Options) -> Result<()> {
    localnet.start_all_validators().await?;
    let (_process, gateway) = start_gateway(localnet, options.apps).await?;
    let is_selected = |phase| options.only.is_none_or(|only| only == phase);
    if is_selected(Phase::Latency) {
        latency::compare_latency(localnet, &gateway, options.apps).await?;
    }
    if is_selected(Phase::Takeover) {
        let (_process, other_gateway) = start_gateway(localnet, options.apps).await?;
        let pause = Duration::from_millis(options.pause_ms);
        takeover::measure_takeovers([&gateway, &other_gateway], pause).await?;
    }
    if is_selected(Phase::Load) {
        load::run_load(&gateway, options.seconds).await?;
    }
    Ok(())
}

async fn start_gateway(localnet: &Localnet, app_count: usize) -> Result<(Child, HttpClient)> {
    let mut command = Command::new(BINARY);
    command.args(["gateway", "--json", "--listen", "127.0.0.1:0", "--network"]);
    command.arg(localnet.layout().network_file());
    for index in 0..app_count {
        command.arg("--app-dir");
        command.arg(localnet.layout().app_directory(index));
    }
    let mut process = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let mut lines = BufReader::new(process.stdout.take().context("no pipe")?).lines();
    let line = lines.next_line().await?.context("the gateway exited")?;
    let summary: serde_json::Value = serde_json::from_str(&line)?;
    let url = summary["url"].as_str().context("no url")?;
    Ok((process, HttpClient::connect(url).await?))
}

fn create_payload(size: usize) -> Payload {
    let seed = std::array::from_fn(|_| fastrand::u8(..));
    Payload { seed, size }
}
