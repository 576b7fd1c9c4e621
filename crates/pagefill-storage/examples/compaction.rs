//! Measures write amplification and layer counts: the real compactor, on an in-memory store.
//!
//! Usage: `compaction FILE uniform|zipf COMMIT_COUNT COMMITS_PER_SECOND`
//!
//! Each commit rewrites page 1 and four random pages of the SQLite database in FILE.

use std::{
    collections::BTreeSet, error::Error, fs::File, os::unix::fs::FileExt, sync::Arc, time::Duration,
};

use pagefill_format::{
    Commit, Epoch, LayerId, LayerKind, LogRecord, PageNumber, PageSize, PageSource,
    encode_resident_layer, envelope::Envelope,
};
use pagefill_storage::{CompactionGoal, Compactor, Log, TenantBucket, import_database};
use pagefill_store::{Priority, Store};

type Result<T, E = Box<dyn Error>> = std::result::Result<T, E>;

const RANDOM_PAGES_PER_COMMIT: usize = 4;
/// A prime, which scatters the ranks of the Zipf distribution over the file.
const RANK_MULTIPLIER: u64 = 2_654_435_761;

struct FileSource(File, PageSize);

impl pagefill_storage::LocalPages for FileSource {}

impl PageSource for FileSource {
    fn read_page(&self, page_number: PageNumber) -> Result<Vec<u8>, String> {
        let mut page = vec![0; self.1.get()];
        let result = self
            .0
            .read_exact_at(&mut page, self.1.to_byte_offset(page_number));
        result.map(|()| page).map_err(|error| error.to_string())
    }
}

/// Bytes written to the store, by kind of object.
#[derive(Default)]
struct WrittenBytes {
    log: u64,
    tail_merges: u64,
    change_files: u64,
    snapshots: u64,
    manifests: u64,
    boot_packs: u64,
}

async fn append_commit(
    log: &Log,
    source: &FileSource,
    page_numbers: BTreeSet<PageNumber>,
) -> Result<u64> {
    let (position, stack) = (log.get_position(), log.lock_head().stack.clone());
    let contents = page_numbers
        .iter()
        .map(|number| source.read_page(*number))
        .collect::<Result<Vec<_>, _>>()?;
    let id = LayerId::generate(LayerKind::Commit, position.epoch, stack.get_txid() + 1);
    let pages = page_numbers
        .into_iter()
        .zip(contents.iter().map(Vec::as_slice));
    let layer = encode_resident_layer(
        id,
        id.last_txid,
        stack.get_page_count(),
        stack.page_size,
        pages,
    );
    let record = LogRecord::Commit(Commit {
        layer: Some(layer),
        ..Commit::default()
    });
    let byte_count = record.encode().len() as u64;
    log.apply(position, record)?;
    Ok(byte_count)
}

/// Runs the job that `goal` calls for, if any, and counts what it wrote.
async fn compact(
    compactor: &Arc<Compactor>,
    log: &Log,
    goal: CompactionGoal,
    written: &mut WrittenBytes,
) -> Result<()> {
    let Some(job) = compactor.plan(goal) else {
        return Ok(());
    };
    let (store, revision) = (&log.bucket.store, log.lock_head().manifest.revision);
    job.run().await?;
    let manifest = log.lock_head().manifest.clone();
    *match goal {
        CompactionGoal::DueTail => &mut written.tail_merges,
        _ if manifest.layers.len() == 1 => &mut written.snapshots,
        _ => &mut written.change_files,
    } += manifest.layers.last().map_or(0, |layer| layer.length);
    for entry in store.list("", Priority::Bulk).await? {
        if entry.key.ends_with("/manifest") {
            written.manifests += entry.size;
        } else if entry.key.ends_with("/boot") && manifest.revision > revision + 1 {
            written.boot_packs += entry.size;
        }
    }
    if manifest.revision.is_multiple_of(50) {
        compactor.find_garbage().await?.delete().await?;
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let [_, path, distribution, commit_count, commits_per_second] =
        &std::env::args().collect::<Vec<_>>()[..]
    else {
        return Err("usage: compaction FILE uniform|zipf COMMIT_COUNT COMMITS_PER_SECOND".into());
    };
    let (commit_count, commits_per_second): (usize, usize) =
        (commit_count.parse()?, commits_per_second.parse()?);
    fastrand::seed(1);
    let bucket = TenantBucket::new(&Store::new_in_memory(), &"app".parse()?);
    let imported =
        import_database(&bucket.store, &bucket.tenant, path.as_ref(), &|_, _| {}).await?;
    let source = Arc::new(FileSource(File::open(path)?, imported.page_size));
    pagefill_storage::set_retention(&bucket.store, Duration::ZERO).await?;
    let log = Arc::new(Log::open(bucket, Priority::Bulk).await?);
    let compactor = Compactor::new(
        log.clone(),
        Epoch::ZERO,
        std::env::temp_dir(),
        source.clone(),
    );

    let page_count = imported.page_count;
    let choose_page = || match distribution.as_str() {
        "zipf" => {
            (f64::from(page_count).powf(fastrand::f64()) as u64 * RANK_MULTIPLIER
                % u64::from(page_count)) as u32
                + 1
        }
        _ => fastrand::u32(1..=page_count),
    };
    let (mut written, mut layer_counts, mut max_stored_bytes) =
        (WrittenBytes::default(), Vec::new(), 0);
    for _ in 0..commit_count / commits_per_second {
        for _ in 0..commits_per_second {
            let page_numbers = std::iter::repeat_with(choose_page)
                .take(RANDOM_PAGES_PER_COMMIT)
                .chain([1]);
            written.log += append_commit(&log, &source, page_numbers.collect()).await?;
        }
        for goal in [CompactionGoal::DueLayers, CompactionGoal::DueTail] {
            compact(&compactor, &log, goal, &mut written).await?;
        }
        let head = log.lock_head();
        layer_counts.push(head.manifest.layers.len());
        max_stored_bytes = max_stored_bytes.max(head.stack.get_stored_bytes());
    }

    let WrittenBytes {
        log,
        tail_merges,
        change_files,
        snapshots,
        manifests,
        boot_packs,
    } = written;
    let parts = [
        ("log", log),
        ("tail merges", tail_merges),
        ("change files", change_files),
        ("snapshots", snapshots),
        ("manifests", manifests),
        ("boot packs", boot_packs),
    ];
    let total = (
        "total",
        parts.iter().map(|(_, byte_count)| byte_count).sum(),
    );
    for (name, byte_count) in parts.into_iter().chain([total]) {
        print!("{name} {:.2}, ", byte_count as f64 / log as f64);
    }
    println!(
        "layers mean {:.1} max {}, peak size {:.2} of the import, log {} MB",
        layer_counts.iter().sum::<usize>() as f64 / layer_counts.len() as f64,
        layer_counts.iter().max().unwrap_or(&0),
        max_stored_bytes as f64 / imported.stored_bytes as f64,
        log / 1_000_000,
    );
    Ok(())
}
