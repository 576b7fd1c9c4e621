//! Tells a client of a proxy whether a request without a key is running, as a renewal does for one with a key.

use std::collections::HashSet;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;

use crate::{ApiError, ErrorKind};

const REQUEST_ID_HEADER: &str = "pagefill-request-id";

type RunningRequests = Arc<Mutex<HashSet<HeaderValue>>>;

/// Removes `id` also if its request is cancelled.
struct Registration {
    requests: RunningRequests,
    id: HeaderValue,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.requests.lock().remove(&self.id);
    }
}

/// Refuses a GET with a request id unless a POST with that id is running.
pub(crate) async fn track_running_request(
    State(requests): State<RunningRequests>,
    request: Request,
    next: Next,
) -> Response {
    let _registration = match request.headers().get(REQUEST_ID_HEADER).cloned() {
        Some(id) if request.method() == Method::POST => {
            requests.lock().insert(id.clone());
            Some(Registration { requests, id })
        }
        Some(id) if !requests.lock().contains(&id) => {
            let message = "no request with this Pagefill-Request-Id is running";
            return ApiError::from(ErrorKind::Unavailable.with_message(message)).into_response();
        }
        _ => None,
    };
    next.run(request).await
}
