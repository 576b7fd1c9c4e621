//! An object store with S3's semantics, latency, and faults on the way to and from it.

use std::{
    collections::BTreeMap,
    fmt,
    ops::Bound,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result, path::Path,
};
use pagefill_store::StoreClock;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    attribution::{Cause, begin_fault, record_fault},
    overload::Overload,
    process::{Process, get_time},
    random::{draw_chance, draw_duration},
    trace::record_event,
};

/// Longer than the collection grace period and every request timeout.
const MAX_LATE_WRITE_DELAY: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreFault {
    Down,
    /// Requests wait until the fault ends.
    Unreachable,
    SlowRequest,
    SlowReply,
    Throttled,
    LostReply,
    /// The request fails, and takes effect later.
    LateWrite,
    CorruptBody,
    CutBody,
    /// As with an expired credential.
    Forbidden,
    /// A proxy with no backend answers 404, with no S3 error code.
    StrayNotFound,
    /// Only reads of layers fail, so commits and leases go on.
    LayerReadsDown,
    /// Only writes fail, so reads and leases go on.
    WritesDown,
    /// Only GETs fail, as without the right to decrypt, so commits and leases go on.
    GetsDown,
}

pub struct StoreFaultPeriod {
    pub fault: StoreFault,
    /// `None` affects every host.
    pub host_index: Option<usize>,
    pub probability: f64,
    pub end: Duration,
}

struct RateLimit {
    request_interval: Duration,
    /// The time by which the admitted requests are paid for.
    paid_until: Duration,
}

type Objects = BTreeMap<String, (Bytes, ObjectMeta)>;

#[derive(Default)]
pub struct Bucket {
    objects: Mutex<Objects>,
    fault_periods: Mutex<Vec<StoreFaultPeriod>>,
    pub overload: Mutex<Option<Overload>>,
    max_latency: Duration,
    /// By incarnation, the host of each process and when it first listed its notices.
    process_starts: Mutex<BTreeMap<u64, (usize, Duration)>>,
    request_count: Mutex<u64>,
    /// Those of `request_count` that renew a majority lease.
    token_read_count: Mutex<u64>,
    rate_limit: Mutex<Option<RateLimit>>,
    /// The host that last wrote a log record, which is probably an owner.
    pub last_log_writer: Mutex<Option<usize>>,
}

fn create_error(message: &str) -> Error {
    Error::Generic {
        store: "simulation",
        source: message.into(),
    }
}

/// Returns the error that `object_store` makes of an HTTP 404 with `body`.
fn create_not_found_error(path: String, body: &str) -> Error {
    let source = format!("Server returned non-2xx status code: 404 Not Found: {body}").into();
    Error::NotFound { path, source }
}

impl Bucket {
    pub fn add_fault(&self, period: StoreFaultPeriod) {
        record_fault(Cause::Store, period.end);
        self.fault_periods.lock().push(period);
    }

    pub fn get_request_count(&self) -> u64 {
        *self.request_count.lock()
    }

    pub fn get_token_read_count(&self) -> u64 {
        *self.token_read_count.lock()
    }

    pub fn find_process_start(&self, incarnation: u64) -> Option<(usize, Duration)> {
        self.process_starts.lock().get(&incarnation).copied()
    }

    fn record_process_start(&self, host_index: Option<usize>, listed_prefix: &str) -> Option<()> {
        let digits = listed_prefix
            .strip_prefix("revocations/")?
            .strip_suffix('/')?;
        let (incarnation, start) = (
            u64::from_str_radix(digits, 16).ok()?,
            (host_index?, get_time()),
        );
        self.process_starts
            .lock()
            .entry(incarnation)
            .or_insert(start);
        Some(())
    }

    /// Returns the time after which no fault so far delays a request or applies a late write.
    pub fn get_last_fault_end(&self) -> Duration {
        let periods = self.fault_periods.lock();
        let ends = periods
            .iter()
            .map(|period| period.end + MAX_LATE_WRITE_DELAY);
        ends.max().unwrap_or_default()
    }

    pub fn list_keys(&self, infix: &str) -> Vec<String> {
        let objects = self.objects.lock();
        objects
            .keys()
            .filter(|key| key.contains(infix))
            .cloned()
            .collect()
    }

    pub fn limit_request_rate(&self, requests_per_second: Option<u64>) {
        *self.rate_limit.lock() = requests_per_second.map(|rate| RateLimit {
            request_interval: Duration::from_nanos(1_000_000_000 / rate),
            paid_until: get_time(),
        });
    }

    /// Counts a request, and returns false if it exceeds the rate limit by a second's worth.
    fn admit_request(&self) -> bool {
        *self.request_count.lock() += 1;
        let Some(limit) = &mut *self.rate_limit.lock() else {
            return true;
        };
        let is_admitted = limit.paid_until < get_time() + Duration::from_secs(1);
        if is_admitted {
            limit.paid_until = limit.paid_until.max(get_time()) + limit.request_interval;
        }
        is_admitted
    }

