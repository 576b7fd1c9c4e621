//! Imports a template, and gives it change files and a log tail as `pagefill-bench` does.

use std::{path::Path, sync::Arc};

use anyhow::{Result, ensure};
use pagefill_bench::{
    application::{Template, TemplateSpec},
    catalog::TemplateSource,
    dataset::bind_arguments,
};
use pagefill_format::{
    Commit, LayerId, LayerKind, LogRecord, PageNumber, PageSize, PageSource, Seal, Successor,
    TenantName, encode_resident_layer, envelope::Envelope,
};
use pagefill_storage::{CompactionGoal, Compactor, LocalPages, Log, TenantBucket, import_database};
use pagefill_store::{Priority, Store};
use pagefill_testkit::Statement;

/// The shares of the aging writes after which a log record ends. All but the last are compacted.
const RECORD_ENDS: [f64; 5] = [0.6, 0.85, 0.95, 0.996, 1.0];

struct FileContents(PageSize, Vec<u8>);

impl PageSource for FileContents {
    fn read_page(&self, page_number: PageNumber) -> Result<Vec<u8>, String> {
        let mut pages = self.1.chunks(self.0.get());
        let page = pages.nth(page_number.wrapping_sub(1) as usize);
        Ok(page.ok_or("the page is past the end")?.to_vec())
    }
}

impl LocalPages for FileContents {}

fn apply_transactions(path: &Path, transactions: &[Vec<Statement>]) -> Result<Vec<u8>> {
    let connection = rusqlite::Connection::open(path)?;
    connection.execute_batch("PRAGMA synchronous = OFF; BEGIN")?;
    for statement in transactions.iter().flatten() {
        connection.execute(&statement.sql, bind_arguments(&statement.args))?;
    }
    connection.execute_batch("COMMIT")?;
    drop(connection);
    Ok(std::fs::read(path)?)
}

pub async fn import_aged_template(
    store: &Store,
    tenant: &TenantName,
    source_path: &Path,
    template: &mut Template,
    write_count: u64,
) -> Result<()> {
    import_database(store, tenant, source_path, &|_, _| {}).await?;
    if write_count == 0 {
        return Ok(());
    }
    let log =
        Arc::new(Log::open_current(TenantBucket::new(store, tenant), Priority::Urgent).await?);
    let seal = Seal::new(Successor::Released);
    ensure!(log.seal(log.get_position().epoch, seal, 3).await?);
    let mut transactions = TemplateSpec::plan_aging(template, write_count);
    fastrand::Rng::with_seed(0).shuffle(&mut transactions);
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("aged.db");
    std::fs::copy(source_path, &path)?;
    let page_size = log.lock_head().stack.page_size;
    let (mut start, mut previous) = (0, Arc::new(FileContents(page_size, std::fs::read(&path)?)));
    for share in RECORD_ENDS {
        let end = (transactions.len() as f64 * share) as usize;
        let bytes = apply_transactions(&path, &transactions[start..end])?;
        let mut previous_pages = previous.1.chunks(page_size.get());
        let pages = (1..).zip(bytes.chunks(page_size.get()));
        let pages = Vec::from_iter(pages.filter(|(_, page)| previous_pages.next() != Some(page)));
        let state = log.lock_head().state.clone();
        let (position, txid) = (state.position, state.txid + 1);
        let id = LayerId::generate(LayerKind::Commit, position.epoch, txid);
        let page_count = (bytes.len() / page_size.get()) as u32;
        let layer = encode_resident_layer(id, txid, page_count, page_size, pages);
        let record = LogRecord::Commit(Commit {
            timestamp_ms: state.timestamp_ms + 1,
            layer: Some(layer),
            ..Commit::default()
        });
        (log.create_record(position, &record.encode(), Priority::Commit)).await?;
        ensure!(log.apply(position, record)?);
        (start, previous) = (end, Arc::new(FileContents(page_size, bytes)));
        let scratch_directory = directory.path().to_owned();
        let compactor = Compactor::new(
            log.clone(),
            position.epoch,
            scratch_directory,
            previous.clone(),
        );
        if let Some(job) = compactor.plan(CompactionGoal::Tail).filter(|_| share < 1.0) {
            job.run().await?;
        }
    }
    Ok(())
}
