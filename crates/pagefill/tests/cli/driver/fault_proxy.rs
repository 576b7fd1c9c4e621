//! A loopback HTTP proxy that loses requests and responses.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use pagefill_client::Config;
use pagefill_testkit::build_http_client;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::fixture::TIMEOUT;

const RESTART_BATON_HEADER: &str = "x-pagefill-restart-baton";
const KEY_HEADERS: [&str; 3] = ["pagefill-time", "pagefill-position", "pagefill-key-refused"];
const OBSOLETE_KEY_BODY: &str = r#"{"code": "OUTCOME_UNKNOWN", "message": "the key is obsolete"}"#;

/// What the client gets instead of the server's response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Symptom {
    ClosedSocket,
    TruncatedBody,
    /// A load balancer's error page.
    Status(u16),
    /// The refusal of a pagefill server, which states that the request was not run.
    Overloaded,
    /// The same, with a delay after which to try again.
    RetryAfter,
    Silence,
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    /// Whether the request reaches the server.
    pub is_forwarded: bool,
    pub symptom: Symptom,
}

#[derive(Default)]
pub struct State {
    /// The bodies of all requests.
    pub requests: Vec<String>,
    pub accept_count: usize,
    pub closed_count: usize,
    /// Behaves as a server that cannot pass on the counters of an expired stream.
    pub removes_restart_baton: bool,
    /// Otherwise it refuses each further copy of a key as obsolete, so the driver cannot hide a fault.
    pub forwards_repeats: bool,
    /// The latest request that was not forwarded.
    pub withheld_request: Option<reqwest::RequestBuilder>,
    fault: Option<(Fault, usize)>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    silence_began: Notify,
    closure_requested: Notify,
}

pub struct Proxy {
    address: SocketAddr,
    shared: Arc<Shared>,
    _tasks: JoinSet<()>,
}

impl Proxy {
    pub async fn start(server_url: String) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, shared) = (listener.local_addr().unwrap(), Arc::<Shared>::default());
        let (mut tasks, task_shared) = (JoinSet::new(), shared.clone());
        tasks.spawn(async move {
            let (mut sockets, http) = (JoinSet::new(), build_http_client(TIMEOUT));
            while let Ok((socket, _)) = listener.accept().await {
                let (shared, http, url) = (task_shared.clone(), http.clone(), server_url.clone());
                shared.state.lock().unwrap().accept_count += 1;
                sockets.spawn(async move {
                    let mut socket = BufReader::new(socket);
                    let serve = async {
                        while let Ok(true) = serve_request(&mut socket, &shared, &http, &url).await
                        {
                        }
                    };
                    tokio::select! {
                        () = serve => {}
                        () = shared.closure_requested.notified() => {}
                    }
                    drop(socket);
                    shared.state.lock().unwrap().closed_count += 1;
                });
            }
        });
        Self {
            address,
            shared,
            _tasks: tasks,
        }
    }

    pub fn get_url(&self, tenant: &str) -> String {
        format!("http://{}/t/{tenant}/", self.address)
    }

    pub fn create_config(&self, tenant: &str) -> Config {
        Config::new(&self.get_url(tenant)).unwrap()
    }

    pub fn lock_state(&self) -> std::sync::MutexGuard<'_, State> {
        self.shared.state.lock().unwrap()
    }

    pub fn count_requests(&self) -> usize {
        self.lock_state().requests.len()
    }

    /// Applies `fault` to the next `request_count` requests.
    pub fn inject_fault(&self, fault: Fault, request_count: usize) {
        self.lock_state().fault = Some((fault, request_count));
    }

    pub fn close_sockets(&self) {
        self.shared.closure_requested.notify_waiters();
    }

    pub fn remove_fault(&self) {
        self.lock_state().fault = None;
    }

    /// Runs `call`, and drops it if one of its requests meets [`Symptom::Silence`].
    pub async fn cancel_if_silent<T>(&self, call: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.shared.silence_began.notified() => None,
            output = call => Some(output),
        }
    }
}

