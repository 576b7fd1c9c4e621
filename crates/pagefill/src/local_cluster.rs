//! A stand-in store and servers as child processes on loopback, for `dev` and `demo`.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use pagefill_process::{Process, allocate_address};
use pagefill_store::StoreOptions;
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::Serialize;

pub const STORE_LOCATION: &str = "s3://pagefill";
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const RACK_COUNT: usize = 3;

/// A running child, which is killed when this is dropped or the parent dies.
#[derive(Serialize)]
pub struct Member {
    pub node_id: String,
    pub rack: Option<String>,
    pub url: String,
    pub pid: u32,
    pub data_directory: PathBuf,
    pub log_path: PathBuf,
    #[serde(skip)]
    pub process: Process,
}

#[derive(Serialize)]
pub struct LocalCluster {
    pub servers: Vec<Member>,
    pub store: Member,
    #[serde(skip)]
    directory: PathBuf,
}

impl LocalCluster {
    /// Starts the store, on the objects of an earlier run if `directory` has any.
    pub async fn start(directory: &Path) -> Result<Self> {
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let directory = fs::canonicalize(directory)?;
        let store = Member::spawn(
            &directory,
            "store",
            None,
            None,
            |command, data_directory| {
                command.args(["store", "--dir"]).arg(data_directory);
            },
        )?;
        store.wait_until_ready("_stats").await?;
        Ok(Self {
            servers: Vec::new(),
            store,
            directory,
        })
    }

    /// Starts `count` servers in three racks, on consecutive ports if `first_port` is given.
    pub async fn start_servers(
        &mut self,
        count: u16,
        first_port: Option<u16>,
        serve_arguments: &[String],
    ) -> Result<()> {
        for index in 0..count {
            let node_id = format!("server-{}", index + 1);
            let rack = format!("rack-{}", usize::from(index) % RACK_COUNT + 1);
            let port = first_port
                .map(|port| port.checked_add(index).context("--port is too high"))
                .transpose()?;
            let configure = |command: &mut Command, data_directory: &Path| {
                command
                    .args(["serve", "--data-dir"])
                    .arg(data_directory)
                    .args([
                        "--store",
                        STORE_LOCATION,
                        "--store-endpoint",
                        &self.store.url,
                        "--no-auth",
                    ])
                    .args(["--node-id", &node_id, "--rack", &rack])
                    .args(["--peer-listen", &allocate_address().to_string()])
                    .args(serve_arguments)
                    .env("AWS_ACCESS_KEY_ID", &node_id)
                    .env("AWS_SECRET_ACCESS_KEY", "pagefill")
                    .env_remove("AWS_SESSION_TOKEN");
            };
            let server = Member::spawn(
                &self.directory,
                &node_id,
                Some(rack.clone()),
                port,
                configure,
            )?;
            self.servers.push(server);
        }
        try_join_all(
            self.servers
                .iter()
                .map(|server| server.wait_until_ready("health")),
        )
        .await?;
        Ok(())
    }

    /// Starts a proxy for all servers.
    pub async fn start_proxy(&self) -> Result<Member> {
        let urls: Vec<_> = self.servers.iter().map(|server| &*server.url).collect();
        let proxy = Member::spawn(&self.directory, "proxy", None, None, |command, _| {
            command.args(["proxy", "--url", &urls.join(",")]);
        })?;
        proxy.wait_until_ready("health").await?;
        Ok(proxy)
    }

    pub fn get_store_options(&self) -> StoreOptions {
        StoreOptions::for_stand_in(STORE_LOCATION, &self.store.url)
    }

    /// Lets the servers release their tenants, then kills whatever still runs.
    pub async fn stop(self) {
        let stop_server = async |server: &Member| {
            server.process.send_signal(Signal::TERM)?;
            server.process.wait_for_exit(STOP_TIMEOUT).await
        };
        join_all(self.servers.iter().map(stop_server)).await;
    }
}

impl Member {
    /// Runs this program with the subcommand that `configure` adds, which gets the data directory.
    fn spawn(
        directory: &Path,
        node_id: &str,
        rack: Option<String>,
        port: Option<u16>,
        configure: impl FnOnce(&mut Command, &Path),
    ) -> Result<Self> {
        let address = port.map_or_else(allocate_address, |port| ([127, 0, 0, 1], port).into());
        let data_directory = directory.join(node_id);
        let log_path = data_directory.with_extension("log");
        let mut command = Command::new(std::env::current_exe()?);
        configure(&mut command, &data_directory);
        command.args(["--listen", &address.to_string()]);
        // Ctrl-C reaches only the parent, which stops the servers before their store.
        command.process_group(0);
        // SAFETY: the closure makes one system call and neither allocates nor locks, so it is
        // async-signal-safe.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let process = Process::spawn(&mut command, &log_path)?;
        let (node_id, url) = (node_id.to_owned(), format!("http://{address}"));
        Ok(Self {
            node_id,
            rack,
            url,
            pid: process.id(),
            data_directory,
            log_path,
            process,
        })
    }

    async fn wait_until_ready(&self, path: &str) -> Result<()> {
        let url = format!("{}/{path}", self.url);
        let result = self.process.wait_until_ready(&url).await;
        result.with_context(|| format!("{} did not start", self.node_id))
    }
}
