//! Child processes that log to a file and end with their handle.

use std::fs::{File, read_to_string};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const START_TIMEOUT: Duration = Duration::from_secs(120);

/// Polls `check` until it returns `Ok(Some(value))`. An error is retried and reported on timeout.
pub async fn wait_until<T, F: Future<Output = Result<Option<T>>>>(
    description: &str,
    timeout: Duration,
    mut check: impl FnMut() -> F,
) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        let detail = match check().await {
            Ok(Some(value)) => return Ok(value),
            Ok(None) => String::new(),
            Err(error) => format!(": {error:#}"),
        };
        if Instant::now() >= deadline {
            bail!("timeout of {timeout:?} exceeded while waiting until {description}{detail}");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A child process, killed on drop.
pub struct Process {
    child: Mutex<Child>,
    log_path: PathBuf,
}

impl Process {
    /// Starts `command` with its standard output and error appended to `log_path`.
    pub fn spawn(command: &mut Command, log_path: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_path);
        let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
        let child = command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {:?}", command.get_program()))?;
        Ok(Self {
            child: Mutex::new(child),
            log_path: log_path.to_owned(),
        })
    }

    pub fn id(&self) -> u32 {
        self.child.lock().id()
    }

    /// Returns the exit status, or `None` while the process runs.
    pub fn get_exit_status(&self) -> Option<ExitStatus> {
        self.child.lock().try_wait().ok().flatten()
    }

    /// Sends `signal`, unless the process has been reaped and its id may have been reused.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let mut child = self.child.lock();
        if child.try_wait()?.is_none() {
            kill_process(Pid::from_child(&child), signal)?;
        }
        Ok(())
    }

    /// Sends SIGSTOP, and blocks until every thread has stopped or `timeout` has passed. They keep
    /// running until the one that receives the signal is scheduled.
    pub fn stop_threads(&self, timeout: Duration) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        let (mut child, deadline) = (self.child.lock(), Instant::now() + timeout);
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        while child.try_wait()?.is_none()
            && matches!(
                waitid(WaitId::Pid(Pid::from_child(&child)), options),
                Ok(None)
            )
            && Instant::now() < deadline
        {
            std::thread::sleep(Duration::from_micros(200));
        }
        Ok(())
    }

    pub async fn wait_for_exit(&self, timeout: Duration) -> Result<ExitStatus> {
        let description = format!("the process logging to {} exits", self.log_path.display());
        wait_until(&description, timeout, || async {
            Ok(self.get_exit_status())
        })
        .await
    }

    /// Waits until a GET of `url` succeeds. Fails with the end of the log if the process exits.
    pub async fn wait_until_ready(&self, url: &str) -> Result<()> {
        let client = reqwest::Client::builder()
            .no_proxy()
            .timeout(PROBE_TIMEOUT)
            .build()?;
        let exit_status = wait_until(&format!("{url} answers"), START_TIMEOUT, || async {
            if let Some(status) = self.get_exit_status() {
                return Ok(Some(Some(status)));
            }
            client.get(url).send().await?.error_for_status()?;
            Ok(Some(None))
        })
        .await?;
        if let Some(status) = exit_status {
            let log = read_to_string(&self.log_path).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(20)..].join("\n");
            let log_path = self.log_path.display();
            bail!("the process for {url} ended with {status}; {log_path} ends with:\n{tail}");
        }
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let child = self.child.get_mut();
        let _ = child.kill();
        let _ = child.wait();
    }
}
