use std::process::Command;
use std::time::Duration;

use axum::{Json, Router, routing::post};
use pagefill_testkit::{HranaClient, HranaError, Process, Value, allocate_address};
use serde_json::json;

const TIMEOUT: Duration = Duration::from_secs(30);

/// Returns a client of a mock server that answers the first request of a pipeline with `response`.
async fn start_mock_server(response: serde_json::Value) -> HranaClient {
    let body = json!({"baton": null, "results": [
        {"type": "ok", "response": response},
        {"type": "ok", "response": {"type": "close"}},
    ]});
    let router = Router::new().route("/t/a/v3/pipeline", post(async || Json(body)));
    let address = allocate_address();
    let listener = tokio::net::TcpListener::bind(address).await.unwrap();
    tokio::spawn(axum::serve(listener, router).into_future());
    HranaClient::new(&format!("http://{address}/"), TIMEOUT)
}

#[tokio::test]
async fn execute_decodes_values() {
    let row = json!([{"type": "integer", "value": "-7"}, {"type": "blob", "base64": "AQ=="}]);
    let result = json!({"rows": [row], "affected_row_count": 0});
    let client = start_mock_server(json!({"type": "execute", "result": result})).await;
    let rows = client.execute("a", "SELECT 1").await.unwrap().rows;
    assert_eq!(rows, [[Value::Integer(-7), Value::Blob(vec![1])]]);
}

#[tokio::test]
async fn execute_transaction_reports_failed_commit() {
    let empty = json!({"rows": [], "affected_row_count": 0});
    let result = json!({
        "step_results": [empty, empty, null, empty],
        "step_errors": [null, null, {"message": "locked", "code": "SQLITE_BUSY"}, null],
    });
    let client = start_mock_server(json!({"type": "batch", "result": result})).await;
    let statements = ["DELETE FROM t".into()];
    let error: HranaError = client
        .execute_transaction("a", &statements)
        .await
        .unwrap_err();
    assert_eq!(error.get_code().as_deref(), Some("SQLITE_BUSY"));
}

#[test]
fn dropping_process_kills_child() {
    let directory = tempfile::tempdir().unwrap();
    let log_path = directory.path().join("log");
    let process = Process::spawn(Command::new("sleep").arg("600"), &log_path).unwrap();
    let process_id = rustix::process::Pid::from_raw(process.id() as i32).unwrap();
    assert!(rustix::process::test_kill_process(process_id).is_ok());
    drop(process);
    assert!(rustix::process::test_kill_process(process_id).is_err());
}
