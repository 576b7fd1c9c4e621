//! Limits the client connections, so that they leave file descriptors for the disk, the store and peers.
//!
//! A new connection has no tenant yet, so refusing it would lock out every tenant. Instead, the tenant
//! with most connections loses those that it has not used for longest.

use std::collections::{BinaryHeap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::task::AtomicWaker;
use pagefill_format::TenantName;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

/// Clients may have all descriptors but half, or this many.
const MAX_RESERVED_DESCRIPTOR_COUNT: u64 = 16_384;
/// Bounds the memory of their buffers under a high limit on descriptors.
const MAX_CONNECTION_COUNT: u64 = 100_000;
/// One scan of the table evicts this fraction of it, so that a new connection costs constant time.
const EVICTION_DIVISOR: usize = 64;
/// The newest connections without a request are kept, up to this fraction of the table. After a
/// failover, they outnumber those of any tenant.
const BURST_DIVISOR: usize = 4;
/// An evicted connection closes at its next read or write. After this long without one, others are evicted.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(50);
/// The group of the connections that have sent no request.
const UNUSED_GROUP: u64 = 0;
/// That of the connections that have sent none with a tenant's token. Other groups are hashes of tenants.
const TENANTLESS_GROUP: u64 = 1;

static TENANT_HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

tokio::task_local! {
    static CURRENT_CONNECTION: Arc<ConnectionUsage>;
}

/// Returns the limit on client connections that the process's limit on descriptors allows.
pub(super) fn compute_max_connection_count() -> usize {
    let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let reserved_count = (descriptor_count / 2).min(MAX_RESERVED_DESCRIPTOR_COUNT);
    (descriptor_count - reserved_count).min(MAX_CONNECTION_COUNT) as usize
}

/// What decides whether a connection is evicted.
pub(crate) struct ConnectionUsage {
    group: AtomicU64,
    /// When bytes were last transferred, in microseconds since the creation of the table.
    used_at_us: AtomicU64,
    /// Whether those were the client's, so that it probably waits for a response.
    has_request: AtomicBool,
    is_evicted: AtomicBool,
    waker: AtomicWaker,
}

impl ConnectionUsage {
    /// Returns that of the connection whose HTTP request this task serves.
    pub fn find_current() -> Option<Arc<Self>> {
        CURRENT_CONNECTION.try_with(Arc::clone).ok()
    }

    /// Runs `serve`, in which `find_current` returns this connection.
    pub(super) fn enter_scope<F: Future>(
        self: Arc<Self>,
        serve: F,
    ) -> impl Future<Output = F::Output> {
        CURRENT_CONNECTION.scope(self, serve)
    }

    pub(super) fn record_request(&self) {
        self.group.fetch_max(TENANTLESS_GROUP, Relaxed);
    }

    /// Charges the connection to `tenant`, whose token it has presented.
    pub fn set_tenant(&self, tenant: &TenantName) {
        self.group.store(TENANT_HASHER.hash_one(tenant), Relaxed);
    }
}

pub(super) struct ConnectionTable {
    max_count: usize,
    created_at: Instant,
    /// The open connections, by the address of their usage.
    connections: Mutex<HashMap<usize, Arc<ConnectionUsage>>>,
    /// The connections of the latest eviction.
    last_evicted: Mutex<Vec<Arc<ConnectionUsage>>>,
    connection_closed: Notify,
}

impl ConnectionTable {
    pub fn new(max_count: usize) -> Arc<Self> {
        Arc::new(Self {
            max_count,
            created_at: Instant::now(),
            connections: Mutex::default(),
            last_evicted: Mutex::default(),
            connection_closed: Notify::new(),
        })
    }

    fn get_time_us(&self) -> u64 {
        self.created_at.elapsed().as_micros() as u64
    }

    /// Evicts connections until fewer than the limit are open.
    pub async fn make_room(&self) {
        let mut has_timed_out = false;
        loop {
            let connection_closed = self.connection_closed.notified();
            if self.connections.lock().len() < self.max_count {
                return;
            }
            if has_timed_out || !self.has_closing_connection() {
                self.evict_connections();
            }
            has_timed_out = timeout(CLOSE_TIMEOUT, connection_closed).await.is_err();
        }
    }

    fn has_closing_connection(&self) -> bool {
        let (evicted, connections) = (self.last_evicted.lock(), self.connections.lock());
        (evicted.iter()).any(|usage| connections.contains_key(&Arc::as_ptr(usage).addr()))
    }

    fn evict_connections(&self) {
        let connections = Vec::from_iter(self.connections.lock().values().cloned());
        let mut groups = HashMap::<u64, Vec<_>>::new();
        for usage in (connections.iter()).filter(|usage| !usage.is_evicted.load(Relaxed)) {
            let group = usage.group.load(Relaxed);
            // A partial request must not outrank a connection that has only just been accepted.
            let is_busy = group != UNUSED_GROUP && usage.has_request.load(Relaxed);
            let rank = (is_busy, usage.used_at_us.load(Relaxed));
            groups.entry(group).or_default().push((rank, usage));
        }
        let mut sizes = BinaryHeap::new();
        for (group, members) in &mut groups {
            members.sort_unstable_by_key(|(rank, _)| std::cmp::Reverse(*rank));
            if *group == UNUSED_GROUP {
                members.drain(..members.len().min(self.max_count / BURST_DIVISOR));
            }
            sizes.push((members.len(), *group));
        }
        let mut evicted = self.last_evicted.lock();
        evicted.clear();
        for _ in 0..self.max_count.div_ceil(EVICTION_DIVISOR) {
            let Some((size @ 1.., group)) = sizes.pop() else {
                break;
            };
            let (_, usage) = groups[&group][size - 1];
            usage.is_evicted.store(true, Relaxed);
            usage.waker.wake();
            evicted.push(usage.clone());
            sizes.push((size - 1, group));
            metrics::counter!("pagefill_evicted_connections_total").increment(1);
        }
    }

    /// Counts `stream` until the result is dropped.
    pub fn add_connection<S>(self: &Arc<Self>, stream: S) -> CountedStream<S> {
        let usage = Arc::new(ConnectionUsage {
            group: UNUSED_GROUP.into(),
            used_at_us: self.get_time_us().into(),
            has_request: false.into(),
            is_evicted: false.into(),
            waker: AtomicWaker::new(),
        });
        (self.connections.lock()).insert(Arc::as_ptr(&usage).addr(), usage.clone());
        CountedStream {
            stream,
            usage,
            table: self.clone(),
        }
    }
}

/// Its reads and writes fail once it is evicted.
pub(super) struct CountedStream<S> {
    stream: S,
    pub usage: Arc<ConnectionUsage>,
    table: Arc<ConnectionTable>,
}

impl<S> Drop for CountedStream<S> {
    fn drop(&mut self) {
        (self.table.connections.lock()).remove(&Arc::as_ptr(&self.usage).addr());
        self.table.connection_closed.notify_waiters();
    }
}

impl<S: Unpin> CountedStream<S> {
    fn poll_transfer<T>(
        &mut self,
        context: &mut Context,
        is_read: bool,
        transfer: impl FnOnce(Pin<&mut S>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        self.usage.waker.register(context.waker());
        if self.usage.is_evicted.load(Relaxed) {
            let message = format!("the server has {} client connections", self.table.max_count);
            return Poll::Ready(Err(io::Error::new(
                io::ErrorKind::ConnectionAborted,
                message,
            )));
        }
        let result = transfer(Pin::new(&mut self.stream), context);
        if result.is_ready() {
            (self.usage.used_at_us).store(self.table.get_time_us(), Relaxed);
            self.usage.has_request.store(is_read, Relaxed);
        }
        result
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for CountedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.poll_transfer(context, true, |stream, context| {
            stream.poll_read(context, buffer)
        })
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CountedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_transfer(context, false, |stream, context| {
            stream.poll_write(context, bytes)
        })
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.poll_transfer(context, false, |stream, context| {
            stream.poll_write_vectored(context, slices)
        })
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio::task::JoinHandle;
    use tokio::time::sleep;

    use super::*;

    /// Returns the client's end, and a task that reads until the connection fails.
    async fn connect(
        table: &Arc<ConnectionTable>,
        tenant: Option<&str>,
    ) -> (DuplexStream, JoinHandle<()>) {
        sleep(Duration::from_millis(1)).await;
        table.make_room().await;
        let (client, server) = duplex(16);
        let mut stream = table.add_connection(server);
        if let Some(tenant) = tenant {
            stream.usage.set_tenant(&tenant.parse().unwrap());
        }
        (
            client,
            tokio::spawn(async move { while stream.read_u8().await.is_ok() {} }),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn largest_group_loses_its_longest_idle_connections() {
        for offender in [Some("offender"), None] {
            let table = ConnectionTable::new(8);
            let mut connections = Vec::new();
            for tenant in [Some("neighbour"); 2].into_iter().chain([offender; 20]) {
                connections.push(connect(&table, tenant).await);
                if connections.len() == 3 {
                    connections[2].0.write_u8(1).await.unwrap();
                }
            }
            let open_indexes = (0..22).filter(|index| !connections[*index].1.is_finished());
            // Only a tenant's connection is kept for its request.
            let third_index = if offender.is_some() { 2 } else { 16 };
            assert_eq!(
                Vec::from_iter(open_indexes),
                [0, 1, third_index, 17, 18, 19, 20, 21]
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn burst_of_new_connections_evicts_idle_ones() {
        let table = ConnectionTable::new(16);
        let mut connections = Vec::new();
        for index in 0..20 {
            let tenant = (index < 16).then(|| format!("tenant-{}", index / 2));
            connections.push(connect(&table, tenant.as_deref()).await);
        }
        sleep(Duration::from_millis(1)).await;
        assert!(
            connections[16..]
                .iter()
                .all(|(_, task)| !task.is_finished())
        );
    }

    #[tokio::test(start_paused = true)]
    async fn further_connections_are_evicted_only_if_the_last_do_not_close() {
        let table = ConnectionTable::new(2 * EVICTION_DIVISOR);
        let mut streams = Vec::from_iter((0..table.max_count).map(|_| table.add_connection(())));
        let is_evicted = |stream: &CountedStream<()>| stream.usage.is_evicted.load(Relaxed);
        for (duration, expected_count) in [
            (CLOSE_TIMEOUT / 2, 2),
            (CLOSE_TIMEOUT / 2, 1),
            (CLOSE_TIMEOUT * 3 / 2, 3),
        ] {
            timeout(duration, table.make_room()).await.unwrap_err();
            assert_eq!(
                streams.iter().filter(|stream| is_evicted(stream)).count(),
                expected_count
            );
            if expected_count == 2 {
                let index = streams.iter().position(is_evicted).unwrap();
                streams[index] = table.add_connection(());
            }
        }
    }
}
