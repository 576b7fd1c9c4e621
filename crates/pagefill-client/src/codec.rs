//! Decodes responses, and decides from each error whether its request can have run.
//!
//! The envelopes are flat structs. Serde would copy each row several times to find the tags of the
//! enums in `pagefill_hrana`.

use std::time::Duration;

use bytes::Bytes;
use hyper::header::RETRY_AFTER;
use hyper::{Response, StatusCode};
use pagefill_hrana::{Col, DescribeParam, Error as WireError, RETRY_AFTER_HEADER, Value};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::Error;
use crate::effects::Effects;
use crate::request::{BatonInspector, Request, RequestKind};

const RESTART_BATON_HEADER: &str = "x-pagefill-restart-baton";
const KEY_REFUSED_HEADER: &str = "pagefill-key-refused";
const MAX_QUOTED_BODY_BYTES: usize = 200;

/// A request that has no results.
pub(crate) struct Failure {
    pub error: Error,
    pub may_have_run: bool,
    /// With `STREAM_EXPIRED`, a new stream that has the counters of the expired one.
    pub restart_baton: Option<String>,
    pub remedy: Option<Remedy>,
}

/// The change with which a refused request may succeed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Remedy {
    Wait(Duration),
    /// The request's server or the tenant's owner predates idempotency keys.
    OmitKey,
    /// The key's time or position is out of range.
    ReplaceKey,
    /// The same, and no copy with the key can run any more.
    ReplaceObsoleteKey,
    /// The server belongs to another cluster than the route.
    DiscardRoute,
}

impl Remedy {
    pub fn replaces_key(self) -> bool {
        matches!(self, Self::ReplaceKey | Self::ReplaceObsoleteKey)
    }
}

impl Failure {
    pub fn not_run(error: Error) -> Self {
        Self {
            error,
            may_have_run: false,
            restart_baton: None,
            remedy: None,
        }
    }

    pub fn possibly_run(error: Error) -> Self {
        Self {
            may_have_run: true,
            ..Self::not_run(error)
        }
    }

    /// Returns whether the request may succeed on another server.
    pub fn is_server_fault(&self) -> bool {
        self.remedy.is_none() && (self.may_have_run || self.error.code() == "UNAVAILABLE")
    }

    /// Returns whether the stream has expired, and the request has committed nothing.
    pub fn is_stream_lost(&self, effects: &Effects) -> bool {
        self.error.code() == "STREAM_EXPIRED" && !(self.may_have_run && effects.may_commit)
    }

    /// Returns the error for the application.
    pub fn into_error(self, effects: &Effects) -> Error {
        match self.may_have_run && effects.may_commit {
            true => Error::new(
                "OUTCOME_UNKNOWN",
                format!("the commit may have been applied: {}", self.error.message()),
            ),
            false => self.error,
        }
    }

    fn from_server(error: WireError) -> Self {
        match error.code.as_str() {
            // `into_error` restores this code if the request can commit.
            "OUTCOME_UNKNOWN" => Self::possibly_run(Error::new("UNAVAILABLE", error.message)),
            _ => Self::not_run(error.into()),
        }
    }

    fn from_invalid_response(cause: impl std::fmt::Display) -> Self {
        let message = format!("the response is invalid: {cause}");
        Self::possibly_run(Error::new("UNAVAILABLE", message))
    }
}

#[derive(Default, Deserialize)]
pub(crate) struct StepResult {
    pub cols: Vec<Col>,
    pub rows: Vec<Vec<Value>>,
    pub affected_row_count: u64,
    pub last_insert_rowid: Option<String>,
}

/// The result of a `batch` or of a `describe`. It is empty for other requests.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct RequestResult {
    pub step_results: Vec<Option<StepResult>>,
    pub step_errors: Vec<Option<WireError>>,
    pub params: Vec<DescribeParam>,
    pub cols: Vec<Col>,
    pub is_readonly: bool,
}

impl RequestResult {
    pub fn get_step_error(&self, index: usize) -> Option<&WireError> {
        self.step_errors.get(index)?.as_ref()
    }

    pub fn get_step_result(&self, index: usize) -> Option<&StepResult> {
        self.step_results.get(index)?.as_ref()
    }
}

pub(crate) struct Reply {
    pub baton: Option<String>,
    pub is_autocommit: bool,
    /// One for each of the requests that were passed to `Request::pipeline`; one for a cursor.
    /// Of a relayed request, only that of its probe.
    pub results: Vec<Result<RequestResult, WireError>>,
    /// The body after its baton, without the result of a relayed request's probe.
    pub content: Bytes,
    /// The tenant's epoch, if the request had a key.
    pub epoch: Option<u64>,
}

