use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use pagefill_sql::Limits;
use pagefill_sqlite::{DatabaseOptions, SharedResources};
use pagefill_store::Tuning;

use crate::{transport::PING_TIMEOUT, version::VersionRange};

/// A speed mechanism that can be turned off to measure what it gains. None affects correctness.
/// `journal/round-trips.md` has the gain of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Mechanism {
    /// Sending small urgent store requests twice.
    Duplicates,
    /// Running short requests on the thread that has received them.
    Inline,
    /// Run-ahead and read-ahead.
    RunAhead,
    /// The delay-driven window of background reads.
    Scheduler,
    /// A standby for each tenant.
    Standby,
    /// A witness for each tenant. Without one, the bucket confirms every failover, and takes every commit.
    Witness,
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Cluster options")]
pub struct NodeOptions {
    /// Address for other servers
    #[arg(
        long,
        env = "PAGEFILL_PEER_LISTEN",
        default_value = "127.0.0.1:8081",
        value_name = "ADDR",
        value_parser = resolve_address
    )]
    pub peer_listen: SocketAddr,

    /// HOST or HOST:PORT at which other servers reach --peer-listen [default: its address]
    #[arg(long, env = "PAGEFILL_ADVERTISE", value_name = "ADDR")]
    pub advertise: Option<String>,

    /// URL at which clients reach --listen directly [default: its address, or for a wildcard the host of --advertise]
    #[arg(long, env = "PAGEFILL_ADVERTISE_URL", value_name = "URL", value_parser = parse_client_url)]
    pub advertise_url: Option<String>,

    /// Directory for local database files, which are a cache of the bucket
    #[arg(long, env = "PAGEFILL_DATA_DIR", value_name = "DIR")]
    pub data_dir: PathBuf,

    /// Directory for the write-ahead log of replicated tenants, which is not a cache [default: DATA_DIR/wal]
    #[arg(long, env = "PAGEFILL_WAL_DIR", value_name = "DIR")]
    pub wal_dir: Option<PathBuf>,

    /// Disk space that the write-ahead log reserves
    #[arg(
        long,
        env = "PAGEFILL_WAL_SIZE",
        default_value = "128MiB",
        value_name = "SIZE"
    )]
    pub wal_size: ByteSize,

    /// Name of this server, unique in the cluster and the same after a restart
    #[arg(long, env = "PAGEFILL_NODE_ID", value_name = "ID", value_parser = parse_label)]
    pub node_id: String,

    /// Failure domain of this server; a tenant's standby is in another one
    #[arg(
        long,
        env = "PAGEFILL_RACK",
        default_value = "default",
        value_name = "NAME",
        value_parser = parse_label
    )]
    pub rack: String,

    /// Failure domain above racks; a tenant's group spans three zones if there are three
    #[arg(long, env = "PAGEFILL_ZONE", value_name = "NAME", value_parser = parse_label)]
    pub zone: Option<String>,

    /// Name that all servers of the cluster share; set it if they reach one bucket through several
    /// endpoints [default: a hash of --store and --store-endpoint]
    #[arg(long, env = "PAGEFILL_CLUSTER_NAME", value_name = "NAME", value_parser = parse_label)]
    pub cluster_name: Option<String>,

    /// Cap on this server's background fill [default: whatever the links have spare]
    #[arg(long, env = "PAGEFILL_FILL_MB_PER_S", value_name = "N", value_parser = parse_rate)]
    pub fill_mb_per_s: Option<f64>,

    /// Least time for which the cluster keeps restore points and deleted tenants; the longest
    /// value of any server applies [default: 24h]
    #[arg(
        long,
        env = "PAGEFILL_RETENTION",
        value_name = "DURATION",
        value_parser = pagefill_format::parse_duration
    )]
    pub retention: Option<Duration>,

    /// Longest time between snapshots of a tenant that changes; heavy changes cause one sooner
    #[arg(
        long,
        env = "PAGEFILL_SNAPSHOT_INTERVAL",
        default_value = "7d",
        value_name = "DURATION",
        value_parser = pagefill_format::parse_duration
    )]
    pub snapshot_interval: Duration,

    /// Time between checks of whether this server has less than its share of tenants; 0s turns them off
    #[arg(
        long,
        env = "PAGEFILL_REBALANCE_INTERVAL",
        default_value = "30s",
        value_name = "DURATION",
        value_parser = pagefill_format::parse_duration
    )]
    pub rebalance_interval: Duration,

    /// Time without a request after which a tenant is closed, unless it is among the 128 most
    /// recently used of this server's tenants of 8 MiB or more
    #[arg(
        long,
        env = "PAGEFILL_TENANT_IDLE_TIMEOUT",
        default_value = "5m",
        value_name = "DURATION",
        value_parser = pagefill_format::parse_duration
    )]
    pub tenant_idle_timeout: Duration,

    /// Least time without an answer from an owner before a write has it replaced, up to 3s [default: 45ms plus recent ping delays]
    #[arg(
        long,
        env = "PAGEFILL_TAKEOVER_TIMEOUT",
        value_name = "DURATION",
        value_parser = parse_takeover_timeout
    )]
    pub takeover_timeout: Option<Duration>,

    /// Time after which an idle interactive transaction is rolled back
    #[arg(
        long,
        env = "PAGEFILL_TRANSACTION_IDLE_TIMEOUT",
        default_value = "5s",
        value_name = "DURATION",
        value_parser = pagefill_format::parse_duration
    )]
    pub transaction_idle_timeout: Duration,

    /// Most page data that one transaction may change
    #[arg(
        long,
        env = "PAGEFILL_MAX_TRANSACTION_SIZE",
        default_value = "128GiB",
        value_name = "SIZE"
    )]
    pub max_transaction_size: ByteSize,

    /// Memory for all tenants' pages that are not in a local file yet
    #[arg(
        long,
        env = "PAGEFILL_PAGE_MEMORY",
        default_value = "1GiB",
        value_name = "SIZE",
        value_parser = parse_page_memory
    )]
    pub page_memory: ByteSize,

    /// Speed mechanisms to turn off, for measurements
    #[arg(
        long,
        env = "PAGEFILL_DISABLE",
        value_delimiter = ',',
        value_name = "LIST"
    )]
    pub disable: Vec<Mechanism>,

    #[command(flatten)]
    pub limits: Limits,

    /// Tests of rolling upgrades set this, to run as an earlier or later release.
    #[arg(skip)]
    pub versions: VersionRange,
}

