//! The `object_store` clients behind a `Store`.

use std::sync::Arc;

use object_store::{
    ObjectStore,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    list::PaginatedListStore,
};

use crate::{
    StoreClock, StoreError, credentials::BackgroundCredentials, http::InspectingConnector,
};

pub(crate) struct Backends {
    pub main: Arc<dyn ObjectStore>,
    /// Deletes with DeleteObject instead of DeleteObjects. It shares the connections of `main`.
    pub single_delete: Arc<dyn ObjectStore>,
    /// `main`, for listings with continuation tokens. `None` for an in-process store.
    pub paginated: Option<Arc<dyn PaginatedListStore>>,
    /// Creates further clients. `None` for an in-process store.
    builder: Option<AmazonS3Builder>,
    pub clock: Arc<StoreClock>,
}

impl Backends {
    pub fn from_object_store(backend: Arc<dyn ObjectStore>, clock: Arc<StoreClock>) -> Self {
        Self {
            main: backend.clone(),
            single_delete: backend,
            paginated: None,
            builder: None,
            clock,
        }
    }

    pub fn from_builder(mut builder: AmazonS3Builder) -> Result<Self, StoreError> {
        if (builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId)).is_none() {
            let client = builder.clone().build().map_err(describe_error)?;
            let credentials = BackgroundCredentials::new(client.credentials().clone());
            builder = builder.with_credentials(Arc::new(credentials));
        }
        Self::connect(builder, Arc::default())
    }

    fn connect(builder: AmazonS3Builder, clock: Arc<StoreClock>) -> Result<Self, StoreError> {
        let main = (builder.clone()).with_http_connector(InspectingConnector::new(clock.clone()));
        let single_delete = main.clone().with_disable_bulk_delete(true);
        let main = Arc::new(main.build().map_err(describe_error)?);
        Ok(Self {
            paginated: Some(main.clone()),
            main,
            single_delete: Arc::new(single_delete.build().map_err(describe_error)?),
            builder: Some(builder),
            clock,
        })
    }

    pub fn is_remote(&self) -> bool {
        self.builder.is_some()
    }

    /// Returns clients with connections of their own, unless the store is in this process.
    pub fn create_isolated_backends(&self) -> Result<Self, StoreError> {
        match self.builder.clone() {
            Some(builder) => Self::connect(builder, self.clock.clone()),
            None => Ok(Self::from_object_store(
                self.main.clone(),
                self.clock.clone(),
            )),
        }
    }
}

fn describe_error(error: object_store::Error) -> StoreError {
    StoreError::Configuration(error.to_string())
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicUsize, Ordering::Relaxed},
        time::{Duration, SystemTime},
    };

    use axum::{
        Router,
        http::{StatusCode, Uri},
    };
    use object_store::{ObjectStoreExt, RetryConfig};

    use super::*;

    /// The mock issues one credential, inside its refresh period, and then throttles.
    #[tokio::test]
    async fn valid_role_credential_is_used_while_its_service_throttles() {
        let issue_count = Arc::new(AtomicUsize::new(0));
        let answer = async move |uri: Uri| {
            if !uri.path().ends_with("/role") {
                return (StatusCode::OK, "role".to_owned());
            }
            if issue_count.fetch_add(1, Relaxed) > 0 {
                return (StatusCode::TOO_MANY_REQUESTS, String::new());
            }
            let expiry = humantime::format_rfc3339(SystemTime::now() + Duration::from_secs(240));
            let fields = r#""AccessKeyId":"a","SecretAccessKey":"b","Token":"c""#;
            (
                StatusCode::OK,
                format!(r#"{{{fields},"Expiration":"{expiry}"}}"#),
            )
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mock_url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
        let stand_in = pagefill_s3sim::start(pagefill_s3sim::Config::zero_latency());
        let stand_in = stand_in.await.unwrap();
        // This builder reads no environment variable, and both of its endpoints are on loopback.
        let builder = AmazonS3Builder::new()
            .with_metadata_endpoint(mock_url)
            .with_endpoint(stand_in.url())
            .with_allow_http(true)
            .with_bucket_name("bucket")
            .with_retry(RetryConfig {
                max_retries: 0,
                ..RetryConfig::default()
            });
        let backend = Backends::from_builder(builder).unwrap().main;
        for _ in 0..2 {
            backend.put(&"key".into(), "x".into()).await.unwrap();
            // `object_store` refreshes at most once in 100 ms.
            tokio::time::sleep(Duration::from_millis(150)).await;
        }
    }
}
