//! What a client sends to the standby while its ping of the owner is late.
//!
//! The servers run on the client's thread, so a busy machine delays all alike.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use pagefill_client::{Client, Config, Connection, ErrorKind};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::sleep;

const UNAUTHORIZED: (u16, &str) = (401, "AUTH_JWT_INVALID");
const WRITE: &str = "DELETE FROM item";

struct Post {
    head: String,
    socket: BufReader<TcpStream>,
}

impl Post {
    /// Responds with an error, and closes the socket.
    async fn respond(mut self, (status, code): (u16, &str), headers: &str) {
        let body = format!(r#"{{"code":"{code}","message":"{code}"}}"#);
        let length = body.len();
        let response = format!(
            "HTTP/1.1 {status} \r\n{headers}pagefill-time: 1\r\nconnection: close\r\n\
             content-length: {length}\r\n\r\n{body}"
        );
        _ = self.socket.write_all(response.as_bytes()).await;
    }
}

/// Answers pings until it is silent. It answers no question about a peer.
struct Server {
    url: String,
    is_silent: Arc<AtomicBool>,
    posts: mpsc::UnboundedReceiver<Post>,
}

async fn read_post(socket: TcpStream, is_silent: &AtomicBool) -> Option<Post> {
    let mut socket = BufReader::new(socket);
    loop {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            (socket.read_line(&mut head).await.ok()).filter(|length| *length > 0)?;
        }
        let length = (head.lines()).find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
        socket.read_exact(&mut body).await.ok()?;
        if head.starts_with("POST ") {
            return Some(Post { head, socket });
        }
        if head.starts_with("GET /ping ") && !is_silent.load(Relaxed) {
            let response = b"HTTP/1.1 200 \r\nx-pagefill-cluster: 7\r\ncontent-length: 0\r\n\r\n";
            socket.write_all(response).await.ok()?;
        }
    }
}

impl Server {
    async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/t/acme/", listener.local_addr().unwrap());
        let ((sender, posts), is_silent) =
            (mpsc::unbounded_channel(), Arc::<AtomicBool>::default());
        let flag = is_silent.clone();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (sender, flag) = (sender.clone(), flag.clone());
                tokio::spawn(async move { sender.send(read_post(socket, &flag).await?).ok() });
            }
        });
        Self {
            url,
            is_silent,
            posts,
        }
    }

    async fn receive_post(&mut self) -> Post {
        self.posts.recv().await.unwrap()
    }
}

/// Returns a connection whose seed is the standby, and which has an idle socket to the silent owner `a`.
async fn start_group() -> (Connection, Server, Server) {
    let (owner, mut standby) = (Server::start().await, Server::start().await);
    let mut connection = Client::new().connect(&Config::new(&standby.url).unwrap());
    let route = format!(
        "x-pagefill-route: 7.1.1 a={} b={}\r\n",
        owner.url, standby.url
    );
    let respond = async { (standby.receive_post().await.respond(UNAUTHORIZED, &route)).await };
    _ = tokio::join!(connection.execute("SELECT 1", ()), respond);
    while connection.get_preferred_url() != owner.url {
        sleep(Duration::from_millis(1)).await;
    }
    owner.is_silent.store(true, Relaxed);
    (connection, owner, standby)
}

#[tokio::test]
async fn read_is_hedged_before_a_verdict_and_waits_for_one_after_a_refusal() {
    let (mut connection, _owner, mut standby) = start_group().await;
    let serve = async {
        let hedge = standby.receive_post().await;
        for text in [
            "/pipeline ",
            "x-pagefill-suspect: a\r",
            "x-pagefill-hedge: ",
        ] {
            assert!(hedge.head.contains(text), "{}", hedge.head);
        }
        hedge.respond((409, "SUSPECT_ALIVE"), "").await;
        let copy = standby.receive_post().await;
        assert!(!copy.head.contains("x-pagefill-hedge"), "{}", copy.head);
        copy.respond(UNAUTHORIZED, "").await;
    };
    let (result, ()) = tokio::join!(connection.execute("SELECT 42", ()), serve);
    assert_eq!(result.unwrap_err().kind(), ErrorKind::Unauthorized);
}

#[tokio::test]
async fn refused_hedge_neither_hides_nor_repeats_the_error_of_the_owner() {
    let (mut connection, mut owner, mut standby) = start_group().await;
    let serve = async {
        let (first, hedge) = (owner.receive_post().await, standby.receive_post().await);
        first.respond(UNAUTHORIZED, "").await;
        sleep(Duration::from_millis(10)).await;
        hedge.respond((409, "SUSPECT_ALIVE"), "").await;
    };
    let (result, ()) = tokio::join!(connection.execute("SELECT 42", ()), serve);
    assert_eq!(result.unwrap_err().kind(), ErrorKind::Unauthorized);
    assert!(owner.posts.is_empty() && standby.posts.is_empty());
}

#[tokio::test]
async fn write_is_prefetched_without_its_key_before_it_is_repeated() {
    // A server of release 0059abb1 does not know the endpoint.
    for (status, headers) in [(200, "x-pagefill-peer-alive: false\r\n"), (404, "")] {
        let (mut connection, _owner, mut standby) = start_group().await;
        let serve = async {
            let prefetch = standby.receive_post().await;
            let head = &prefetch.head;
            assert!(
                head.starts_with("POST /t/acme/v3/keyed/prefetch "),
                "{head}"
            );
            assert!(
                head.contains("x-pagefill-suspect: a\r") && !head.contains("idempotency-key"),
                "{head}"
            );
            prefetch.respond((status, ""), headers).await;
            let head = standby.receive_post().await.head;
            assert!(
                head.contains("pagefill-attempt: repeat") && !head.contains("x-pagefill-hedge"),
                "{head}"
            );
        };
        tokio::select! {
            biased;
            () = serve => {}
            result = connection.execute(WRITE, ()) => panic!("{result:?}"),
        }
    }
}
