//! Partial and altered bodies, conditional requests and cross-origin reads.

use crate::support::*;
use reqwest::Method;
use tokio::io::AsyncWriteExt;

#[tokio::test]
async fn a_body_that_may_not_be_the_whole_blob_is_400_on_every_write_route() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    for path in ["/put", "/v1/apps/{app}/blobs", &build_block_path(0)] {
        for (name, value) in [
            ("content-range", "bytes 6-9/10"),
            ("content-range", "malformed"),
            ("range", "bytes=6-"),
            ("upload-offset", "6"),
            ("upload-complete", "?0"),
            ("x-amz-decoded-content-length", "4"),
            ("x-ms-range", "bytes=6-9"),
            ("upload-defer-length", "1"),
            ("x-upload-content-length", "10"),
            ("x-amz-copy-source", "/bucket/block"),
            ("x-ms-copy-source", "/container/block"),
            ("content-encoding", "gzip"),
            ("content-transfer-encoding", "base64"),
            ("content-type", "Multipart/form-data; boundary=x"),
        ] {
            let request = gateway.put(path, "tail").header(name, value);
            let error = expect_error(request, 400, "invalid_request").await;
            assert!(get_text(&error, "message").contains(name), "{error}");
        }
    }
    let path = build_block_path(0).replace("{app}", &gateway.app_ids[0]);
    for rest in [
        "HTTP/1.0\r\nHost: localhost\r\n\r\nbody",
        "HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
         Transfer-Encoding: gzip, chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n",
    ] {
        let mut socket = gateway.connect().await;
        let request = format!("PUT {path} {rest}");
        socket.write_all(request.as_bytes()).await.unwrap();
        let response = read_until_closed(socket).await;
        assert!(response.contains(" 400 Bad Request"), "{response}");
    }

    // The first header is the default of `curl --data-binary`.
    let whole = (gateway.put_block(0, "whole"))
        .header("content-type", "application/x-www-form-urlencoded")
        .header("content-encoding", "Identity")
        .header("content-transfer-encoding", "binary")
        .header("content-transfer-encoding", "8bit")
        .header("upload-complete", "?1");
    expect_json(whole).await;
}

#[tokio::test]
async fn a_write_needs_its_announced_digest_trailer() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let announcement = "Transfer-Encoding: chunked\r\nTrailer: Expires, Content-MD5";
    let s3_announcement = "Transfer-Encoding: chunked\r\nX-Amz-Trailer: x-amz-checksum-crc32";
    for (header, body, status) in [
        (s3_announcement, "0\r\n\r\n", "400 Bad Request"),
        (
            s3_announcement,
            "0\r\nx-amz-checksum-crc32: AAAAAA==\r\n\r\n",
            "200 OK",
        ),
        (announcement, "0\r\n\r\n", "400 Bad Request"),
        (
            announcement,
            "0\r\nContent-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==\r\n\r\n",
            "200 OK",
        ),
        (
            "Transfer-Encoding: chunked\r\nTrailer: Expires",
            "0\r\n\r\n",
            "200 OK",
        ),
    ] {
        let header = format!("Connection: close\r\n{header}");
        let mut socket = (gateway.begin_request("PUT", &build_block_path(0), &header)).await;
        socket.write_all(body.as_bytes()).await.unwrap();
        let response = read_until_closed(socket).await;
        assert!(response.contains(status), "{header}: {response}");
    }
}

#[tokio::test]
async fn a_body_is_certified_only_if_it_matches_its_declared_digests() {
    // The digests of "block", from Python's hashlib and awscrt.
    const MD5: &str = "FFEfL1VkZQ0SnKfKvDMyeA==";
    const SHA_256: &str = "SWrKgOTY8p+46M2BbDr7SNPxA5cLOi7hYAwIymcybe4=";
    const SHA_256_HEX: &str = "496aca80e4d8f29fb8e8cd816c3afb48d3f103970b3a2ee1600c08ca67326dee";
    const SHA_512: &str =
        "KQk53jLX4i1tucV20VO6S1DNRWGvBYHJlYpIw64PaXqXMmMhs6wzoWMtc73nu0+0Gov8YjOk3/K184stwZVC9A==";
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let valid_fields = [
        ("content-md5", MD5.to_owned()),
        ("content-digest", format!("sha-256=:{SHA_256}:")),
        ("content-digest", format!("adler=:AA==:, md5=:{MD5}:;a=1")),
        ("repr-digest", format!("sha-512=:{SHA_512}:")),
        ("digest", format!("SHA-256={SHA_256}")),
        ("x-amz-checksum-sha256", SHA_256.to_owned()),
        (
            "x-amz-checksum-sha1",
            "AhS0s1XRHKjyzkWpaMJkZRvfv4M=".to_owned(),
        ),
        ("x-amz-checksum-crc32", "gxuXIg==".to_owned()),
        ("x-amz-checksum-crc32c", "zvj7Sg==".to_owned()),
        ("x-amz-checksum-crc64nvme", "TDP+hCIkxgo=".to_owned()),
        ("x-goog-hash", format!("crc32c=zvj7Sg==, md5={MD5}")),
        ("x-amz-content-sha256", SHA_256_HEX.to_owned()),
        ("x-checksum-sha256", SHA_256_HEX.to_uppercase()),
    ];
    for path in ["/put", "/v1/apps/{app}/blobs", &build_block_path(0)] {
        for (name, value) in &valid_fields {
            let request = gateway.put(path, "altered").header(*name, value);
            let error = expect_error(request, 400, "invalid_request").await;
            assert!(get_text(&error, "message").contains(name), "{error}");
        }
    }
    for value in [
        format!("sha-256=:{SHA_256}:, sha-512=:{SHA_256}:"),
        "sha-256=:not base64:".to_owned(),
        "adler=:AA==:".to_owned(),
    ] {
        let request = (gateway.put_block(0, "block")).header("content-digest", value);
        expect_error(request, 400, "invalid_request").await;
    }
    let request = (gateway.put_block(0, "block")).header("x-amz-checksum-xxhash64", "AAAAAAAAAAA=");
    let error = expect_error(request, 400, "invalid_request").await;
    assert!(
        get_text(&error, "message").contains("cannot be checked"),
        "{error}"
    );
    let request_without_digest = (gateway.put("/v1/apps/{app}/blobs", "blob"))
        .header("x-amz-sdk-checksum-algorithm", "CRC32")
        .header("x-config-checksum", "unrelated")
        .header("x-amz-content-sha256", "UNSIGNED-PAYLOAD");
    expect_json(request_without_digest).await;
    let path = build_block_path(0).replace("{app}", &gateway.app_ids[0]);
    for (body, status) in [("other", "400 Bad Request"), ("block", "200 OK")] {
        let mut socket = gateway.connect().await;
        let request = format!(
            "PUT {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\
             Transfer-Encoding: chunked\r\n\r\n5\r\n{body}\r\n0\r\nContent-MD5: {MD5}\r\n\r\n"
        );
        socket.write_all(request.as_bytes()).await.unwrap();
        let response = read_until_closed(socket).await;
        assert!(response.contains(status), "{response}");
    }
    for (name, value) in valid_fields {
        expect_json(gateway.put_block(0, "block").header(name, value)).await;
    }
}

