//! Lets an HTTP client continue after its stream has expired, but never without state that it expects.

use axum::response::{IntoResponse, Response};
use pagefill_cluster::{Baton, TransactionState};
use pagefill_hrana::{PipelineResponse, StreamRequest, StreamResponse};
use pagefill_sql::answer_rollback;

use crate::ApiError;

/// For a driver that restores a stream's settings itself.
const RESTART_BATON_HEADER: &str = "x-pagefill-restart-baton";

/// Returns the response for `error`. If that is the expiry of `baton`, adds the baton of a new
/// stream with the same counters.
pub(super) fn report_stream_error(error: ApiError, baton: Option<&str>) -> Response {
    let baton = baton.filter(|_| error.code == "STREAM_EXPIRED");
    let baton = baton.and_then(|text| Baton::decode(text).ok());
    let header = baton.map(|baton| [(RESTART_BATON_HEADER, baton.discard_stream().encode())]);
    (header, error).into_response()
}

/// Returns the response to `requests` on the expired stream of `baton`, if they only roll back.
///
/// The stream continues if the transaction was all of its state. Otherwise it keeps the expired
/// baton, so that no statement runs without its pragmas, temporary objects or stored SQL.
pub(super) fn answer_expired_rollback(
    baton: &str,
    requests: &[StreamRequest],
) -> Option<PipelineResponse> {
    use StreamRequest::{Close, GetAutocommit};
    let (closes_stream, requests) = match requests {
        [requests @ .., Close] => (true, requests),
        requests => (false, requests),
    };
    // A `describe` leaves the client's transaction open.
    let (rollback, queries) = (requests.split_first())
        .filter(|(request, _)| !matches!(request, StreamRequest::Describe(_)))?;
    let mut responses = vec![answer_rollback(rollback)?];
    for query in queries {
        let is_autocommit = true;
        responses.push(
            (*query == GetAutocommit).then_some(StreamResponse::GetAutocommit { is_autocommit })?,
        );
    }
    responses.extend(closes_stream.then_some(StreamResponse::Close));
    let next_baton = match Baton::decode(baton) {
        Ok(baton) if baton.transaction == TransactionState::Open => baton.discard_stream().encode(),
        _ => baton.to_owned(),
    };
    Some(PipelineResponse {
        baton: (!closes_stream).then_some(next_baton),
        base_url: None,
        results: responses
            .into_iter()
            .map(|response| Ok(response).into())
            .collect(),
    })
}
