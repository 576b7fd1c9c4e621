//! An in-memory store that records how many serial round trips precede each ranged read.

use std::{fmt, sync::Arc, time::Duration};

use futures::stream::BoxStream;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, memory::InMemory, path::Path,
};
use parking_lot::Mutex;

/// Long enough that the reads of one pass of run-ahead all start before the first one ends.
const LATENCY: Duration = Duration::from_millis(80);

#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// The longest chain of finished reads, each of which started after the previous one ended.
    pub round_trip_count: u64,
    pub request_count: u64,
    pub byte_count: u64,
}

#[derive(Debug)]
pub struct TracingStore {
    objects: Arc<InMemory>,
    /// Reads have no latency while this is `None`.
    pub cost: Mutex<Option<Cost>>,
}

impl TracingStore {
    pub fn new(objects: Arc<InMemory>) -> Arc<Self> {
        let cost = Mutex::default();
        Arc::new(Self { objects, cost })
    }
}

impl fmt::Display for TracingStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TracingStore")
    }
}

#[async_trait::async_trait]
impl ObjectStore for TracingStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let is_ranged = options.range.is_some();
        let result = self.objects.get_opts(path, options).await?;
        let depth = self.cost.lock().as_mut().filter(|_| is_ranged).map(|cost| {
            cost.request_count += 1;
            cost.byte_count += result.range.end - result.range.start;
            cost.round_trip_count + 1
        });
        if let Some(depth) = depth {
            tracing::debug!(depth, %path, range = ?result.range, "ranged read");
            tokio::time::sleep(LATENCY).await;
            if let Some(cost) = &mut *self.cost.lock() {
                cost.round_trip_count = cost.round_trip_count.max(depth);
            }
        }
        Ok(result)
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
