//! The server against clients that send bad input or stall.

use crate::fixture::*;
use certda_core::*;
use certda_net::*;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

async fn assert_served(stream: &mut RawStream) {
    write_bytes(stream, &encode_raw_request(77, false, &PLAIN_REQUEST)).await;
    assert_eq!(read_response(stream).await, Some((77, Response::Done)));
}

fn start_with_short_progress_timeout() -> Fixture {
    Fixture::start_with_limits(ServerLimits {
        progress_timeout: Duration::from_millis(300),
        ..ServerLimits::default()
    })
}

#[tokio::test]
async fn malformed_payloads_are_refused_and_the_connection_stays_open() {
    let fixture = Fixture::start();
    let mut stream = fixture.open_stream().await;
    let header = RequestHeader::new(5, RequestClass::Read);
    let frames = [
        encode_frame(header, &()),
        encode_frame(header, &255_u8),
        encode_frame(header, &(PLAIN_REQUEST, 0_u8)),
        encode_frame(header, &(3_u8, u32::MAX)),
    ];
    for frame in frames {
        write_bytes(&mut stream, &frame).await;
        let response = read_response(&mut stream).await;
        assert!(matches!(
            response,
            Some((5, Response::Refused(Refusal::MalformedRequest { .. })))
        ));
    }
    let header = RequestHeader {
        is_one_way: true,
        ..RequestHeader::new(6, RequestClass::Padding)
    };
    write_bytes(&mut stream, &encode_frame(header, &255_u8)).await;
    assert_served(&mut stream).await;
}

#[tokio::test]
async fn a_connection_survives_key_updates_between_requests() {
    let fixture = Fixture::start();
    let mut stream = fixture.open_stream().await;
    for _ in 0..100 {
        stream.get_mut().1.refresh_traffic_keys().unwrap();
        assert_served(&mut stream).await;
    }
}

#[tokio::test]
async fn a_stream_that_is_mostly_key_updates_closes_the_connection() {
    let fixture = Fixture::start();
    let mut stream = fixture.open_stream().await;
    for byte in encode_raw_request(1, false, &create_echo_request(1000).0) {
        // The most that rustls accepts between two records of application data.
        for _ in 0..32 {
            stream.get_mut().1.refresh_traffic_keys().unwrap();
        }
        if stream.write_all(&[byte]).await.is_err() || stream.flush().await.is_err() {
            break;
        }
    }
    assert_eq!(read_response(&mut stream).await, None);
}

#[tokio::test]
async fn oversized_length_is_refused_before_its_payload() {
    let fixture = Fixture::start();
    let mut stream = fixture.open_stream().await;
    let header = RequestHeader {
        payload_bytes: u32::MAX,
        ..RequestHeader::new(3, RequestClass::Read)
    };
    write_bytes(&mut stream, &encode(&header)).await;
    let (size, max_size) = (u32::MAX.into(), MAX_FRAME_BYTES as u64);
    let expected = Response::Refused(Refusal::FrameTooLarge { size, max_size });
    assert_eq!(read_response(&mut stream).await, Some((3, expected)));
    assert_eq!(read_response(&mut stream).await, None);
}

#[tokio::test]
async fn unknown_flags_or_an_unknown_class_close_the_connection() {
    let fixture = Fixture::start();
    for (flags, class) in [(2_u8, 0_u8), (0, 6)] {
        let mut stream = fixture.open_stream().await;
        write_bytes(
            &mut stream,
            &encode(&(1_u32, 3_u64, flags, class, 0_u16, 0_u32)),
        )
        .await;
        assert_eq!(read_response(&mut stream).await, None);
    }
}

#[tokio::test]
async fn truncated_frame_is_dropped_and_earlier_requests_are_answered() {
    let fixture = Fixture::start();
    let frame = encode_raw_request(1, false, &create_numbered_request(1));
    for length in 0..frame.len() {
        let mut stream = fixture.open_stream().await;
        write_bytes(&mut stream, &encode_raw_request(0, false, &PLAIN_REQUEST)).await;
        write_bytes(&mut stream, &frame[..length]).await;
        stream.shutdown().await.unwrap();
        assert_eq!(read_response(&mut stream).await, Some((0, Response::Done)));
        assert_eq!(read_response(&mut stream).await, None);
    }
    wait_until(|| fixture.service.count_permits() + fixture.service.count_sessions() == 0).await;
    assert!(fixture.service.sequences.lock().is_empty());
}

