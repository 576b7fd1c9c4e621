//! Command-line flags and the latency model.

use std::{net::SocketAddr, num::NonZeroU32, path::PathBuf, str::FromStr, time::Duration};

use anyhow::{Context, ensure};

const LONG_TAIL_PROBABILITY: f64 = 0.05;
const LONG_TAIL_PARETO_SHAPE: f64 = 1.5;
const LONG_TAIL_MAX_FACTOR: f64 = 60.0;

/// Settings of one store process. A rate of 0 means unlimited; 1 MB is 1,000,000 bytes.
#[derive(Clone, Debug, clap::Args)]
pub struct StoreArgs {
    /// Address to listen on; port 0 selects a free port
    #[arg(long, env = "PAGEFILL_LISTEN", default_value = "127.0.0.1:9000")]
    pub listen: SocketAddr,
    /// Directory of the objects [default: a temporary directory, deleted on exit]
    #[arg(long, env = "PAGEFILL_DIR")]
    pub dir: Option<PathBuf>,
    /// First-byte latency of every request in milliseconds, as MIN-MAX or one number
    #[arg(long, env = "PAGEFILL_FIRST_BYTE_MS", default_value = "30-80")]
    pub first_byte_ms: LatencyRange,
    /// Distribution of the first-byte latency
    #[arg(long, env = "PAGEFILL_LATENCY_PROFILE", default_value = "uniform")]
    pub latency_profile: LatencyProfile,
    /// Cap on one request or response body (0: unlimited)
    #[arg(long, env = "PAGEFILL_STREAM_MB_PER_S", default_value_t = 100.0)]
    pub stream_mb_per_s: f64,
    /// GET, HEAD and LIST rate of one first key segment, above which the answer is 503 (0: unlimited)
    #[arg(long, env = "PAGEFILL_PREFIX_READS_PER_S", default_value_t = 3500)]
    pub prefix_reads_per_s: u32,
    /// PUT and DELETE rate of one first key segment (0: unlimited)
    #[arg(long, env = "PAGEFILL_PREFIX_WRITES_PER_S", default_value_t = 0)]
    pub prefix_writes_per_s: u32,
    /// GET, HEAD and LIST rate of a whole bucket; each shard has an equal part (0: unlimited)
    #[arg(long, env = "PAGEFILL_BUCKET_READS_PER_S", default_value_t = 0)]
    pub bucket_reads_per_s: u32,
    /// PUT and DELETE rate of a whole bucket; each shard has an equal part (0: unlimited)
    #[arg(long, env = "PAGEFILL_BUCKET_WRITES_PER_S", default_value_t = 0)]
    pub bucket_writes_per_s: u32,
    /// Close a connection that has carried no request for this many milliseconds (0: never)
    #[arg(long, env = "PAGEFILL_IDLE_TIMEOUT_MS", default_value_t = 0)]
    pub idle_timeout_ms: u32,
    /// Delay of a new connection's first request in milliseconds, as for TCP and TLS handshakes
    #[arg(long, env = "PAGEFILL_HANDSHAKE_MS", default_value_t = 0)]
    pub handshake_ms: u32,
    /// Answer 409 to a conditional PUT that arrives while another one of its key is in progress
    #[arg(long, env = "PAGEFILL_WRITE_CONFLICTS")]
    pub write_conflicts: bool,
    /// Cap on each direction of a client's link; a client is a source IP and access key id (0: unlimited)
    #[arg(long, env = "PAGEFILL_CLIENT_MB_PER_S", default_value_t = 0.0)]
    pub client_mb_per_s: f64,
    /// Cap on each direction of the link that all clients share; each shard has an equal part (0: unlimited)
    #[arg(long, env = "PAGEFILL_TOTAL_MB_PER_S", default_value_t = 0.0)]
    pub total_mb_per_s: f64,
    /// Divides that link into one queue for each number, in these proportions; each prefix uses one of them
    #[arg(
        long,
        env = "PAGEFILL_LINK_SHARES",
        value_delimiter = ',',
        default_value = "1"
    )]
    pub link_shares: Vec<NonZeroU32>,
    /// Skip fsync: acknowledged writes survive a process crash, but not a power loss
    // Gains write latency on a disk that other programs saturate. Off by default because S3 is
    // durable; turn it on for disposable data. See journal/stand-in-store.md.
    #[arg(long, env = "PAGEFILL_NO_FSYNC")]
    pub no_fsync: bool,
    /// Append a line to this file for each request that this process serves: the method and the key or LIST prefix
    #[arg(long, env = "PAGEFILL_ACCESS_LOG", value_name = "FILE")]
    pub access_log: Option<PathBuf>,
    /// URLs of all shards, in the same order on every process
    #[arg(long, env = "PAGEFILL_SHARDS", value_delimiter = ',')]
    pub shards: Vec<String>,
    /// Zero-based index of this process in --shards; without it, the process is a diskless gateway
    #[arg(long, env = "PAGEFILL_SHARD", requires = "shards")]
    pub shard: Option<usize>,
}

