//! One app writes through two running gateways, and changes between them after every second block.

use crate::create_payload;
use crate::http_client::HttpClient;
use anyhow::{Result, ensure};
use certda::bench::LatencyHistogram;
use std::time::{Duration, Instant};

const BLOCK_BYTES: usize = 512 << 10;
const CHANGE_COUNT: usize = 100;

pub async fn measure_takeovers(gateways: [&HttpClient; 2], pause: Duration) -> Result<()> {
    let app_id = gateways[0].app_ids[0];
    let mut sequence = gateways[0].get_next_sequence(app_id).await?;
    let mut histograms: [LatencyHistogram; 2] = Default::default();
    let selected_gateways = gateways.iter().cycle().take(gateways.len() + CHANGE_COUNT);
    for (index, gateway) in selected_gateways.enumerate() {
        for histogram in &mut histograms {
            let payload = create_payload(BLOCK_BYTES);
            let (bytes, start) = (payload.generate_bytes(), Instant::now());
            (gateway.post_block(app_id, sequence, bytes, payload.state_root())).await?;
            // The first writes of each gateway open its connections.
            if index >= gateways.len() {
                histogram.record(start.elapsed());
            }
            tokio::time::sleep(pause).await;
            let bytes = gateway.get_block(app_id, sequence).await?;
            ensure!(
                payload.is_equal_to(&bytes),
                "block {sequence} has other bytes"
            );
            sequence += 1;
        }
    }
    println!("| Write of 512 KiB through | Calls | p50 ms | p99 ms | Max ms |");
    println!("|---|---|---|---|---|");
    for (name, histogram) in ["the other gateway", "the same gateway"]
        .iter()
        .zip(histograms)
    {
        let (call_count, latency) = (histogram.sample_count(), histogram.summarize());
        println!(
            "| {name} | {call_count} | {:.1} | {:.1} | {:.1} |",
            latency.p50, latency.p99, latency.max
        );
    }
    Ok(())
}
