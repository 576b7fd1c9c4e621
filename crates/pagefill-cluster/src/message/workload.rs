//! Parses and classifies a pipeline once, in bounded time and without blocking an async worker thread.

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use pagefill_hrana::{PipelineRequest, Stmt, StreamRequest};
use pagefill_sql::{ClientProfile, SetZeros, StoredSql, TemporaryTables};
use pagefill_sqlite::Workload;
use pagefill_storage::run_blocking;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    error::{ErrorKind, RequestError},
    message::{baton::Baton, idempotency::IdempotencyKey},
};

/// Parsing more than this would delay the other tasks of an async worker thread.
pub const MAX_INLINE_PARSE_BYTES: usize = 256 << 10;
/// The limit on a pipeline's SQL, in which stored text counts once for each reference.
const MAX_EXPANDED_SQL_BYTES: usize = 256 << 20;
/// The approximate JSON size of a request or a batch step, without its SQL and arguments.
const STATEMENT_OVERHEAD_BYTES: usize = 64;

/// Runs `parse`, whose time is linear in `byte_count`, on a blocking thread unless that is small.
pub async fn run_parser<T: Send + 'static>(
    byte_count: usize,
    parse: impl FnOnce() -> T + Send + 'static,
) -> T {
    match byte_count > MAX_INLINE_PARSE_BYTES {
        true => run_blocking(parse).await,
        false => parse(),
    }
}

/// Returns the work of parsing the SQL of `requests`, in bytes. Fails if that exceeds the limit.
fn check_sql_size(
    requests: &[StreamRequest],
    stored_sql: &StoredSql,
) -> Result<usize, RequestError> {
    match stored_sql.count_sql_bytes(requests) {
        byte_count @ ..=MAX_EXPANDED_SQL_BYTES => Ok(byte_count),
        byte_count => Err(ErrorKind::InvalidRequest.with_message(format!(
            "with stored SQL in place of each sql_id, the request has {byte_count} bytes of SQL; the limit is {MAX_EXPANDED_SQL_BYTES}"
        ))),
    }
}

/// What a `Pipeline`'s encoding has no field for. Unless it is the default, it is the first member of the
/// first request's JSON object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PipelineExtension {
    pub profile: ClientProfile,
    pub set_zeros: SetZeros,
}

const EXTENSION_PREFIX: &[u8] = br#"[{"extension":"#;

fn encode_json(requests: &[StreamRequest], extension: PipelineExtension) -> Vec<u8> {
    let json = serde_json::to_vec(requests).expect("a request is valid JSON");
    match json.strip_prefix(b"[{") {
        Some(members) if extension != PipelineExtension::default() => {
            let extension = serde_json::to_vec(&extension).expect("it is valid JSON");
            [EXTENSION_PREFIX, &extension, b",", members].concat()
        }
        _ => json,
    }
}

/// Reads only the start of `json`.
fn decode_extension(json: &[u8]) -> PipelineExtension {
    let decode =
        |json| PipelineExtension::deserialize(&mut serde_json::Deserializer::from_slice(json)).ok();
    (json.strip_prefix(EXTENSION_PREFIX).and_then(decode)).unwrap_or_default()
}

fn decode_json(json: &[u8]) -> serde_json::Result<(Vec<StreamRequest>, ClientProfile)> {
    Ok((
        serde_json::from_slice(json)?,
        decode_extension(json).profile,
    ))
}

