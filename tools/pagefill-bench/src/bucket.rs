//! Unsigned S3 requests to the stand-in, for cloning and deleting tenants.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use pagefill_testkit::build_http_client;
use reqwest::{RequestBuilder, StatusCode};
use serde::Deserialize;

use crate::operations::run_concurrently;

const MAX_ATTEMPT_COUNT: u32 = 20;
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub struct Object {
    pub key: String,
    pub size: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListPage {
    #[serde(default)]
    contents: Vec<Object>,
    next_continuation_token: Option<String>,
}

/// Returns the prefix of all of a tenant's keys.
pub fn format_tenant_prefix(tenant: &str) -> String {
    let hash = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, tenant.as_bytes());
    format!("{:02x}/{tenant}/", hash as u8)
}

#[derive(Clone)]
pub struct Bucket {
    http: reqwest::Client,
    url: String,
    name: String,
}

impl Bucket {
    pub fn new(endpoint: &str, name: &str) -> Self {
        Self {
            http: build_http_client(Duration::from_secs(60)),
            url: format!("{}/{name}", endpoint.trim_end_matches('/')),
            name: name.to_owned(),
        }
    }

    fn format_url(&self, key: &str) -> String {
        format!("{}/{key}", self.url)
    }

    pub async fn list_objects(&self, prefix: &str) -> Result<Vec<Object>> {
        let mut objects = Vec::new();
        let mut token = None;
        loop {
            let mut query = vec![("list-type", "2".to_owned()), ("prefix", prefix.to_owned())];
            query.extend(token.map(|token| ("continuation-token", token)));
            let Some(body) = send_request(self.http.get(&self.url).query(&query)).await? else {
                return Ok(objects);
            };
            let page: ListPage = quick_xml::de::from_str(&body)?;
            objects.extend(page.contents);
            token = page.next_continuation_token;
            if token.is_none() {
                return Ok(objects);
            }
        }
    }

    pub async fn get_text(&self, key: &str) -> Result<Option<String>> {
        send_request(self.http.get(self.format_url(key))).await
    }

    pub async fn put_text(&self, key: &str, text: String) -> Result<()> {
        let request = self.http.put(self.format_url(key)).body(text);
        send_request(request).await.map(drop)
    }

    pub async fn copy_object(&self, source: &Bucket, source_key: &str, key: &str) -> Result<()> {
        let source_path = format!("{}/{source_key}", source.name);
        let request = self.http.put(self.format_url(key));
        let request = request
            .header("x-amz-copy-source", &source_path)
            .header("content-length", 0);
        let body = send_request(request).await?;
        body.map(drop)
            .with_context(|| format!("object {source_path} does not exist"))
    }

    pub async fn delete_prefix(&self, prefix: &str) -> Result<()> {
        // Listing is serial within a prefix, so the whole bucket is listed by first key byte.
        let prefixes = match prefix {
            "" => ('0'..='9').chain('a'..='z').map(String::from).collect(),
            _ => vec![prefix.to_owned()],
        };
        let objects = run_concurrently(&prefixes, |prefix| self.list_objects(prefix)).await?;
        let delete = |object: Object| send_request(self.http.delete(self.format_url(&object.key)));
        run_concurrently(objects.into_iter().flatten(), delete)
            .await
            .map(drop)
    }
}

/// Returns the response body, or `None` for 404. Retries server errors and broken connections.
async fn send_request(request: RequestBuilder) -> Result<Option<String>> {
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        let attempt = request.try_clone().expect("the body is not a stream");
        let response = match attempt.send().await {
            Err(error) if attempt_count < MAX_ATTEMPT_COUNT && !error.is_connect() => continue,
            result => result?,
        };
        let (status, url) = (response.status(), response.url().clone());
        let body = response.text().await?;
        match status {
            StatusCode::NOT_FOUND => return Ok(None),
            _ if status.is_server_error() && attempt_count < MAX_ATTEMPT_COUNT => {
                tokio::time::sleep(RETRY_DELAY * attempt_count).await;
            }
            _ if status.is_success() => return Ok(Some(body)),
            _ => bail!("{url} returned {status}: {body}"),
        }
    }
}
