//! Moves pages between layers and local files: the common step of restore, compaction and import.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use pagefill_format::{
    Divisions, FormatError, LayerEncoder, LayerId, LayerImage, PageNumber, PageSize, PageSource,
    Txid, sketch::PrefixLengths,
};
use pagefill_scratch::VerifiedFile;
use pagefill_store::Priority;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use rustix::{
    fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create},
    io::Errno,
};

use crate::{
    Layer, LayerStack, LocalPages, Progress, StorageError, TenantBucket, layer::BulkRead,
    run_blocking, writeback::Writeback,
};

pub(crate) const MAX_MEMORY_IMAGE_BYTES: u64 = 16 << 20;
/// Writes to one file take its lock, so more threads only add memory and contention.
const CONSUMER_THREAD_COUNT: usize = 4;
/// The volume's checkpoints wait while this many bytes of local pages are read.
const LOCAL_READ_BYTES: usize = 1 << 20;
/// A merge reads single frames of a layer of which it needs at most this many pages, and one in `SPARSE_RATIO`.
const MAX_SPARSE_PAGE_COUNT: u64 = 1 << 14;
const SPARSE_RATIO: u64 = 16;

/// Writes `pages`, which ascend, with one system call for each run of consecutive pages.
pub fn write_pages(
    file: &impl FileExt,
    page_size: PageSize,
    pages: &[(PageNumber, Bytes)],
) -> io::Result<()> {
    for run in pages.chunk_by(|left, right| left.0 + 1 == right.0) {
        let offset = page_size.to_byte_offset(run[0].0);
        match run {
            [(_, page)] => file.write_all_at(page, offset)?,
            _ => file.write_all_at(
                &run.iter()
                    .map(|(_, page)| &page[..])
                    .collect::<Vec<_>>()
                    .concat(),
                offset,
            )?,
        }
    }
    Ok(())
}

pub(crate) async fn create_unlinked_file(directory: &Path) -> Result<File, StorageError> {
    let directory = directory.to_owned();
    run_blocking(move || {
        tempfile::tempfile_in(&directory).map_err(StorageError::for_path(&directory))
    })
    .await
}

/// Encodes and uploads a layer. Nothing refers to it until a manifest or log record does.
pub async fn upload_layer(
    bucket: &TenantBucket,
    id: LayerId,
    create_encoder: impl FnOnce() -> LayerEncoder + Send + 'static,
    priority: Priority,
    report_pages: Progress<'_>,
) -> Result<LayerImage, StorageError> {
    // Each segment in flight takes 16 MiB of memory.
    let concurrency = match priority {
        Priority::Maintenance => 4,
        Priority::Commit => 8,
        _ => 16,
    };
    let mut encoder = run_blocking(create_encoder).await;
    let mut uploads = tokio::task::JoinSet::new();
    for segment_number in 0.. {
        let segment;
        (segment, encoder) = run_blocking(move || (encoder.encode_segment(), encoder)).await;
        let Some(segment) = segment? else { break };
        let (store, key) = (
            bucket.store.clone(),
            bucket.format_segment_key(id, segment_number),
        );
        uploads.spawn(async move { store.put(&key, segment, priority).await });
        if uploads.len() >= concurrency
            && let Some(upload) = uploads.join_next().await
        {
            upload.expect("an upload task does not panic")?;
        }
        let (done_count, total_count) = encoder.get_progress();
        report_pages(done_count, total_count);
    }
    uploads
        .join_all()
        .await
        .into_iter()
        .collect::<Result<(), _>>()?;
    // Dropping the source closes a scratch file, which can take long.
    Ok(run_blocking(move || encoder.into_image())
        .await
        .expect("the last segment was encoded"))
}

/// A read, with its layer and the pages that are requested from that layer.
type PlannedRead = (Arc<Layer>, Arc<RoaringBitmap>, BulkRead);

