//! One `pagefill proxy` process.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::{Process, allocate_address};

/// Dropping it kills the process.
pub struct ProxyProcess {
    pub url: String,
    pub process: Process,
}

impl ProxyProcess {
    /// Starts a proxy for `server_urls`, and waits until it is healthy.
    pub async fn start(
        binary: &Path,
        server_urls: &[String],
        arguments: &[&str],
        log_path: &Path,
    ) -> Result<Self> {
        let (address, mut command) = (allocate_address().to_string(), Command::new(binary));
        command.args([
            "proxy",
            "--listen",
            &address,
            "--url",
            &server_urls.join(","),
        ]);
        let process = Process::spawn(command.args(arguments), log_path)?;
        let url = format!("http://{address}");
        process.wait_until_ready(&format!("{url}/health")).await?;
        Ok(Self { url, process })
    }
}
