//! Decodes responses, and decides from each error whether its request can have run.
//!
//! The envelopes are flat structs. Serde would copy each row several times to find the tags of the
//! enums in `pagefill_hrana`.

use std::time::Duration;

use bytes::Bytes;
use hyper::header::RETRY_AFTER;
use hyper::{Response, StatusCode};
use pagefill_hrana::keys::{FINAL_HEADER, KEY_REFUSED_HEADER, RESTART_BATON_HEADER, TIME_HEADER};
use pagefill_hrana::route::SUSPECT_ALIVE_CODE;
use pagefill_hrana::{Col, DescribeParam, Error as WireError, RETRY_AFTER_HEADER, Value};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::Error;
use crate::effects::Effects;
use crate::request::{BatonInspector, Request, RequestKind};

const MAX_QUOTED_BODY_BYTES: usize = 200;
/// HTTP decides these statuses from a request's head or size, so a gateway has not forwarded the
/// request. It can send any other, such as 403, 408 or 429, after it has.
const EARLY_REFUSAL_STATUSES: [u16; 10] = [401, 404, 405, 407, 411, 413, 414, 415, 421, 431];
/// The other client errors of a server. A gateway's error can have the same fields.
const SERVER_REFUSALS: [(u16, &str); 12] = [
    (400, "INVALID_REQUEST"),
    (400, "STREAM_EXPIRED"),
    (400, "TRANSACTION_ABORTED"),
    (400, "CURSOR_FAILED"),
    (400, "CLIENT_REFUSED"),
    (400, "URL_MISSING_SLASH"),
    (403, "FORBIDDEN"),
    (408, "REQUEST_TIMEOUT"),
    (409, "NOT_APPLIED"),
    (409, SUSPECT_ALIVE_CODE),
    (422, "IDEMPOTENCY_KEY_REUSED"),
    (429, "OVERLOADED"),
];
const UPGRADE_ADVICE: &str = "if the URL is correct, upgrade the servers and then each `pagefill proxy` \
    before this client; servers older than release 0059abb1 must first be upgraded to that release";

/// A request that has no results.
pub(crate) struct Failure {
    pub error: Error,
    pub may_have_run: bool,
    /// Whether the request has run, and every copy of it gets this failure.
    pub is_final: bool,
    /// With `STREAM_EXPIRED`, a new stream that has the counters of the expired one.
    pub restart_baton: Option<String>,
    pub remedy: Option<Remedy>,
    /// The error response, if the request is forwarded.
    pub response: Option<Box<Response<Bytes>>>,
}