/// Returns the reads that cover `assignments`, in ascending order of `min_page_number`.
///
/// Newest layers come first: compaction replaces those soonest. In the oldest, trees with random
/// keys span the whole file and come first, and the others then advance through the file together.
pub fn plan_reads(
    assignments: Vec<(Arc<Layer>, RoaringBitmap)>,
    priority: Priority,
    concurrency: usize,
) -> BoxStream<'static, Result<PlannedRead, StorageError>> {
    let oldest_id = assignments.last().map(|(layer, _)| layer.get_id());
    let plan_layer = move |(layer, pages): (Arc<Layer>, RoaringBitmap)| async move {
        // A maintenance read is divided into small requests, so the bytes between frames are not free.
        let is_sparse = priority == Priority::Maintenance
            && pages.len() <= MAX_SPARSE_PAGE_COUNT.min(layer.pages.len() / SPARSE_RATIO);
        let mut reads = if is_sparse {
            let frames = (layer.locate_pages(&Vec::from_iter(&pages), priority)).await?;
            let ranges = layer.coalesce_frames(frames, 0, MAX_MEMORY_IMAGE_BYTES);
            let create_read = |range| BulkRead {
                range,
                min_page_number: 1,
                ..BulkRead::default()
            };
            ranges.into_iter().map(create_read).collect()
        } else {
            layer.locate_bulk_reads(&pages, priority).await?
        };
        if Some(layer.get_id()) == oldest_id {
            reads.sort_by_key(|read| read.min_page_number);
        } else {
            reads.iter_mut().for_each(|read| read.min_page_number = 1);
        }
        let pages = Arc::new(pages);
        let reads = reads
            .into_iter()
            .map(move |read| Ok((layer.clone(), pages.clone(), read)));
        Ok::<_, StorageError>(stream::iter(reads))
    };
    stream::iter(assignments)
        .map(plan_layer)
        .buffered(concurrency)
        .try_flatten()
        .boxed()
}

/// Reads the current version of each page of `pages` that `stack` holds, and passes it to `consume`.
/// Returns the pages that were read.
async fn stream_pages(
    stack: &LayerStack,
    pages: RoaringBitmap,
    priority: Priority,
    consume: impl Fn(Vec<(PageNumber, Bytes)>) -> Result<(), StorageError> + Send + Sync + 'static,
    writeback: Option<&Writeback>,
    progress: Progress<'_>,
) -> Result<RoaringBitmap, StorageError> {
    let concurrency = if priority == Priority::Bulk { 192 } else { 32 };
    let (assignments, _) = stack.assign_pages(pages);
    let expected = assignments
        .iter()
        .fold(RoaringBitmap::new(), |union, (_, pages)| union | pages);
    let (consume, done_count) = (Arc::new(consume), AtomicU64::new(0));
    let consumers = &tokio::sync::Semaphore::new(CONSUMER_THREAD_COUNT);
    let actual = Mutex::new(RoaringBitmap::new());

    plan_reads(assignments, priority, concurrency)
        .try_for_each_concurrent(concurrency, |(layer, pages, read)| {
            let (consume, done_count, actual, total_count) =
                (consume.clone(), &done_count, &actual, expected.len());
            if let Some(writeback) = writeback {
                writeback.start_read(read.min_page_number);
            }
            async move {
                let frames = layer.read_frames(read.range, 0, priority).await?;
                let consumer = consumers.acquire().await;
                let page_numbers = run_blocking(move || {
                    let mut page_numbers = Vec::new();
                    for part in frames.split()? {
                        let decoded = part.decode(|page_number| pages.contains(page_number))?;
                        page_numbers.extend(decoded.iter().map(|(page_number, _)| *page_number));
                        consume(decoded)?;
                    }
                    Ok::<_, StorageError>(page_numbers)
                })
                .await?;
                drop(consumer);
                if let Some(writeback) = writeback {
                    writeback.finish_read(read.min_page_number).await;
                }
                let page_count = page_numbers.len() as u64;
                actual.lock().extend(page_numbers);
                let done_count = (done_count.fetch_add(page_count, Ordering::Relaxed) + page_count)
                    .min(total_count);
                progress(
                    stack.page_size.to_byte_count(done_count),
                    stack.page_size.to_byte_count(total_count),
                );
                Ok::<_, StorageError>(())
            }
        })
        .await?;
    check_coverage(&expected, &actual.into_inner())?;
    Ok(expected)
}

pub(crate) fn check_coverage(
    expected: &RoaringBitmap,
    actual: &RoaringBitmap,
) -> Result<(), FormatError> {
    match (expected - actual).min() {
        Some(page_number) => Err(FormatError::UnreadablePage {
            page_number,
            reason: "no layer stores it".into(),
        }),
        None => Ok(()),
    }
}