/// The settings that [`crate::start`] takes.
pub type Config = StoreArgs;

impl Default for Config {
    /// The default limits, on a free loopback port and in a temporary directory.
    fn default() -> Self {
        Self {
            first_byte_ms: LatencyRange { min: 30, max: 80 },
            stream_mb_per_s: 100.0,
            prefix_reads_per_s: 3500,
            no_fsync: false,
            ..Self::zero_latency()
        }
    }
}

impl Config {
    /// No latency, limits or fsync, on a free loopback port and in a temporary directory.
    pub fn zero_latency() -> Self {
        Self {
            listen: ([127, 0, 0, 1], 0).into(),
            dir: None,
            first_byte_ms: LatencyRange { min: 0, max: 0 },
            latency_profile: LatencyProfile::Uniform,
            stream_mb_per_s: 0.0,
            prefix_reads_per_s: 0,
            prefix_writes_per_s: 0,
            bucket_reads_per_s: 0,
            bucket_writes_per_s: 0,
            idle_timeout_ms: 0,
            handshake_ms: 0,
            write_conflicts: false,
            client_mb_per_s: 0.0,
            total_mb_per_s: 0.0,
            link_shares: vec![NonZeroU32::MIN],
            no_fsync: true,
            access_log: None,
            shards: Vec::new(),
            shard: None,
        }
    }

    /// Sets the range of the first-byte latency.
    pub fn with_first_byte_ms(mut self, min: u32, max: u32) -> Self {
        self.first_byte_ms = LatencyRange { min, max };
        self
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let LatencyRange { min, max } = self.first_byte_ms;
        ensure!(
            min <= max,
            "--first-byte-ms: minimum {min} exceeds maximum {max}"
        );
        for (flag, rate) in [
            ("--stream-mb-per-s", self.stream_mb_per_s),
            ("--client-mb-per-s", self.client_mb_per_s),
            ("--total-mb-per-s", self.total_mb_per_s),
        ] {
            ensure!(
                rate == 0.0 || rate >= 0.001,
                "{flag} is {rate}; expected 0 (unlimited) or at least 0.001"
            );
        }
        let shard_count = self.shards.len();
        if let Some(index) = self.shard {
            ensure!(
                index < shard_count,
                "--shard {index} is out of range: --shards has {shard_count} URLs"
            );
        }
        Ok(())
    }

    pub(crate) fn sample_latency(&self) -> Duration {
        let LatencyRange { min, max } = self.first_byte_ms;
        let mut latency_ms = f64::from(min) + fastrand::f64() * f64::from(max - min);
        if self.latency_profile == LatencyProfile::LongTail
            && fastrand::f64() < LONG_TAIL_PROBABILITY
        {
            latency_ms *= fastrand::f64()
                .powf(-1.0 / LONG_TAIL_PARETO_SHAPE)
                .min(LONG_TAIL_MAX_FACTOR);
        }
        Duration::from_secs_f64(latency_ms / 1e3)
    }
}

/// Inclusive bounds of a latency in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LatencyRange {
    pub min: u32,
    pub max: u32,
}

impl FromStr for LatencyRange {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (min, max) = text.split_once('-').unwrap_or((text, text));
        let parse_bound = |bound: &str| {
            bound
                .trim()
                .parse()
                .context("expected whole milliseconds, such as 30-80 or 50")
        };
        Ok(Self {
            min: parse_bound(min)?,
            max: parse_bound(max)?,
        })
    }
}

/// Distribution of the first-byte latency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LatencyProfile {
    /// Uniform over --first-byte-ms
    Uniform,
    /// Uniform, and for 5% of requests multiplied by a Pareto factor (shape 1.5, at most 60)
    LongTail,
}
