//! Tokens, TLS and the guards on insecure settings.

use std::fs;
use std::process::Command;

use pagefill_testkit::{Process, allocate_address, build_http_client, wait_until};
use reqwest::Certificate;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{Fixture, TIMEOUT, build_command, expect_failure, expect_success};

fn build_serve_command(
    fixture: &Fixture,
    listen: &str,
    peer_listen: &str,
    arguments: &str,
) -> Command {
    let arguments = format!(
        "--listen {listen} --peer-listen {peer_listen} --data-dir data --node-id only {arguments}"
    );
    fixture.build_store_command("serve", &arguments.split_whitespace().collect::<Vec<_>>())
}

#[tokio::test]
async fn insecure_settings_are_refused_before_anything_starts() {
    let fixture = Fixture::new().await;
    expect_success(build_command(&[
        "keygen",
        fixture.get_path("cluster.key").to_str().unwrap(),
    ]))
    .await;
    for (listen, peer_listen, arguments, expected_message) in [
        ("127.0.0.1:0", "127.0.0.1:0", "", "no --key-file"),
        (
            "0.0.0.0:0",
            "127.0.0.1:0",
            "--no-auth --no-tls",
            "--listen is 0.0.0.0:0",
        ),
        (
            "localhost:0",
            "[::]:0",
            "--no-auth",
            "--peer-listen is [::]:0",
        ),
        (
            "0.0.0.0:0",
            "127.0.0.1:0",
            "--key-file cluster.key",
            "plain text",
        ),
        (
            "127.0.0.1:0",
            "127.0.0.1:0",
            "--no-auth --tls-cert cluster.key --tls-key cluster.key",
            "no PEM certificate",
        ),
    ] {
        expect_failure(
            build_serve_command(&fixture, listen, peer_listen, arguments),
            expected_message,
        )
        .await;
    }
    assert_eq!(fixture.store.get_stats().put_count, 0);
}

