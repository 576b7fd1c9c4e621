//! `pagefill proxy` in front of real servers.

use pagefill_testkit::{HranaClient, HranaStream, ProxyProcess, Value, build_http_client};
use serde_json::json;

use crate::driver::{Service, TENANT};
use crate::fixture::{TIMEOUT, build_command, expect_failure, expect_success};

const INSERT: &str = "INSERT INTO t (value) VALUES (random()) RETURNING id";

async fn start_proxy(service: &Service) -> (ProxyProcess, HranaClient) {
    let urls: Vec<_> = (service.cluster.servers.iter().map(|server| server.url())).collect();
    let (binary, log_path) = (
        &service.fixture.location.binary,
        service.fixture.get_path("proxy.log"),
    );
    let proxy = ProxyProcess::start(binary, &urls, &[], &log_path)
        .await
        .unwrap();
    let client = HranaClient::new(&proxy.url, TIMEOUT);
    (proxy, client)
}

async fn query_integer(stream: &mut HranaStream, sql: &str) -> i64 {
    let result = stream.execute(sql).await.unwrap();
    result.rows[0][0].as_integer().unwrap()
}

async fn count_rows(client: &HranaClient) -> i64 {
    query_integer(&mut client.open_stream(TENANT), "SELECT count(*) FROM t").await
}

#[tokio::test]
async fn transaction_keeps_its_stored_sql_and_settings_through_a_failover() {
    for uses_websocket in [false, true] {
        let service = Service::start(3, &[]).await;
        let ((_proxy, client), [owner, ..]) =
            (start_proxy(&service).await, service.wait_for_group().await);
        let mut stream = match uses_websocket {
            true => client.open_websocket(TENANT, TIMEOUT).await.unwrap(),
            false => client.open_stream(TENANT),
        };
        let execute_stored = || vec![json!({"type": "execute", "stmt": {"sql_id": 1}})];
        if !uses_websocket {
            let store = json!({"type": "store_sql", "sql_id": 1, "sql": INSERT});
            stream.send_requests(vec![store]).await.unwrap();
        }
        let insert = async |stream: &mut HranaStream| match uses_websocket {
            true => stream.execute(INSERT).await.map(drop),
            false => stream.send_requests(execute_stored()).await.map(drop),
        };
        stream
            .execute("PRAGMA case_sensitive_like = ON")
            .await
            .unwrap();
        insert(&mut stream).await.unwrap();
        stream.execute("BEGIN IMMEDIATE").await.unwrap();
        insert(&mut stream).await.unwrap();
        owner.freeze().unwrap();
        insert(&mut stream).await.unwrap();
        assert_eq!(query_integer(&mut stream, "SELECT 'a' LIKE 'A'").await, 0);
        stream.execute("COMMIT").await.unwrap();
        assert_eq!(count_rows(&client).await, 3);
    }
}

#[tokio::test]
async fn baton_of_the_proxy_commits_once_and_only_there() {
    let service = Service::start(1, &[]).await;
    let (proxy, client) = start_proxy(&service).await;
    let send_sql = async |url: &str, baton: &serde_json::Value, sql: &str| {
        let body = json!({"requests": [{"type": "sequence", "sql": sql}], "baton": baton});
        let request = build_http_client(TIMEOUT).post(format!("{url}/t/{TENANT}/v2/pipeline"));
        request
            .json(&body)
            .send()
            .await
            .unwrap()
            .json::<serde_json::Value>()
            .await
            .unwrap()
    };
    let response = send_sql(
        &proxy.url,
        &json!(null),
        "BEGIN; INSERT INTO t DEFAULT VALUES",
    )
    .await;
    let server_url = service.cluster.servers[0].url();
    for (url, expected_code) in [
        (&server_url, Some("STREAM_EXPIRED")),
        (&proxy.url, None),
        (&proxy.url, Some("STREAM_EXPIRED")),
    ] {
        assert_eq!(
            send_sql(url, &response["baton"], "COMMIT").await["code"].as_str(),
            expected_code
        );
    }
    assert_eq!(count_rows(&client).await, 1);
}

#[tokio::test]
async fn rolled_back_transaction_of_a_lost_owner_is_not_replayed() {
    let service = Service::start(3, &[]).await;
    let ((_proxy, client), [owner, ..]) =
        (start_proxy(&service).await, service.wait_for_group().await);
    let mut stream = client.open_stream(TENANT);
    for sql in ["PRAGMA recursive_triggers = ON", "BEGIN", INSERT] {
        stream.execute(sql).await.unwrap();
    }
    owner.kill().unwrap();
    stream.execute("ROLLBACK").await.unwrap();
    stream.execute("COMMIT").await.unwrap_err();
    assert_eq!(count_rows(&client).await, 0);
}

