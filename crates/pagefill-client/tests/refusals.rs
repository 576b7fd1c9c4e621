//! A refusal whose retry delay exceeds the timeout is reported at once.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use pagefill_client::{Config, blocking::Client};

const TIMEOUT: Duration = Duration::from_secs(10);

fn refuse_requests(mut socket: TcpStream) {
    let (mut request, mut buffer) = (String::new(), [0; 4096]);
    while let Ok(length @ 1..) = socket.read(&mut buffer) {
        request += &String::from_utf8_lossy(&buffer[..length]);
        // A ping and a request for the time have no body.
        let is_empty = request.starts_with("GET ") || request.contains("content-length: 0\r\n");
        if is_empty && request.ends_with("\r\n\r\n") {
            request.clear();
            _ = socket.write_all(b"HTTP/1.1 204 \r\npagefill-time: 1800000000000\r\n\r\n");
        } else if request.ends_with('}') {
            request.clear();
            let body = r#"{"code":"OVERLOADED","message":"the tenant is over its CPU quota"}"#;
            let headers = format!("retry-after: 100\r\ncontent-length: {}", body.len());
            _ = write!(socket, "HTTP/1.1 429 \r\n{headers}\r\n\r\n{body}");
        }
    }
}

#[test]
fn refused_schema_change_is_reported_like_a_refused_write() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/t/acme/", listener.local_addr().unwrap());
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            thread::spawn(|| refuse_requests(socket));
        }
    });
    let config = Config::new(&url).unwrap().with_timeout(TIMEOUT);
    for sql in ["INSERT INTO t VALUES (1)", "CREATE TABLE u(value)"] {
        let mut connection = Client::new().unwrap().connect(&config);
        let error = connection.execute(sql, ()).unwrap_err().to_string();
        assert!(error.starts_with("OVERLOADED"), "{sql}: {error}");
    }
}