    pub fn new(max_latency: Duration) -> Self {
        Self {
            max_latency,
            ..Self::default()
        }
    }

    fn draw_fault(
        &self,
        host_index: Option<usize>,
        method: &str,
        key: &str,
    ) -> Option<(StoreFault, Duration)> {
        let host_index = host_index?;
        *self.token_read_count.lock() +=
            u64::from(method == "store GET" && key.starts_with("leases-"));
        if !self.admit_request() {
            return Some((StoreFault::Throttled, Duration::ZERO));
        }
        let periods = self.fault_periods.lock();
        let period = periods.iter().find(|period| {
            period.end > get_time()
                && period.host_index.is_none_or(|index| index == host_index)
                && match period.fault {
                    StoreFault::LayerReadsDown => method == "store GET" && key.contains("/layers/"),
                    StoreFault::WritesDown => method == "store PUT",
                    StoreFault::GetsDown => method == "store GET",
                    _ => true,
                }
                && draw_chance(period.probability)
        })?;
        Some((period.fault, period.end - get_time()))
    }
}

/// The bucket as one host reaches it. Without `host_index` no fault applies.
#[derive(Clone)]
pub struct BucketClient {
    pub bucket: Arc<Bucket>,
    pub host_index: Option<usize>,
    /// It gets the `Date` of each reply.
    pub clock: Arc<StoreClock>,
}

impl BucketClient {
    /// Applies `operation` atomically, at most once, and returns its result with the fault that it met.
    async fn send_request<T: Send + 'static>(
        &self,
        method: &'static str,
        key: String,
        operation: impl FnOnce(&mut Objects) -> Result<T> + Send + 'static,
    ) -> Result<(T, Option<StoreFault>)> {
        let (bucket, host_index, sent_at) = (self.bucket.clone(), self.host_index, Instant::now());
        let request = async move {
            bucket.record_process_start(host_index, &key);
            let overload = bucket.overload.lock().filter(|_| host_index.is_some());
            if let Some((delay, is_throttled)) = overload.map(|overload| overload.draw_effect(&key))
            {
                sleep(delay).await;
                if is_throttled {
                    return Err(create_error("status code: 503 SlowDown"));
                }
            }
            let (fault, remaining_time) = bucket.draw_fault(host_index, method, &key).unzip();
            // A slow request outlasts the period in which it was sent.
            let _fault = fault.map(|_| begin_fault(Cause::Store));
            let max_latency = bucket.max_latency;
            let draw_latency = |slow_fault| match fault == Some(slow_fault) {
                true => Duration::from_secs(8).mul_f64(fastrand::f64().powi(3)),
                false => draw_duration(max_latency),
            };
            let apply = move || {
                let result = operation(&mut bucket.objects.lock());
                let is_ok = result.is_ok();
                if is_ok && method == "store PUT" && key.contains("/log/") {
                    *bucket.last_log_writer.lock() = host_index;
                }
                record_event(
                    method,
                    format_args!("{key} host={host_index:?} ok={is_ok} fault={fault:?}"),
                );
                result
            };
            sleep(draw_latency(StoreFault::SlowRequest)).await;
            match fault {
                Some(
                    StoreFault::Down
                    | StoreFault::LayerReadsDown
                    | StoreFault::WritesDown
                    | StoreFault::GetsDown,
                ) => {
                    return Err(create_error("connection refused"));
                }
                Some(StoreFault::Forbidden) => {
                    return Err(create_error(
                        "status code: 403 Forbidden: <Code>ExpiredToken</Code>",
                    ));
                }
                Some(StoreFault::StrayNotFound) => {
                    return Err(create_not_found_error(String::new(), ""));
                }
                Some(StoreFault::Throttled) => {
                    return Err(create_error("status code: 503 SlowDown"));
                }
                Some(StoreFault::Unreachable) => sleep(remaining_time.unwrap_or_default()).await,
                Some(StoreFault::LateWrite) if matches!(method, "store PUT" | "store DELETE") => {
                    tokio::spawn(async move {
                        sleep(MAX_LATE_WRITE_DELAY.mul_f64(fastrand::f64().powi(2))).await;
                        drop(apply());
                    });
                    return Err(create_error("connection reset"));
                }
                _ => {}
            }
            let (result, date) = (apply(), Process::get_harness().read_wall_clock());
            sleep(draw_latency(StoreFault::SlowReply)).await;
            match fault {
                Some(StoreFault::LostReply) => Err(create_error("connection reset")),
                _ => Ok((result.map(|output| (output, fault)), date)),
            }
        };
        let reply = Process::get_harness().run(request).await;
        let (result, date) = reply.expect("the harness is never killed")?;
        self.clock.record_date(date.as_secs() * 1000, sent_at);
        result
    }
}

