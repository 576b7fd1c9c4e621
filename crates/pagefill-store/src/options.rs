//! Command-line options, and the S3 clients built from them.

use std::{sync::Arc, time::Duration};

use object_store::{
    ClientConfigKey, RetryConfig, StaticCredentialProvider,
    aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential},
};

use crate::StoreError;

/// Where the bucket is. Credentials and region come from the standard `AWS_*` variables.
#[derive(clap::Args, Clone, Debug, Default)]
pub struct StoreOptions {
    /// Bucket and optional key prefix
    #[arg(long, env = "PAGEFILL_STORE", value_name = "s3://BUCKET[/PREFIX]")]
    pub store: String,

    /// URL of an S3-compatible service [default: AWS_ENDPOINT_URL, or Amazon S3]
    #[arg(long, env = "PAGEFILL_STORE_ENDPOINT", value_name = "URL")]
    pub store_endpoint: Option<String>,

    /// Use the machine's role (instance metadata, ECS task or web identity) if no access key is set
    #[arg(
        long,
        env = "PAGEFILL_STORE_INSTANCE_CREDENTIALS",
        value_parser = clap::builder::BoolishValueParser::new()
    )]
    pub store_instance_credentials: bool,

    /// Overrides the region of the environment.
    #[arg(skip)]
    pub region: Option<String>,

    /// Access key id and secret access key, for programs that do not use the environment.
    #[arg(skip)]
    pub credentials: Option<Credentials>,
}

/// A static access key. `Debug` omits it.
#[derive(Clone)]
pub struct Credentials {
    pub access_key_id: String,
    pub secret_access_key: String,
}

impl std::fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Credentials(..)")
    }
}

/// Switches of the scheduler. The defaults are the production settings.
#[derive(Clone, Debug, Default)]
pub struct Tuning {
    /// Upper bound on `Priority::Fill` reads, in 10^6 bytes a second.
    pub fill_mb_per_s: Option<f64>,
    /// Sends no hedged request before a stall. Saves requests and costs latency, so it is off by default; turn
    /// it on where requests are expensive. See `journal/hedged-requests.md`.
    pub duplicates_disabled: bool,
    /// Admits every request at once. Miss latency then rises to seconds during a fill, so turn it
    /// on only as a benchmark's baseline. See `journal/fill-scheduler.md`.
    pub scheduler_disabled: bool,
    /// Schedules `Priority::Bulk` as `Priority::Maintenance`. A server turns it on, as its link also
    /// carries misses and commits. It is off for a command, which has its link to itself and is faster
    /// without a window. See `journal/bugs/375-download-delays-misses.md`.
    pub is_link_shared: bool,
}

/// Returns `endpoint` without a user name and password. Requests do not use them, and errors print the URL.
pub fn remove_userinfo(endpoint: &str) -> String {
    match url::Url::parse(endpoint.trim()) {
        Ok(url) if url.authority().contains('@') => {
            format!("{}://{}", url.scheme(), &url[url::Position::BeforeHost..])
        }
        _ => endpoint.trim().to_owned(),
    }
}

impl StoreOptions {
    /// Returns the options for a stand-in store at `endpoint` that accepts any credentials.
    pub fn for_stand_in(store: &str, endpoint: &str) -> Self {
        Self {
            store: store.to_owned(),
            store_endpoint: Some(endpoint.to_owned()),
            store_instance_credentials: false,
            region: None,
            credentials: Some(Credentials {
                access_key_id: "pagefill".to_owned(),
                secret_access_key: "pagefill".to_owned(),
            }),
        }
    }

    /// Returns the bucket name and the key prefix, the latter without outer slashes.
    pub(crate) fn parse_location(&self) -> Result<(&str, &str), StoreError> {
        let location = self.store.trim().strip_prefix("s3://").unwrap_or_default();
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let prefix = prefix.trim_matches('/');
        let is_name_character = |c: char| c.is_ascii_alphanumeric() || "._-".contains(c);
        if bucket.is_empty()
            || !bucket.chars().all(is_name_character)
            || object_store::path::Path::parse(prefix).is_err()
        {
            return Err(StoreError::Configuration(format!(
                "--store must have the form s3://BUCKET[/PREFIX], but is {:?}",
                self.store
            )));
        }
        Ok((bucket, prefix))
    }

    /// Returns the endpoint, bucket and key prefix, in one spelling whichever way they were given.
    pub(crate) fn format_location(&self) -> Result<String, StoreError> {
        let (bucket, prefix) = self.parse_location()?;
        let endpoint = (self.create_builder()?).get_config_value(&AmazonS3ConfigKey::S3Endpoint);
        Ok(format!(
            "{}/{bucket}/{prefix}",
            endpoint.unwrap_or_default()
        ))
    }

    /// Returns the settings of an S3 client, with its retries and timeouts disabled.
    pub(crate) fn create_builder(&self) -> Result<AmazonS3Builder, StoreError> {
        use AmazonS3ConfigKey::{AccessKeyId, Client, Endpoint, S3Endpoint};
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(self.parse_location()?.0)
            .with_retry(RetryConfig {
                max_retries: 0,
                retry_timeout: Duration::ZERO,
                ..RetryConfig::default()
            })
            .with_config(Client(ClientConfigKey::Timeout), "1h");
        if let Some(region) = &self.region {
            builder = builder.with_region(region);
        }
        if let Some(credentials) = &self.credentials {
            // A provider takes precedence over the environment, whose session token is another key's.
            let provider = StaticCredentialProvider::new(AwsCredential {
                key_id: credentials.access_key_id.clone(),
                secret_key: credentials.secret_access_key.clone(),
                token: None,
            });
            builder = builder
                .with_access_key_id(&credentials.access_key_id)
                .with_credentials(Arc::new(provider));
        }
        if builder.get_config_value(&AccessKeyId).is_none() && !self.store_instance_credentials {
            return Err(StoreError::Configuration(
                "no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, \
                 or pass --store-instance-credentials to use the machine's role"
                    .to_owned(),
            ));
        }
        let endpoint = (self.store_endpoint.clone())
            .or_else(|| builder.get_config_value(&S3Endpoint))
            .or_else(|| builder.get_config_value(&Endpoint));
        if let Some(endpoint) = endpoint {
            let url = url::Url::parse(&remove_userinfo(&endpoint)).ok();
            let Some(url) = url.filter(|url| matches!(url.scheme(), "http" | "https")) else {
                return Err(StoreError::Configuration(
                    "--store-endpoint must be a URL that starts with http:// or https://"
                        .to_owned(),
                ));
            };
            builder = builder
                .with_allow_http(url.scheme() == "http")
                .with_config(S3Endpoint, url.as_str().trim_end_matches('/'));
        }
        Ok(builder)
    }
}