/// Returns whether the socket stays open.
async fn serve_request(
    socket: &mut BufReader<TcpStream>,
    shared: &Shared,
    http: &reqwest::Client,
    server_url: &str,
) -> Result<bool> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        anyhow::ensure!(socket.read_line(&mut head).await? > 0);
    }
    let mut request = http.post(format!("{server_url}{}", head.split(' ').nth(1).unwrap()));
    let mut body = Vec::new();
    for (name, value) in head.lines().filter_map(|line| line.split_once(": ")) {
        request = request.header(name, value);
        if name == "content-length" {
            body.resize(value.parse()?, 0);
        }
    }
    socket.read_exact(&mut body).await?;
    if head.starts_with("GET ") {
        socket
            .write_all(b"HTTP/1.1 404 \r\ncontent-length: 0\r\n\r\n")
            .await?;
        return Ok(true);
    }
    let is_repeat = head.contains("pagefill-attempt: ") && !head.contains("attempt: first");
    if is_repeat && !shared.state.lock().unwrap().forwards_repeats {
        let (text, headers) = (OBSOLETE_KEY_BODY, "pagefill-key-refused: obsolete");
        let length = text.len();
        let response =
            format!("HTTP/1.1 500 \r\n{headers}\r\ncontent-length: {length}\r\n\r\n{text}");
        socket.write_all(response.as_bytes()).await?;
        return Ok(true);
    }
    // Requests for the time, heartbeats and renewals are neither counted nor failed.
    let has_sql = !body.is_empty() && !head.contains("/heartbeat ") && !head.contains("/renewal ");
    let (fault, removes_restart_baton) = if !has_sql {
        (None, false)
    } else {
        let mut state = shared.state.lock().unwrap();
        state.requests.push(String::from_utf8(body.clone())?);
        let fault = state.fault;
        state.fault = fault.and_then(|(fault, count)| (count > 1).then(|| (fault, count - 1)));
        let fault = fault.map(|(fault, _)| fault);
        (fault, state.removes_restart_baton)
    };
    let (mut status, mut headers, mut text) = (200, String::new(), "{}".to_owned());
    if fault.is_none_or(|fault| fault.is_forwarded) {
        let response = request.body(body).send().await?;
        status = response.status().as_u16();
        let baton = response.headers().get(RESTART_BATON_HEADER);
        if let Some(baton) = baton.filter(|_| !removes_restart_baton) {
            headers = format!("{RESTART_BATON_HEADER}: {}\r\n", baton.to_str()?);
        }
        for name in KEY_HEADERS {
            if let Some(value) = response.headers().get(name) {
                headers += &format!("{name}: {}\r\n", value.to_str()?);
            }
        }
        text = response.text().await?;
    } else {
        shared.state.lock().unwrap().withheld_request = Some(request.body(body));
    }
    let symptom = fault.map(|fault| fault.symptom);
    match symptom {
        None | Some(Symptom::TruncatedBody) => {}
        Some(Symptom::ClosedSocket) => return Ok(false),
        Some(Symptom::Status(code)) => {
            (status, text) = (code, r#"{"code": "GATEWAY", "message": "failed"}"#.into())
        }
        Some(Symptom::Overloaded | Symptom::RetryAfter) => {
            if symptom == Some(Symptom::RetryAfter) {
                headers = "retry-after: 1\r\npagefill-retry-after-ms: 1\r\n".to_owned();
            }
            (status, text) = (429, r#"{"code": "OVERLOADED", "message": "full"}"#.into())
        }
        Some(Symptom::Silence) => {
            shared.silence_began.notify_waiters();
            return Ok(socket.read_u8().await.is_ok());
        }
    }
    let length = text.len();
    let mut response =
        format!("HTTP/1.1 {status} \r\n{headers}content-length: {length}\r\n\r\n{text}");
    let is_truncated = symptom == Some(Symptom::TruncatedBody);
    response.truncate(response.len() - usize::from(is_truncated));
    socket.write_all(response.as_bytes()).await?;
    Ok(!is_truncated)
}
