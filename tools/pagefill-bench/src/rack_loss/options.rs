//! The data and traffic of a rack loss, on one machine or many.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;

use super::Class;
use crate::application::TemplateSpec;
use crate::environment::Options;

/// The store's egress during the setup, which is not measured.
pub const UNLIMITED_MB_PER_S: u64 = 1_000_000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const SMALL_APPLICATIONS: &str =
    "tracker:200MB,shop:200MB,chat:200MB,mail:200MB,ledger:200MB,mail:1GB";
const FULL_APPLICATIONS: &str = "\
    tracker:200MB,shop:200MB,chat:200MB,mail:200MB,ledger:200MB,\
    tracker:500MB,shop:500MB,chat:500MB,mail:500MB,ledger:500MB,\
    tracker:1GB,shop:1GB,chat:1GB,mail:1GB,ledger:1GB,\
    tracker:2500MB,shop:2500MB,chat:2500MB,mail:2500MB,ledger:2500MB,\
    tracker:6GB,mail:6GB,mail:30GB";

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Preset {
    /// 8 cores, 7 GB of disk and about two minutes
    Small,
    /// 32 cores, 130 GB of disk, and tenants of up to 30 GB
    Full,
}

#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// Selects the defaults of the sizes below; those of `small` are shown
    #[arg(long, default_value = "small")]
    preset: Preset,
    /// Templates as SCHEMA:SIZE, of the schemas tracker, shop, chat, mail, crm, ledger and clinic
    #[arg(long, value_delimiter = ',', default_value = SMALL_APPLICATIONS, default_value_if("preset", "full", FULL_APPLICATIONS))]
    applications: Vec<TemplateSpec>,
    /// Include the ledger and clinic schemas, in rows of their own; time clinic only for a final figure
    #[arg(long)]
    held_out: bool,
    /// Median of the log-normal tenant sizes, before they are rounded to the templates
    #[arg(
        long,
        default_value = "100MB",
        default_value_if("preset", "full", "1GB")
    )]
    pub median_size: ByteSize,
    #[arg(long, default_value = "120", default_value_if("preset", "full", "512"))]
    pub tenants: usize,
    /// Distinct draws that a tenant has sent before it is lost; more for the busiest tenants
    #[arg(long, default_value_t = 50)]
    pub history: u64,
    /// The histories end where they are after this time, which the report then shows
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    pub history_timeout: Duration,
    /// Every tenant's `standby_cache_percent` [default: the server's]
    #[arg(long)]
    pub standby_cache_percent: Option<u8>,
    /// Give the lost tenants these first requests in turn, instead of the mix
    #[arg(long, value_delimiter = ',')]
    pub first_requests: Vec<Class>,
    /// Reads per second of uniformly drawn rows on surviving tenants, which measure miss latency
    #[arg(long, default_value_t = 20.0)]
    pub miss_rate: f64,
    /// Give the store long-tailed latencies and handshakes of 20 ms
    #[arg(long)]
    long_tail: bool,
}

impl LoadOptions {
    pub fn list_specs(&self) -> Result<Vec<TemplateSpec>> {
        let mut specs = self.applications.clone();
        specs.retain(|spec| self.held_out || !spec.schema.is_held_out());
        ensure!(
            !specs.is_empty(),
            "--applications has only the ledger or clinic schema, which need --held-out"
        );
        ensure!(
            self.tenants > 0 && self.history > 0,
            "--tenants and --history must be positive"
        );
        Ok(specs)
    }
}

/// Returns `options` with the defaults of a rack loss. Its egress is that of the setup.
pub fn configure_options(options: &Options, load: &LoadOptions) -> Options {
    let mut options = options.clone();
    options.total_mb_per_s = Some(UNLIMITED_MB_PER_S);
    options.request_timeout.get_or_insert(REQUEST_TIMEOUT);
    // A move for balance copies the whole tenant, which the disks cannot hold.
    options
        .serve_arguments
        .push("--rebalance-interval=0s".to_owned());
    if load.long_tail {
        let arguments = ["--latency-profile=long-tail", "--handshake-ms=20"];
        options.store_arguments.extend(arguments.map(String::from));
    }
    options
}

/// With restore points, every clone of a template would also copy the log records of its aging.
pub fn list_aging_arguments() -> [String; 1] {
    ["--retention=0s".to_owned()]
}