/// Approximates the size of the JSON encoding of `request`.
fn estimate_request_bytes(request: &StreamRequest) -> usize {
    let estimate_stmt_bytes = |stmt: &Stmt| {
        let values = (stmt.args.iter()).chain(stmt.named_args.iter().map(|arg| &arg.value));
        let value_bytes: u64 = values.map(|value| value.estimate_bytes()).sum();
        STATEMENT_OVERHEAD_BYTES
            + stmt.source.sql.as_deref().map_or(0, str::len)
            + value_bytes as usize
    };
    match request {
        StreamRequest::Execute { stmt } => estimate_stmt_bytes(stmt),
        StreamRequest::Batch { batch } | StreamRequest::SpoolBatch { batch } => (batch
            .steps
            .iter()
            .map(|step| estimate_stmt_bytes(&step.stmt)))
        .sum(),
        StreamRequest::Sequence(source) | StreamRequest::Describe(source) => {
            STATEMENT_OVERHEAD_BYTES + source.sql.as_deref().map_or(0, str::len)
        }
        StreamRequest::StoreSql { sql, .. } => STATEMENT_OVERHEAD_BYTES + sql.len(),
        _ => STATEMENT_OVERHEAD_BYTES,
    }
}

/// A client's pipeline on the server that has received it. Clones share their memory.
#[derive(Clone)]
pub struct ParsedPipeline {
    /// `None` opens a new stream.
    pub baton: Option<Baton>,
    /// For a stream without stored SQL.
    pub workload: Arc<Workload>,
    pub key: Option<IdempotencyKey>,
    byte_count: usize,
}

impl ParsedPipeline {
    pub async fn new(
        request: PipelineRequest,
        profile: ClientProfile,
    ) -> Result<Self, RequestError> {
        let baton = request.baton.as_deref().map(Baton::decode).transpose()?;
        let byte_count = request.requests.iter().map(estimate_request_bytes).sum();
        let workload =
            create_workload(request.requests, profile, StoredSql::default(), byte_count).await?;
        Ok(Self {
            baton,
            workload,
            key: None,
            byte_count,
        })
    }

    /// Returns whether the pipeline may commit a write, its own or one of its stream's transaction.
    pub async fn may_commit(&self) -> bool {
        let (workload, has_baton) = (self.workload.clone(), self.baton.is_some());
        let sql_bytes = workload.stored_sql.count_sql_bytes(&workload.requests);
        run_parser(sql_bytes, move || {
            pagefill_sql::may_commit(&workload.requests, has_baton)
        })
        .await
    }
}

/// A pipeline's requests in a message. Serializing encodes them as JSON, once for all clones.
#[derive(Clone)]
pub(crate) enum PipelineRequests {
    /// The message has not left the server that has the client.
    Parsed(ParsedPipeline, Arc<OnceLock<Bytes>>),
    /// From a peer. They are parsed only after their admission.
    Encoded(Bytes),
}

impl From<&ParsedPipeline> for PipelineRequests {
    fn from(pipeline: &ParsedPipeline) -> Self {
        Self::Parsed(pipeline.clone(), Arc::default())
    }
}

impl PipelineRequests {
    /// Returns the size of the JSON encoding, or an estimate of it.
    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Parsed(pipeline, _) => pipeline.byte_count,
            Self::Encoded(json) => json.len(),
        }
    }

    pub fn get_extension(&self) -> PipelineExtension {
        match self {
            Self::Parsed(pipeline, _) => PipelineExtension {
                profile: pipeline.workload.profile,
                set_zeros: pipeline.baton.unwrap_or_default().counters.set_zeros,
            },
            Self::Encoded(json) => decode_extension(json),
        }
    }

    /// Returns whether the only request is `request`, which has no fields.
    pub fn is_only(&self, request: StreamRequest) -> bool {
        match self {
            Self::Parsed(pipeline, _) => pipeline.workload.requests == [request],
            Self::Encoded(json) => {
                // It spares most pipelines a second decoding. An extension replaces the opening brace.
                let expected = serde_json::to_vec(&[&request]).expect("a request is valid JSON");
                json.ends_with(&expected[b"[{".len()..])
                    && json.len() <= 4 * STATEMENT_OVERHEAD_BYTES
                    && decode_json(json).is_ok_and(|(requests, _)| requests == [request])
            }
        }
    }

    /// `stored_sql` is what earlier requests of the stream have stored.
    pub async fn load_workload(
        &self,
        stored_sql: StoredSql,
    ) -> Result<Arc<Workload>, RequestError> {
        let byte_count = self.get_byte_count();
        let (requests, profile) = match self.clone() {
            Self::Parsed(pipeline, _) if stored_sql.is_empty() => return Ok(pipeline.workload),
            Self::Parsed(ParsedPipeline { workload, .. }, _) => {
                run_parser(byte_count, move || {
                    (workload.requests.clone(), workload.profile)
                })
                .await
            }
            Self::Encoded(json) => (run_parser(byte_count, move || decode_json(&json)).await)
                .map_err(|error| ErrorKind::InvalidRequest.with_message(error))?,
        };
        create_workload(requests, profile, stored_sql, byte_count).await
    }
}