/// A local file that holds a known set of pages at their database offsets.
///
/// An image that this process writes is a `VerifiedFile`. Another `F` is a user's file, which is only read.
pub(crate) struct Image<F = VerifiedFile> {
    file: Arc<F>,
    path: PathBuf,
    page_size: PageSize,
    pub page_count: u32,
    pub pages: RoaringBitmap,
    /// Whether `apply` starts writing finished regions to the disk, for a file that will be synced.
    pub starts_writeback: bool,
    /// Consulted for pages outside `pages`, which steer the layout and are never stored.
    pub layout_hint: Option<Arc<dyn PageSource>>,
    /// Those of the layers that the uploaded layer will lie on, oldest first.
    pub older_divisions: Vec<Arc<Divisions>>,
    /// Those with which the sketches of those layers cut strings.
    pub older_prefix_lengths: Option<PrefixLengths>,
}

impl<F> Image<F> {
    /// `path` names the file in errors.
    pub fn new(file: Arc<F>, path: &Path, page_size: PageSize) -> Self {
        Self {
            file,
            path: path.into(),
            page_size,
            page_count: 0,
            pages: RoaringBitmap::new(),
            starts_writeback: false,
            layout_hint: None,
            older_divisions: Vec::new(),
            older_prefix_lengths: None,
        }
    }
}

impl Image {
    /// Creates an image for up to `byte_count` bytes of pages: in memory if they are few, or else in `directory`.
    pub async fn create_scratch(
        directory: &Path,
        page_size: PageSize,
        byte_count: u64,
    ) -> Result<Self, StorageError> {
        if byte_count <= MAX_MEMORY_IMAGE_BYTES {
            return Self::create_in_memory(directory, page_size);
        }
        let path = directory.to_owned();
        let file = run_blocking(move || VerifiedFile::create_unlinked_in(&path)).await;
        let file = file.map_err(StorageError::for_path(directory))?;
        Ok(Self::new(file.into(), directory, page_size))
    }

    /// `path` names the image in errors.
    pub fn create_in_memory(path: &Path, page_size: PageSize) -> Result<Self, StorageError> {
        let descriptor = memfd_create("pagefill-merge", MemfdFlags::CLOEXEC)
            .map_err(|error| StorageError::for_path(path)(error.into()))?;
        let file = VerifiedFile::new(File::from(descriptor));
        Ok(Self::new(file.into(), path, page_size))
    }

    /// Reserves disk space for `page_count` pages, which makes scattered writes cheaper and a full
    /// disk an immediate error.
    pub fn allocate(
        &self,
        page_count: u32,
    ) -> impl Future<Output = Result<(), StorageError>> + use<> {
        let file = self.file.get_unverified_file().clone();
        let length = self.page_size.to_byte_count(page_count);
        let path = self.path.clone();
        run_blocking(
            move || match fallocate(&file, FallocateFlags::empty(), 0, length) {
                Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
                Err(error) => Err(StorageError::for_path(&path)(error.into())),
            },
        )
    }

    /// Writes those pages of `stack` that `local_pages` has over the image, and returns the others.
    pub async fn copy_local_pages(
        &mut self,
        stack: &LayerStack,
        local_pages: &Arc<dyn LocalPages>,
    ) -> Result<RoaringBitmap, StorageError> {
        let (mut remote_pages, page_size) = (stack.list_pages(), self.page_size);
        for (layer, pages) in stack.assign_pages(stack.list_pages()).0 {
            let mut pages = pages.into_iter().peekable();
            while pages.peek().is_some() {
                let batch = Vec::from_iter(pages.by_ref().take(LOCAL_READ_BYTES / page_size.get()));
                let (file, source, id) = (self.file.clone(), local_pages.clone(), layer.get_id());
                let copy_batch = move || {
                    let pages = source.read_layer_pages(id, &batch);
                    write_pages(&*file, page_size, &pages)?;
                    Ok(RoaringBitmap::from_iter(
                        pages.iter().map(|(number, _)| number),
                    ))
                };
                let copied =
                    (run_blocking(copy_batch).await).map_err(StorageError::for_path(&self.path))?;
                remote_pages -= &copied;
                self.pages |= copied;
            }
        }
        Ok(remote_pages)
    }

    /// Writes the pages of `stack` over the image.
    pub async fn apply(
        &mut self,
        stack: &LayerStack,
        priority: Priority,
        progress: Progress<'_>,
    ) -> Result<(), StorageError> {
        (self.apply_pages(stack, stack.list_pages(), priority, progress)).await
    }

