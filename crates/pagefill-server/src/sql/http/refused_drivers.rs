//! Identifies the drivers that lose data, and answers each with an error that it cannot hide.
//!
//! A driver that does not name itself is identified by the exact bytes of its encoding, so that
//! other programs can send the same requests. `journal/refused-drivers.md` has the evidence.

use axum::Json;
use axum::body::{Body, HttpBody};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{ErrorResponse, IntoResponse, Response};
use pagefill_hrana::{CLIENT_HEADER, PipelineResponse};

use crate::ApiError;
use crate::request_body::discard_chunks;
use crate::sql::MAX_REQUEST_BYTES;

/// The starts of `django-libsql-backend`'s requests. A proxy may have replaced or removed its `User-Agent`.
const DJANGO_PREFIXES: [&[u8]; 2] = [
    br#"{"stmt": {"sql": ""#,
    br#"{"batch": {"steps": [{"stmt": {"sql": ""#,
];
/// How it starts a transaction, which no other client does.
const DJANGO_TRANSACTION_PREFIX: &[u8] =
    br#"{"batch": {"steps": [{"stmt": {"sql": "BEGIN"}}, {"stmt": {"sql": "PRAGMA foreign_keys = ON"}}"#;
/// The starts of the serverless driver's pipelines. It never gets a baton.
const SERVERLESS_PIPELINE_PREFIXES: [&[u8]; 3] = [
    br#"{"baton":null,"requests":[{"type":"batch","batch":{"steps":["#,
    br#"{"baton":null,"requests":[{"type":"describe","sql":""#,
    SERVERLESS_SCRIPT_PREFIX,
];
const SERVERLESS_SCRIPT_PREFIX: &[u8] = br#"{"baton":null,"requests":[{"type":"sequence","sql":""#;
const SERVERLESS_PIPELINE_SUFFIX: &[u8] = br#"},{"type":"get_autocommit"}]}"#;
/// The ends of its cursors: since version 1.2, and before that for a statement and for a batch.
const SERVERLESS_CURSOR_SUFFIXES: [&[u8]; 3] = [
    br#"{"sql":"SELECT 1","args":[],"named_args":[],"want_rows":false},"condition":{"type":"is_autocommit"}}]}}"#,
    br#"],"want_rows":true}}]}}"#,
    br#""args":[],"named_args":[],"want_rows":false}}]}}"#,
];
/// What Python's `libsql` sends by itself before a write. It raises the error of this batch.
const PYTHON_BEGIN_STEPS: &[u8] = br#""steps":[{"condition":null,"stmt":{"sql":"BEGIN;""#;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum RefusedDriver {
    PythonLibsql,
    /// The Rust crate and its other bindings, of which Node.js's sends the same header.
    Libsql,
    Serverless,
    DjangoLibsql,
}

pub(super) fn identify_driver(parts: &Parts, body: &[u8]) -> Option<RefusedDriver> {
    let get_header = |name: &str| parts.headers.get(name).map(|value| value.as_bytes());
    let version = get_header("x-libsql-client-version").unwrap_or_default();
    let user_agent = get_header(header::USER_AGENT.as_str()).unwrap_or_default();
    let path = parts.uri.path();
    match version.strip_prefix(b"libsql-remote-") {
        // `libsql-client-go` shares only this prefix with the Rust crate.
        Some(name) if name.starts_with(b"go-") => None,
        Some(name) if name.starts_with(b"libsql-python") => Some(RefusedDriver::PythonLibsql),
        Some(_) => Some(RefusedDriver::Libsql),
        None if get_header(CLIENT_HEADER).is_some() || user_agent.starts_with(b"curl/") => None,
        None if path.starts_with("/v1/") => {
            is_django_request(user_agent, body).then_some(RefusedDriver::DjangoLibsql)
        }
        None => has_serverless_encoding(path, body).then_some(RefusedDriver::Serverless),
    }
}

