//! An in-memory store that counts the distinct ranges read, and can stall the first of them.

use std::{fmt, time::Duration};

use futures::stream::BoxStream;
use object_store::{
    CopyOptions, GetOptions, GetRange, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, memory::InMemory,
    path::Path,
};
use tokio::sync::watch;

#[derive(Debug, Default)]
struct Gate {
    ranges: Vec<Option<GetRange>>,
    /// How many of the first ranges are stalled.
    stalled_count: usize,
    latency: Duration,
    /// A copy of one of these is a hedge, which `usage` leaves out.
    delayed_reads: Vec<(Path, Option<GetRange>)>,
    usage: StoreUsage,
}

/// Counts the reads that have a latency.
#[derive(Clone, Copy, Debug, Default)]
pub struct StoreUsage {
    /// The length of the longest chain of reads, each of which began after the previous one had ended.
    pub round_trip_count: u32,
    pub request_count: usize,
    pub byte_count: u64,
}

#[derive(Debug, Default)]
pub struct GatedStore {
    objects: InMemory,
    gate: watch::Sender<Gate>,
}

fn get_length(range: &Option<GetRange>) -> u64 {
    match range {
        Some(GetRange::Bounded(range)) => range.end - range.start,
        _ => 0,
    }
}

impl GatedStore {
    /// Restarts the count, and stalls every read of the next `stalled_count` ranges until `release_ranges`.
    pub fn stall_next_ranges(&self, stalled_count: usize) {
        self.gate.send_replace(Gate {
            stalled_count,
            ..Gate::default()
        });
    }

    /// Restarts the counts, and delays every read by `latency`.
    pub fn restart_with_latency(&self, latency: Duration) {
        self.gate.send_replace(Gate {
            latency,
            ..Gate::default()
        });
    }

    pub fn get_usage(&self) -> StoreUsage {
        self.gate.borrow().usage
    }

    async fn delay_read(&self, read: (Path, Option<GetRange>), latency: Duration) {
        let round_trip_count = self.get_usage().round_trip_count + 1;
        self.gate.send_if_modified(|gate| {
            if !gate.delayed_reads.contains(&read) {
                gate.delayed_reads.push(read.clone());
                gate.usage.request_count += 1;
                gate.usage.byte_count += get_length(&read.1);
            }
            false
        });
        tokio::time::sleep(latency).await;
        self.gate.send_if_modified(|gate| {
            gate.delayed_reads.retain(|other| *other != read);
            gate.usage.round_trip_count = gate.usage.round_trip_count.max(round_trip_count);
            false
        });
    }

    pub fn release_ranges(&self) {
        (self.gate).send_modify(|gate| gate.stalled_count = 0);
    }

    /// Leaves out a range within an earlier one: a miss that races the end of a read repeats a part of it.
    pub fn count_ranges(&self) -> usize {
        let ranges = &self.gate.borrow().ranges;
        let is_within = |pair| {
            matches!(pair, (&Some(GetRange::Bounded(ref inner)), &Some(GetRange::Bounded(ref outer)))
                if outer.start <= inner.start && inner.end <= outer.end)
        };
        let is_new = |index: &usize| {
            !ranges[..*index]
                .iter()
                .any(|outer| is_within((&ranges[*index], outer)))
        };
        (0..ranges.len()).filter(is_new).count()
    }

    pub fn count_bytes(&self) -> u64 {
        self.gate.borrow().ranges.iter().map(get_length).sum()
    }

    pub async fn wait_for_ranges(&self, count: usize) {
        let mut gate = self.gate.subscribe();
        let wait = gate.wait_for(|gate| gate.ranges.len() >= count);
        let result = tokio::time::timeout(Duration::from_secs(8), wait).await;
        assert!(
            result.is_ok(),
            "fewer than {count} ranges were read: {:?}",
            self.gate.borrow().ranges
        );
    }
}

impl fmt::Display for GatedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("GatedStore")
    }
}

#[async_trait::async_trait]
impl ObjectStore for GatedStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        // A volume reads its manifest again on a timer.
        if options.range.is_none() && path.filename() == Some("manifest") {
            return self.objects.get_opts(path, options).await;
        }
        let latency = self.gate.borrow().latency;
        if !latency.is_zero() {
            (self.delay_read((path.clone(), options.range.clone()), latency)).await;
            return self.objects.get_opts(path, options).await;
        }
        self.gate.send_modify(|gate| {
            if !gate.ranges.contains(&options.range) {
                gate.ranges.push(options.range.clone());
            }
        });
        let is_open = |gate: &Gate| {
            let mut stalled_ranges = gate.ranges.iter().take(gate.stalled_count);
            stalled_ranges.all(|range| *range != options.range)
        };
        _ = self.gate.subscribe().wait_for(is_open).await;
        self.objects.get_opts(path, options).await
    }

    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.objects.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}
