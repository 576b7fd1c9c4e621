//! One `pagefill serve` process and the faults that apply to it.

use std::ffi::OsString;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;

use crate::{AdminClient, Process, StoreLocation, allocate_address};

const EXIT_TIMEOUT: Duration = Duration::from_secs(120);

/// A server's identity and, once started, its process. The fields apply from the next start.
pub struct Server {
    pub node_id: String,
    pub rack: String,
    pub address: SocketAddr,
    pub peer_address: SocketAddr,
    pub data_directory: PathBuf,
    pub log_path: PathBuf,
    pub store: StoreLocation,
    /// Further arguments of `pagefill serve`.
    pub arguments: Vec<String>,
    /// Further environment variables of the process.
    pub environment: Vec<(String, OsString)>,
    /// If set, the server requires tokens, and `arguments` must name its key file.
    pub admin_token: Option<String>,
    process: Option<Process>,
}

impl Server {
    /// Describes a server whose data directory and log are in `directory`. Starts nothing.
    pub fn new(store: &StoreLocation, directory: &Path, node_id: &str, rack: &str) -> Self {
        Self {
            node_id: node_id.to_owned(),
            rack: rack.to_owned(),
            address: allocate_address(),
            peer_address: allocate_address(),
            data_directory: directory.join(node_id),
            log_path: directory.join(format!("{node_id}.log")),
            store: store.clone(),
            arguments: Vec::new(),
            environment: Vec::new(),
            admin_token: None,
            process: None,
        }
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn admin(&self) -> AdminClient {
        AdminClient::with_token(&self.url(), self.admin_token.as_deref())
    }

    /// Returns the most recently started process, which may have exited.
    pub fn process(&self) -> Result<&Process> {
        let process = self.process.as_ref();
        process.with_context(|| format!("server {} has not been started", self.node_id))
    }

    /// Returns whether the process exists. A frozen process counts as running.
    pub fn is_running(&self) -> bool {
        self.process()
            .is_ok_and(|process| process.get_exit_status().is_none())
    }

    /// Starts the server, after killing any previous process, and waits until it is healthy.
    pub async fn start(&mut self) -> Result<()> {
        self.process = None;
        std::fs::create_dir_all(&self.data_directory)?;
        let mut command = self.store.build_command("serve", &self.node_id);
        command
            .args(["--listen", &self.address.to_string()])
            .args(["--peer-listen", &self.peer_address.to_string()])
            .args(["--node-id", &self.node_id, "--rack", &self.rack])
            .args(self.admin_token.is_none().then_some("--no-auth"))
            .arg("--data-dir")
            .arg(&self.data_directory)
            .args(&self.arguments)
            .envs(self.environment.iter().cloned());
        self.process = Some(Process::spawn(&mut command, &self.log_path)?);
        let health_url = format!("{}/health", self.url());
        self.process()?.wait_until_ready(&health_url).await
    }

    /// Sends SIGKILL and returns without waiting for the exit.
    pub fn kill(&self) -> Result<()> {
        self.process()?.send_signal(Signal::KILL)
    }

    /// Stops the process with SIGSTOP: connections stay open and nothing answers.
    pub fn freeze(&self) -> Result<()> {
        self.process()?
            .stop_threads(std::time::Duration::from_secs(5))
    }

    /// Sends SIGCONT.
    pub fn thaw(&self) -> Result<()> {
        self.process()?.send_signal(Signal::CONT)
    }

    /// Sends SIGTERM, on which the server releases its tenants, and waits for the exit.
    pub async fn terminate(&self) -> Result<std::process::ExitStatus> {
        self.process()?.send_signal(Signal::TERM)?;
        self.process()?.wait_for_exit(EXIT_TIMEOUT).await
    }

    /// Kills the server, waits for the exit and deletes its data directory.
    pub async fn wipe(&self) -> Result<()> {
        self.kill()?;
        self.process()?.wait_for_exit(EXIT_TIMEOUT).await?;
        match tokio::fs::remove_dir_all(&self.data_directory).await {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error)
                .with_context(|| format!("cannot delete {}", self.data_directory.display())),
            _ => Ok(()),
        }
    }
}
