//! A program may exit while its connections and jobs are still running.
#![expect(
    clippy::unwrap_used,
    reason = "a failure in a test helper fails the test"
)]

use certda_core::{ChannelBinding, Ed25519SecretKey, NetworkId};
use certda_net::{Server, Service, Session, get_system_environment, open_raw_stream};
use std::net::IpAddr;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::Duration;

const CHILD_VARIABLE: &str = "CERTDA_TEST_CONNECTS_AT_EXIT";
const CONNECTED_EXIT_CODE: i32 = 42;

/// With this priority it runs after the exit handlers of AWS-LC.
#[used]
#[unsafe(link_section = ".fini_array.00101")]
static LAST_EXIT_HANDLER: extern "C" fn() = connect_at_exit;

extern "C" fn connect_at_exit() {
    if std::env::var_os(CHILD_VARIABLE).is_none() {
        return;
    }
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(|| run_handshake(HandshakeReporter(sender)));
    if receiver.recv_timeout(Duration::from_secs(60)).is_ok() {
        // SAFETY: `_exit` has no preconditions.
        unsafe { libc::_exit(CONNECTED_EXIT_CODE) }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_handshake(reporter: HandshakeReporter) {
    let key = Ed25519SecretKey::from_seed(get_system_environment().generate_seed());
    let server = Server::bind(([127, 0, 0, 1], 0).into(), NetworkId::ZERO, &key).unwrap();
    let address = server.local_address().to_string();
    let client = open_raw_stream(&address, NetworkId::ZERO, key.public_key());
    let _ = tokio::join!(
        server.serve(Arc::new(reporter), std::future::pending()),
        client
    );
}

struct HandshakeReporter(mpsc::Sender<()>);

impl Service for HandshakeReporter {
    fn open_session(self: Arc<Self>, _: IpAddr, _: ChannelBinding) -> Arc<dyn Session> {
        self.0.send(()).unwrap();
        loop {
            std::thread::park();
        }
    }
}

#[test]
fn seeds_and_handshakes_work_after_the_exit_handlers() {
    let mut command = Command::new(std::env::current_exe().unwrap());
    let output = command
        .arg("--list")
        .env(CHILD_VARIABLE, "1")
        .output()
        .unwrap();
    assert_eq!(
        output.status.code(),
        Some(CONNECTED_EXIT_CODE),
        "{output:?}"
    );
}
