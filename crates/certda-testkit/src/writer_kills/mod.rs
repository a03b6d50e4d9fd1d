//! Kills writer processes at chosen requests of their writes and takeovers, and checks what their
//! apps were told against the chains.

mod app;
mod breakpoint_transport;
mod checks;
mod messages;
mod processes;
mod record;
mod report;
mod schedule;
mod validator_faults;
mod writer_program;

pub use report::KillReport;
pub use validator_faults::ValidatorFault;
pub use writer_program::serve_commands;

use anyhow::{Context, Result, ensure};
use app::App;
use certda::localnet::{LaunchCommand, Localnet, LocalnetSpec, NodeState};
use certda_client::{APP_GRANT_FILE, APP_KEY_FILE, Client, KeyRole, ReadError, Reader};
use certda_client::{read_grant_file, read_key_file};
use certda_core::{
    AppId, Credential, Ed25519SecretKey, Mark, Parameters, Principal, Quota, Request, WriterRound,
};
use futures::future::try_join_all;
use messages::HeaderSummary;
use processes::WriterProcesses;
use record::AppRecord;
use schedule::Schedule;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use validator_faults::{get_control_file, inject_faults};

/// Bit 0 of an app's index lowers its `fast_quorum` to `q`, bit 1 makes it number its blocks, and
/// bit 2 makes it skip the replacements at the start of its chain.
const APP_COUNT: usize = 8;
/// The test is not about overload.
const QUOTA: Quota = Quota {
    bytes_per_second: 1 << 30,
    requests_per_second: 10_000,
};
/// For a call that outlasts its own timeout on a busy machine.
const CALL_TIMEOUT_MARGIN: Duration = Duration::from_secs(20);

pub struct KillOptions {
    /// Receives the network's files, and the record of each app.
    pub directory: PathBuf,
    pub validator_count: usize,
    pub validator_fault: ValidatorFault,
    pub min_kill_count: usize,
    /// Between an interruption and the next call.
    pub max_downtime: Duration,
    pub parameters: Parameters,
    /// Of each call of a writer.
    pub timeout: Duration,
    pub seed: u64,
    pub executable: PathBuf,
}

impl KillOptions {
    /// Whether a faulty validator may withhold its answer for a whole call.
    fn has_long_silences(&self) -> bool {
        let recovery_duration = self.parameters.vote_window + 2 * self.parameters.clock_allowance;
        match self.validator_fault {
            ValidatorFault::None | ValidatorFault::Restarted => false,
            ValidatorFault::Wiped => recovery_duration > self.timeout / 2,
            ValidatorFault::Paused | ValidatorFault::Lying | ValidatorFault::LyingAndWiped => true,
        }
    }
}

pub async fn run_kills(options: &KillOptions) -> Result<KillReport> {
    let spec = LocalnetSpec {
        parameters: options.parameters,
        quota: QUOTA,
        ..LocalnetSpec::new(options.validator_count, APP_COUNT)
    };
    let command = LaunchCommand {
        executable: options.executable.clone(),
        arguments: vec!["validator".into(), "--exit-with-parent".into()],
    };
    let mut localnet = Localnet::create(&options.directory, &spec, command.clone())?;
    let (validators, thresholds) = (localnet.list_validators(), localnet.network().thresholds());
    for index in &validators[..options.validator_fault.count_liars(thresholds.max_faulty())] {
        let (mut command, path) = (command.clone(), get_control_file(&localnet, *index));
        (command.arguments).extend(["--control-file".into(), path.into()]);
        localnet.set_launch_command(*index, command);
    }
    let result = run_apps(&localnet, options).await;
    localnet.kill_validators(&validators).await?;
    result
}