    /// Like `apply`, for those of the stack's pages that are in `pages`.
    pub async fn apply_pages(
        &mut self,
        stack: &LayerStack,
        pages: RoaringBitmap,
        priority: Priority,
        progress: Progress<'_>,
    ) -> Result<(), StorageError> {
        self.page_count = stack.get_page_count();
        self.pages &= stack.list_pages();
        let (file, path, page_size) = (self.file.clone(), self.path.clone(), self.page_size);
        let write = move |pages: Vec<_>| {
            write_pages(&*file, page_size, &pages).map_err(StorageError::for_path(&path))
        };
        let writeback = (self.starts_writeback)
            .then(|| Writeback::new(self.file.get_unverified_file().clone(), page_size));
        self.pages |=
            stream_pages(stack, pages, priority, write, writeback.as_ref(), progress).await?;
        // Last, since it would wait for a concurrent `allocate` and delay the first reads.
        let (file, length) = (
            self.file.clone(),
            self.page_size.to_byte_count(self.page_count),
        );
        run_blocking(move || file.set_length(length))
            .await
            .map_err(StorageError::for_path(&self.path))?;
        Ok(())
    }
}

impl<F: FileExt + Send + Sync + 'static> Image<F> {
    /// Fails unless the image holds every page of the database.
    pub fn check_completeness(&self) -> Result<(), FormatError> {
        let mut expected = RoaringBitmap::new();
        expected.insert_range(1..=self.page_count);
        check_coverage(&expected, &self.pages)
    }

    /// Uploads the image as one layer. A layer that starts at txid 1 is a snapshot, and must be whole.
    pub async fn upload(
        self,
        bucket: &TenantBucket,
        id: LayerId,
        first_txid: Txid,
        priority: Priority,
        progress: Progress<'_>,
    ) -> Result<LayerImage, StorageError> {
        if first_txid == Txid::FIRST {
            self.check_completeness()?;
        }
        let (page_size, page_count, pages) = (self.page_size, self.page_count, self.pages.clone());
        let older_divisions = self.older_divisions.clone();
        let older_prefix_lengths = self.older_prefix_lengths.clone();
        let create_encoder = move || {
            LayerEncoder::new(id, first_txid, page_count, page_size, pages, Arc::new(self))
                .with_older_divisions(older_divisions)
                .with_older_prefix_lengths(older_prefix_lengths)
        };
        let report_pages = |done: u64, total: u64| {
            progress(
                page_size.to_byte_count(done),
                page_size.to_byte_count(total),
            )
        };
        upload_layer(bucket, id, create_encoder, priority, &report_pages).await
    }
}

impl<F: FileExt + Send + Sync> PageSource for Image<F> {
    fn read_page(&self, page_number: PageNumber) -> Result<Vec<u8>, String> {
        if !self.pages.contains(page_number) {
            return self
                .layout_hint
                .as_ref()
                .ok_or("the page is absent")?
                .read_page(page_number);
        }
        let mut page = vec![0; self.page_size.get()];
        let offset = self.page_size.to_byte_offset(page_number);
        self.file
            .read_exact_at(&mut page, offset)
            .map_err(|error| format!("{}: {error}", self.path.display()))?;
        Ok(page)
    }
}

#[cfg(test)]
mod tests {
    use pagefill_format::{Epoch, LayerKind};
    use pagefill_store::Store;

    use super::*;

    #[tokio::test]
    async fn scratch_image_with_a_lost_write_is_not_uploaded() {
        let bucket = TenantBucket::new(&Store::new_in_memory(), &"app".parse().unwrap());
        let (directory, page_size) = (std::env::temp_dir(), PageSize::DEFAULT);
        let mut image = (Image::create_scratch(&directory, page_size, u64::MAX).await).unwrap();
        let pages = [1, 2].map(|page_number| (page_number, Bytes::from(vec![7; 4096])));
        write_pages(&*image.file, page_size, &pages).unwrap();
        (image.page_count, image.pages) = (2, [1, 2].into());
        let file = image.file.get_unverified_file();
        file.write_all_at(&[0; 4096], 4096).unwrap();
        let id = LayerId::generate(LayerKind::Merge, Epoch::ZERO, Txid::FIRST);
        let upload = image.upload(&bucket, id, Txid::FIRST, Priority::Bulk, &|_, _| {});
        assert!(
            upload
                .await
                .unwrap_err()
                .to_string()
                .contains("lost or damaged")
        );
    }
}
