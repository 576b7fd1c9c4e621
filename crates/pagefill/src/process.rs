//! Process-wide setup: logging, limits, the runtime and signals.

use std::io::{self, IsTerminal};
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{Args, ValueEnum};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tracing::{Level, Metadata};
use tracing_subscriber::filter::filter_fn;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::{EnvFilter, prelude::*};

use crate::allocator::collect_thread_heap_if_due;
use crate::blocking_pool::BlockingPool;
use crate::log_queue::LogQueue;
use crate::panic_hook::{install_panic_hook, remove_panic_hook};

/// A query that waits for a missing page occupies a blocking thread, and a rack loss makes about
/// a thousand wait at once.
const MAX_BLOCKING_THREAD_COUNT: usize = 1100;
/// The further threads for the few calls that do not use the `BlockingPool`.
const UNPOOLED_THREAD_COUNT: usize = 64;
const THREAD_EXIT_TIMEOUT: Duration = Duration::from_millis(250);
/// Long enough that a failover finds threads waiting.
const BLOCKING_THREAD_KEEP_ALIVE: Duration = Duration::from_secs(120);
/// Workers move bytes and run short requests; long SQL runs on blocking threads.
const MAX_DEFAULT_WORKER_COUNT: usize = 16;
/// Takes 128 KiB of kernel memory.
const DESCRIPTOR_TABLE_SLOT_COUNT: u64 = 16_384;

#[derive(Args)]
#[command(next_help_heading = "Process options")]
pub struct ProcessOptions {
    /// Log level, or a list such as `info,pagefill_cluster=debug` [default: info for `serve` and
    /// `store`, otherwise warn]
    #[arg(long, global = true, env = "PAGEFILL_LOG", value_name = "FILTER")]
    log: Option<String>,

    /// Format of the log on standard error
    #[arg(
        long,
        global = true,
        env = "PAGEFILL_LOG_FORMAT",
        default_value = "text",
        value_name = "FORMAT"
    )]
    log_format: LogFormat,

    /// Threads for network I/O [default: one for each core, at most 16]
    #[arg(
        long,
        global = true,
        env = "PAGEFILL_WORKER_THREADS",
        value_name = "COUNT"
    )]
    worker_threads: Option<NonZeroUsize>,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl ProcessOptions {
    /// Configures the process and runs `command` on the calling thread.
    /// A daemon's error goes to its log queue, so that a stalled reader cannot prevent the exit.
    pub fn run(
        self,
        is_daemon: bool,
        may_run_sql: bool,
        command: impl Future<Output = Result<()>>,
    ) -> Result<ExitCode> {
        let log_queue = is_daemon.then(|| LogQueue::new(io::stderr())).transpose()?;
        match &log_queue {
            Some(queue) => self.initialize_logging("info", BoxMakeWriter::new(queue.clone()))?,
            None => self.initialize_logging("warn", BoxMakeWriter::new(io::stderr))?,
        }
        log_queue.iter().cloned().for_each(install_panic_hook);
        let maximum = getrlimit(Resource::Nofile).maximum;
        if let Err(error) = setrlimit(
            Resource::Nofile,
            Rlimit {
                current: maximum,
                maximum,
            },
        ) {
            tracing::warn!(%error, "cannot raise the limit on file descriptors");
        }
        // Linux never shrinks the descriptor table. Growing it once threads exist blocks every
        // `socket`, `accept` and `open` of the process for an RCU grace period, 20 to 40 ms.
        let slot_count = maximum.unwrap_or(u64::MAX).min(DESCRIPTOR_TABLE_SLOT_COUNT);
        drop(fcntl_dupfd_cloexec(io::stderr(), slot_count as i32 - 1));
        let default_worker_count = std::thread::available_parallelism()?
            .get()
            .min(MAX_DEFAULT_WORKER_COUNT);
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        if may_run_sql {
            builder.thread_stack_size(pagefill_sql::SQL_THREAD_STACK_BYTES);
            builder.on_thread_start(pagefill_runtime::request_default_slice);
            // Only worker threads park.
            builder.on_thread_park(|| {
                pagefill_runtime::request_short_slice();
                pagefill_runtime::enable_block_cache();
                collect_thread_heap_if_due();
            });
        }
        let runtime = builder
            .worker_threads(
                self.worker_threads
                    .map_or(default_worker_count, NonZeroUsize::get),
            )
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT + UNPOOLED_THREAD_COUNT)
            .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
            .enable_all()
            .build()?;
        let pool = BlockingPool::create_static(runtime.handle().clone(), MAX_BLOCKING_THREAD_COUNT);
        pagefill_storage::install_blocking_executor(pool);
        let result = runtime.block_on(command);
        remove_panic_hook();
        pool.close();
        // Dropping the runtime would wait for blocking threads, which may be waiting for the store.
        // Not waiting at all would detach threads while they exit, which can crash glibc.
        runtime.shutdown_timeout(THREAD_EXIT_TIMEOUT);
        let Some(queue) = log_queue else {
            return result.map(|()| ExitCode::SUCCESS);
        };
        let (last_line, exit_code) = match result {
            Ok(()) => (String::new(), ExitCode::SUCCESS),
            Err(error) => (format!("error: {error:#}\n"), ExitCode::FAILURE),
        };
        queue.drain_lines(&last_line);
        Ok(exit_code)
    }

    fn initialize_logging(&self, default_filter: &str, writer: BoxMakeWriter) -> Result<()> {
        let filter = self.log.as_deref().unwrap_or(default_filter);
        let filter =
            EnvFilter::try_new(filter).with_context(|| format!("invalid --log {filter:?}"))?;
        let layer = tracing_subscriber::fmt::layer()
            // Reporting a failed write would panic, as after the terminal has closed.
            .log_internal_errors(false)
            .with_writer(writer);
        let layer = match self.log_format {
            LogFormat::Text if io::stderr().is_terminal() => layer.boxed(),
            LogFormat::Text => layer.with_ansi(false).boxed(),
            LogFormat::Json => layer.json().flatten_event(true).boxed(),
        };
        // At this level libraries log the contents of messages, which include tokens and rows.
        let is_library_trace = |metadata: &Metadata| {
            *metadata.level() == Level::TRACE && !metadata.target().starts_with("pagefill")
        };
        tracing_subscriber::registry()
            .with(layer)
            .with(filter_fn(move |metadata| !is_library_trace(metadata)))
            .with(filter)
            .init();
        Ok(())
    }
}

/// Receives SIGINT and SIGTERM from its creation on.
pub struct StopSignals([Signal; 2]);

impl StopSignals {
    pub fn register() -> Result<Self> {
        Ok(Self([
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
        ]))
    }

    pub async fn receive(&mut self) {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

/// Drops `command` on SIGINT or SIGTERM, so that its temporary files and processes are removed.
pub async fn run_until_signal(command: impl Future<Output = Result<()>>) -> Result<()> {
    let mut signals = StopSignals::register()?;
    tokio::select! {
        result = command => result,
        () = signals.receive() => bail!("interrupted"),
    }
}
