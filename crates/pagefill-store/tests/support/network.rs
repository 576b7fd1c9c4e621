//! An object store in virtual time: first-byte latency, FIFO links and a rate limit.
//!
//! Every key exists and holds [`CONTENTS`], whatever is written. Headers and bodies pass one of the shared links,
//! which the key's first segment selects, and then the client's.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream, stream::BoxStream};
use object_store::{path::Path, *};
use parking_lot::Mutex;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep, sleep_until},
};

const STREAM_BYTES_PER_S: f64 = 100e6;
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
const CHUNK_BYTES: usize = 128 << 10;
/// The unacknowledged chunks that one stream may have: a 6 MiB TCP window.
const STREAM_WINDOW_CHUNKS: usize = 48;

pub static CONTENTS: LazyLock<Bytes> = LazyLock::new(|| {
    let mut contents = vec![0; 64 << 20];
    fastrand::Rng::with_seed(0).fill(&mut contents);
    contents.into()
});

/// A FIFO queue that is served at a constant rate.
#[derive(Debug)]
pub struct Link {
    units_per_s: f64,
    pub busy_until: Instant,
}

impl Link {
    pub fn new(units_per_s: f64) -> Self {
        let busy_until = Instant::now();
        Self {
            units_per_s,
            busy_until,
        }
    }

    /// Returns when `size` units that arrive at `arrival` have passed.
    fn transmit(&mut self, arrival: Instant, size: u64) -> Instant {
        let duration = Duration::from_secs_f64(size as f64 / self.units_per_s);
        self.busy_until = self.busy_until.max(arrival) + duration;
        self.busy_until
    }
}

/// What all clients share.
#[derive(Debug)]
pub struct Network {
    /// A first key segment of hexadecimal digits is an index into these, modulo their count.
    pub links: Vec<Link>,
    /// One limit for all keys, with a burst of 100 ms.
    pub request_limit: Link,
    /// The share of requests that are throttled below `request_limit` too.
    pub throttle_probability: f64,
    /// Every request for a key with this prefix is throttled.
    pub throttled_prefix: Option<&'static str>,
    /// No request for a key with this prefix gets a reply.
    pub stalled_prefix: Option<&'static str>,
    pub is_long_tailed: bool,
    /// Refuses every request.
    pub is_down: bool,
    pub refuses_writes: bool,
    pub extra_latency: Duration,
    /// By the index of its link, a range of further milliseconds for each read, whatever the load.
    pub path_latencies_ms: Vec<std::ops::Range<u64>>,
    pub request_count: u64,
    pub throttled_count: u64,
    pub sent_bytes: u64,
}

impl Network {
    pub fn new(mb_per_s: f64, reads_per_s: f64) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self {
            links: vec![Link::new(mb_per_s * 1e6)],
            request_limit: Link::new(reads_per_s),
            throttle_probability: 0.0,
            throttled_prefix: None,
            stalled_prefix: None,
            is_long_tailed: false,
            is_down: false,
            refuses_writes: false,
            extra_latency: Duration::ZERO,
            path_latencies_ms: Vec::new(),
            request_count: 0,
            throttled_count: 0,
            sent_bytes: 0,
        }))
    }

    /// Returns the request's first-byte latency and whether it is throttled.
    fn admit_request(&mut self) -> (Duration, bool) {
        let now = Instant::now();
        let is_throttled = self.request_limit.busy_until > now + Duration::from_millis(100)
            || (self.throttle_probability > 0.0 && fastrand::f64() < self.throttle_probability);
        self.request_count += 1;
        self.throttled_count += u64::from(is_throttled);
        if !is_throttled {
            self.request_limit.transmit(now, 1);
        }
        let uniform = fastrand::f64();
        let milliseconds = if self.is_long_tailed {
            // Log-logistic: p50 45 ms, p99 230 ms, p99.9 610 ms.
            15.0 + 30.0 * (uniform / (1.0 - uniform)).powf(0.43).min(100.0)
        } else {
            30.0 + 50.0 * uniform
        };
        (
            self.extra_latency + Duration::from_secs_f64(milliseconds / 1e3),
            is_throttled,
        )
    }
}

#[derive(Clone, Debug)]
pub struct SimulatedBackend {
    network: Arc<Mutex<Network>>,
    link: Arc<Mutex<Link>>,
}

impl SimulatedBackend {
    pub fn new(network: &Arc<Mutex<Network>>, mb_per_s: f64) -> Arc<Self> {
        Arc::new(Self {
            network: network.clone(),
            link: Arc::new(Mutex::new(Link::new(mb_per_s * 1e6))),
        })
    }

    fn check_connection(&self, is_write: bool) -> Result<()> {
        let (source, network) = ("connection refused".into(), self.network.lock());
        match network.is_down || (is_write && network.refuses_writes) {
            true => Err(Error::Generic {
                store: "S3",
                source,
            }),
            false => Ok(()),
        }
    }

