//! Has the standby of a suspected owner fetch the pages of a request that it must not get a copy of yet.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::header::AUTHORIZATION;
use pagefill_hrana::CLIENT_HEADER;
use pagefill_hrana::route::SUSPECT_HEADER;
use tokio::time::{Instant, timeout};

use super::Router;
use super::server::{Server, reports_silent_peer};
use crate::request::Request;

const PREFETCH_TIMEOUT: Duration = Duration::from_secs(5);

impl Router {
    /// Returns whether `suspect` has left the standby's ping unanswered too. Nothing is executed.
    ///
    /// The exchange outlives its caller, since dropping it would close the socket that the copy needs.
    pub(super) async fn request_prefetch(
        &self,
        suspect: &Arc<Server>,
        mut request: Request,
        body: Bytes,
    ) -> bool {
        let Some(target) = self.select_target(std::slice::from_ref(suspect)) else {
            return false;
        };
        // The other headers of a forwarded request belong to its key.
        request.headers = request.headers.map(|headers| {
            let kept = (headers.iter())
                .filter(|(name, _)| *name == AUTHORIZATION || *name == CLIENT_HEADER);
            Arc::new(
                kept.map(|(name, value)| (name.clone(), value.clone()))
                    .collect(),
            )
        });
        let deadline = Instant::now() + PREFETCH_TIMEOUT;
        let mut request = self.build_http_request(&target, (&request, body), false, deadline);
        if !request.headers().contains_key(SUSPECT_HEADER) {
            return false;
        }
        *request.uri_mut() = target.endpoint.prefetch_path.clone();
        let exchange = async move {
            let socket = target.server.connect(target.cluster_id).await.ok()?;
            target.server.send_request(socket, request, drop).await.ok()
        };
        let result = tokio::spawn(timeout(PREFETCH_TIMEOUT, exchange)).await;
        matches!(result, Ok(Ok(Some(response))) if reports_silent_peer(response.headers()))
    }
}