impl Serialize for PipelineRequests {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let json = match self {
            Self::Parsed(ParsedPipeline { workload, .. }, json) => {
                json.get_or_init(|| encode_json(&workload.requests, self.get_extension()).into())
            }
            Self::Encoded(json) => json,
        };
        json.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PipelineRequests {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Bytes::deserialize(deserializer).map(Self::Encoded)
    }
}

impl fmt::Debug for PipelineRequests {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes of requests", self.get_byte_count())
    }
}

async fn create_workload(
    requests: Vec<StreamRequest>,
    profile: ClientProfile,
    stored_sql: StoredSql,
    json_bytes: usize,
) -> Result<Arc<Workload>, RequestError> {
    let sql_bytes = check_sql_size(&requests, &stored_sql)?;
    let create = move || Workload::new(requests, profile, stored_sql).into();
    Ok(run_parser(sql_bytes.max(json_bytes), create).await)
}

/// Returns whether a run should not end at its first miss. A commit cannot be aborted, and a schema
/// change may have run for an hour by then.
pub(crate) async fn must_run_once(workload: &Arc<Workload>) -> bool {
    let sql_bytes = workload.stored_sql.count_sql_bytes(&workload.requests);
    let workload = workload.clone();
    let predict = move || {
        pagefill_sql::may_read_after_commit(&workload.requests)
            || pagefill_sql::has_schema_change(&workload.requests, &workload.stored_sql)
    };
    run_parser(sql_bytes, predict).await
}

/// Returns whether `workload` leaves the state of its stream as it is.
pub(crate) async fn has_only_queries(workload: &Arc<Workload>) -> bool {
    let sql_bytes = workload.stored_sql.count_sql_bytes(&workload.requests);
    let workload = workload.clone();
    let classify = move || workload.stored_sql.has_only_queries(&workload.requests);
    run_parser(sql_bytes, classify).await
}

/// Returns whether `workload` needs no write lock on a stream that has `tables`.
pub(crate) async fn has_only_temporary_writes(
    workload: &Arc<Workload>,
    tables: TemporaryTables,
) -> bool {
    let sql_bytes = workload.stored_sql.count_sql_bytes(&workload.requests);
    let workload = workload.clone();
    let classify =
        move || !pagefill_sql::needs_write_lock(&workload.requests, &workload.stored_sql, tables);
    run_parser(sql_bytes, classify).await
}

/// Unlike `Workload::intent`, this resolves the SQL that earlier requests of the stream have stored.
pub(crate) async fn has_write_statement(workload: &Arc<Workload>) -> bool {
    let sql_bytes = workload.stored_sql.count_sql_bytes(&workload.requests);
    let workload = workload.clone();
    let classify =
        move || pagefill_sql::has_write_statement(&workload.requests, &workload.stored_sql);
    run_parser(sql_bytes, classify).await
}

#[cfg(test)]
mod tests {
    use pagefill_hrana::SqlSource;

    use super::*;

