//! Provisions tenants with a server's URL and an admin token alone.

use std::collections::HashMap;

use pagefill_testkit::{HranaClient, Server, build_http_client};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::*;

#[tokio::test]
async fn commands_import_fork_and_restore_through_the_loss_of_the_owner() {
    let fixture = Fixture::new().await;
    let cluster = fixture.start_cluster(3, &[]).await;
    let [source, latest, first] = ["source.db", "latest.db", "first.db"]
        .map(|name| fixture.get_path(name).to_str().unwrap().to_owned());
    // Its rows are only in the write-ahead log.
    let _writer = create_database(source.as_ref(), "PRAGMA journal_mode = WAL", 3000);
    let server = &cluster.servers[0];
    expect_success(build_admin_command(server, &["import", "acme", &source])).await;
    expect_failure(
        build_admin_command(server, &["import", "acme", &source]),
        "already exists",
    )
    .await;
    (server.admin().set_durability("acme", "replicated").await).unwrap();
    let client = HranaClient::new(&server.url(), TIMEOUT);
    client
        .execute("acme", "UPDATE items SET value = 1 WHERE id = 1")
        .await
        .unwrap();
    expect_success(build_admin_command(server, &["fork", "acme", "fork"])).await;
    client
        .execute("acme", "UPDATE items SET value = 2 WHERE id = 1")
        .await
        .unwrap();
    let owner = server
        .admin()
        .get_tenant("acme")
        .await
        .unwrap()
        .owner
        .unwrap();
    let owner_index = cluster.find_server_index(&owner).unwrap();
    cluster.servers[owner_index].kill().unwrap();
    let server = &cluster.servers[(owner_index + 1) % 3];
    let forked = format!("{source}.fork");
    for (arguments, expected_value) in [
        (&["restore", "acme", &latest][..], 2),
        (&["restore", "fork", &forked], 1),
        (&["restore", "acme", &first, "--txid", "1"], 0),
    ] {
        expect_success(build_admin_command(server, arguments)).await;
        assert_eq!(
            summarize_items(arguments[2].as_ref()),
            (3000, 0, expected_value)
        );
    }
}

#[tokio::test]
async fn invalid_or_truncated_upload_creates_no_tenant() {
    let fixture = Fixture::new().await;
    let cluster = fixture
        .start_cluster(1, &["--max-temporary-size", "4MB"])
        .await;
    let server = &cluster.servers[0];
    drop(create_database(&fixture.get_path("source.db"), "", 20));
    let file = std::fs::read(fixture.get_path("source.db")).unwrap();
    let mut corrupt_file = file.clone();
    corrupt_file[4096..8192].fill(7);
    let path = "/admin/v1/tenants/acme/database";
    let upload = async |query: &str, body: &[u8]| {
        let request = build_http_client(TIMEOUT).put(format!("{}{path}?{query}", server.url()));
        let response = request.body(body.to_vec()).send().await.unwrap();
        format!("{} {}", response.status(), response.text().await.unwrap())
    };
    for (query, body, expected) in [
        ("", &file[..file.len() - 1], "truncated"),
        ("", &file[..8192], "truncated"),
        ("", b"", "not a SQLite database"),
        ("", &corrupt_file, "integrity check failed"),
        ("seed=other", b"", "unknown field"),
        ("size_quota=lots", b"", "invalid size quota"),
    ] {
        let response = upload(query, body).await;
        assert!(
            response.starts_with("400") && response.contains(expected),
            "{response}"
        );
    }
    // The whole file arrives, but the request ends early.
    for (length, body, expected) in [(file.len() + 1, &file[..], "400"), (2_000_000, b"", "413")] {
        let mut socket = TcpStream::connect(server.address.to_string())
            .await
            .unwrap();
        let head =
            format!("PUT {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n\r\n");
        socket
            .write_all(&[head.as_bytes(), body].concat())
            .await
            .unwrap();
        if !body.is_empty() {
            socket.shutdown().await.unwrap();
        }
        let mut status_line = [0; 12];
        socket.read_exact(&mut status_line).await.unwrap();
        assert!(
            status_line.ends_with(expected.as_bytes()),
            "{status_line:?}"
        );
    }
    let response = upload("size_quota=1MB&durability=replicated", &file).await;
    assert!(response.starts_with("201"), "{response}");
    let status = expect_json(build_admin_command(server, &["tenants", "acme", "--json"])).await;
    let text = status.to_string();
    assert!(
        text.contains(r#""size_quota_bytes":1000000"#) && text.contains("replicated"),
        "{text}"
    );
}

#[tokio::test]
async fn checks_of_an_upload_have_limits_on_time_disk_and_memory() {
    let fixture = Fixture::new().await;
    let arguments = [
        "--max-temporary-size=8MB",
        "--max-sqlite-heap-size=64MB",
        "--statement-timeout=1s",
    ];
    let timed_cluster = fixture.start_cluster(1, &arguments).await;
    let other_fixture = Fixture::new().await;
    let cluster = other_fixture.start_cluster(1, &arguments[..2]).await;
    let format_index = |columns: &str, condition: &str| {
        format!(
            "CREATE VIEW documents AS WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids)
                 SELECT {columns} FROM ids WHERE {condition};
             CREATE VIRTUAL TABLE search USING fts5(body, content=documents, content_rowid=id)"
        )
    };
    let levels =
        (1..=30).map(|level| format!(", c{level} AS (SELECT a + a AS a FROM c{})", level - 1));
    let trigger = format!(
        "CREATE TRIGGER nested AFTER INSERT ON items BEGIN
             SELECT (WITH c0 AS (SELECT rowid AS a FROM items) {} SELECT a FROM c30);
         END",
        String::from_iter(levels)
    );
    let cases = [
        (
            &timed_cluster,
            format_index("id, 'word' AS body", "id < 0"),
            "statement-timeout",
        ),
        (
            &cluster,
            format_index("id, hex(randomblob(2000)) AS body", "true"),
            "max-temporary-size",
        ),
        (&cluster, trigger, "memory"),
    ];
    for (index, (cluster, schema, expected)) in cases.into_iter().enumerate() {
        let path = fixture.get_path(&format!("{index}.db"));
        create_database(&path, "", 1)
            .execute_batch(&schema)
            .unwrap();
        let url = format!(
            "{}/admin/v1/tenants/acme/database?rebuild_fts=true",
            cluster.servers[0].url()
        );
        let request = build_http_client(TIMEOUT).put(url);
        let response = request
            .body(std::fs::read(path).unwrap())
            .send()
            .await
            .unwrap();
        assert!(response.status().is_client_error(), "{response:?}");
        let text = response.text().await.unwrap();
        assert!(text.contains(expected), "{text}");
    }
}

#[tokio::test]
async fn interrupted_download_leaves_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = listener.local_addr().unwrap().to_string();
    let serve = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        assert!(socket.read(&mut [0; 4096]).await.unwrap() > 0);
        let response = "HTTP/1.1 200 OK\r\nPagefill-Txid: 1\r\nContent-Length: 4096\r\n\r\nSQLite";
        socket.write_all(response.as_bytes()).await.unwrap();
    };
    let mut command = build_command(&["restore", "acme", "acme.db", "--url", &url]);
    command.current_dir(&directory);
    tokio::join!(serve, expect_failure(command, "interrupted"));
    assert_eq!(std::fs::read_dir(&directory).unwrap().count(), 0);
}