/// Parses HOST:PORT.
pub fn resolve_address(text: &str) -> Result<SocketAddr, String> {
    let mut addresses = std::net::ToSocketAddrs::to_socket_addrs(text)
        .map_err(|error| format!("expected HOST:PORT: {error}"))?;
    addresses
        .next()
        .ok_or_else(|| "the host has no address".to_owned())
}

/// The URL is part of an object key and of an HTTP header.
fn parse_client_url(text: &str) -> Result<String, String> {
    let url = text.trim().trim_end_matches('/');
    let is_valid = url.split_once("://").is_some_and(|(scheme, authority)| {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._:[]".contains(&byte);
        ["http", "https"].contains(&scheme)
            && authority.len() <= 260
            && authority.bytes().all(is_allowed)
    });
    (is_valid.then(|| url.to_owned()))
        .ok_or_else(|| "expected http://HOST[:PORT] or https://HOST[:PORT]".to_owned())
}

fn parse_label(text: &str) -> Result<String, &'static str> {
    let is_valid = (1..=63).contains(&text.len())
        && text
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    is_valid
        .then(|| text.to_owned())
        .ok_or("expected 1 to 63 letters, digits, '-', '_' or '.'")
}

/// A smaller budget would evict the pages of one large read before they reach the disk.
fn parse_page_memory(text: &str) -> Result<ByteSize, String> {
    let size: ByteSize = text.parse()?;
    (size >= ByteSize::mib(256))
        .then_some(size)
        .ok_or_else(|| "expected at least 256MiB".to_owned())
}

fn parse_rate(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|rate: &f64| rate.is_finite() && *rate > 0.0)
        .ok_or("expected a positive number")
}

fn parse_takeover_timeout(text: &str) -> Result<Duration, String> {
    match pagefill_format::parse_duration(text).map_err(|error| error.to_string())? {
        timeout if timeout > PING_TIMEOUT => Err(format!(
            "the maximum is {PING_TIMEOUT:?}, after which a ping fails"
        )),
        timeout => Ok(timeout),
    }
}

impl NodeOptions {
    pub(crate) fn get_wal_directory(&self) -> PathBuf {
        (self.wal_dir.clone()).unwrap_or_else(|| self.data_dir.join("wal"))
    }

    /// Returns the interval at which each tenant's requests are counted.
    pub(crate) fn get_activity_interval(&self) -> Duration {
        (self.tenant_idle_timeout / 10).clamp(Duration::from_secs(1), Duration::from_secs(30))
    }

    pub(crate) fn is_disabled(&self, mechanism: Mechanism) -> bool {
        self.disable.contains(&mechanism)
    }

    pub fn get_store_tuning(&self) -> Tuning {
        Tuning {
            fill_mb_per_s: self.fill_mb_per_s,
            duplicates_disabled: self.is_disabled(Mechanism::Duplicates),
            scheduler_disabled: self.is_disabled(Mechanism::Scheduler),
            is_link_shared: true,
        }
    }

    pub(crate) fn get_database_options(&self, shared: Arc<SharedResources>) -> DatabaseOptions {
        DatabaseOptions {
            limits: self.limits.clone(),
            max_transaction_bytes: self.max_transaction_size.as_u64(),
            is_run_ahead_disabled: self.is_disabled(Mechanism::RunAhead),
            shared,
        }
    }
}