#[derive(Deserialize)]
struct EncodedPipelineBody<'a> {
    #[serde(borrow)]
    results: Vec<&'a RawValue>,
}

#[derive(Deserialize)]
struct PipelineBody {
    baton: Option<String>,
    results: Vec<PipelineEntry>,
}

#[derive(Deserialize)]
struct PipelineEntry {
    response: Option<PipelinePayload>,
    error: Option<WireError>,
}

#[derive(Deserialize)]
struct PipelinePayload {
    #[serde(default)]
    result: RequestResult,
    is_autocommit: Option<bool>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum CursorLineType {
    StepBegin,
    Row,
    StepEnd,
    StepError,
}

/// Any line of a cursor. The first has no type.
#[derive(Default, Deserialize)]
#[serde(default)]
struct CursorLine {
    r#type: Option<CursorLineType>,
    baton: Option<String>,
    step: usize,
    cols: Vec<Col>,
    row: Vec<Value>,
    affected_row_count: u64,
    last_insert_rowid: Option<String>,
    error: Option<WireError>,
}

pub(crate) fn decode_response(
    request: &Request,
    response: &Response<Bytes>,
    has_key: bool,
) -> Result<Reply, Failure> {
    let body = response.body();
    if !response.status().is_success() {
        let mut failure = decode_error(response);
        failure.remedy = find_remedy(response, failure.error.code(), has_key);
        failure.may_have_run &= !failure.remedy.is_some_and(Remedy::replaces_key);
        return Err(failure);
    }
    // One validation of the whole body is faster than one for each string.
    let decode_text = || str::from_utf8(body).map_err(Failure::from_invalid_response);
    let get_content =
        || split_baton(request.kind, body).map_or_else(|| body.clone(), |(_, content)| content);
    match (request.kind, request.baton_inspector) {
        (RequestKind::Dump | RequestKind::Heartbeat, _) => Ok(Reply {
            epoch: None,
            baton: None,
            is_autocommit: true,
            results: Vec::new(),
            content: body.clone(),
        }),
        (_, Some(inspector)) => decode_relayed(request, body, inspector),
        (RequestKind::Cursor, None) => decode_cursor(request, decode_text()?, get_content()),
        (RequestKind::Pipeline, None) => decode_pipeline(request, decode_text()?, get_content()),
    }
}

/// Every server starts a pipeline's response with the baton, and has it in a cursor's first line.
fn split_baton(kind: RequestKind, body: &Bytes) -> Option<(Option<String>, Bytes)> {
    if kind == RequestKind::Cursor {
        let length = body.iter().position(|byte| *byte == b'\n')?;
        let line: CursorLine = serde_json::from_slice(&body[..length]).ok()?;
        return Some((line.baton, body.slice(length + 1..)));
    }
    let text = body.strip_prefix(br#"{"baton":"#)?;
    let length = text.iter().position(|byte| b",}".contains(byte))?;
    let baton = serde_json::from_slice(&text[..length]).ok()?;
    Some((baton, body.slice_ref(&text[length..])))
}

fn decode_relayed(
    request: &Request,
    body: &Bytes,
    inspector: BatonInspector,
) -> Result<Reply, Failure> {
    let (baton, mut content) = split_baton(request.kind, body)
        .ok_or_else(|| Failure::from_invalid_response("it does not start with a baton"))?;
    let mut probe_result = None;
    if request.has_probe {
        let EncodedPipelineBody { mut results } =
            serde_json::from_slice(body).map_err(Failure::from_invalid_response)?;
        let entry = (results.pop()).and_then(|entry| serde_json::from_str(entry.get()).ok());
        probe_result = entry.and_then(|entry: PipelineEntry| Some(Ok(entry.response?.result)));
        let results = serde_json::to_string(&results).expect("the results are valid JSON");
        content = format!(r#","base_url":null,"results":{results}}}"#).into();
    }
    Ok(Reply {
        epoch: None,
        is_autocommit: !baton.as_deref().is_some_and(inspector),
        baton,
        results: probe_result.into_iter().collect(),
        content,
    })
}

fn find_remedy(response: &Response<Bytes>, code: &str, has_key: bool) -> Option<Remedy> {
    let headers = response.headers();
    let parse_header = |name: &str| headers.get(name)?.to_str().ok()?.trim().parse().ok();
    match (response.status().as_u16(), code) {
        (421, _) => Some(Remedy::DiscardRoute),
        (404, "TENANT_NOT_FOUND") => None,
        (404, _) | (503, "KEYS_UNAVAILABLE") if has_key => Some(Remedy::OmitKey),
        (500, _) if has_key && let Some(refusal) = headers.get(KEY_REFUSED_HEADER) => {
            Some(match refusal == "obsolete" {
                true => Remedy::ReplaceObsoleteKey,
                false => Remedy::ReplaceKey,
            })
        }
        (_, "OVERLOADED") => (parse_header(RETRY_AFTER_HEADER).map(Duration::from_millis))
            .or_else(|| parse_header(RETRY_AFTER.as_str()).map(Duration::from_secs))
            .map(Remedy::Wait),
        _ => None,
    }
}

fn decode_error(response: &Response<Bytes>) -> Failure {
    let (status, body) = (response.status(), response.body());
    let is_refusal = status.is_client_error() || status.is_redirection();
    // A load balancer's error can have the same fields.
    let is_from_server = |error: &WireError| {
        is_refusal
            || matches!(
                (status.as_u16(), error.code.as_str()),
                (500, "OUTCOME_UNKNOWN" | "INTERNAL")
                    | (503, "UNAVAILABLE" | "OVERLOADED" | "KEYS_UNAVAILABLE")
            )
    };
    if let Some(error) = serde_json::from_slice(body).ok().filter(is_from_server) {
        let restart_baton = response.headers().get(RESTART_BATON_HEADER);
        return Failure {
            restart_baton: restart_baton.and_then(|baton| Some(baton.to_str().ok()?.to_owned())),
            ..Failure::from_server(error)
        };
    }
    let text = String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BODY_BYTES)]);
    let message = format!("HTTP status {status}: {:?}", text.trim());
    match status {
        StatusCode::TOO_MANY_REQUESTS => Failure::not_run(Error::new("OVERLOADED", message)),
        _ if is_refusal => Failure::not_run(Error::new("HTTP_ERROR", message)),
        _ => Failure::possibly_run(Error::new("UNAVAILABLE", message)),
    }
}

