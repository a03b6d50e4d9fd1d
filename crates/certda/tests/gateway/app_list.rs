//! `GET /v1/apps`.

use crate::support::*;
use serde_json::{Value, json};

#[tokio::test]
async fn lists_apps_and_their_usage_in_pages() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--apps-dir apps").await;
    let reader = network.start_gateway("").await;
    let state = expect_json(gateway.put_block(0, "block")).await;
    for blob in ["block", "blob without a state"] {
        expect_json(gateway.put("/v1/apps/{app}/blobs", blob)).await;
    }
    let second_path = format!("/v1/apps/{}/blobs", gateway.app_ids[1]);
    expect_json(gateway.put(&second_path, "")).await;

    let find_app = |page: &Value, index: usize| {
        let mut apps = page["apps"].as_array().unwrap().iter();
        let app = apps.find(|app| app["app_id"] == gateway.app_ids[index]);
        app.cloned().unwrap_or_default()
    };
    let get_usage = |app: Value| json!([app["certified_blob_count"], app["certified_bytes"]]);
    wait_until("every certificate is counted", async || {
        let page = expect_json(reader.get("/v1/apps")).await;
        [0, 1].map(|index| get_usage(find_app(&page, index))) == [json!([2, 25]), json!([1, 0])]
            && !find_app(&page, 0)["head"].is_null()
    })
    .await;
    let page = expect_json(reader.get("/v1/apps")).await;
    assert_eq!(page["next_after"], Value::Null);
    let [first, second] = [0, 1].map(|index| find_app(&page, index));
    assert_eq!(first["head"]["header_hash"], state["header_hash"]);
    assert!(get_text(&first, "label").starts_with("app-"));
    assert!(first["quota"]["bytes_per_second"].is_u64());
    assert_eq!(second["head"], Value::Null);

    let first_page = expect_json(reader.get("/v1/apps?limit=1")).await;
    let after = get_text(&first_page, "next_after");
    let second_page = expect_json(reader.get(&format!("/v1/apps?limit=1&after={after}"))).await;
    for (index, single) in [&first_page, &second_page].into_iter().enumerate() {
        assert_eq!(single["apps"].as_array().unwrap().len(), 1);
        assert_eq!(single["apps"][0]["app_id"], page["apps"][index]["app_id"]);
    }
    for query in ["limit=0", "limit=1001", "limit=-1", "after=12"] {
        expect_error(
            reader.get(&format!("/v1/apps?{query}")),
            400,
            "invalid_request",
        )
        .await;
    }
}