fn put_object(
    objects: &mut Objects,
    location: Path,
    bytes: Bytes,
    mode: PutMode,
) -> Result<PutResult> {
    let path = location.to_string();
    let current_tag = objects
        .get(&path)
        .and_then(|(_, metadata)| metadata.e_tag.clone());
    let source = "the condition is false".into();
    match mode {
        PutMode::Create if current_tag.is_some() => {
            return Err(Error::AlreadyExists { path, source });
        }
        PutMode::Update(version) if version.e_tag != current_tag => {
            return Err(Error::Precondition { path, source });
        }
        _ => {}
    }
    // As on S3, equal contents have equal tags.
    let e_tag = Some(format!("\"{:x}\"", xxh3_64(&bytes)));
    let metadata = ObjectMeta {
        location,
        last_modified: (UNIX_EPOCH
            + Duration::from_secs(Process::get_harness().read_wall_clock().as_secs()))
        .into(),
        size: bytes.len() as u64,
        e_tag: e_tag.clone(),
        version: None,
    };
    // The copy counts as the memory of the harness, not of the server that sent it.
    objects.insert(path, (Bytes::copy_from_slice(&bytes), metadata));
    Ok(PutResult {
        e_tag,
        version: None,
        extensions: Default::default(),
    })
}

#[async_trait]
impl ObjectStore for BucketClient {
    async fn put_opts(
        &self,
        location: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let (location, bytes) = (location.clone(), Bytes::from(payload));
        let key = format!("{location} hash={:x}", xxh3_64(&bytes));
        let put = |objects: &mut Objects| put_object(objects, location, bytes, options.mode);
        Ok(self.send_request("store PUT", key, put).await?.0)
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let path = location.to_string();
        let get = |objects: &mut Objects| {
            let object = objects.get(&path).cloned();
            object.ok_or_else(|| {
                create_not_found_error(path, "<Error><Code>NoSuchKey</Code></Error>")
            })
        };
        let ((bytes, meta), fault) = self
            .send_request("store GET", location.to_string(), get)
            .await?;
        options.check_preconditions(&meta)?;
        let range = options
            .range
            .map_or(Ok(0..meta.size), |range| range.as_range(meta.size));
        let range = range.map_err(|_| create_error("status code: 416 InvalidRange"))?;
        let mut body = Bytes::copy_from_slice(&bytes[range.start as usize..range.end as usize]);
        match fault.filter(|_| !body.is_empty()) {
            Some(StoreFault::CorruptBody) => {
                let mut corrupt = body.to_vec();
                corrupt[fastrand::usize(..body.len())] ^= fastrand::u8(1..);
                body = corrupt.into();
            }
            Some(StoreFault::CutBody) => body.truncate(fastrand::usize(..body.len())),
            _ => {}
        }
        Ok(GetResult {
            payload: GetResultPayload::Stream(stream::iter([Ok(body)]).boxed()),
            meta,
            range,
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    fn delete_stream(
        &self,
        locations: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        let delete_batch = async move {
            let locations: Vec<_> = locations.try_collect().await?;
            let keys = locations
                .iter()
                .map(Path::as_ref)
                .collect::<Vec<_>>()
                .join(" ");
            let delete = |objects: &mut Objects| {
                locations
                    .iter()
                    .for_each(|location| drop(objects.remove(location.as_ref())));
                Ok(stream::iter(locations).map(Ok))
            };
            Ok::<_, Error>(client.send_request("store DELETE", keys, delete).await?.0)
        };
        stream::once(delete_batch).try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (client, prefix) = (
            self.clone(),
            prefix
                .map(|prefix| format!("{prefix}/"))
                .unwrap_or_default(),
        );
        let list_prefix = async move {
            let key = prefix.clone();
            let list = move |objects: &mut Objects| {
                let entries =
                    objects.range::<String, _>((Bound::Included(&prefix), Bound::Unbounded));
                let entries = entries.take_while(|(key, _)| key.starts_with(&prefix));
                Ok(entries
                    .map(|(_, (_, metadata))| Ok(metadata.clone()))
                    .collect::<Vec<_>>())
            };
            Ok::<_, Error>(stream::iter(
                client.send_request("store LIST", key, list).await?.0,
            ))
        };
        stream::once(list_prefix).try_flatten().boxed()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unimplemented!("pagefill sends no multipart upload")
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let prefix = prefix.filter(|prefix| !prefix.as_ref().is_empty());
        let depth = prefix.map_or(0, |prefix| prefix.parts().count());
        let mut objects: Vec<_> = self.list(prefix).try_collect().await?;
        let mut common_prefixes: Vec<Path> = objects
            .extract_if(.., |object| object.location.parts().count() > depth + 1)
            .map(|object| object.location.parts().take(depth + 1).collect())
            .collect();
        common_prefixes.dedup();
        Ok(ListResult {
            common_prefixes,
            objects,
            extensions: Default::default(),
        })
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unimplemented!("pagefill copies no object")
    }
}

impl fmt::Debug for BucketClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "BucketClient({:?})", self.host_index)
    }
}

impl fmt::Display for BucketClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}
