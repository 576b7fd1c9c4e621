//! Which requests count as those of a refused driver. `tests/cases` runs the real packages.

use super::Server;
use crate::Authenticator;

const VERSION: &str = "x-libsql-client-version";
const EXECUTE: &str = r#"{"stmt":{"sql":"CREATE TABLE t (a)"}}"#;
const PIPELINE: &str = r#"{"requests": [{"type": "sequence", "sql": "CREATE TABLE t (a)"}, {"type": "get_autocommit"}]}"#;
const SERVERLESS_PIPELINE: &str = r#"{"baton":null,"requests":[{"type":"sequence","sql":"CREATE TABLE t (a)"},{"type":"get_autocommit"}]}"#;
const EARLY_SERVERLESS_SCRIPT: &str =
    r#"{"baton":null,"requests":[{"type":"sequence","sql":"CREATE TABLE t (a)"}]}"#;
const CLOSED_SCRIPT: &str = r#"{"baton":null,"requests":[{"type":"sequence","sql":"CREATE TABLE t (a)"},{"type":"close"}]}"#;
const CURSOR: &str = r#"{"baton":null,"batch":{"steps":[{"stmt":{"sql":"CREATE TABLE t (a)","args":[],"want_rows":true}}]}}"#;
const EARLY_SERVERLESS_CURSOR: &str = r#"{"baton":null,"batch":{"steps":[{"stmt":{"sql":"CREATE TABLE t (a)","args":[],"named_args":[],"want_rows":true}}]}}"#;
const DJANGO_EXECUTE: &str = r#"{"stmt": {"sql": "CREATE TABLE t (a)"}}"#;
const PYTHON_EXECUTE: &str = r#"{"stmt": {"sql": "CREATE TABLE t (a)", "want_rows": true}}"#;
const DJANGO_BATCH: &str = r#"{"batch": {"steps": [{"stmt": {"sql": "BEGIN"}}, {"stmt": {"sql": "PRAGMA foreign_keys = ON"}}, {"stmt": {"sql": "CREATE TABLE t (a)"}}, {"stmt": {"sql": "COMMIT"}}]}}"#;

#[tokio::test]
async fn only_the_drivers_that_lose_data_are_refused() {
    let (urllib, curl) = (
        ("user-agent", "Python-urllib/3.12"),
        ("user-agent", "curl/8.5"),
    );
    let (native, other) = (("x-pagefill-client", "rust/0.1"), ("user-agent", "node"));
    for (endpoint, header, body, expected_replacement) in [
        (
            "v3/pipeline",
            (VERSION, "libsql-remote-0.10.0"),
            PIPELINE,
            Some("pagefill-client"),
        ),
        (
            "v3/pipeline",
            (VERSION, "libsql-remote-libsql-python-rpc-0.1.11"),
            PIPELINE,
            Some("`pagefill` package"),
        ),
        (
            "v2/pipeline",
            (VERSION, "libsql-remote-go-4ba3d4e"),
            PIPELINE,
            None,
        ),
        (
            "v3/pipeline",
            other,
            SERVERLESS_PIPELINE,
            Some("@libsql/client"),
        ),
        (
            "v3/pipeline",
            other,
            EARLY_SERVERLESS_SCRIPT,
            Some("@libsql/client"),
        ),
        ("v3/pipeline", other, CLOSED_SCRIPT, None),
        ("v3/pipeline", other, PIPELINE, None),
        ("v2/pipeline", other, SERVERLESS_PIPELINE, None),
        ("v3/pipeline", curl, SERVERLESS_PIPELINE, None),
        ("v3/pipeline", native, SERVERLESS_PIPELINE, None),
        (
            "v3/cursor",
            other,
            EARLY_SERVERLESS_CURSOR,
            Some("@libsql/client"),
        ),
        ("v3/cursor", other, CURSOR, None),
        (
            "v1/execute",
            urllib,
            DJANGO_EXECUTE,
            Some("pagefill_django"),
        ),
        ("v1/execute", other, DJANGO_EXECUTE, Some("pagefill_django")),
        (
            "v1/execute",
            ("user-agent", "python-requests/2.32"),
            DJANGO_EXECUTE,
            None,
        ),
        (
            "v1/execute",
            ("accept", "*/*"),
            DJANGO_EXECUTE,
            Some("pagefill_django"),
        ),
        ("v1/execute", urllib, PYTHON_EXECUTE, None),
        ("v1/batch", other, DJANGO_BATCH, Some("pagefill_django")),
        ("v1/execute", other, EXECUTE, None),
        ("v3/pipeline", urllib, PIPELINE, None),
    ] {
        for prefix in ["/t/acme", ""] {
            let server = Server::start(Authenticator::disabled());
            let headers = [header, ("x-namespace", "acme")];
            let (_, lines) = server
                .post(&format!("{prefix}/{endpoint}"), &headers, body)
                .await;
            let (text, context) = (
                lines[0].to_string(),
                format!("{endpoint} {header:?} {lines:?}"),
            );
            let has_run = server.backend.directory.path().join("acme").exists();
            assert_eq!(has_run, expected_replacement.is_none(), "{context}");
            assert_eq!(text.contains("CLIENT_REFUSED"), !has_run, "{context}");
            assert!(
                text.contains(expected_replacement.unwrap_or_default()),
                "{context}"
            );
        }
    }
}
