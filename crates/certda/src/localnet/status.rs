//! The state of local validators: from their processes first, then from their own reports.

use super::Localnet;
use super::process::{ValidatorProcess, is_paused};
use crate::exit::ExitReason;
use anyhow::Result;
use certda_client::Client;
use certda_core::{Request, Response, ValidatorIndex, ValidatorState};
use futures::future::try_join_all;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::time::Instant;

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// In the order that a starting validator passes through them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Stopped,
    Paused,
    /// Does not vote yet. Includes a process that does not answer yet.
    CatchingUp,
    Repairing,
    Ready,
}

#[derive(Clone, Debug, serde::Serialize)]
pub struct NodeStatus {
    pub index: ValidatorIndex,
    pub pid: Option<u32>,
    pub state: NodeState,
    pub address: Option<SocketAddr>,
    pub metrics_address: Option<SocketAddr>,
    pub problem: Option<String>,
}

impl Localnet {
    /// In ascending order of index.
    pub async fn get_statuses(&self, indexes: &[ValidatorIndex]) -> Result<Vec<NodeStatus>> {
        let client = Client::new(self.network.clone());
        let processes = self.get_processes(indexes)?;
        let query_all =
            || try_join_all(processes.iter().map(|process| get_status(&client, process)));
        client.repeat_across_epochs(query_all).await
    }

    pub async fn wait_until_voting(&self, indexes: &[ValidatorIndex]) -> Result<()> {
        self.wait_for_state(indexes, NodeState::Repairing).await
    }

    pub async fn wait_until_ready(&self, indexes: &[ValidatorIndex]) -> Result<()> {
        self.wait_for_state(indexes, NodeState::Ready).await
    }

    /// Returns once each validator has been seen in `state` or a later one. Fails if one exits.
    async fn wait_for_state(&self, indexes: &[ValidatorIndex], state: NodeState) -> Result<()> {
        // A wiped validator cannot vote before this time has passed.
        let parameters = self.network.parameters();
        let timeout = self.timeout + parameters.vote_window + 2 * parameters.clock_allowance;
        let client = Client::new(self.network.clone());
        let processes = self.get_processes(indexes)?;
        let waits: Vec<_> = (processes.iter())
            .map(|process| poll_state(&client, process, state, timeout))
            .collect();
        try_join_all(waits).await.map(drop)
    }
}

async fn poll_state(
    client: &Client,
    process: &ValidatorProcess,
    expected_state: NodeState,
    timeout: Duration,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    loop {
        process.check_running()?;
        let (state, problem) = query_state(client, process.index).await;
        if state >= expected_state {
            return Ok(());
        }
        if Instant::now() >= deadline {
            return Err(ExitReason::Unavailable.to_error(format!(
                "validator {} is in state {state:?} after {timeout:?}: {}",
                process.index,
                problem.as_deref().unwrap_or("it reports no problem")
            )));
        }
        tokio::time::sleep(STATUS_POLL_INTERVAL).await;
    }
}

async fn get_status(client: &Client, process: &ValidatorProcess) -> Result<NodeStatus> {
    let config = process.read_config()?;
    let pid = process.find_pid()?;
    let (state, problem) = match pid {
        None => (NodeState::Stopped, None),
        Some(pid) if is_paused(pid) => (NodeState::Paused, None),
        Some(_) => query_state(client, process.index).await,
    };
    Ok(NodeStatus {
        index: process.index,
        pid,
        state,
        address: config.listen,
        metrics_address: config.metrics_listen,
        problem,
    })
}

async fn query_state(client: &Client, index: ValidatorIndex) -> (NodeState, Option<String>) {
    let call = client.call(index, &Request::GetStatus);
    let cause = match tokio::time::timeout(STATUS_TIMEOUT, call).await {
        Ok(Ok(Response::Status(status))) => {
            let state = match status.state {
                ValidatorState::CatchingUp => NodeState::CatchingUp,
                ValidatorState::Repairing => NodeState::Repairing,
                ValidatorState::Ready => NodeState::Ready,
            };
            return (state, status.problem);
        }
        Ok(Ok(_)) => "the response is not a status".to_owned(),
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("no status within {STATUS_TIMEOUT:?}"),
    };
    (NodeState::CatchingUp, Some(cause))
}