#[tokio::test]
async fn only_a_writable_admin_token_reaches_a_tenants_data() {
    let fixture = Fixture::new().await;
    let key_path = fixture.get_path("cluster.key").to_str().unwrap().to_owned();
    expect_success(build_command(&["keygen", &key_path])).await;
    let mut server = Server::new(&fixture.location, fixture.directory.path(), "node", "rack");
    server.arguments = vec!["--key-file".to_owned(), key_path.clone()];
    let token = expect_success(build_command(&[
        "token",
        "--admin",
        "--key-file",
        &key_path,
    ]))
    .await;
    let admin = token.trim();
    server.admin_token = Some(admin.to_owned());
    server.start().await.unwrap();
    let run = async |arguments: &[&str]| {
        let output = expect_success(build_admin_command(&server, arguments)).await;
        output.trim().to_owned()
    };
    let monitor = &run(&["token", "--admin", "--read-only", "--key-file", &key_path]).await;
    let command = build_admin_command(&server, &["token", "acme", "--token", admin]);
    expect_failure(command, "does not exist").await;
    run(&["create", "acme", "--token", admin]).await;
    let output_path = fixture.get_path("acme.db").to_str().unwrap().to_owned();
    for arguments in [&["token", "acme"][..], &["restore", "acme", &output_path]] {
        let command = build_admin_command(&server, &[arguments, &["--token", monitor]].concat());
        expect_failure(command, "read-only").await;
    }
    let url = format!("{}/admin/v1/tenants/new/database", server.url());
    let response = build_http_client(TIMEOUT).put(url).send().await.unwrap();
    assert_eq!(response.status(), 401);

    // The issued tokens must outlive the retirement of the first key.
    run(&["key", "add", &key_path]).await;
    run(&["key", "reload", "--token", admin]).await;
    let writer = run(&["token", "acme", "--token", admin]).await;
    let arguments = [
        "token",
        "acme",
        "--read-only",
        "--expires-in",
        "1h",
        "--json",
        "--token",
        admin,
    ];
    let reader: Value = serde_json::from_str(&run(&arguments).await).unwrap();
    let claims = &reader["claims"];
    assert_eq!(claims["exp"], claims["iat"].as_f64().unwrap() as u64 + 3600);
    run(&["key", "retire", &key_path]).await;
    run(&["key", "reload", "--key-file", &key_path]).await;
    for (token, may_write) in [(reader["token"].as_str().unwrap(), false), (&writer, true)] {
        let tokens = HashMap::from([("acme".to_owned(), token.to_owned())]);
        let client = HranaClient::new(&server.url(), TIMEOUT).with_tokens(tokens.into());
        client.execute("acme", "SELECT 1").await.unwrap();
        assert_eq!(
            client.execute("acme", "CREATE TABLE t (a)").await.is_ok(),
            may_write
        );
    }
}