fn decode_pipeline(request: &Request, body: &str, content: Bytes) -> Result<Reply, Failure> {
    let PipelineBody { baton, mut results } =
        serde_json::from_str(body).map_err(Failure::from_invalid_response)?;
    let is_complete = results.len() == request.item_count;
    let is_autocommit = match results.pop().filter(|_| is_complete) {
        // `0fdca77` reports the failure of a whole request as that of each entry.
        Some(PipelineEntry {
            error: Some(error), ..
        }) => return Err(Failure::from_server(error)),
        Some(_) if request.is_close() => Some(true),
        entry => entry.and_then(|entry| entry.response?.is_autocommit),
    };
    let results = results.into_iter().map(|entry| match entry.error {
        Some(error) => Some(Err(error)),
        None => Some(Ok(entry.response?.result)),
    });
    match (is_autocommit, results.collect()) {
        (Some(is_autocommit), Some(results)) if is_autocommit || baton.is_some() => Ok(Reply {
            epoch: None,
            baton,
            is_autocommit,
            results,
            content,
        }),
        _ => Err(Failure::from_invalid_response(
            "its results do not match the request",
        )),
    }
}

fn decode_cursor(request: &Request, body: &str, content: Bytes) -> Result<Reply, Failure> {
    let step_count = request.item_count;
    let mut result = RequestResult {
        step_results: (0..step_count).map(|_| None).collect(),
        step_errors: vec![None; step_count],
        ..RequestResult::default()
    };
    let (mut baton, mut open_step) = (None, None);
    for line in serde_json::Deserializer::from_str(body).into_iter() {
        let line: CursorLine = line.map_err(Failure::from_invalid_response)?;
        match (line.r#type, &mut open_step) {
            (None, None) if baton.is_none() => baton = line.baton,
            (Some(CursorLineType::StepBegin), None) if line.step < step_count => {
                let step_result = StepResult {
                    cols: line.cols,
                    ..StepResult::default()
                };
                open_step = Some((line.step, step_result));
            }
            (Some(CursorLineType::Row), Some((_, step_result))) => step_result.rows.push(line.row),
            (Some(CursorLineType::StepEnd), Some((step, step_result))) => {
                result.step_results[*step] = Some(StepResult {
                    affected_row_count: line.affected_row_count,
                    last_insert_rowid: line.last_insert_rowid,
                    ..std::mem::take(step_result)
                });
                open_step = None;
            }
            (Some(CursorLineType::StepError), _) if line.step < step_count => {
                (result.step_errors[line.step], open_step) = (line.error, None);
            }
            _ => return Err(Failure::from_invalid_response("a line is out of order")),
        }
    }
    if open_step.is_some() || baton.is_none() {
        return Err(Failure::from_invalid_response("it is incomplete"));
    }
    let probe_index = step_count - 1;
    Ok(Reply {
        epoch: None,
        baton,
        is_autocommit: result.get_step_result(probe_index).is_some()
            || result.get_step_error(probe_index).is_some(),
        results: vec![Ok(result)],
        content,
    })
}