    async fn check_prefix(&self, location: &Path) -> Result<()> {
        let stalled_prefix = self.network.lock().stalled_prefix;
        if stalled_prefix.is_some_and(|prefix| location.as_ref().starts_with(prefix)) {
            std::future::pending::<()>().await;
        }
        match self.network.lock().throttled_prefix {
            Some(prefix) if location.as_ref().starts_with(prefix) => Err(Error::Generic {
                store: "S3",
                source: "status code: 503 Service Unavailable".into(),
            }),
            _ => Ok(()),
        }
    }

    /// Queues `size` bytes on their shared link now, and on the client's once they have passed that.
    fn transmit(&self, prefix: usize, size: u64) -> JoinHandle<()> {
        let mut network = self.network.lock();
        network.sent_bytes += size;
        let link_index = prefix % network.links.len();
        let arrival = network.links[link_index].transmit(Instant::now(), size);
        let link = self.link.clone();
        tokio::spawn(async move {
            sleep_until(arrival - TIMER_RESOLUTION).await;
            let delivery = link.lock().transmit(arrival, size);
            sleep_until(delivery).await;
        })
    }

    fn stream_body(&self, prefix: usize, body: Bytes) -> BoxStream<'static, Result<Bytes>> {
        let (sender, mut receiver) = tokio::sync::mpsc::channel(STREAM_WINDOW_CHUNKS);
        let backend = self.clone();
        tokio::spawn(async move {
            let mut stream_limit = Link::new(STREAM_BYTES_PER_S);
            for chunk in body.chunks(CHUNK_BYTES) {
                let length = chunk.len() as u64;
                let Ok(slot) = sender.reserve().await else {
                    return;
                };
                slot.send((backend.transmit(prefix, length), body.slice_ref(chunk)));
                sleep_until(stream_limit.transmit(Instant::now() - TIMER_RESOLUTION, length)).await;
            }
        });
        let chunks = stream::poll_fn(move |context| receiver.poll_recv(context));
        let deliver_chunk = |(delivery, chunk): (JoinHandle<()>, _)| async move {
            _ = delivery.await;
            Ok(chunk)
        };
        chunks.then(deliver_chunk).boxed()
    }
}

impl std::fmt::Display for SimulatedBackend {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SimulatedBackend")
    }
}

#[async_trait]
impl ObjectStore for SimulatedBackend {
    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let (latency, is_throttled) = self.network.lock().admit_request();
        self.check_connection(false)?;
        sleep(latency).await;
        self.check_prefix(location).await?;
        let segment = location.as_ref().split('/').next().unwrap_or_default();
        let prefix = usize::from_str_radix(segment, 16).unwrap_or(0);
        let path_latency_ms = self.network.lock().path_latencies_ms.get(prefix).cloned();
        if let Some(range) = path_latency_ms {
            sleep(Duration::from_millis(fastrand::u64(range))).await;
        }
        let headers_delivery = self.transmit(prefix, 300);
        if is_throttled {
            _ = headers_delivery.await;
            let source = "status code: 503 Service Unavailable".into();
            return Err(Error::Generic {
                store: "S3",
                source,
            });
        }
        let range = match options.range {
            Some(GetRange::Bounded(range)) => range,
            _ if options.head => 0..0,
            _ => 0..CONTENTS.len() as u64,
        };
        let body = self.stream_body(
            prefix,
            CONTENTS.slice(range.start as usize..range.end as usize),
        );
        _ = headers_delivery.await;
        Ok(GetResult {
            payload: GetResultPayload::Stream(body),
            meta: ObjectMeta {
                location: location.clone(),
                last_modified: Default::default(),
                size: CONTENTS.len() as u64,
                e_tag: Some("0".to_owned()),
                version: None,
            },
            range,
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    async fn put_opts(
        &self,
        location: &Path,
        payload: PutPayload,
        _: PutOptions,
    ) -> Result<PutResult> {
        let (latency, _) = self.network.lock().admit_request();
        self.check_connection(true)?;
        sleep(latency).await;
        self.check_prefix(location).await?;
        // With one chunk in flight each, concurrent uploads get equal shares of the link.
        for _ in 0..payload.content_length().div_ceil(CHUNK_BYTES) {
            _ = self.transmit(0, CHUNK_BYTES as u64).await;
        }
        Ok(PutResult {
            e_tag: Some("0".to_owned()),
            version: None,
            extensions: Default::default(),
        })
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unimplemented!("only GET and PUT are simulated")
    }

    fn delete_stream(
        &self,
        _: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        unimplemented!("only GET and PUT are simulated")
    }

    fn list(&self, _: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        unimplemented!("only GET and PUT are simulated")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unimplemented!("only GET and PUT are simulated")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unimplemented!("only GET and PUT are simulated")
    }
}
