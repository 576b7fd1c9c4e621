//! The stand-in store: its process, its control API and the offline commands that use it.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::http::{build_http_client, send_request};
use crate::{Process, allocate_address};

/// A pagefill binary together with the bucket that its commands use.
#[derive(Clone, Debug)]
pub struct StoreLocation {
    pub binary: PathBuf,
    pub endpoint: String,
    pub bucket: String,
}

impl StoreLocation {
    /// Builds `pagefill SUBCOMMAND STORE`. The stand-in keys its per-client link by `access_key_id`.
    pub fn build_command(&self, subcommand: &str, access_key_id: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command
            .args([subcommand, "--store", &format!("s3://{}", self.bucket)])
            .args(["--store-endpoint", &self.endpoint])
            .env("AWS_ACCESS_KEY_ID", access_key_id)
            .env("AWS_SECRET_ACCESS_KEY", "testkit")
            .env("AWS_REGION", "us-east-1")
            .env("NO_COLOR", "1");
        command
    }

    /// Runs `pagefill SUBCOMMAND STORE ARGUMENTS` to completion and returns its standard output.
    pub async fn run_command(&self, subcommand: &str, arguments: &[&str]) -> Result<String> {
        let output = tokio::process::Command::from(self.build_command(subcommand, "cli"))
            .args(arguments)
            .kill_on_drop(true)
            .output()
            .await
            .with_context(|| format!("cannot start {}", self.binary.display()))?;
        ensure!(
            output.status.success(),
            "pagefill {subcommand} {arguments:?} ended with {}: {}",
            output.status,
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }

    pub async fn import_tenant(&self, tenant: &str, file: &Path) -> Result<String> {
        self.run_command("import", &[tenant, &file.to_string_lossy()])
            .await
    }

    pub async fn restore_tenant(&self, tenant: &str, file: &Path) -> Result<String> {
        self.run_command("restore", &[tenant, &file.to_string_lossy()])
            .await
    }

    pub async fn fork_tenant(&self, source: &str, tenant: &str) -> Result<String> {
        self.run_command("fork", &[source, tenant]).await
    }

    pub async fn verify_tenant(&self, tenant: &str) -> Result<String> {
        self.run_command("verify", &[tenant]).await
    }
}

/// The answer of `GET /_stats`.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct StoreStats {
    pub get_count: u64,
    pub put_count: u64,
    pub list_count: u64,
    pub bytes_sent: u64,
    pub throttled_count: u64,
    pub total_links: Vec<LinkStats>,
    #[serde(flatten)]
    pub other_fields: serde_json::Map<String, serde_json::Value>,
}

/// One queue of the link that all clients share.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct LinkStats {
    pub busy_seconds: f64,
    pub queue_seconds: f64,
}

/// A client of the stand-in's control API.
#[derive(Clone)]
pub struct StoreClient {
    http: reqwest::Client,
    endpoint: String,
}

impl StoreClient {
    pub fn new(endpoint: &str) -> Self {
        Self {
            http: build_http_client(Duration::from_secs(30)),
            endpoint: endpoint.trim_end_matches('/').to_owned(),
        }
    }

    pub async fn get_stats(&self) -> Result<StoreStats> {
        let request = self.http.get(format!("{}/_stats", self.endpoint));
        Ok(send_request(request).await?.json().await?)
    }

    pub async fn get_faults(&self) -> Result<serde_json::Value> {
        let request = self.http.get(format!("{}/_faults", self.endpoint));
        Ok(send_request(request).await?.json().await?)
    }

    /// Sends `faults` as the body of `PUT /_faults`.
    pub async fn set_faults(&self, faults: &serde_json::Value) -> Result<()> {
        let request = self.http.put(format!("{}/_faults", self.endpoint));
        send_request(request.json(faults)).await.map(drop)
    }
}

/// A running `pagefill store`.
pub struct Store {
    pub location: StoreLocation,
    pub client: StoreClient,
    pub process: Process,
}

impl Store {
    /// Starts a store on `directory`, which may hold the objects of an earlier run.
    /// The log is `directory` with the extension `log`.
    pub async fn start(binary: &Path, directory: &Path, arguments: &[String]) -> Result<Self> {
        std::fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let address = allocate_address();
        let mut command = Command::new(binary);
        command
            .args(["store", "--listen", &address.to_string(), "--dir"])
            .arg(directory)
            .args(arguments)
            .env("NO_COLOR", "1");
        let process = Process::spawn(&mut command, &directory.with_extension("log"))?;
        let endpoint = format!("http://{address}");
        let stats_url = format!("{endpoint}/_stats");
        process.wait_until_ready(&stats_url).await?;
        Ok(Self {
            client: StoreClient::new(&endpoint),
            location: StoreLocation {
                binary: binary.to_owned(),
                endpoint,
                bucket: "pagefill".to_owned(),
            },
            process,
        })
    }
}
