//! A read whose hedged copies are all reset at once.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use pagefill_client::{Config, ErrorKind, blocking::Client};

const SERVER_COUNT: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(30);

/// Starts a server that answers nothing, and passes on each socket that has a pipeline.
fn start_silent_server(sender: mpsc::Sender<TcpStream>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/t/acme/", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let sender = sender.clone();
            thread::spawn(move || {
                let (mut request, mut buffer) = (Vec::new(), [0; 4096]);
                while let Ok(length @ 1..) = socket.read(&mut buffer) {
                    request.extend(&buffer[..length]);
                    if String::from_utf8_lossy(&request).contains("SELECT 42") {
                        _ = sender.send(socket);
                        return;
                    }
                }
            });
        }
    });
    url
}

#[test]
fn read_is_sent_again_after_all_of_its_copies_are_reset() {
    let (sender, receiver) = mpsc::channel();
    let urls = [(); SERVER_COUNT].map(|()| start_silent_server(sender.clone()));
    let config = Config::new(&urls.join(",")).unwrap();
    thread::spawn(move || {
        let sockets = [(); SERVER_COUNT].map(|()| receiver.recv_timeout(TIMEOUT).unwrap());
        // The client finds that no server is left to try.
        thread::sleep(Duration::from_millis(500));
        // Each failure is then that of the latest open copy.
        for socket in sockets.into_iter().rev() {
            drop(socket);
            thread::sleep(Duration::from_millis(2));
        }
        let body = r#"{"code":"AUTH_JWT_INVALID","message":"from a later copy"}"#;
        let head = format!("HTTP/1.1 401 \r\ncontent-length: {}\r\n\r\n", body.len());
        for mut socket in receiver {
            _ = socket.write_all([&head, body].concat().as_bytes());
        }
    });
    let mut connection = Client::new().unwrap().connect(&config);
    let error = connection.execute("SELECT 42", ()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unauthorized, "{error}");
}
