//! Lets an HTTP client continue after its stream has expired, but never without state that it expects.

use axum::response::{IntoResponse, Response};
use pagefill_cluster::{Baton, TransactionState};
use pagefill_hrana::{PipelineResponse, StreamRequest, StreamResponse};
use pagefill_sql::{answer_rollback, answer_savepoint_rollback, is_object_call};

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
/// baton, so that no statement runs without its pragmas, temporary objects or stored SQL. After a
/// ROLLBACK TO it keeps that baton too, and so its transaction stays lost. So it does after a
/// ROLLBACK that may come from a transaction object of `@libsql/client`, which speaks Hrana 2.
pub(super) fn answer_expired_rollback(
    baton: &str,
    requests: &[StreamRequest],
    is_hrana_2: bool,
) -> Option<PipelineResponse> {
    use StreamRequest::{Close, GetAutocommit};
    let (closes_stream, requests) = match requests {
        [requests @ .., Close] => (true, requests),
        requests => (false, requests),
    };
    // A `describe` leaves the client's transaction open.
    let (rollback, queries) = (requests.split_first())
        .filter(|(request, _)| !matches!(request, StreamRequest::Describe(_)))?;
    let (response, is_autocommit) = match answer_rollback(rollback) {
        Some(response) => (response, true),
        None => {
            let response = answer_savepoint_rollback(rollback);
            (response.filter(|_| Baton::has_transaction(baton))?, false)
        }
    };
    let mut responses = vec![response];
    for query in queries {
        responses.push(
            (*query == GetAutocommit).then_some(StreamResponse::GetAutocommit { is_autocommit })?,
        );
    }
    responses.extend(closes_stream.then_some(StreamResponse::Close));
    let may_continue = is_autocommit && !(is_hrana_2 && is_object_call(rollback));
    let next_baton = match Baton::decode(baton) {
        Ok(baton) if may_continue && baton.transaction == TransactionState::Open => {
            baton.discard_stream().encode()
        }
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
