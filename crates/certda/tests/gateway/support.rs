//! A local network, gateway processes, and HTTP clients for them.

use crate::harness::Workspace;
use crate::openapi::check_response;
use certda_client::{Client, read_network_file};
use certda_core::{Credential, Request, ValidatorIndex};
use certda_gateway::{Gateway, GatewayConfig};
use certda_net::{CallError, SharedTransport, Transport};
use futures::future::{BoxFuture, FutureExt};
use reqwest::{Method, RequestBuilder, Response, ResponseBuilderExt};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit, setrlimit};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub const MAX_BLOB_BYTES: usize = 1 << 20;
pub const STATE_ROOT: &str = "0101010101010101010101010101010101010101010101010101010101010101";
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Four validators and two apps, in the directory `net`.
pub struct TestNetwork(pub Workspace);

impl TestNetwork {
    pub fn start() -> Self {
        Self::start_with(&format!("--max-blob-size {MAX_BLOB_BYTES}"))
    }

    pub fn start_with(options: &str) -> Self {
        Self(Workspace::with_localnet(&format!(
            "--validators 4 --apps 2 {options}"
        )))
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.0.resolve_path("net").join(relative_path)
    }

    /// A `certda` command that runs in the network's directory, without a default app.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = self.0.build_command(arguments);
        command
            .current_dir(self.get_path(""))
            .env("CERTDA_NETWORK", "network.toml")
            .env_remove("CERTDA_APP_DIR")
            .env_remove("CERTDA_GATEWAY_TOKEN");
        command
    }

    pub fn create_client(&self) -> Client {
        Client::new(read_network_file(&self.get_path("network.toml")).unwrap())
    }

    /// A client whose calls stay unanswered unless `is_delivered` holds for them.
    pub fn create_filtered_client(
        &self,
        is_delivered: impl Fn(ValidatorIndex, &Request) -> bool + Send + Sync + 'static,
    ) -> Client {
        self.create_intercepted_client(move |validator, request| {
            (!is_delivered(validator, request)).then(|| std::future::pending().boxed())
        })
    }

    /// A client whose requests are not sent if `intercept` returns a reply for them.
    pub fn create_intercepted_client(
        &self,
        intercept: impl Fn(ValidatorIndex, &Request) -> Option<Reply> + Send + Sync + 'static,
    ) -> Client {
        let mut client = self.create_client();
        client.transport = Arc::new(InterceptedTransport {
            transport: client.transport,
            intercept,
        });
        client
    }

    pub fn run_localnet(&self, arguments: &str) {
        self.0.run_json(&format!("localnet {arguments} --dir net"));
    }

    pub fn create_gateway_command(&self, options: &str) -> Command {
        self.create_command(&format!("gateway --json --listen 127.0.0.1:0 {options}"))
    }

    pub async fn start_gateway(&self, options: &str) -> TestGateway {
        TestGateway::start(self.create_gateway_command(options)).await
    }
}

type Reply = BoxFuture<'static, Result<certda_core::Response, CallError>>;

struct InterceptedTransport<F> {
    transport: SharedTransport,
    intercept: F,
}

impl<F> Transport for InterceptedTransport<F>
where
    F: Fn(ValidatorIndex, &Request) -> Option<Reply> + Send + Sync + 'static,
{
    fn add_credential(&self, credential: Credential) {
        self.transport.add_credential(credential);
    }

    fn call(&self, validator: ValidatorIndex, request: &Request) -> Reply {
        (self.intercept)(validator, request)
            .unwrap_or_else(|| self.transport.call(validator, request))
    }

    fn notify(&self, validator: ValidatorIndex, request: &Request) {
        if (self.intercept)(validator, request).is_none() {
            self.transport.notify(validator, request);
        }
    }

    fn count_received_bytes(&self, validator: ValidatorIndex) -> u64 {
        self.transport.count_received_bytes(validator)
    }

    fn received_bytes(&self) -> u64 {
        self.transport.received_bytes()
    }
}

/// Sets the hard limit too, since the gateway raises its soft limit to that.
pub fn limit_descriptors(command: &mut Command, count: u64) {
    let (current, maximum) = (Some(count), Some(count));
    // SAFETY: `setrlimit` is one system call, which neither allocates nor locks.
    unsafe {
        command.pre_exec(move || Ok(setrlimit(Resource::Nofile, Rlimit { current, maximum })?))
    };
}

/// Runs a gateway in this process, on a free port.
pub async fn spawn_gateway(client: Client, mut config: GatewayConfig) -> SocketAddr {
    config.listen.set_port(0);
    let gateway = Gateway::bind(client, config).await.unwrap();
    let address = gateway.local_address();
    tokio::spawn(gateway.serve(std::future::pending()));
    address
}

pub struct TestGateway {
    pub process: Child,
    pub url: String,
    pub app_ids: Vec<String>,
    client: reqwest::Client,
}

impl TestGateway {
    pub async fn start(command: Command) -> Self {
        Self::start_with_log(command, Stdio::inherit()).await
    }

    pub async fn start_with_log(mut command: Command, log: Stdio) -> Self {
        let mut process = command.stderr(log).spawn().unwrap();
        let mut output = BufReader::new(process.stdout.take().unwrap()).lines();
        let summary: Value = serde_json::from_str(&output.next().unwrap().unwrap()).unwrap();
        let client = reqwest::Client::builder()
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .pool_max_idle_per_host(0)
            .timeout(WAIT_TIMEOUT);
        let mut gateway = Self {
            process,
            url: summary["url"].as_str().unwrap().to_owned(),
            app_ids: Vec::new(),
            client: client.build().unwrap(),
        };
        let health = expect_json(gateway.get("/health")).await;
        gateway.app_ids = serde_json::from_value(health["app_ids"].clone()).unwrap();
        gateway
    }