#[tokio::test]
async fn if_match_and_if_range_hold_only_for_the_entity_tag() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let write = gateway.put_block(0, "other").header("if-match", "\"a\"");
    expect_error(write, 412, "precondition_failed").await;
    for path in ["/health", "/metrics", "/v1/status"] {
        let request = gateway.get(path).header("if-match", "\"a\"");
        expect_error(request, 412, "precondition_failed").await;
    }
    let state = expect_json(gateway.put_block(0, "0123456789")).await;
    let blob_id = get_text(&state, "blob_id");
    let (tag, weak_tag) = (format!("\"{blob_id}\""), format!("W/\"{blob_id}\""));

    for path in [&format!("/v1/blobs/{blob_id}"), "/v1/apps/{app}/blocks/0"] {
        let get_range = |range: &str| gateway.get(path).header("range", format!("bytes={range}"));
        for condition in ["*", &tag, &format!("\"a\", {tag}")] {
            expect_status(gateway.get(path).header("if-match", condition), 200).await;
        }
        expect_status(get_range("1-2").header("if-range", &tag), 206).await;
        expect_status(get_range("10-").header("if-match", &tag), 416).await;
        for condition in ["\"a\"", &weak_tag, blob_id, ""] {
            let cached = gateway.get(path).header("if-none-match", &tag);
            for request in [gateway.get(path), get_range("10-"), cached] {
                let request = request.header("if-match", condition);
                expect_error(request, 412, "precondition_failed").await;
            }
            let request = get_range("1-2").header("if-range", condition);
            assert_eq!(expect_bytes(request).await, b"0123456789");
        }
    }
    let get_state = |sequence| gateway.get(&format!("/v1/apps/{{app}}/states/{sequence}"));
    expect_status(get_state(0).header("if-match", "*"), 200).await;
    expect_status(get_state(0).header("if-match", "\"a\""), 412).await;
    expect_status(get_state(1).header("if-match", "\"a\""), 404).await;
}

#[tokio::test]
async fn any_page_may_read_and_none_may_write() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    expect_json(gateway.put_block(0, "block")).await;
    let create_request = |method, path| {
        (gateway.create_request(method, path)).header("origin", "https://page.example")
    };
    let path = "/v1/apps/{app}/blocks/0";
    for (path, status) in [(path, 200), ("/v1/apps/{app}/blocks/1", 404)] {
        let response = expect_status(create_request(Method::GET, path), status).await;
        assert_eq!(response.headers()["access-control-allow-origin"], "*");
        assert_eq!(response.headers()["access-control-expose-headers"], "*");
    }
    let create_preflight = |method| {
        create_request(Method::OPTIONS, path).header("access-control-request-method", method)
    };
    let response = expect_status(create_preflight("GET"), 204).await;
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    assert_eq!(response.headers()["access-control-allow-headers"], "*");
    expect_status(create_preflight("PUT"), 405).await;
    let response = expect_status(create_request(Method::POST, "/put"), 403).await;
    assert_eq!(response.headers().get("access-control-allow-origin"), None);
}

#[tokio::test]
async fn an_unpadded_crc_matches_and_a_checksum_that_cannot_be_checked_is_refused() {
    let network = TestNetwork::start();
    let gateway = network.start_gateway("--app-dir apps/app-0").await;
    let put_empty_blob = |name, value| gateway.put("/v1/apps/{app}/blobs", "").header(name, value);
    expect_json(put_empty_blob("digest", "crc32c=0")).await;
    for (name, value) in [
        ("digest", "crc32c="),
        ("digest", "crc32c=1"),
        ("x-ms-content-crc64", "AQ=="),
        ("upload-checksum", "sha1 AQ=="),
    ] {
        expect_error(put_empty_blob(name, value), 400, "invalid_request").await;
    }
}
