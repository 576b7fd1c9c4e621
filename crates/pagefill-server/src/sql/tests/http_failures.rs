//! What an HTTP client learns of a failed batch, and how it continues after its stream has expired.

use pagefill_cluster::Baton;
use serde_json::{Value, json};

use super::{Server, create_pipeline};
use crate::Authenticator;

const PIPELINE: &str = "/t/acme/v3/pipeline";

/// Returns the response to a pipeline of one script, or its HTTP error.
async fn run_script(server: &Server, baton: &Value, sql: &str) -> Value {
    let request = json!({"baton": baton, "requests": [{"type": "sequence", "sql": sql}]});
    server.post(PIPELINE, &[], request).await.1.remove(0)
}

#[tokio::test]
async fn v1_batch_fails_as_a_whole_only_if_it_has_applied_nothing() {
    let insert = "INSERT INTO t VALUES (1)";
    for (statements, expected_status, expected_row_count) in [
        (&[insert, "BEGIN", insert][..], 200, "1"),
        (&["BEGIN", insert, "COMMIT", "BEGIN", insert], 200, "1"),
        (&["BEGIN", insert], 400, "0"),
        (
            &["BEGIN", insert, "INSERT INTO missing VALUES (1)", "COMMIT"],
            400,
            "0",
        ),
    ] {
        let server = Server::start(Authenticator::disabled());
        run_script(&server, &Value::Null, "CREATE TABLE t (a)").await;
        let steps = Vec::from_iter(statements.iter().map(|sql| json!({"stmt": {"sql": sql}})));
        let batch = json!({"batch": {"steps": steps}});
        let (status, lines) = server.post("/t/acme/v1/batch", &[], batch).await;
        assert_eq!(status, expected_status, "{lines:?}");
        if status == 200 {
            let result = &lines[0]["result"];
            assert_eq!(
                result["step_errors"][statements.len() - 1]["code"],
                "STREAM_STATE_DISCARDED"
            );
        }
        let query = create_pipeline("SELECT count(*) FROM t");
        let (_, lines) = server.post(PIPELINE, &[], query).await;
        let rows = &lines[0]["results"][0]["response"]["result"]["rows"];
        assert_eq!(rows[0][0]["value"], expected_row_count);
    }
}

#[tokio::test]
async fn rollback_continues_an_expired_stream_only_if_that_had_no_other_state() {
    for (script, expected_code) in [
        ("BEGIN", None),
        ("SAVEPOINT a", None),
        (
            "PRAGMA recursive_triggers = ON; BEGIN",
            Some("STREAM_EXPIRED"),
        ),
        ("BEGIN; CREATE TEMP TABLE t (a)", Some("STREAM_EXPIRED")),
        ("PRAGMA recursive_triggers = ON", Some("STREAM_EXPIRED")),
    ] {
        let server = Server::start(Authenticator::disabled());
        let baton = run_script(&server, &Value::Null, script).await["baton"].take();
        server.backend.sessions.lock().clear();
        let response = run_script(&server, &baton, "ROLLBACK TO a").await;
        match script.contains("BEGIN") || script.contains("SAVEPOINT") {
            true => assert_eq!(response["baton"], baton, "{script}"),
            false => assert_eq!(response["code"], "STREAM_EXPIRED"),
        }
        for sql in ["SELECT 1", "COMMIT", "RELEASE a", "ROLLBACK; SELECT 1"] {
            assert_eq!(
                run_script(&server, &baton, sql).await["code"],
                "STREAM_EXPIRED"
            );
        }
        let describe =
            json!({"baton": baton, "requests": [{"type": "describe", "sql": "ROLLBACK"}]});
        assert_eq!(server.post(PIPELINE, &[], describe).await.0, 400);
        let rollback = run_script(&server, &baton, "ROLLBACK").await;
        assert_eq!(rollback["results"][0]["type"], "ok", "{script}");
        assert!(rollback["baton"].is_string());
        let query = run_script(&server, &rollback["baton"], "SELECT 1").await;
        assert_eq!(query["code"].as_str(), expected_code, "{script}");
    }
}

#[tokio::test]
async fn expiry_has_a_baton_that_keeps_only_the_counters() {
    let server = Server::start(Authenticator::disabled());
    let script = "CREATE TEMP TABLE t (a); INSERT INTO t (rowid) VALUES (40)";
    let baton = run_script(&server, &Value::Null, script).await["baton"].take();
    server.backend.sessions.lock().clear();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    for endpoint in ["pipeline", "cursor"] {
        let body = json!({"baton": baton, "requests": [], "batch": {"steps": []}});
        let request = client.post(format!("{}/t/acme/v3/{endpoint}", server.url));
        let response = request.json(&body).send().await.unwrap();
        let header = response.headers()["x-pagefill-restart-baton"].to_str();
        let restart_baton = Baton::decode(header.unwrap()).unwrap();
        let counters = Baton::decode(baton.as_str().unwrap()).unwrap().counters;
        assert_ne!(counters, Default::default());
        assert_eq!(
            (restart_baton.counters, restart_baton.stream),
            (counters, None)
        );
    }
}