    /// `{app}` and `{other_app}` in `path` stand for the first and the last app.
    fn expand_path(&self, path: &str) -> String {
        match (self.app_ids.first(), self.app_ids.last()) {
            (Some(first), Some(last)) => path.replace("{app}", first).replace("{other_app}", last),
            _ => path.to_owned(),
        }
    }

    pub fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        (self.client).request(method, self.url.clone() + &self.expand_path(path))
    }

    pub fn get(&self, path: &str) -> RequestBuilder {
        self.create_request(Method::GET, path)
    }

    pub fn put(&self, path: &str, body: impl AsRef<[u8]>) -> RequestBuilder {
        (self.create_request(Method::PUT, path)).body(body.as_ref().to_vec())
    }

    pub fn put_block(&self, sequence: u64, body: impl AsRef<[u8]>) -> RequestBuilder {
        self.put(&build_block_path(sequence), body)
    }

    pub fn synchronize_app(&self) -> RequestBuilder {
        self.create_request(Method::POST, "/v1/apps/{app}/synchronize")
    }

    pub async fn connect(&self) -> TcpStream {
        let address = self.url.trim_start_matches("http://");
        TcpStream::connect(address).await.unwrap()
    }

    /// Sends a request's head, with one more `header`, and leaves the body to the caller.
    pub async fn begin_request(&self, method: &str, path: &str, header: &str) -> TcpStream {
        let path = self.expand_path(path);
        let head = format!("{method} {path} HTTP/1.1\r\nHost: localhost\r\n{header}\r\n\r\n");
        let mut socket = self.connect().await;
        socket.write_all(head.as_bytes()).await.unwrap();
        socket
    }

    /// Waits until the metric `certda_gateway_{name}` has the value `expected`.
    pub async fn wait_for_metric(&self, name: &str, expected: usize) {
        let line = format!("\ncertda_gateway_{name} {expected}\n");
        wait_until(&line, async || {
            let metrics = expect_bytes(self.get("/metrics")).await;
            str::from_utf8(&metrics).unwrap().contains(&line)
        })
        .await;
    }

    /// `None` restores the hard limit.
    pub fn set_soft_limit(&self, resource: Resource, limit: Option<u64>) {
        let maximum = getrlimit(resource).maximum;
        let (pid, current) = (Pid::from_child(&self.process), limit.or(maximum));
        prlimit(Some(pid), resource, Rlimit { current, maximum }).unwrap();
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }
}

impl Drop for TestGateway {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

pub fn build_block_path(sequence: u64) -> String {
    format!("/v1/apps/{{app}}/blocks/{sequence}?state_root={STATE_ROOT}")
}

pub fn generate_bytes(size: usize) -> Vec<u8> {
    (0..251).cycle().take(size).collect()
}

pub fn get_text<'a>(json: &'a Value, field: &str) -> &'a str {
    json[field].as_str().unwrap()
}

/// Also checks the response against `openapi.json`.
pub async fn expect_status(request: RequestBuilder, expected_status: u16) -> Response {
    let (client, request) = request.build_split();
    let request = request.unwrap();
    let (method, url) = (request.method().clone(), request.url().clone());
    let response = client.execute(request).await.unwrap();
    let (status, headers) = (response.status().as_u16(), response.headers().clone());
    let body = response.bytes().await.unwrap();
    assert!(
        status == expected_status,
        "{url}: expected status {expected_status}, found {status}: {:.300}",
        String::from_utf8_lossy(&body)
    );
    if let Err(cause) = check_response(&method, url.path(), (status, &headers, &body)) {
        panic!("{method} {url}: status {status} violates openapi.json: {cause}");
    }
    let mut copy = http::Response::builder().status(status).url(url);
    *copy.headers_mut().unwrap() = headers;
    copy.body(body).unwrap().into()
}

pub async fn expect_bytes(request: RequestBuilder) -> Vec<u8> {
    let response = expect_status(request, 200).await;
    response.bytes().await.unwrap().into()
}

pub async fn expect_json(request: RequestBuilder) -> Value {
    expect_status(request, 200).await.json().await.unwrap()
}

/// Returns the `error` object.
pub async fn expect_error(request: RequestBuilder, status: u16, reason: &str) -> Value {
    let response = expect_status(request, status).await;
    let body: Value = if response.url().as_str().contains("/get/") {
        let get_header = |name| response.headers()[name].to_str().unwrap().to_owned();
        let [reason, message] = ["certda-error-reason", "certda-error-message"].map(get_header);
        assert_eq!(response.bytes().await.unwrap(), "");
        serde_json::json!({"error": {"reason": reason, "message": message}})
    } else {
        response.json().await.unwrap()
    };
    assert_eq!(body["error"]["reason"], reason, "{body}");
    body["error"].clone()
}

pub async fn read_until_closed(mut socket: TcpStream) -> String {
    let mut response = Vec::new();
    let read = tokio::time::timeout(WAIT_TIMEOUT, socket.read_to_end(&mut response));
    read.await.unwrap().unwrap();
    String::from_utf8_lossy(&response).into_owned()
}

pub async fn wait_until(description: &str, mut is_met: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !is_met().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let result = tokio::time::timeout(WAIT_TIMEOUT, poll).await;
    assert!(result.is_ok(), "timed out waiting for {description}");
}

pub async fn wait_for_status(create_request: impl Fn() -> RequestBuilder, expected_status: u16) {
    wait_until(&format!("status {expected_status}"), async || {
        create_request().send().await.unwrap().status() == expected_status
    })
    .await;
}