#[tokio::test]
async fn tokens_are_enforced_over_tls_and_stay_out_of_logs_and_help() {
    let fixture = Fixture::new().await;
    let build = |arguments: &str| {
        let mut command = build_command(&arguments.split(' ').collect::<Vec<_>>());
        command.current_dir(&fixture.directory);
        command
    };
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::write(
        fixture.get_path("tls.crt"),
        identity.cert.pem().replace('\n', "\r\n"),
    )
    .unwrap();
    fs::write(
        fixture.get_path("tls.key"),
        identity.signing_key.serialize_pem(),
    )
    .unwrap();
    expect_success(build("keygen cluster.key")).await;
    let [address, peer_address] = [(); 2].map(|()| allocate_address().to_string());
    let arguments =
        "--key-file cluster.key --tls-cert tls.crt --tls-key tls.key --log debug --log-format json";
    let mut command = build_serve_command(&fixture, &address, &peer_address, arguments);
    let server = Process::spawn(&mut command, &fixture.get_path("server.log")).unwrap();
    let certificate = Certificate::from_der(identity.cert.der()).unwrap();
    let client = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([certificate])
        .build()
        .unwrap();
    let url = format!("https://{address}");
    let check_health = || async {
        Ok(Some(
            client
                .get(format!("{url}/health"))
                .send()
                .await?
                .error_for_status()?,
        ))
    };
    wait_until("the server is healthy", TIMEOUT, check_health)
        .await
        .unwrap();

    let create_token = async |arguments| {
        expect_success(build(&format!("token --key-file cluster.key {arguments}")))
            .await
            .trim()
            .to_owned()
    };
    let writer = create_token("acme --expires-in 1h").await;
    let reader = create_token("acme --read-only").await;
    let monitor = create_token("--admin --read-only").await;
    let build_admin = |arguments: &str| build(&format!("{arguments} --url {url} --tls-ca tls.crt"));
    expect_failure(build_admin("status"), "requires --token or --key-file").await;
    expect_failure(
        build_admin(&format!("status --token {writer}")),
        "not an admin token",
    )
    .await;
    expect_failure(
        build_admin(&format!("create acme --token {monitor}")),
        "read-only",
    )
    .await;
    expect_success(build_admin(&format!("status --token {monitor}"))).await;
    expect_success(build_admin("create acme --key-file cluster.key")).await;
    assert_eq!(
        client
            .get(format!("{url}/metrics"))
            .send()
            .await
            .unwrap()
            .status(),
        401
    );

    for (tenant, token, sql, expected_status, expected_result) in [
        ("acme", "invalid", "SELECT 1", 401, None),
        ("other", &writer, "SELECT 1", 403, None),
        (
            "acme",
            &reader,
            "CREATE TABLE items (id)",
            200,
            Some("error"),
        ),
        ("acme", &writer, "CREATE TABLE items (id)", 200, Some("ok")),
        ("acme", &reader, "SELECT * FROM items", 200, Some("ok")),
    ] {
        let body =
            json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]});
        let request = client
            .post(format!("{url}/t/{tenant}/v2/pipeline"))
            .bearer_auth(token)
            .json(&body);
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), expected_status, "{sql}");
        let body: serde_json::Value = response.json().await.unwrap();
        assert_eq!(
            body["results"][0]["type"].as_str(),
            expected_result,
            "{sql}: {body}"
        );
    }
    let usage = expect_success(build_admin("usage acme --key-file cluster.key")).await;
    assert!(usage.contains("SELECT * FROM items"), "{usage}");
    let usage = expect_success(build_admin(&format!("usage acme --token {monitor}"))).await;
    assert!(
        usage.contains("read-only") && !usage.contains("items"),
        "{usage}"
    );

    // A certificate without its key is refused, and the previous one stays.
    let renewed = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::copy(
        fixture.get_path("tls.crt"),
        fixture.get_path("previous.crt"),
    )
    .unwrap();
    for (name, contents, expected_message, authority) in [
        (
            "tls.crt",
            renewed.cert.pem(),
            "cannot reload the certificate",
            "previous.crt",
        ),
        (
            "tls.key",
            renewed.signing_key.serialize_pem(),
            "reloaded the certificate",
            "tls.crt",
        ),
    ] {
        fs::write(fixture.get_path(name), contents).unwrap();
        server.send_signal(rustix::process::Signal::HUP).unwrap();
        let find_message = || async {
            Ok(fs::read_to_string(fixture.get_path("server.log"))?.find(expected_message))
        };
        wait_until(expected_message, TIMEOUT, find_message)
            .await
            .unwrap();
        let arguments = format!("status --token {monitor} --url {url} --tls-ca {authority}");
        expect_success(build(&arguments)).await;
    }

    let log = fs::read_to_string(fixture.get_path("server.log")).unwrap();
    assert!(log.contains(r#""message":"request served""#), "{log}");
    let mut command = build("status --help");
    command.env("PAGEFILL_TOKEN", &monitor);
    let help = expect_success(command).await;
    for secret in [
        &writer,
        &reader,
        &monitor,
        fs::read_to_string(fixture.get_path("cluster.key"))
            .unwrap()
            .trim(),
    ] {
        assert!(!log.contains(secret) && !help.contains(secret));
    }
}

#[tokio::test]
async fn server_without_authentication_refuses_pages_from_other_machines() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(1, &[]).await;
    for (name, value, expected_status) in [
        ("origin", "http://localhost:3000", 200),
        ("origin", "http://[::1]:3000", 200),
        ("origin", "https://localhost.example", 403),
        ("origin", "null", 403),
        ("host", "acme.localhost:8080", 200),
        ("host", "[::1]:8080", 200),
        ("host", "upstream", 200),
        ("host", "site.example:8080", 403),
        ("host", "localhost.example", 403),
    ] {
        let request =
            build_http_client(TIMEOUT).get(format!("{}/admin/v1/nodes", cluster.servers[0].url()));
        let response = request.header(name, value).send().await.unwrap();
        assert_eq!(response.status(), expected_status, "{name}: {value}");
    }
}

/// Reads from `socket` until it has received `expected`.
async fn read_until(socket: &mut TcpStream, expected: &str) {
    let mut bytes = Vec::new();
    while !String::from_utf8_lossy(&bytes).contains(expected) {
        assert_ne!(socket.read_buf(&mut bytes).await.unwrap(), 0, "{bytes:?}");
    }
}

#[tokio::test]
async fn trace_log_does_not_contain_the_token_of_a_websocket() {
    let fixture = Fixture::new().await;
    let [address, peer_address] = [(); 2].map(|()| allocate_address().to_string());
    let arguments = "--no-auth --log trace";
    let mut command = build_serve_command(&fixture, &address, &peer_address, arguments);
    let server = Process::spawn(&mut command, &fixture.get_path("server.log")).unwrap();
    let health_url = format!("http://{address}/health");
    server.wait_until_ready(&health_url).await.unwrap();
    let mut socket = TcpStream::connect(&address).await.unwrap();
    let handshake = "GET /t/acme/ HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
                     Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n";
    socket.write_all(handshake.as_bytes()).await.unwrap();
    read_until(&mut socket, "\r\n\r\n").await;
    // A text frame with a mask of zero.
    let hello = br#"{"type": "hello", "jwt": "secret-token"}"#;
    let frame = [&[0x81, 0x80 | hello.len() as u8, 0, 0, 0, 0][..], hello].concat();
    socket.write_all(&frame).await.unwrap();
    read_until(&mut socket, "hello_ok").await;
    let log = fs::read_to_string(fixture.get_path("server.log")).unwrap();
    assert!(log.contains("TRACE") && !log.contains("secret-token"));
}
