//! The HTTP layer below `object_store`, for the parts of a reply that its API does not expose.

use std::{
    net::SocketAddr,
    sync::{Arc, OnceLock},
    time::{Duration, UNIX_EPOCH},
};

use async_trait::async_trait;
use hyper_util::client::legacy::connect::HttpInfo;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
};
use tokio::{sync::Semaphore, time::Instant};

use crate::StoreClock;

/// This many idle connections stay open. See `journal/store-overload.md`.
pub(crate) const WARM_CONNECTION_COUNT: usize = 32;
const WARM_IDLE_TIMEOUT: Duration = Duration::from_secs(3600);
/// Any further connection is closed after this, so that a burst leaves the store its descriptors.
const BURST_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Supplies one set of connections, whose replies are inspected, to every client that is built with it.
#[derive(Debug)]
pub(crate) struct InspectingConnector {
    clock: Arc<StoreClock>,
    client: OnceLock<HttpClient>,
}

impl InspectingConnector {
    pub fn new(clock: Arc<StoreClock>) -> Self {
        let client = OnceLock::new();
        Self { clock, client }
    }
}

impl HttpConnector for InspectingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        if let Some(client) = self.client.get() {
            return Ok(client.clone());
        }
        let warm_options = (options.clone())
            .with_pool_idle_timeout(WARM_IDLE_TIMEOUT)
            .with_pool_max_idle_per_host(WARM_CONNECTION_COUNT);
        let burst_options = options.clone().with_pool_idle_timeout(BURST_IDLE_TIMEOUT);
        let service = InspectingService {
            warm_pool: ReqwestConnector::default().connect(&warm_options)?,
            warm_permits: Semaphore::new(WARM_CONNECTION_COUNT),
            burst_pool: ReqwestConnector::default().connect(&burst_options)?,
            clock: self.clock.clone(),
        };
        Ok(self.client.get_or_init(|| HttpClient::new(service)).clone())
    }
}

/// A request extension that receives the local address of the request's connection.
#[derive(Clone, Default)]
pub(crate) struct LocalAddress(pub Arc<OnceLock<SocketAddr>>);

#[derive(Debug)]
struct InspectingService {
    warm_pool: HttpClient,
    /// One for each request of `warm_pool` that awaits its headers.
    warm_permits: Semaphore,
    burst_pool: HttpClient,
    clock: Arc<StoreClock>,
}

#[async_trait]
impl HttpService for InspectingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let root_element = get_expected_root_element(&request);
        let is_single_delete = request.method() == "DELETE";
        let local_address = request.extensions().get::<LocalAddress>().cloned();
        let sent_at = Instant::now();
        let mut response = match self.warm_permits.try_acquire() {
            Ok(_permit) => self.warm_pool.execute(request).await?,
            Err(_) => self.burst_pool.execute(request).await?,
        };
        if let Some((address, info)) = local_address.zip(response.extensions().get::<HttpInfo>()) {
            _ = address.0.set(info.local_addr());
        }
        if !response.status().is_success() {
            return Ok(response);
        }
        if root_element.is_some() || is_single_delete {
            let (parts, body) = response.into_parts();
            let body = body.bytes().await?;
            check_document(&String::from_utf8_lossy(&body), root_element)
                .map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?;
            response = HttpResponse::from_parts(parts, body.into());
        }
        // Any other reply may come from a proxy, with another clock.
        if (root_element.is_some() || response.headers().contains_key("etag"))
            && let Some(date_unix_ms) = parse_date(&response)
        {
            self.clock.record_date(date_unix_ms, sent_at);
        }
        Ok(response)
    }
}

fn parse_date(response: &HttpResponse) -> Option<u64> {
    let date = httpdate::parse_http_date(response.headers().get("date")?.to_str().ok()?).ok()?;
    Some(date.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
}

fn get_expected_root_element(request: &HttpRequest) -> Option<&'static str> {
    let mut parameters = request.uri().query()?.split('&');
    parameters.find_map(|parameter| match parameter {
        "list-type=2" => Some("ListBucketResult"),
        "delete" | "delete=" => Some("DeleteResult"),
        _ => None,
    })
}

#[derive(Debug, thiserror::Error)]
enum DocumentError {
    #[error("the body of the HTTP 200 reply is not a {0} document")]
    WrongRootElement(&'static str),
    #[error("the successful reply to DeleteObject has a body")]
    UnexpectedBody,
    #[error("the listing is truncated and has no NextContinuationToken; ListObjectsV2 is required")]
    MissingContinuationToken,
}

/// `object_store` parses any XML document, such as a proxy's HTML page, as an empty listing or as
/// a successful deletion, and ends a listing at the first page without a continuation token.
fn check_document(document: &str, root_element: Option<&'static str>) -> Result<(), DocumentError> {
    let Some(root_element) = root_element else {
        return (document.trim().is_empty().then_some(())).ok_or(DocumentError::UnexpectedBody);
    };
    if !document.contains(&format!("<{root_element}")) {
        return Err(DocumentError::WrongRootElement(root_element));
    }
    if document.contains("<IsTruncated>true") && !document.contains("<NextContinuationToken>") {
        return Err(DocumentError::MissingContinuationToken);
    }
    Ok(())
}
