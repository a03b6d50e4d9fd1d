//! `GET /v1/status`.

use crate::support::*;
use certda_net::get_system_environment;
use serde_json::Value;

fn count_accepting_validators(status: &Value) -> usize {
    let validators = status["validators"].as_array().unwrap().iter();
    validators
        .filter(|entry| entry["accepts_writes"] == true)
        .count()
}

#[tokio::test]
async fn reports_from_before_an_outage_never_get_a_later_timestamp() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("").await;
    let get_status = async || expect_json(gateway.get("/v1/status")).await;
    wait_until("all validators", async || {
        count_accepting_validators(&get_status().await) == 4
    })
    .await;
    network.run_localnet("pause 0-3");
    // Assembling a snapshot takes a moment. The next one follows at least 2 s after the reports.
    let max_timestamp_ms = get_system_environment().now().0 + 1000;
    wait_until("the outage", async || {
        let status = get_status().await;
        let is_outage = count_accepting_validators(&status) == 0;
        assert!(
            is_outage || status["timestamp_ms"].as_u64().unwrap() <= max_timestamp_ms,
            "{status}"
        );
        is_outage
    })
    .await;
}
