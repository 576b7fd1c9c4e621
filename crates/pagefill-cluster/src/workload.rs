//! Parses and classifies a pipeline, in bounded time and without blocking an async worker thread.

use std::sync::Arc;

use bytes::Bytes;
use pagefill_hrana::{PipelineRequest, StreamRequest};
use pagefill_sql::{ClientProfile, Intent, StoredSql};
use pagefill_sqlite::Workload;
use pagefill_storage::run_blocking;

use crate::{ErrorKind, RequestError};

/// Parsing more than this would delay the other tasks of an async worker thread.
pub const MAX_INLINE_PARSE_BYTES: usize = 256 << 10;
/// The limit on a pipeline's SQL, in which stored text counts once for each reference.
const MAX_EXPANDED_SQL_BYTES: usize = 256 << 20;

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

/// Begins the encoded requests of a native client. Peer protocol version 3 has no field for the profile,
/// so it is a member of the first request's object, which a server that predates it ignores.
const NATIVE_PREFIX: &[u8] = br#"[{"profile":"native","#;

fn encode_json(requests: &[StreamRequest], profile: ClientProfile) -> serde_json::Result<Vec<u8>> {
    let json = serde_json::to_vec(requests)?;
    Ok(match (profile, json.strip_prefix(b"[{")) {
        (ClientProfile::Native, Some(members)) => [NATIVE_PREFIX, members].concat(),
        _ => json,
    })
}

fn decode_json(json: &[u8]) -> serde_json::Result<(Vec<StreamRequest>, ClientProfile)> {
    let profile = match json.starts_with(NATIVE_PREFIX) {
        true => ClientProfile::Native,
        false => ClientProfile::Hrana,
    };
    Ok((serde_json::from_slice(json)?, profile))
}

/// Returns the JSON encoding of `requests`, and their intent on a new stream.
pub(crate) async fn encode_requests(
    requests: Vec<StreamRequest>,
    profile: ClientProfile,
) -> Result<(Bytes, Intent), RequestError> {
    let json = encode_json(&requests, profile)
        .map_err(|error| ErrorKind::InvalidRequest.with_message(error))?;
    let workload = create_workload(requests, profile, StoredSql::default(), json.len()).await?;
    Ok((json.into(), workload.intent))
}

/// `stored_sql` is what earlier requests of the stream have stored.
pub(crate) async fn parse_workload(
    json: &Bytes,
    stored_sql: StoredSql,
) -> Result<Arc<Workload>, RequestError> {
    let (json_bytes, json) = (json.len(), json.clone());
    let requests = run_parser(json_bytes, move || decode_json(&json)).await;
    let (requests, profile) =
        requests.map_err(|error| ErrorKind::InvalidRequest.with_message(error))?;
    Ok(create_workload(requests, profile, stored_sql, json_bytes)
        .await?
        .into())
}

async fn create_workload(
    requests: Vec<StreamRequest>,
    profile: ClientProfile,
    stored_sql: StoredSql,
    json_bytes: usize,
) -> Result<Workload, RequestError> {
    let sql_bytes = check_sql_size(&requests, &stored_sql)?;
    let create = move || Workload::new(requests, profile, stored_sql);
    Ok(run_parser(sql_bytes.max(json_bytes), create).await)
}

/// Applies `PipelineRequest::may_commit` to the requests in `json`.
pub(crate) async fn may_commit(baton: Option<String>, json: &Bytes) -> Result<bool, RequestError> {
    let workload = parse_workload(json, StoredSql::default()).await?;
    let requests = workload.requests.clone();
    let sql_bytes = StoredSql::default().count_sql_bytes(&requests);
    let request = PipelineRequest { baton, requests };
    Ok(run_parser(sql_bytes, move || pagefill_sql::may_commit(&request)).await)
}

pub(crate) async fn may_read_after_commit(workload: &Arc<Workload>) -> bool {
    let sql_bytes = workload.stored_sql.count_sql_bytes(&workload.requests);
    let workload = workload.clone();
    let predict = move || pagefill_sql::may_read_after_commit(&workload.requests);
    run_parser(sql_bytes, predict).await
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

    #[test]
    fn profile_is_encoded_so_that_an_older_server_ignores_it() {
        for requests in [vec![StreamRequest::Close], create_references(3)] {
            for profile in [ClientProfile::Hrana, ClientProfile::Native] {
                let json = encode_json(&requests, profile).unwrap();
                assert_eq!(decode_json(&json).unwrap(), (requests.clone(), profile));
                let older_requests: Vec<StreamRequest> = serde_json::from_slice(&json).unwrap();
                assert_eq!(older_requests, requests);
            }
        }
    }

    #[tokio::test]
    async fn stored_sql_counts_once_for_each_reference() {
        let sql = format!("SELECT 1 -- {}", "x".repeat(1 << 20));
        let store = StreamRequest::StoreSql { sql_id: 1, sql };
        let mut stored_sql = StoredSql::default();
        stored_sql.apply_request(&store);
        for (reference_count, is_accepted) in [(255, true), (256, false)] {
            let references = create_references(reference_count);
            let json = serde_json::to_vec(&references).unwrap().into();
            let result = parse_workload(&json, stored_sql.clone()).await;
            assert_eq!(result.is_ok(), is_accepted);
            let result = encode_requests(
                [vec![store.clone()], references].concat(),
                ClientProfile::Hrana,
            )
            .await;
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
        let store = StreamRequest::StoreSql { sql_id: 1, sql };
        for (reference_count, is_inline) in [(2, true), (100, false)] {
            let requests = [vec![store.clone()], create_references(reference_count)].concat();
            let result =
                futures::FutureExt::now_or_never(encode_requests(requests, ClientProfile::Hrana));
            assert_eq!(result.is_some(), is_inline);
        }
    }
}