async fn run_apps(localnet: &Localnet, options: &KillOptions) -> Result<KillReport> {
    let validators = localnet.list_validators();
    localnet.start_validators(&validators).await?;
    localnet.wait_until_ready(&validators).await?;
    let app_ids = try_join_all((0..APP_COUNT).map(|index| prepare_app(localnet, index))).await?;
    let (kill_count, fault_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let mut random = fastrand::Rng::with_seed(options.seed);
    let (fault, pause_duration) = (options.validator_fault, options.timeout * 3 / 2);
    let faults = inject_faults(localnet, fault, pause_duration, random.fork(), &fault_count);
    let apps = app_ids.into_iter().enumerate().map(|(index, app_id)| {
        run_app(
            localnet,
            options,
            (index, app_id),
            random.fork(),
            &kill_count,
        )
    });
    let records = tokio::select! {
        records = try_join_all(apps) => records?,
        Err(error) = faults => return Err(error),
    };
    // The other faults stop validators themselves.
    if matches!(
        fault,
        ValidatorFault::None | ValidatorFault::Paused | ValidatorFault::Lying
    ) {
        localnet.resume_validators(&validators)?;
        for status in localnet.get_statuses(&validators).await? {
            let is_running = status.state != NodeState::Stopped;
            ensure!(is_running, "validator {} exited by itself", status.index);
        }
    }
    let mut report = KillReport {
        validator_fault_count: fault_count.load(Ordering::Relaxed),
        ..KillReport::default()
    };
    for (index, record) in records.iter().enumerate() {
        report.add_record(index, record);
    }
    Ok(report)
}

/// An app's first 128 headers are replacements, which make no equivocation proof. A mark skips them.
async fn prepare_app(localnet: &Localnet, app_index: usize) -> Result<AppId> {
    let (directory, network) = (
        localnet.layout().app_directory(app_index),
        localnet.network(),
    );
    let key =
        Ed25519SecretKey::from_seed(read_key_file(&directory.join(APP_KEY_FILE), KeyRole::App)?);
    let (app_id, transport) = (key.app_id(), Client::new(network.clone()).transport);
    if app_index & 4 != 0 {
        let round = WriterRound::sign(&key, network.id(), 0, Default::default());
        let mark = Box::new(Mark::sign(&key, network.id(), round, 0, 0));
        let principal = Principal::App(read_grant_file(&directory.join(APP_GRANT_FILE))?);
        transport.add_credential(Credential { principal, key });
        let request = Request::AcceptMark { mark, head: None };
        let validators = network.thresholds().validator_indexes();
        try_join_all(validators.map(|index| transport.call(index, &request))).await?;
    }
    Ok(app_id)
}

async fn run_app(
    localnet: &Localnet,
    options: &KillOptions,
    (app_index, app_id): (usize, AppId),
    random: fastrand::Rng,
    kill_count: &AtomicUsize,
) -> Result<AppRecord> {
    let (thresholds, is_lowered) = (localnet.network().thresholds(), app_index & 1 != 0);
    let fast_quorum = match is_lowered {
        true => thresholds.quorum(),
        false => thresholds.validator_count(),
    };
    let mut command = tokio::process::Command::new(&options.executable);
    command.args(["breakpoint-writer", &format!("--fast-quorum={fast_quorum}")]);
    command.arg(format!("--timeout={}ms", options.timeout.as_millis()));
    (command.arg("--network")).arg(localnet.layout().network_file());
    (command.arg("--app-dir")).arg(localnet.layout().app_directory(app_index));
    // A post in two calls has two timeouts.
    let call_timeout = 2 * options.timeout + CALL_TIMEOUT_MARGIN;
    let mut schedule = Schedule {
        app: App::new(
            WriterProcesses::new(command),
            app_index & 2 != 0,
            call_timeout,
        ),
        thresholds,
        random,
        kill_count,
        min_kill_count: options.min_kill_count,
        max_downtime: options.max_downtime,
    };
    let failure = schedule.run_iterations().await.err();
    let mut record = AppRecord {
        may_wait: is_lowered && options.has_long_silences(),
        has_outages: options.validator_fault == ValidatorFault::Restarted,
        failure: failure.map(|error| format!("{error:#}")),
        ..std::mem::take(&mut schedule.app.record)
    };
    drop(schedule);
    let reader = Reader::new(Client::new(localnet.network().clone()));
    if let Err(error) = read_chain(&reader, app_id, &mut record).await {
        record.read_failures.push(format!("{error:#}"));
    }
    write_record(&options.directory, app_index, &record)?;
    Ok(record)
}

/// While the validators' faults continue.
async fn read_chain(reader: &Reader, app_id: AppId, record: &mut AppRecord) -> Result<()> {
    record.is_accused = reader.get_app(app_id).await?.equivocation.is_some();
    let head = match reader.get_head(app_id).await {
        Err(ReadError::NotFound) => return Ok(()),
        result => result.context("cannot read the head")?,
    };
    for sequence in 0..=head.subject.state_header().map_or(0, |own| own.sequence) {
        let (certificate, bytes) = (reader.get_block(app_id, sequence).await)
            .with_context(|| format!("cannot read the block at sequence {sequence}"))?;
        let header = certificate.subject.state_header().context("not a state")?;
        let header = HeaderSummary::from(header);
        let is_equal = header.content.create_payload().is_equal_to(&bytes);
        ensure!(is_equal, "the block at sequence {sequence} has other bytes");
        record.chain.push(header);
    }
    Ok(())
}

fn write_record(directory: &Path, app_index: usize, record: &AppRecord) -> Result<()> {
    let path = directory.join(format!("record-{app_index}.json"));
    std::fs::write(&path, serde_json::to_vec(record)?).with_context(|| path.display().to_string())
}