#[tokio::test]
async fn each_endpoint_answers_as_a_server_does() {
    let service = Service::start(1, &[]).await;
    let (proxy, client) = start_proxy(&service).await;
    let rows = client
        .open_stream(TENANT)
        .execute_cursor(&[INSERT.into()])
        .await
        .unwrap();
    assert_eq!(rows[0].as_ref().unwrap(), &[[Value::Integer(1)]]);
    let steps = |texts: &[&str]| json!({"steps": Vec::from_iter(texts.iter().map(|sql| json!({"stmt": {"sql": sql}})))});
    let (queries, writes) = (
        steps(&["SELECT * FROM t", "SELECT missing"]),
        steps(&[
            "DELETE FROM t WHERE 0 RETURNING id",
            "SELECT missing",
            "SELECT 1",
        ]),
    );
    let describe =
        json!({"requests": [{"type": "describe", "sql": "SELECT ?"}, {"type": "close"}]});
    let lone_pragma = json!({"requests": [{"type": "sequence", "sql": "PRAGMA foreign_keys = OFF"}, {"type": "close"}]});
    for (path, body, header) in [
        (
            "acme/v1/execute",
            json!({"stmt": {"sql": "SELECT * FROM t"}}),
            None,
        ),
        (
            "acme/v1/execute",
            json!({"stmt": {"sql": "SELECT missing"}}),
            None,
        ),
        ("acme/v1/batch", json!({"batch": queries}), None),
        ("acme/v3/cursor", json!({"batch": queries}), None),
        ("acme/v3/cursor", json!({"batch": writes}), None),
        ("acme/v2/pipeline", describe.clone(), None),
        ("acme/v3/pipeline", lone_pragma, None),
        (
            "acme/v3/pipeline",
            json!({"baton": "invalid", "requests": []}),
            None,
        ),
        (
            "acme/v1/execute",
            json!({"stmt": {"sql": "SELECT 1e999"}}),
            None,
        ),
        (
            "acme/v1/execute",
            json!({"stmt": {"sql": "SELECT 1e999"}}),
            Some(("x-pagefill-client", "test/1")),
        ),
        (
            "acme/v3/pipeline",
            describe.clone(),
            Some(("x-libsql-client-version", "libsql-remote-0.9")),
        ),
        (
            "acme/v3/pipeline",
            describe.clone(),
            Some(("origin", "https://example.com")),
        ),
        ("missing/v3/pipeline", describe, None),
        ("acme/dump", json!(null), None),
    ] {
        let fetch_response = async |url: &str| {
            let (http, url) = (build_http_client(TIMEOUT), format!("{url}/t/{path}"));
            let request = if body.is_null() {
                http.get(url)
            } else {
                http.post(url).json(&body)
            };
            let request = header.into_iter().fold(request, |request, (name, value)| {
                request.header(name, value)
            });
            let response = request.send().await.unwrap();
            (response.status(), response.text().await.unwrap())
        };
        let expected = fetch_response(&service.cluster.servers[0].url()).await;
        assert_eq!(fetch_response(&proxy.url).await, expected, "{path} {body}");
    }
}

#[tokio::test]
async fn idempotency_key_of_the_application_holds_across_proxies() {
    let service = Service::start(1, &[]).await;
    let body =
        json!({"requests": [{"type": "execute", "stmt": {"sql": INSERT}}, {"type": "close"}]});
    for _ in 0..2 {
        let (proxy, client) = start_proxy(&service).await;
        let request =
            build_http_client(TIMEOUT).post(format!("{}/t/{TENANT}/v3/pipeline", proxy.url));
        let response = request
            .header("idempotency-key", "order-1")
            .json(&body)
            .send()
            .await;
        response.unwrap().error_for_status().unwrap();
        assert_eq!(count_rows(&client).await, 1);
    }
}

async fn restore_in_place(service: &Service) {
    let admin = service.cluster.servers[0].admin();
    let target = json!({"txid": admin.get_tenant(TENANT).await.unwrap().txid});
    admin.post_action(TENANT, "restore", &target).await.unwrap();
}

#[tokio::test]
async fn idempotency_key_of_the_application_has_an_unknown_outcome_after_a_restore_in_place() {
    let service = Service::start(1, &[]).await;
    let (proxy, client) = start_proxy(&service).await;
    let body =
        json!({"requests": [{"type": "execute", "stmt": {"sql": INSERT}}, {"type": "close"}]});
    let send_copy = async || {
        let request =
            build_http_client(TIMEOUT).post(format!("{}/t/{TENANT}/v3/pipeline", proxy.url));
        let request = request.header("idempotency-key", "order-1").json(&body);
        request.send().await.unwrap()
    };
    send_copy().await.error_for_status().unwrap();
    restore_in_place(&service).await;
    let error: serde_json::Value = send_copy().await.json().await.unwrap();
    assert_eq!(error["code"], "OUTCOME_UNKNOWN", "{error}");
    assert_eq!(count_rows(&client).await, 1);
}

