//! Role credentials that are refreshed in the background.
//!
//! The providers of `object_store` refresh inside a request during a credential's last five minutes.
//! All requests wait for that, and fail if it fails, although the cached credential is still valid.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use object_store::{
    CredentialProvider,
    aws::{AwsCredential, AwsCredentialProvider},
};
use pagefill_runtime::add_jitter;
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{sleep, timeout},
};

use crate::error::Failure;

/// Also the timeout of a refresh. Outside those five minutes, a refresh only reads a cache.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

type CachedCredential = Mutex<Arc<AwsCredential>>;

/// Only the first request waits for `source`.
#[derive(Debug)]
pub(crate) struct BackgroundCredentials {
    source: AwsCredentialProvider,
    cached: OnceCell<Arc<CachedCredential>>,
}

impl BackgroundCredentials {
    pub fn new(source: AwsCredentialProvider) -> Self {
        let cached = OnceCell::new();
        Self { source, cached }
    }
}

#[async_trait]
impl CredentialProvider for BackgroundCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let start_refreshing = async || {
            let cached = Arc::new(Mutex::new(fetch_credential(&self.source).await?));
            let source = self.source.clone();
            tokio::spawn(refresh_credential(source, Arc::downgrade(&cached)));
            Ok::<_, object_store::Error>(cached)
        };
        let cached = self.cached.get_or_try_init(start_refreshing).await?;
        Ok(cached.lock().clone())
    }
}

async fn fetch_credential(
    source: &AwsCredentialProvider,
) -> object_store::Result<Arc<AwsCredential>> {
    let describe_timeout = |_| object_store::Error::Generic {
        store: "S3",
        source: format!("the credential service did not answer in {REFRESH_INTERVAL:?}").into(),
    };
    let fetch = timeout(REFRESH_INTERVAL, source.get_credential());
    fetch.await.map_err(describe_timeout)?
}

async fn refresh_credential(source: AwsCredentialProvider, cached: Weak<CachedCredential>) {
    loop {
        sleep(add_jitter(REFRESH_INTERVAL)).await;
        let Some(cached) = cached.upgrade() else {
            return;
        };
        match fetch_credential(&source).await {
            Ok(credential) => *cached.lock() = credential,
            Err(error) => {
                let cause = Failure::from(error).to_string();
                tracing::warn!(cause, "cannot refresh the store's credential");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    /// Succeeds, fails, hangs, and then returns a second credential.
    #[derive(Debug, Default)]
    struct UnreliableSource(AtomicUsize);

    #[async_trait]
    impl CredentialProvider for UnreliableSource {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            let key_id = match self.0.fetch_add(1, Relaxed) {
                0 => "first",
                1 => {
                    let source = "status code: 400 <Code>ThrottlingException</Code>".into();
                    return Err(object_store::Error::Generic {
                        store: "S3",
                        source,
                    });
                }
                2 => std::future::pending().await,
                _ => "second",
            };
            Ok(Arc::new(AwsCredential {
                key_id: key_id.to_owned(),
                secret_key: "secret".to_owned(),
                token: None,
            }))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn requests_neither_wait_nor_fail_while_a_refresh_does() {
        let credentials = BackgroundCredentials::new(Arc::new(UnreliableSource::default()));
        let mut key_ids = Vec::new();
        for _ in 0..60 {
            let result = timeout(Duration::from_millis(1), credentials.get_credential()).await;
            key_ids.push(result.expect("no wait").expect("no failure").key_id.clone());
            sleep(Duration::from_secs(1)).await;
        }
        key_ids.dedup();
        assert_eq!(key_ids, ["first", "second"]);
    }
}
