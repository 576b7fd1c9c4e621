//! The listener, and the lifetime of a store.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Context;
use hyper::service::service_fn;
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Runtime,
    signal::unix::{SignalKind, signal},
};

use crate::{
    Config, Fault, Stats, StoreArgs,
    service::Service,
    shards::{CONNECTION_WINDOW_BYTES, MAX_FRAME_BYTES, STREAM_WINDOW_BYTES},
    storage::Storage,
};

/// The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
/// More threads than this add contention and no throughput.
const MAX_THREAD_COUNT: usize = 16;
/// Many stores of one test process run at the same time.
const EMBEDDED_THREAD_COUNT: usize = 4;

/// A running store. Dropping it stops the store.
pub struct Handle {
    address: SocketAddr,
    url: String,
    service: Arc<Service>,
    runtime: Option<Runtime>,
    _temporary_directory: Option<TempDir>,
}

impl Handle {
    /// Returns the endpoint, `http://IP:PORT`.
    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the statistics of this process; `GET /_stats` adds those of the other shards.
    pub fn get_stats(&self) -> Stats {
        self.service.get_stats()
    }

    /// Replaces the faults of this process and ends all stalls; `PUT /_faults` reaches all shards.
    ///
    /// # Panics
    /// If a fault has an invalid `probability` or `method`.
    pub fn set_faults(&self, faults: Vec<Fault>) {
        faults
            .iter()
            .try_for_each(Fault::validate)
            .expect("invalid fault");
        self.service.faults.set_faults(faults);
    }

    /// Returns the faults, each with its remaining `count`.
    pub fn get_faults(&self) -> Vec<Fault> {
        self.service.faults.get_faults()
    }

    pub fn clear_faults(&self) {
        self.set_faults(Vec::new());
    }

    /// Closes all connections. On return, another store can use the address and the directory.
    pub async fn shutdown(mut self) {
        let stop = move || {
            drop(self.runtime.take());
            drop(self);
        };
        tokio::task::spawn_blocking(stop)
            .await
            .expect("shutdown does not panic");
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Starts a store on its own threads, so that a blocked caller does not delay it.
pub async fn start(config: Config) -> anyhow::Result<Handle> {
    tokio::task::spawn_blocking(|| open_store(config, EMBEDDED_THREAD_COUNT)).await?
}

/// Runs a store until SIGINT or SIGTERM. Its URL is the first line on standard output.
pub async fn run(args: StoreArgs) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let handle = tokio::task::spawn_blocking(|| open_store(args, MAX_THREAD_COUNT)).await??;
    println!("{}", handle.url());
    tokio::select! {
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    handle.shutdown().await;
    Ok(())
}

fn open_store(config: Config, max_thread_count: usize) -> anyhow::Result<Handle> {
    config.validate()?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .context("cannot raise the open file limit")?;

    let is_gateway = config.shard.is_none() && !config.shards.is_empty();
    let temporary_directory = (config.dir.is_none() && !is_gateway)
        .then(|| TempDir::with_prefix("pagefill-store-"))
        .transpose()?;
    let directory = config
        .dir
        .as_deref()
        .or(temporary_directory.as_ref().map(TempDir::path));
    let storage = directory.filter(|_| !is_gateway).map(|directory| {
        Storage::open(directory, !config.no_fsync, config.shard.is_some())
            .with_context(|| format!("cannot open --dir {}", directory.display()))
    });
    let listen_address = config.listen;
    let service = Arc::new(Service::new(config, storage.transpose()?)?);

    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(
            std::thread::available_parallelism()?
                .get()
                .min(max_thread_count),
        )
        .thread_name("s3sim")
        .enable_all()
        .build()?;
    let listener = {
        let _context = runtime.enter();
        bind_listener(listen_address)
            .with_context(|| format!("cannot listen on {listen_address}"))?
    };
    let address = listener.local_addr()?;
    runtime.spawn(accept_connections(listener, service.clone()));
    Ok(Handle {
        address,
        url: format!("http://{address}"),
        service,
        runtime: Some(runtime),
        _temporary_directory: temporary_directory,
    })
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit this option.
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

async fn serve_connection(socket: TcpStream, source: SocketAddr, service: Arc<Service>) {
    let to_duration = |ms: u32| (ms > 0).then(|| Duration::from_millis(ms.into()));
    service.count_connection();
    if let Some(handshake_delay) = to_duration(service.config.handshake_ms) {
        tokio::time::sleep(handshake_delay).await;
    }
    let idle_timeout = to_duration(service.config.idle_timeout_ms);
    let mut builder = auto::Builder::new(TokioExecutor::new());
    if service.config.shard.is_none() {
        builder = builder.http1_only();
    }
    // Each hedge that loses resets its stream, which must not end the connection of a whole gateway.
    builder
        .http2()
        .max_concurrent_streams(None)
        .max_pending_accept_reset_streams(usize::MAX)
        .max_local_error_reset_streams(None)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES);
    let handler = service_fn(move |request| service.clone().handle_request(source.ip(), request));
    // The timeout for a request's headers starts when the previous response ends.
    _ = builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(idle_timeout)
        .serve_connection(TokioIo::new(socket), handler)
        .await;
}

async fn accept_connections(listener: TcpListener, service: Arc<Service>) {
    loop {
        match listener.accept().await {
            Ok((socket, source)) => {
                tokio::spawn(serve_connection(socket, source, service.clone()));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    }
}
