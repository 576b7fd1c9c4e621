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
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};

use crate::{
    StoreClock,
    dns::CachingResolver,
    http_client::{BuildError, create_client_builder},
};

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
        let resolver = Arc::new(CachingResolver::default());
        let create_pool = |idle_timeout, max_idle_count| -> Result<_, BuildError> {
            let builder = create_client_builder(options, resolver.clone())?
                .pool_idle_timeout(idle_timeout)
                .pool_max_idle_per_host(max_idle_count);
            Ok(HttpClient::new(builder.build()?))
        };
        let convert_error = |source| object_store::Error::Generic {
            store: "S3",
            source,
        };
        let service = InspectingService {
            warm_pool: create_pool(WARM_IDLE_TIMEOUT, WARM_CONNECTION_COUNT)
                .map_err(convert_error)?,
            warm_permits: Semaphore::new(WARM_CONNECTION_COUNT),
            burst_pool: create_pool(BURST_IDLE_TIMEOUT, usize::MAX).map_err(convert_error)?,
            clock: self.clock.clone(),
            proxy_page_etag: Mutex::default(),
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
    /// The ETag of the last reply that `check_document` rejected. A proxy sends the same page to a GET.
    proxy_page_etag: Mutex<Option<String>>,
}

impl InspectingService {
    /// Fails if the successful reply to a GetObject is a proxy's page. No object is an HTML document.
    fn check_object(&self, response: &HttpResponse) -> Result<(), DocumentError> {
        let is_html = get_header(response, "content-type")
            .is_some_and(|value| value.starts_with("text/html"))
            && get_header(response, "content-length") != Some("0");
        let is_known_page = get_header(response, "etag")
            .is_some_and(|etag| self.proxy_page_etag.lock().as_deref() == Some(etag));
        match response.status() == 200 && (is_html || is_known_page) {
            true => Err(DocumentError::ProxyPage),
            false => Ok(()),
        }
    }
}

#[async_trait]
impl HttpService for InspectingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let root_element = get_expected_root_element(&request);
        let expects_empty_body = request.method() == "PUT" || request.method() == "DELETE";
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
        let report_error = |error| HttpError::new(HttpErrorKind::Decode, error);
        if root_element.is_some() || expects_empty_body {
            let etag = get_header(&response, "etag").map(str::to_owned);
            let (parts, body) = response.into_parts();
            let body = body.bytes().await?;
            let document = String::from_utf8_lossy(&body);
            check_document(&document, root_element)
                .inspect_err(|_| *self.proxy_page_etag.lock() = etag)
                .map_err(report_error)?;
            response = HttpResponse::from_parts(parts, body.into());
        } else {
            self.check_object(&response).map_err(report_error)?;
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

fn get_header<'a>(response: &'a HttpResponse, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

fn parse_date(response: &HttpResponse) -> Option<u64> {
    let date = httpdate::parse_http_date(get_header(response, "date")?).ok()?;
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
    #[error("the successful reply to PutObject or DeleteObject has a body, so a proxy sent it")]
    UnexpectedBody,
    #[error("the HTTP 200 reply to GetObject is a proxy's page")]
    ProxyPage,
    #[error("the listing is truncated and has no NextContinuationToken; ListObjectsV2 is required")]
    MissingContinuationToken,
}

/// `object_store` parses any XML document, such as a proxy's HTML page, as an empty listing or as
/// a successful write or deletion, and ends a listing at the first page without a continuation token.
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