#[tokio::test]
async fn half_sent_and_trickled_frames_time_out_but_an_idle_connection_does_not() {
    let fixture = start_with_short_progress_timeout();
    let mut idle_stream = fixture.open_stream().await;
    assert_served(&mut idle_stream).await;
    let frame = encode_raw_request(1, false, &create_echo_request(100_000).0);
    for length in [5, 50_000] {
        let mut stream = fixture.open_stream().await;
        write_bytes(&mut stream, &frame[..length]).await;
        assert_eq!(read_response(&mut stream).await, None);
    }
    let mut stream = fixture.open_stream().await;
    let mut bytes = frame.iter().take(3000);
    while stream
        .write_u8(*bytes.next().expect("the trickle is cut off"))
        .await
        .is_ok()
    {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(fixture.service.count_permits(), 0);
    assert_served(&mut idle_stream).await;
}

#[tokio::test]
async fn waiting_for_admission_is_not_a_stall() {
    let fixture = start_with_short_progress_timeout();
    let closed_gate = fixture.service.admission_gate.acquire().await;
    let mut stream = fixture.open_stream().await;
    write_bytes(
        &mut stream,
        &encode_raw_request(1, false, &create_numbered_request(4)),
    )
    .await;
    tokio::time::sleep(Duration::from_millis(700)).await;
    assert!(fixture.service.sequences.lock().is_empty());
    drop(closed_gate);
    let expected = Response::Repaired { attempted_count: 4 };
    assert_eq!(read_response(&mut stream).await, Some((1, expected)));
}

#[tokio::test]
async fn client_that_reads_no_responses_is_disconnected() {
    let fixture = start_with_short_progress_timeout();
    let mut stream = fixture.open_stream().await;
    let frame = encode_raw_request(1, false, &create_echo_request(1 << 20).0);
    let mut frame_count = 0;
    while stream.write_all(&frame).await.is_ok() {
        frame_count += 1;
        assert!(frame_count < 500, "the server keeps reading");
        assert!(fixture.service.count_permits() < 8);
    }
    wait_until(|| fixture.service.count_permits() == 0).await;
}

#[tokio::test]
async fn requests_in_flight_are_bounded_and_complete_after_a_disconnect() {
    let fixture = Fixture::start();
    let service = &fixture.service;
    let mut stream = fixture.open_stream().await;
    write_bytes(
        &mut stream,
        &encode_raw_request(0, true, &HELD_REQUEST).repeat(1100),
    )
    .await;
    wait_until(|| service.held_count.load(SeqCst) >= 1024).await;
    assert_served(&mut fixture.open_stream().await).await;
    assert_eq!(service.held_count.load(SeqCst), 1024);
    service.response_gate.add_permits(100);
    wait_until(|| service.held_count.load(SeqCst) == 1100).await;
    stream
        .get_mut()
        .0
        .write_all(b"not a TLS record")
        .await
        .unwrap();
    wait_until(|| stream.get_ref().0.try_read(&mut [0; 64]).is_ok()).await;
    service.response_gate.add_permits(1000);
    wait_until(|| service.released_count.load(SeqCst) == 1100).await;
}

#[tokio::test]
async fn oldest_idle_unauthenticated_connection_is_evicted() {
    let limits = ServerLimits {
        max_connections: 4,
        ..ServerLimits::default()
    };
    let fixture = Fixture::start_with_limits(limits);
    let pool = fixture.create_pool();
    pool.add_credential(fixture.create_credential(0, &create_admin_key()));
    assert_eq!(
        pool.call(VALIDATOR, &PLAIN_REQUEST).await,
        Ok(Response::Done)
    );
    let mut busy_stream = fixture.open_stream().await;
    write_bytes(
        &mut busy_stream,
        &encode_raw_request(1, false, &HELD_REQUEST),
    )
    .await;
    assert_served(&mut busy_stream).await;
    let mut idle_streams = Vec::new();
    for _ in 0..3 {
        let mut stream = fixture.open_stream().await;
        assert_served(&mut stream).await;
        idle_streams.push(stream);
    }
    assert_eq!(read_response(&mut idle_streams[0]).await, None);
    assert_served(&mut idle_streams[1]).await;
    assert_served(&mut busy_stream).await;
    assert_eq!(fixture.service.count_sessions(), 4);
}

#[tokio::test]
async fn silent_sockets_do_not_block_handshakes() {
    let limits = ServerLimits {
        max_handshakes: 2,
        ..ServerLimits::default()
    };
    let fixture = Fixture::start_with_limits(limits);
    let mut sockets = Vec::new();
    for _ in 0..5 {
        sockets.push(TcpStream::connect(fixture.get_address()).await.unwrap());
    }
    assert_served(&mut fixture.open_stream().await).await;
    assert!(sockets[0].read_u8().await.is_err());
}

#[tokio::test]
async fn shutdown_answers_the_requests_in_progress() {
    let mut fixture = Fixture::start();
    let mut idle_stream = fixture.open_stream().await;
    let pool = fixture.create_pool();
    let call = pool.call(VALIDATOR, &HELD_REQUEST);
    wait_until(|| fixture.service.held_count.load(SeqCst) == 1).await;
    fixture.shutdown.take();
    assert_eq!(read_response(&mut idle_stream).await, None);
    drop(idle_stream);
    fixture.service.response_gate.add_permits(1);
    assert_eq!(call.await, Ok(Response::Done));
    fixture.server_task.await.unwrap();
    assert_eq!(fixture.service.count_sessions(), 0);
}

/// Both ends take these from the same constants, so only literals detect a change.
#[tokio::test]
async fn handshake_parameters_are_pinned() {
    let fixture = Fixture::start();
    let (network_id, key) = (
        fixture.network.id(),
        fixture.network.validators()[0].identity_key,
    );
    let result = open_raw_stream(fixture.get_address(), network_id, key).await;
    let (stream, binding) = result.unwrap();
    let (_, connection) = stream.get_ref();
    let protocol = format!("certda/4/{}", hex::encode(network_id.0));
    assert_eq!(connection.alpn_protocol(), Some(protocol.as_bytes()));
    let suite = connection.negotiated_cipher_suite().unwrap().suite();
    assert_eq!(suite, rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    let group = connection.negotiated_key_exchange_group().unwrap().name();
    assert_eq!(group, rustls::NamedGroup::X25519);
    let label = b"EXPORTER-certda-channel-binding";
    assert_eq!(
        connection.export_keying_material([0; 32], label, None),
        Ok(binding)
    );
}