    fn create_references(count: usize) -> Vec<StreamRequest> {
        let source = SqlSource {
            sql: None,
            sql_id: Some(1),
        };
        let requests = [
            StreamRequest::Sequence(source.clone()),
            StreamRequest::Describe(source),
        ];
        requests.into_iter().cycle().take(count).collect()
    }

    async fn parse_requests(requests: Vec<StreamRequest>) -> Result<ParsedPipeline, RequestError> {
        let request = PipelineRequest {
            baton: None,
            requests,
        };
        ParsedPipeline::new(request, ClientProfile::Hrana).await
    }

    #[tokio::test]
    async fn requests_are_shared_locally_and_sent_as_json_bytes() {
        let pipeline = parse_requests(vec![StreamRequest::Close]).await.unwrap();
        let requests = PipelineRequests::from(&pipeline);
        let workload = requests.load_workload(StoredSql::default()).await.unwrap();
        assert!(Arc::ptr_eq(&workload, &pipeline.workload));
        assert!(matches!(&requests, PipelineRequests::Parsed(_, json) if json.get().is_none()));
        let message = postcard::to_stdvec(&requests).unwrap();
        let json = Bytes::from(r#"[{"type":"close"}]"#);
        assert_eq!(message, postcard::to_stdvec(&json).unwrap());
        for requests in [requests, postcard::from_bytes(&message).unwrap()] {
            assert!(requests.is_only(StreamRequest::Close));
            assert!(!requests.is_only(StreamRequest::ReadSpool));
        }
    }

    #[test]
    fn profile_is_encoded_so_that_an_older_server_ignores_it() {
        for requests in [vec![StreamRequest::Close], create_references(3)] {
            for profile in [ClientProfile::Hrana, ClientProfile::Native] {
                let set_zeros = SetZeros {
                    rowid: false,
                    change_counts: requests.len() > 1,
                };
                let extension = PipelineExtension { profile, set_zeros };
                let json = encode_json(&requests, extension);
                assert_eq!(decode_extension(&json), extension);
                assert_eq!(decode_json(&json).unwrap(), (requests.clone(), profile));
                let older_requests: Vec<StreamRequest> = serde_json::from_slice(&json).unwrap();
                assert_eq!(older_requests, requests);
            }
        }
    }

    #[tokio::test]
    async fn stored_sql_counts_once_for_each_reference() {
        let sql = format!("SELECT 1 -- {}", "x".repeat(1 << 20));
        let store = StreamRequest::StoreSql {
            sql_id: 1,
            sql: sql.into(),
        };
        let mut stored_sql = StoredSql::default();
        stored_sql.apply_request(&store);
        for (reference_count, is_accepted) in [(255, true), (256, false)] {
            let references = create_references(reference_count);
            let json = serde_json::to_vec(&references).unwrap().into();
            let result = PipelineRequests::Encoded(json)
                .load_workload(stored_sql.clone())
                .await;
            assert_eq!(result.is_ok(), is_accepted);
            let pipeline = parse_requests(references.clone()).await.unwrap();
            let result = PipelineRequests::from(&pipeline)
                .load_workload(stored_sql.clone())
                .await;
            assert_eq!(result.is_ok(), is_accepted);
            let result = parse_requests([vec![store.clone()], references].concat()).await;
            assert_eq!(result.is_ok(), is_accepted);
        }
    }

    #[test]
    fn small_request_with_much_stored_sql_needs_a_blocking_thread() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(1).build().unwrap();
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || receiver.recv());
        let _context = runtime.enter();
        let sql = format!("SELECT 1 -- {}", "x".repeat(10_000));
        let store = StreamRequest::StoreSql {
            sql_id: 1,
            sql: sql.into(),
        };
        for (reference_count, is_inline) in [(2, true), (100, false)] {
            let requests = [vec![store.clone()], create_references(reference_count)].concat();
            let result = futures::FutureExt::now_or_never(parse_requests(requests));
            assert_eq!(result.is_some(), is_inline);
        }
    }
}
