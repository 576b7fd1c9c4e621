//! Heartbeats while a response arrives.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use pagefill_client::{Config, blocking::Client};

const TIMEOUT: Duration = Duration::from_secs(20);
const HEARTBEAT: &str = r#"{"baton":"next","is_receiving":true}"#;

/// Answers the query on `socket`, but withholds the last byte until another socket has had a heartbeat.
fn serve_socket(
    mut socket: TcpStream,
    on_heartbeat: impl Fn(),
    wait_for_heartbeat: impl Fn() -> bool,
) {
    let (mut request, mut buffer) = (String::new(), [0; 4096]);
    while let Ok(length @ 1..) = socket.read(&mut buffer) {
        request += &String::from_utf8_lossy(&buffer[..length]);
        if request.contains("SELECT 42") {
            let result = r#"{"step_results":[{"cols":[],"rows":[],"affected_row_count":0}]}"#;
            let body = format!(
                r#"{{"baton":"next",{:10000}"results":[{{"response":{{"result":{result}}}}},{{"response":{{"is_autocommit":true}}}}]}}"#,
                ""
            );
            let response = format!(
                "HTTP/1.1 200 \r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
            let (start, end) = response.as_bytes().split_at(response.len() - 1);
            _ = socket.write_all(start);
            if wait_for_heartbeat() {
                _ = socket.write_all(end);
            }
            return;
        }
        if request.ends_with(HEARTBEAT) {
            return on_heartbeat();
        }
        if request.starts_with("GET ") && request.ends_with("\r\n\r\n") {
            request.clear();
            _ = socket.write_all(b"HTTP/1.1 204 \r\n\r\n");
        }
    }
}

#[test]
fn blocking_client_sends_heartbeats_with_the_baton_of_an_incomplete_response() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/t/acme/", listener.local_addr().unwrap());
    thread::spawn(move || {
        let (sender, receiver) = mpsc::channel();
        let receiver = std::sync::Mutex::new(receiver);
        let wait_for_heartbeat = || receiver.lock().unwrap().recv_timeout(TIMEOUT).is_ok();
        thread::scope(|scope| {
            for socket in listener.incoming().flatten() {
                scope.spawn(|| serve_socket(socket, || _ = sender.send(()), wait_for_heartbeat));
            }
        });
    });
    let config = Config::new(&url).unwrap().with_timeout(TIMEOUT);
    let mut connection = Client::new().unwrap().connect(&config);
    connection.execute("SELECT 42", ()).unwrap();
}
