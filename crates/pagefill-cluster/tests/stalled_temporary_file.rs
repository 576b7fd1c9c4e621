//! A stall of `TMPDIR`. It has its own process, because it stalls the files of every other test too.

#![allow(dead_code, reason = "the modules are those of the other tests")]

#[path = "../../pagefill-volume/tests/volume/faulty_disk.rs"]
mod faulty_disk;
#[path = "cluster/support/mod.rs"]
mod support;

use std::time::Duration;

use faulty_disk::{DiskFault, inject_fault};
use futures::future::join_all;
use pagefill_format::TenantName;
use pagefill_hrana::{PipelineRequest, StreamRequest};
use pagefill_sql::Access;
use serde_json::{Value, json};
use support::{execute_sql, start_cluster};
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(60);
/// 6 MB, which is more than SQLite caches or sorts in memory, and than a file buffers.
const CREATE_TABLE: &str = "CREATE TABLE item AS
    WITH RECURSIVE series(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM series LIMIT 4000)
    SELECT randomblob(1500) AS body FROM series";
const INSERT: &str = "INSERT INTO item VALUES (1)";
const SORT: &str = "SELECT length(body) FROM item ORDER BY body LIMIT 1 OFFSET 3999";
const READ_STATE: &str = "SELECT format('%d rows, %d objects, %s', (SELECT count(*) FROM item),
    (SELECT count(*) FROM sqlite_schema), integrity_check) FROM pragma_integrity_check";

#[tokio::test(flavor = "multi_thread")]
async fn statement_that_waits_for_a_temporary_file_fails_and_releases_the_write_lock() {
    // The statements of a request, their results, and the number of rows that they commit.
    let cases: [(&[&str], &str, u32); 4] = [
        (&["CREATE INDEX i ON item (body)"], "SQLITE_IOERR", 0),
        (&["VACUUM"], "SQLITE_IOERR", 0),
        (
            &["BEGIN", INSERT, SORT, "COMMIT"],
            "OK OK SQLITE_IOERR TRANSACTION_ABORTED",
            0,
        ),
        (&[INSERT, SORT], "OK SQLITE_IOERR", 1),
    ];
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (_network, nodes) = start_cluster(directory.path(), 1).await;
    let node = &nodes[0];
    let tenants = ["a", "b", "c", "d", "cursor"].map(|name| name.parse::<TenantName>().unwrap());
    for tenant in &tenants {
        node.tenants.create_tenant(tenant).await.unwrap();
        execute_sql(node, tenant, CREATE_TABLE).await.unwrap();
    }
    let temporary_directory = directory.path().canonicalize().unwrap().join("temporary");
    std::fs::create_dir(&temporary_directory).unwrap();
    tempfile::env::override_temp_dir(&temporary_directory).unwrap();
    let fault = inject_fault(&temporary_directory, DiskFault::Stall);

    let list_codes = async |tenant, statements: &[&str]| {
        let requests = (statements.iter())
            .map(|sql| json!({"type": "execute", "stmt": {"sql": sql}}))
            .chain([json!({"type": "close"})]);
        let request = serde_json::from_value(json!({"requests": Vec::from_iter(requests)}));
        let body = node.execute(tenant, request.unwrap(), Access::ReadWrite);
        let response: Value = serde_json::from_slice(&body.await.unwrap()).unwrap();
        let get_code = |index| response["results"][index]["error"]["code"].as_str();
        Vec::from_iter((0..statements.len()).map(|index| get_code(index).unwrap_or("OK"))).join(" ")
    };
    let stalled_requests =
        join_all((tenants.iter().zip(cases)).map(|(tenant, case)| list_codes(tenant, case.0)));
    let steps =
        ["BEGIN", INSERT, "SELECT * FROM item", "COMMIT"].map(|sql| json!({"stmt": {"sql": sql}}));
    let batch = serde_json::from_value(json!({"steps": steps})).unwrap();
    let request = PipelineRequest {
        baton: None,
        requests: vec![StreamRequest::SpoolBatch { batch }, StreamRequest::Close],
    };
    let stalled_cursor = node.execute(&tenants[cases.len()], request, Access::ReadWrite);
    let other_writes = async {
        (timeout(TIMEOUT, fault.wait_for_stalled_calls(tenants.len())).await).unwrap();
        let writes = (tenants.iter()).map(|tenant| execute_sql(node, tenant, INSERT));
        for result in timeout(TIMEOUT, join_all(writes)).await.unwrap() {
            result.unwrap();
        }
    };
    let (codes, cursor_body, ()) = tokio::join!(
        timeout(TIMEOUT, stalled_requests),
        timeout(TIMEOUT, stalled_cursor),
        other_writes
    );
    let cursor_body = cursor_body.expect("the cursor has waited for the disk");
    let response: Value = serde_json::from_slice(&cursor_body.unwrap()).unwrap();
    assert_eq!(
        response["results"][0]["error"]["code"], "SQLITE_IOERR",
        "{response}"
    );
    assert_eq!(
        codes.expect("a request has waited for the disk"),
        cases.map(|case| case.1)
    );
    drop(fault);
    let row_counts = cases.iter().map(|case| case.2).chain([0]);
    for (tenant, row_count) in tenants.iter().zip(row_counts) {
        let state = execute_sql(node, tenant, READ_STATE).await.unwrap();
        let expected = format!("{} rows, 1 objects, ok", 4001 + row_count);
        assert!(state.contains(&expected), "{state}");
    }
}