/// The change with which a refused request may succeed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Remedy {
    Wait(Duration),
    /// The key's time, position or deadline is out of range.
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
            is_final: false,
            restart_baton: None,
            remedy: None,
            response: None,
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
        self.remedy.is_none()
            && !self.is_final
            && (self.may_have_run || self.error.code() == "UNAVAILABLE")
    }

    /// Returns whether the owner has found that no copy with the request's key has committed, and that none will.
    pub fn excludes_commit(&self) -> bool {
        matches!(self.error.code(), "STREAM_EXPIRED" | "NOT_APPLIED")
    }

    /// Returns whether no copy with the request's key commits after this failure.
    pub fn excludes_later_commit(&self) -> bool {
        self.excludes_commit()
            || self.is_final
            || self.remedy == Some(Remedy::ReplaceObsoleteKey)
            || self.error.code() == "TENANT_NOT_FOUND"
    }

    /// Returns whether the stream has expired, and the request has committed nothing.
    pub fn is_stream_lost(&self, effects: &Effects) -> bool {
        self.error.code() == "STREAM_EXPIRED" && !(self.may_have_run && effects.may_commit)
    }

    /// Returns the error for the application.
    pub fn into_error(self, effects: &Effects) -> Error {
        match self.may_have_run && effects.may_commit {
            true if self.is_final => Error::new("OUTCOME_UNKNOWN", self.error.message()),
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

    pub fn from_invalid_response(cause: impl std::fmt::Display) -> Self {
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

#[derive(Default)]
pub(crate) struct Reply {
    pub baton: Option<String>,
    pub is_autocommit: bool,
    /// One for each of the requests that were passed to `Request::pipeline`; one for a cursor.
    /// Of a relayed request, only that of its probe.
    pub results: Vec<Result<RequestResult, WireError>>,
    /// The body after its baton, without the result of a relayed request's probe.
    pub content: Bytes,
    /// The tenant's epoch, if the response has it.
    pub epoch: Option<u64>,
    /// The whole response, if the request is forwarded.
    pub response: Option<Box<Response<Bytes>>>,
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
    response: Response<Bytes>,
) -> Result<Reply, Failure> {
    // A server of `0059abb1` refuses the empty body, and adds the time to that response too.
    if request.kind == RequestKind::Time && response.headers().contains_key(TIME_HEADER) {
        return Ok(Reply::default());
    }
    let mut result = match response.status().is_success() {
        true => decode_body(request, response.body()),
        false => Err(decode_error(&response)),
    };
    if request.is_forwarded {
        *(result.as_mut())
            .map_or_else(|failure| &mut failure.response, |reply| &mut reply.response) =
            Some(response.into());
    }
    match result {
        Err(failure) if request.kind != RequestKind::Time => Err(failure),
        Err(failure) if failure.error.code() != "INVALID_REQUEST" => Err(failure),
        Ok(reply) if request.kind != RequestKind::Time => Ok(reply),
        _ => {
            let message = format!(
                "the response lacks the header Pagefill-Time, which a gateway must pass on; {UPGRADE_ADVICE}"
            );
            Err(Failure::not_run(Error::new("HTTP_ERROR", message)))
        }
    }
}

fn decode_body(request: &Request, body: &Bytes) -> Result<Reply, Failure> {
    // One validation of the whole body is faster than one for each string.
    let decode_text = || str::from_utf8(body).map_err(Failure::from_invalid_response);
    let get_content =
        || split_baton(request.kind, body).map_or_else(|| body.clone(), |(_, content)| content);
    match (request.kind, request.baton_inspector) {
        _ if request.is_forwarded => Ok(Reply {
            baton: split_baton(request.kind, body).and_then(|(baton, _)| baton),
            ..Reply::default()
        }),
        (RequestKind::Pipeline | RequestKind::Cursor, Some(inspector)) => {
            decode_relayed(request, body, inspector)
        }
        (RequestKind::Cursor, None) => decode_cursor(request, decode_text()?, get_content()),
        (RequestKind::Pipeline, None) => decode_pipeline(request, decode_text()?, get_content()),
        _ => Ok(Reply {
            content: body.clone(),
            ..Reply::default()
        }),
    }
}

/// Every server starts a pipeline's response with the baton, and has it in a cursor's first line.
pub(crate) fn split_baton(kind: RequestKind, body: &Bytes) -> Option<(Option<String>, Bytes)> {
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
        is_autocommit: !baton.as_deref().is_some_and(inspector),
        baton,
        results: probe_result.into_iter().collect(),
        content,
        ..Reply::default()
    })
}

fn find_remedy(response: &Response<Bytes>, code: &str) -> Option<Remedy> {
    let headers = response.headers();
    let parse_header = |name: &str| headers.get(name)?.to_str().ok()?.trim().parse().ok();
    match (response.status().as_u16(), code) {
        (421, _) => Some(Remedy::DiscardRoute),
        (500, _) if let Some(refusal) = headers.get(KEY_REFUSED_HEADER) => {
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
    let is_early_refusal =
        status.is_redirection() || EARLY_REFUSAL_STATUSES.contains(&status.as_u16());
    let is_from_server = |error: &WireError| {
        let pair = (status.as_u16(), error.code.as_str());
        is_early_refusal
            || SERVER_REFUSALS.contains(&pair)
            || matches!(
                pair,
                (500, "OUTCOME_UNKNOWN" | "INTERNAL") | (503, "UNAVAILABLE" | "KEYS_UNAVAILABLE")
            )
    };
    let mut failure = match serde_json::from_slice(body).ok().filter(is_from_server) {
        Some(error) => Failure::from_server(error),
        None => {
            let text = String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BODY_BYTES)]);
            let code = match status {
                StatusCode::TOO_MANY_REQUESTS => "OVERLOADED",
                _ if status.is_server_error() => "UNAVAILABLE",
                _ => "HTTP_ERROR",
            };
            let error = Error::new(code, format!("HTTP status {status}: {:?}", text.trim()));
            Failure {
                may_have_run: !is_early_refusal,
                ..Failure::not_run(error)
            }
        }
    };
    let (code, message) = (failure.error.code(), failure.error.message());
    failure.remedy = find_remedy(response, code);
    if code == "KEYS_UNAVAILABLE" || (status == StatusCode::NOT_FOUND && code != "TENANT_NOT_FOUND")
    {
        failure.error = Error::new(code, format!("{message}; {UPGRADE_ADVICE}"));
    }
    failure.may_have_run &= !failure.remedy.is_some_and(Remedy::replaces_key);
    failure.is_final = failure.may_have_run && response.headers().contains_key(FINAL_HEADER);
    let restart_baton = response.headers().get(RESTART_BATON_HEADER);
    failure.restart_baton = restart_baton.and_then(|baton| Some(baton.to_str().ok()?.to_owned()));
    failure
}

fn decode_pipeline(request: &Request, body: &str, content: Bytes) -> Result<Reply, Failure> {
    let PipelineBody { baton, mut results } =
        serde_json::from_str(body).map_err(Failure::from_invalid_response)?;
    let is_complete = results.len() == request.item_count;
    let is_autocommit = match results.pop().filter(|_| is_complete) {
        Some(_) if request.is_close() => Some(true),
        entry => entry.and_then(|entry| entry.response?.is_autocommit),
    };
    let results = results.into_iter().map(|entry| match entry.error {
        Some(error) => Some(Err(error)),
        None => Some(Ok(entry.response?.result)),
    });
    match (is_autocommit, results.collect()) {
        (Some(is_autocommit), Some(results)) if is_autocommit || baton.is_some() => Ok(Reply {
            baton,
            is_autocommit,
            results,
            content,
            ..Reply::default()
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
        baton,
        is_autocommit: result.get_step_result(probe_index).is_some()
            || result.get_step_error(probe_index).is_some(),
        results: vec![Ok(result)],
        content,
        ..Reply::default()
    })
}