#[tokio::test]
async fn transaction_of_only_cursors_is_not_replayed_after_a_restore_in_place() {
    let service = Service::start(1, &[]).await;
    let (proxy, client) = start_proxy(&service).await;
    let send_request = async |endpoint: &str, body: serde_json::Value| {
        let url = format!("{}/t/{TENANT}/v3/{endpoint}", proxy.url);
        let response = build_http_client(TIMEOUT)
            .post(url)
            .json(&body)
            .send()
            .await;
        let text = response.unwrap().text().await.unwrap();
        serde_json::from_str::<serde_json::Value>(text.lines().next().unwrap()).unwrap()
    };
    let steps = ["BEGIN", "SELECT count(*) FROM t"].map(|sql| json!({"stmt": {"sql": sql}}));
    let header = send_request("cursor", json!({"batch": {"steps": steps}})).await;
    assert!(header["baton"].is_string(), "{header}");
    restore_in_place(&service).await;
    let body = json!({"baton": header["baton"], "requests": [{"type": "execute", "stmt": {"sql": INSERT}}]});
    let response = send_request("pipeline", body).await;
    assert_eq!(response["code"], "STREAM_EXPIRED", "{response}");
    assert_eq!(count_rows(&client).await, 0);
}

#[tokio::test]
async fn idempotency_key_is_refused_on_a_stream_with_state() {
    let service = Service::start(1, &[]).await;
    let (proxy, client) = start_proxy(&service).await;
    let send_sql = async |baton: &serde_json::Value, sql: &str| {
        let body = json!({"requests": [{"type": "sequence", "sql": sql}], "baton": baton});
        let request =
            build_http_client(TIMEOUT).post(format!("{}/t/{TENANT}/v3/pipeline", proxy.url));
        let response = request
            .header("idempotency-key", sql)
            .json(&body)
            .send()
            .await;
        response.unwrap().json::<serde_json::Value>().await.unwrap()
    };
    let response = send_sql(&json!(null), "PRAGMA recursive_triggers = ON").await;
    assert_eq!(
        send_sql(&response["baton"], INSERT).await["code"],
        "INVALID_REQUEST"
    );
    assert_eq!(count_rows(&client).await, 0);
}

#[tokio::test]
async fn each_client_has_the_access_of_its_own_token() {
    let mut service = Service::start(1, &[]).await;
    let key_path = service.fixture.get_path("key").display().to_string();
    expect_success(build_command(&["keygen", &key_path])).await;
    let create_token = async |arguments: &[&str]| {
        let command = build_command(&[&["token", "--key-file", &key_path], arguments].concat());
        expect_success(command).await.trim().to_owned()
    };
    let server = &mut service.cluster.servers[0];
    server.terminate().await.unwrap();
    server.admin_token = Some(create_token(&["--admin"]).await);
    server
        .arguments
        .extend(["--key-file".to_owned(), key_path.clone()]);
    server.start().await.unwrap();
    let (_proxy, client) = start_proxy(&service).await;
    for (token, is_allowed) in [
        (Some(create_token(&[TENANT]).await), true),
        (Some(create_token(&[TENANT, "--read-only"]).await), false),
        (Some(create_token(&["other"]).await), false),
        (None, false),
    ] {
        let tokens = token
            .map(|token| (TENANT.to_owned(), token))
            .into_iter()
            .collect();
        let client = client.clone().with_tokens(std::sync::Arc::new(tokens));
        let mut websocket = client.open_websocket(TENANT, TIMEOUT).await.unwrap();
        for result in [
            client.execute(TENANT, INSERT).await,
            websocket.execute(INSERT).await,
        ] {
            assert_eq!(result.is_ok(), is_allowed, "{result:?}");
        }
    }
}

#[tokio::test]
async fn invalid_options_are_refused() {
    for (arguments, expected_message) in [
        ("--url http://127.0.0.1:1/t/acme/", "without /t/TENANT/"),
        ("--url ws://127.0.0.1:1", "invalid --url"),
        ("--url http://127.0.0.1:1 --listen 0.0.0.0:0", "plain text"),
    ] {
        let arguments: Vec<_> = ["proxy"].into_iter().chain(arguments.split(' ')).collect();
        expect_failure(build_command(&arguments), expected_message).await;
    }
}
