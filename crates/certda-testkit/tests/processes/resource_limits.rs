//! A validator keeps within its memory and its descriptors, whatever the number of apps (T14).

use crate::EXECUTABLE;
use crate::slow_clients::{IO_TIMEOUT, create_localnet, open_authenticated_stream, read_response};
use certda::localnet::{LaunchCommand, Localnet, LocalnetSpec};
use certda_client::Client;
use certda_core::{Credential, Principal, Refusal, Request, Response, ValidatorIndex};
use certda_net::raise_descriptor_limit;
use certda_testkit::apps::read_app_directory;
use futures::future::join_all;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub(crate) const TARGET: ValidatorIndex = ValidatorIndex(0);

pub(crate) fn read_credential(localnet: &Localnet, app_index: usize) -> Credential {
    let (key, grant) = read_app_directory(&localnet.layout().app_directory(app_index)).unwrap();
    let principal = Principal::App(grant);
    Credential { principal, key }
}

pub(crate) async fn read_peak_resident_bytes(localnet: &Localnet, index: ValidatorIndex) -> usize {
    let pid = localnet.get_statuses(&[index]).await.unwrap()[0].pid;
    let status = std::fs::read_to_string(format!("/proc/{}/status", pid.unwrap())).unwrap();
    let mut fields = (status.split_whitespace()).skip_while(|field| *field != "VmHWM:");
    fields.nth(1).unwrap().parse::<usize>().unwrap() << 10
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_frames_of_64_apps_are_all_read_within_1_gib() {
    const APP_COUNT: usize = 64;
    let directory = tempfile::tempdir().unwrap();
    let localnet = create_localnet(directory.path(), &LocalnetSpec::new(4, APP_COUNT));
    localnet.start_validators(&[TARGET]).await.unwrap();
    let payload = vec![u8::MAX; 32 << 20];
    let (last_byte, first_bytes) = payload.split_last().unwrap();
    // Until then no frame is complete, so a validator that admits all of them holds all of them.
    let finish_at = Instant::now() + Duration::from_secs(8);
    let send_frame = async |app_index| loop {
        let credential = read_credential(&localnet, app_index);
        let mut stream =
            open_authenticated_stream(&localnet, TARGET, &credential, payload.len()).await;
        let write_payload = async {
            stream.write_all(first_bytes).await?;
            sleep_until(finish_at).await;
            stream.write_u8(*last_byte).await?;
            stream.flush().await
        };
        // The validator closes a connection that holds up others. Its app connects again.
        if write_payload.await.is_ok()
            && let Ok(response) = read_response(&mut stream).await
        {
            return response;
        }
    };
    let responses = timeout(5 * IO_TIMEOUT, join_all((0..APP_COUNT).map(send_frame)));
    for response in responses.await.unwrap() {
        let is_decoded = matches!(
            response,
            Response::Refused(Refusal::MalformedRequest { .. })
        );
        assert!(is_decoded, "{response:?}");
    }
    let peak_bytes = read_peak_resident_bytes(&localnet, TARGET).await;
    assert!(peak_bytes <= 1 << 30, "{} MiB", peak_bytes >> 20);
    localnet.kill_validators(&[TARGET]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn apps_past_the_descriptor_limit_lock_out_no_peer_or_reader_and_are_reported() {
    /// The descriptor limit below allows 128 connections.
    const APP_COUNT: usize = 136;
    raise_descriptor_limit();
    let directory = tempfile::tempdir().unwrap();
    let script = "ulimit -n 256 && exec \"$0\" validator --exit-with-parent \"$@\"";
    let command = LaunchCommand {
        executable: "/bin/sh".into(),
        arguments: vec!["-c".into(), script.into(), EXECUTABLE.into()],
    };
    let spec = LocalnetSpec::new(4, APP_COUNT);
    let localnet = Localnet::create(directory.path(), &spec, command).unwrap();
    localnet.start_all_validators().await.unwrap();
    let restarted = [ValidatorIndex(3)];
    localnet.kill_validators(&restarted).await.unwrap();

    // Each app connects again as soon as it is disconnected.
    let keep_app_connected = async |app_index| {
        let transport = Client::new(localnet.network().clone()).transport;
        transport.add_credential(read_credential(&localnet, app_index));
        loop {
            let call = |index| transport.call(ValidatorIndex(index), &Request::GetStatus);
            join_all((0..3).map(call)).await;
            sleep(Duration::from_millis(500)).await;
        }
    };
    let check_validators = async {
        // Each query is a new anonymous connection.
        loop {
            let statuses = localnet.get_statuses(&[TARGET]).await.unwrap();
            let problem = statuses[0].problem.as_deref().unwrap_or_default();
            if problem.contains("raise the descriptor limit") {
                break;
            }
            sleep(Duration::from_millis(100)).await;
        }
        localnet.start_validators(&restarted).await.unwrap();
        localnet.wait_until_voting(&restarted).await.unwrap();
    };
    tokio::select! {
        result = timeout(IO_TIMEOUT, check_validators) => result.unwrap(),
        _ = join_all((0..APP_COUNT).map(keep_app_connected)) => {}
    }
    let log = std::fs::read_to_string(localnet.layout().validator(TARGET).log_file()).unwrap();
    assert!(log.contains("at the connection limit"), "{log}");
    (localnet.kill_validators(&localnet.list_validators()).await).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_metrics_port_closes_idle_connections_and_answers_beside_them() {
    let directory = tempfile::tempdir().unwrap();
    let localnet = create_localnet(directory.path(), &LocalnetSpec::new(4, 1));
    localnet.start_validators(&[TARGET]).await.unwrap();
    let statuses = localnet.get_statuses(&[TARGET]).await.unwrap();
    let address = statuses[0].metrics_address.unwrap();
    let check_connections = async {
        let mut idle_streams = Vec::new();
        for _ in 0..100 {
            idle_streams.push(TcpStream::connect(address).await.unwrap());
        }
        let (mut stream, mut response) =
            (TcpStream::connect(address).await.unwrap(), String::new());
        let request = b"GET /metrics HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
        stream.write_all(request).await.unwrap();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 200"), "{response}");
        let descriptors = std::fs::read_dir(format!("/proc/{}/fd", statuses[0].pid.unwrap()));
        let descriptor_count = descriptors.unwrap().count();
        assert!(descriptor_count < idle_streams.len(), "{descriptor_count}");
        for mut stream in idle_streams {
            assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
        }
    };
    timeout(IO_TIMEOUT, check_connections).await.unwrap();
    localnet.kill_validators(&[TARGET]).await.unwrap();
}
