//! The process that is killed: the SDK's writer, which takes its calls from standard input.

use super::breakpoint_transport::BreakpointTransport;
use super::messages::{Command, Event, Operation, Outcome};
use anyhow::Result;
use certda_client::{Client, WriteError, Writer};
use std::path::Path;
use std::sync::Arc;
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use tokio_util::sync::CancellationToken;

pub async fn serve_commands(
    mut client: Client,
    app_directory: &Path,
    fast_quorum: usize,
) -> Result<()> {
    let transport = Arc::new(BreakpointTransport::new(client.transport));
    client.transport = transport.clone();
    let writer = (Writer::open(client, app_directory).await?).with_fast_quorum(fast_quorum)?;
    let (mut lines, mut cancellation) = (BufReader::new(stdin()).lines(), CancellationToken::new());
    while let Some(line) = lines.next_line().await? {
        match serde_json::from_str(&line)? {
            Command::Call(index, operation) => {
                let call = run_operation(writer.clone(), operation);
                let call = cancellation.clone().run_until_cancelled_owned(call);
                tokio::spawn(async move {
                    let result = call.await.unwrap_or(Ok(Outcome::Cancelled));
                    Event::Returned(index, result.unwrap_or_else(convert_error)).print_line();
                });
            }
            Command::SetBreakpoint(breakpoint) => transport.set_breakpoint(breakpoint),
            Command::Continue => transport.remove_breakpoint(true),
            Command::CancelCalls => {
                std::mem::take(&mut cancellation).cancel();
                transport.remove_breakpoint(false);
            }
        }
    }
    Ok(())
}

async fn run_operation(writer: Writer, operation: Operation) -> Result<Outcome, WriteError> {
    let Operation::Post {
        content,
        sequence,
        is_two_call,
    } = operation
    else {
        let next_sequence = writer.synchronize().await?;
        return Ok(Outcome::Synchronized { next_sequence });
    };
    let payload = content.create_payload();
    let (bytes, state_root) = (payload.generate_bytes(), payload.state_root());
    let certificate = if is_two_call {
        let blob_certificate = writer.post_blob(bytes).await?;
        (writer.post_state(&blob_certificate, state_root, sequence)).await?
    } else {
        writer.post_block(bytes, state_root, sequence).await?
    };
    Ok(match certificate.subject.state_header() {
        Some(header) => Outcome::Certified(header.into()),
        None => Outcome::Refused("the certificate's subject is not a state".to_owned()),
    })
}

fn convert_error(error: WriteError) -> Outcome {
    match error {
        WriteError::Conflict { existing } => Outcome::Conflict((&*existing).into()),
        WriteError::SequenceGap { next_sequence, .. } => Outcome::SequenceGap { next_sequence },
        WriteError::SequenceRequired {
            equal_sequence,
            next_sequence,
        } => Outcome::SequenceRequired {
            equal_sequence,
            next_sequence,
        },
        WriteError::Preempted => Outcome::Preempted,
        WriteError::Overloaded { .. } => Outcome::Overloaded,
        WriteError::PendingUnrecoverable { .. } => Outcome::PendingUnrecoverable,
        error if error.is_retryable() => Outcome::TimedOut(error.to_string()),
        error => Outcome::Refused(error.to_string()),
    }
}
