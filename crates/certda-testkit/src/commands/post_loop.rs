//! `certda-testkit post-loop`: the honest app that a `crash_app` event kills.

use crate::history::{History, record_votes};
use anyhow::Result;
use certda::bench::Payload;
use certda::options::GlobalOptions;
use certda_client::{WriteError, Writer};

#[derive(clap::Args)]
pub struct PostLoopArguments {
    #[arg(long)]
    size: usize,
    #[arg(long)]
    count: u64,
}

pub async fn post_blocks(options: &GlobalOptions, arguments: PostLoopArguments) -> Result<()> {
    super::exit_with_parent()?;
    let client = options.create_client()?;
    let environment = client.environment.clone();
    let history = History::with_stream(environment.clone(), std::io::stdout());
    let writer = Writer::open(record_votes(client, &history), options.get_app_directory()?).await?;
    let post_block = async |seed, sequence| {
        let size = arguments.size;
        let payload = Payload { seed, size };
        let (bytes, state_root) = (payload.generate_bytes(), Some(payload.state_root()));
        (history.post_bytes(&writer, bytes, state_root, sequence)).await
    };
    loop {
        match history.synchronize_writer(&writer).await {
            Err(WriteError::Preempted) => continue,
            // The app follows the error's advice: a block's state root is the seed of its bytes.
            Err(WriteError::PendingUnrecoverable { header, .. }) => {
                drop(post_block(header.state_root.0, Some(header.sequence)).await?);
            }
            result => drop(result?),
        }
        break;
    }
    for _ in 0..arguments.count {
        let (seed, mut sequence) = (environment.generate_seed(), None);
        loop {
            match post_block(seed, sequence).await {
                Err(WriteError::Preempted) => {}
                // Another process has finished the first attempt, since no two blocks are equal.
                Err(WriteError::SequenceRequired {
                    equal_sequence: equal_sequence @ Some(_),
                    ..
                }) => sequence = equal_sequence,
                result => break drop(result?),
            }
        }
    }
    writer.flush().await;
    Ok(())
}