fn is_django_request(user_agent: &[u8], body: &[u8]) -> bool {
    // Other Python programs have the same prefixes: those on `requests` or `httpx`, which the driver
    // does not use, and `libsql-client`, which always sends `want_rows`.
    let is_other_program =
        user_agent.starts_with(b"python-") || contains_bytes(body, br#", "want_rows": "#);
    body.starts_with(DJANGO_TRANSACTION_PREFIX)
        || !is_other_program && (DJANGO_PREFIXES.iter()).any(|prefix| body.starts_with(prefix))
}

fn has_serverless_encoding(path: &str, body: &[u8]) -> bool {
    match path {
        "/v3/pipeline" => {
            (SERVERLESS_PIPELINE_PREFIXES.iter()).any(|prefix| body.starts_with(prefix))
                && body.ends_with(SERVERLESS_PIPELINE_SUFFIX)
                // Before version 1.2, a script was the only request of its pipeline.
                || body.starts_with(SERVERLESS_SCRIPT_PREFIX) && !contains_bytes(body, br#""},{""#)
        }
        "/v3/cursor" => {
            body.starts_with(br#"{"baton":"#)
                && (SERVERLESS_CURSOR_SUFFIXES.iter()).any(|suffix| body.ends_with(suffix))
                && contains_bytes(body, br#"],"named_args":["#)
        }
        _ => false,
    }
}

fn contains_bytes(body: &[u8], pattern: &[u8]) -> bool {
    memchr::memmem::find(body, pattern).is_some()
}

/// Returns whether `body`, from Python's `libsql`, is that of `executescript`.
fn is_python_script(body: &[u8]) -> bool {
    let step_count = memchr::memmem::find_iter(body, br#""stmt":{"#).count();
    step_count > usize::from(contains_bytes(body, PYTHON_BEGIN_STEPS))
}

/// `Connection.executescript` discards every error. It raises only `PanicException`, which Python's
/// `libsql` produces for an error body that is not UTF-8.
fn create_script_error() -> Response {
    let body = [b"CLIENT_REFUSED", &[0xff][..]].concat();
    (StatusCode::BAD_REQUEST, body).into_response()
}

/// Returns `body`, unless Python's `libsql` would hide the error that it is about to get for its token or its size.
pub(super) async fn check_python_request(
    parts: &Parts,
    body: Body,
    is_authorized: impl FnOnce() -> bool,
) -> Result<Body, ErrorResponse> {
    if identify_driver(parts, &[]) != Some(RefusedDriver::PythonLibsql)
        || (body.size_hint().lower() <= MAX_REQUEST_BYTES as u64 && is_authorized())
    {
        return Ok(body);
    }
    // It also hides the reset that an early response causes.
    discard_chunks(&mut body.into_data_stream(), usize::MAX).await;
    Err(create_script_error().into())
}

impl RefusedDriver {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::PythonLibsql => "libsql (Python)",
            Self::Libsql => "libsql (Rust or Node.js)",
            Self::Serverless => "@tursodatabase/serverless",
            Self::DjangoLibsql => "django-libsql-backend",
        }
    }

    pub fn create_error(self) -> ApiError {
        let advice = match self {
            Self::PythonLibsql => {
                "Use the `pagefill` package, which has DB-API 2.0, the SQLAlchemy URL `sqlite+pagefill://` and the Django engine `pagefill_django`"
            }
            Self::Libsql => {
                "In Rust, use `pagefill-client`. In Node.js, use `@libsql/client`, or `pagefill-knex` for Knex and MikroORM"
            }
            Self::Serverless => {
                "Use `@libsql/client`. If this is another client, put `baton` last in the body"
            }
            Self::DjangoLibsql => {
                "Set ENGINE to `pagefill_django`, from the `pagefill` package. If this is another client, use v3/pipeline"
            }
        };
        let message = format!(
            "the request was not run: pagefill refuses the driver {}, which can lose data. {advice}. See docs/clients.md",
            self.get_name()
        );
        ApiError::new(StatusCode::BAD_REQUEST, "CLIENT_REFUSED", message)
    }

    pub fn create_response(self, parts: &Parts, body: &[u8]) -> Response {
        let error = self.create_error();
        match self {
            Self::PythonLibsql if is_python_script(body) => create_script_error(),
            // For a pipeline, the driver reports only the status of an HTTP error.
            Self::Serverless if parts.uri.path() == "/v3/pipeline" => {
                let request_count = 1 + usize::from(body.ends_with(SERVERLESS_PIPELINE_SUFFIX));
                let results = vec![Err(error.into()).into(); request_count];
                let response = PipelineResponse {
                    results,
                    ..PipelineResponse::default()
                };
                Json(response).into_response()
            }
            _ => error.into_response(),
        }
    }
}
