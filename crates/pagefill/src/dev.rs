//! `pagefill dev`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Args;
use clap::builder::BoolishValueParser;

use crate::local_cluster::{LocalCluster, STORE_LOCATION};
use crate::output::{create_table, print_line};
use crate::process::StopSignals;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct DevArgs {
    /// Number of servers
    #[arg(
        long,
        env = "PAGEFILL_SERVERS",
        default_value_t = 3,
        value_name = "COUNT",
        value_parser = clap::value_parser!(u16).range(1..=1000)
    )]
    servers: u16,

    /// Directory for the bucket, the servers' data and the logs; tenants survive a restart
    #[arg(long, env = "PAGEFILL_DIR", default_value = "pagefill-dev")]
    dir: PathBuf,

    /// Port of the first server; the others follow it [default: free ports]
    #[arg(long, env = "PAGEFILL_PORT", value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,

    /// Print one line of JSON once every process is ready
    #[arg(long, env = "PAGEFILL_JSON", value_parser = BoolishValueParser::new())]
    json: bool,

    /// Further arguments for each `pagefill serve`
    #[arg(last = true, value_name = "SERVE_ARGUMENTS")]
    serve_arguments: Vec<String>,
}

impl DevArgs {
    pub async fn run(self) -> Result<()> {
        let mut cluster = LocalCluster::start(&self.dir).await?;
        cluster
            .start_servers(self.servers, self.port, &self.serve_arguments)
            .await?;
        let mut signals = StopSignals::register()?;
        if self.json {
            let mut description = serde_json::to_value(&cluster)?;
            description["store"]["location"] = STORE_LOCATION.into();
            print_line(description)?;
        } else {
            print_instructions(&cluster)?;
        }
        tokio::select! {
            result = report_exits(&cluster) => result?,
            () = signals.receive() => cluster.stop().await,
        }
        Ok(())
    }
}

fn print_instructions(cluster: &LocalCluster) -> Result<()> {
    let mut table = create_table(["NODE ID", "RACK", "URL", "PID", "DATA DIRECTORY"]);
    for member in [&cluster.store].into_iter().chain(&cluster.servers) {
        let (rack, directory) = (
            member.rack.as_deref().unwrap_or("-"),
            member.data_directory.display(),
        );
        table.add_row([
            &member.node_id,
            rack,
            &member.url,
            &member.pid.to_string(),
            &directory.to_string(),
        ]);
    }
    let (store_url, url) = (&cluster.store.url, &cluster.servers[0].url);
    let urls: Vec<_> = cluster.servers.iter().map(|server| &*server.url).collect();
    let urls = urls.join(",");
    print_line(format!(
        "{}

Status page: {url}/
In another terminal:

  export PAGEFILL_URL={url} PAGEFILL_STORE={STORE_LOCATION} PAGEFILL_STORE_ENDPOINT={store_url}
  export AWS_ACCESS_KEY_ID=dev AWS_SECRET_ACCESS_KEY=dev
  pagefill create acme          # or: pagefill import acme FILE
  pagefill proxy --url {urls}

Then give a libSQL client the URL http://127.0.0.1:8000/t/acme/
The Python and Rust drivers need no proxy, and take {url}/t/acme/
Kill any server to see a failover. Ctrl-C stops everything.",
        table.trim_fmt()
    ))
}

/// Reports each server that exits. Fails when the store exits.
async fn report_exits(cluster: &LocalCluster) -> Result<()> {
    let mut running: Vec<_> = cluster.servers.iter().collect();
    loop {
        if let Some(status) = cluster.store.process.get_exit_status() {
            bail!(
                "the store ended with {status}; see {}",
                cluster.store.log_path.display()
            );
        }
        running.retain(|server| {
            let status = server.process.get_exit_status();
            status
                .inspect(|status| tracing::warn!("{} ended with {status}", server.node_id))
                .is_none()
        });
        tokio::time::sleep(EXIT_POLL_INTERVAL).await;
    }
}
