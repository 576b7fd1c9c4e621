//! Passes the requests of a driver through a proxy.
//!
//! The driver has its own keys, settles them, and replays its transactions. So its bodies, batons and
//! keys stay unchanged, and the proxy only selects a server and sends copies under the same key.

use bytes::Bytes;
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue, RETRY_AFTER, WWW_AUTHENTICATE};
use hyper::{HeaderMap, Response};
use pagefill_hrana::keys::{
    ATTEMPT_HEADER, DEADLINE_HEADER, EPOCH_HEADER, KEY_HEADER, PROXY_HEADER, RESTART_BATON_HEADER,
};
use pagefill_hrana::route::ROUTE_HEADER;
use tokio::time::Instant;

use super::Sender;
use crate::effects::{Effects, TransactionFacts};
use crate::request::{Payload, Request, RequestKind};
use crate::routing::Safety;
use crate::{Client, Config, Error, Result};

const REQUEST_HEADERS: [&str; 4] = [KEY_HEADER, ATTEMPT_HEADER, DEADLINE_HEADER, EPOCH_HEADER];

pub struct ForwardedRequest<'a> {
    pub kind: RequestKind,
    pub headers: &'a HeaderMap,
    pub body: Bytes,
    /// What `body` runs, if it has SQL.
    pub payload: Option<Payload>,
    pub is_in_transaction: bool,
}

pub struct ForwardedResponse {
    pub response: Response<Bytes>,
    /// The stream's next baton, if the request has succeeded.
    pub baton: Option<String>,
}

fn filter_headers(headers: &HeaderMap, is_kept: impl Fn(&HeaderName) -> bool) -> HeaderMap {
    (headers.iter().filter(|(name, _)| is_kept(name)))
        .map(|(name, value)| (name.clone(), value.clone()))
        .collect()
}

/// The route is not among them, so the driver stays with the proxy.
fn is_response_header(name: &HeaderName) -> bool {
    name.as_str().starts_with("pagefill-")
        || name == RESTART_BATON_HEADER
        || [CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE].contains(name)
}

impl ForwardedRequest<'_> {
    /// The proxy has not seen the stream's earlier requests, so it assumes the worst of them.
    fn may_commit(&self) -> bool {
        let facts = self.is_in_transaction.then_some(TransactionFacts {
            may_have_written: true,
            may_lack_begin: true,
            has_schema_change: false,
        });
        self.payload.as_ref().is_some_and(|payload| {
            let effects = Effects::predict_payload(facts, payload, &mut Default::default());
            effects.may_commit || effects.may_write || effects.has_unknown_sql
        })
    }

    /// Returns the response of a server. Fails if there is none, or it does not hold for all copies.
    pub async fn send_request(
        self,
        client: &Client,
        config: &Config,
        sender: &Sender,
    ) -> Result<ForwardedResponse> {
        let safety = Safety {
            may_commit: self.may_commit(),
            is_in_transaction: self.is_in_transaction,
            is_retried_by_sender: self.headers.contains_key(ROUTE_HEADER),
            ..Safety::default()
        };
        let headers = filter_headers(self.headers, |name| {
            REQUEST_HEADERS.contains(&name.as_str())
        });
        // The driver makes its next copy the first of a new key, unless it hears that this one may have run.
        let must_report_run = safety.may_commit || headers.contains_key(KEY_HEADER);
        let request = Request::forwarded(self.kind, headers, self.body);
        let router = client.create_router(&sender.apply(config)?);
        let deadline = sender.deadline.unwrap_or(Instant::now() + config.timeout);
        let (response, baton) = match router.send_request(&request, None, safety, deadline).await {
            Ok(reply) => (
                reply.response.expect("the request is forwarded"),
                reply.baton,
            ),
            Err(failure) => match failure.response {
                Some(response)
                    if failure.is_final || !(failure.may_have_run && must_report_run) =>
                {
                    (response, None)
                }
                _ if failure.may_have_run => {
                    return Err(Error::new("OUTCOME_UNKNOWN", failure.error.message()));
                }
                _ => return Err(failure.error),
            },
        };
        let mut response = *response;
        *response.headers_mut() = filter_headers(response.headers(), is_response_header);
        (response.headers_mut()).insert(PROXY_HEADER, HeaderValue::from_static("true"));
        Ok(ForwardedResponse { response, baton })
    }
}
