//! The HTTP layer below `object_store`, for the parts of a reply that its API does not expose.

use std::{sync::Arc, time::UNIX_EPOCH};

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpService, ReqwestConnector,
    },
};
use tokio::time::Instant;

use crate::StoreClock;

/// Creates connection pools whose replies are inspected.
#[derive(Debug)]
pub(crate) struct InspectingConnector(pub Arc<StoreClock>);

impl HttpConnector for InspectingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(InspectingService {
            client: ReqwestConnector::default().connect(options)?,
            clock: self.0.clone(),
        }))
    }
}

#[derive(Debug)]
struct InspectingService {
    client: HttpClient,
    clock: Arc<StoreClock>,
}

#[async_trait]
impl HttpService for InspectingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let root_element = get_expected_root_element(&request);
        let sent_at = Instant::now();
        let mut response = self.client.execute(request).await?;
        if !response.status().is_success() {
            return Ok(response);
        }
        if let Some(root_element) = root_element {
            let (parts, body) = response.into_parts();
            let body = body.bytes().await?;
            check_document(&String::from_utf8_lossy(&body), root_element)
                .map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?;
            response = HttpResponse::from_parts(parts, body.into());
        }
        // Any other reply may come from a proxy or a credential service, with another clock.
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
    #[error("the listing is truncated and has no NextContinuationToken; ListObjectsV2 is required")]
    MissingContinuationToken,
}

/// `object_store` parses any XML document, such as a proxy's HTML page, as an empty listing or as
/// a successful deletion, and ends a listing at the first page without a continuation token.
fn check_document(document: &str, root_element: &'static str) -> Result<(), DocumentError> {
    if !document.contains(&format!("<{root_element}")) {
        return Err(DocumentError::WrongRootElement(root_element));
    }
    if document.contains("<IsTruncated>true") && !document.contains("<NextContinuationToken>") {
        return Err(DocumentError::MissingContinuationToken);
    }
    Ok(())
}
