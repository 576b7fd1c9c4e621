//! A temporary copy of the source database, and the pages of it that await upload.

use std::fs::File;
use std::io::{BufReader, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Result, ensure};
use pagefill_format::{PageNumber, PageSize};
use pagefill_scratch::VerifiedFile;
use pagefill_sqlite::TemporaryDatabase;
use pagefill_storage::{ChangedFile, IncrementalImport, Progress, run_blocking};
use roaring::RoaringBitmap;
use rusqlite::Connection;
use tempfile::TempDir;

use crate::check::{
    CheckOptions, check_database, check_late_changes, check_row_sizes, find_max_payload_size,
    rebuild_full_text_indexes, rebuild_stale_indexes,
};
use crate::checksums::{PageChecksums, PageSink};
use crate::cutover::{WAL_WRITE_VERSION, WRITE_VERSION_OFFSET, fence};
use crate::litestream::ltx::{Decoder, Header};
use crate::litestream::replica::FileEntry;

pub struct Mirror {
    file: Arc<VerifiedFile>,
    page_size: PageSize,
    page_count: u32,
    pub changed_pages: RoaringBitmap,
    pub checksums: PageChecksums,
    /// An upper bound on the size of the rows that have been written since the last `check_row_sizes`.
    max_unchecked_row_bytes: u64,
    /// The full-text indexes that the last `check_contents` has found stale.
    pub stale_indexes: Vec<String>,
    _directory: TempDir,
}

impl PageSink for Mirror {
    fn resize(&mut self, page_size: PageSize, page_count: u32) -> Result<()> {
        if page_size != self.page_size {
            self.file.set_length(0)?;
            (self.page_size, self.page_count) = (page_size, 0);
        }
        self.file.set_length(page_size.to_byte_count(page_count))?;
        self.set_page_count(page_count);
        self.checksums.resize(page_size, page_count)
    }

    /// A page that already has these contents does not count as changed, so that a new snapshot
    /// causes an upload of its differences only.
    fn write_page(&mut self, page_number: PageNumber, page: &[u8]) -> Result<()> {
        self.max_unchecked_row_bytes =
            find_max_payload_size(page_number, page).max(self.max_unchecked_row_bytes);
        let offset = self.page_size.to_byte_offset(page_number);
        if !self.changed_pages.contains(page_number) {
            let mut current_page = vec![0; page.len()];
            self.file.read_exact_at(&mut current_page, offset)?;
            if current_page == page {
                return Ok(());
            }
            self.changed_pages.insert(page_number);
        }
        self.file.write_all_at(page, offset)?;
        self.checksums.write_page(page_number, page)
    }
}

impl Mirror {
    pub fn create_empty() -> Result<Self> {
        let directory = TempDir::with_prefix("pagefill-import-")?;
        let file = File::create_new(directory.path().join("mirror.db"))?;
        Ok(Self {
            file: Arc::new(VerifiedFile::new(file)),
            page_size: PageSize::DEFAULT,
            page_count: 0,
            changed_pages: RoaringBitmap::new(),
            checksums: PageChecksums::default(),
            max_unchecked_row_bytes: 0,
            stale_indexes: Vec::new(),
            _directory: directory,
        })
    }

    /// Returns a mirror of what `import` has uploaded, and its position in the source if that is known.
    pub async fn download(
        import: &IncrementalImport,
        progress: Progress<'_>,
    ) -> Result<(Self, Option<Vec<u8>>)> {
        let mut mirror = Self::create_empty()?;
        let file = mirror.file.clone();
        let (page_size, position) =
            (import.download(file.clone(), progress).await?).unwrap_or((PageSize::DEFAULT, None));
        run_blocking(move || {
            let page_count = (file.get_length() / page_size.get() as u64) as u32;
            (mirror.page_size, mirror.page_count) = (page_size, page_count);
            mirror.checksums.resize(page_size, page_count)?;
            let mut page = vec![0; page_size.get()];
            for page_number in 1..=page_count {
                file.read_exact_at(&mut page, page_size.to_byte_offset(page_number))?;
                mirror.checksums.write_page(page_number, &page)?;
            }
            Ok((mirror, position))
        })
        .await
    }

    pub fn get_changes(&self) -> ChangedFile<'_> {
        ChangedFile {
            file: &self.file,
            page_size: self.page_size,
            page_count: self.page_count,
            changed_pages: &self.changed_pages,
        }
    }

    fn set_page_count(&mut self, page_count: u32) {
        self.changed_pages
            .remove_range(page_count.saturating_add(1)..);
        (self.changed_pages).insert_range(self.page_count.saturating_add(1)..=page_count);
        self.page_count = page_count;
    }

    /// Applies the LTX file `source`, which was listed as `entry`. After an error the mirror is unusable.
    pub fn apply_file(&mut self, entry: &FileEntry, source: impl Read) -> Result<Header> {
        let mut decoder = Decoder::new(BufReader::new(source))?;
        let header = decoder.header;
        ensure!(
            (header.min_txid, header.max_txid) == (entry.min_txid, entry.max_txid),
            "its header has TXIDs {:016x} to {:016x}",
            header.min_txid,
            header.max_txid
        );
        ensure!(header.page_count > 0, "its database has no pages");
        ensure!(
            header.page_size == self.page_size || header.is_snapshot(),
            "its page size is {}, expected {}",
            header.page_size.get(),
            self.page_size.get()
        );
        self.resize(header.page_size, header.page_count)?;
        let mut page = vec![0; self.page_size.get()];
        while let Some(page_number) = decoder.read_page(&mut page)? {
            self.write_page(page_number, &page)?;
        }
        Ok(header)
    }

    /// Runs `operation`, which must only read, on a connection to the mirror.
    pub fn query_database<T>(&self, operation: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        TemporaryDatabase::new(self.file.clone())?
            .use_connection(|connection| operation(&connection))
    }

    /// Runs `check_database` on `source`, which has the mirror's state or a later one, or else on the mirror.
    pub fn check_contents(
        &mut self,
        source: Option<&Connection>,
        options: CheckOptions,
    ) -> Result<()> {
        let check = |connection: &Connection| check_database(connection, options);
        self.stale_indexes = source.map_or_else(|| self.query_database(check), check)?;
        self.max_unchecked_row_bytes = 0;
        Ok(())
    }

    /// Rebuilds the indexes that `check_contents` has found stale. No page can be applied afterwards.
    pub fn rebuild_checked_indexes(&mut self) -> Result<()> {
        let stale_indexes = std::mem::take(&mut self.stale_indexes);
        if stale_indexes.is_empty() {
            return Ok(());
        }
        self.change_database(|connection| rebuild_full_text_indexes(connection, &stale_indexes))
    }

    /// Drops the write fence, checks what has changed since `check_contents`, and rebuilds stale indexes.
    /// No page can be applied afterwards.
    pub fn remove_fence(&mut self, options: CheckOptions) -> Result<()> {
        (self.file).write_all_at(&[WAL_WRITE_VERSION], WRITE_VERSION_OFFSET as u64)?;
        self.changed_pages.insert(1);
        let may_have_oversized_row = self.max_unchecked_row_bytes > options.max_value_size.as_u64();
        let stale_indexes = std::mem::take(&mut self.stale_indexes);
        self.change_database(|connection| {
            fence::drop_fence_objects(connection)?;
            // The check reads every page while writes are stopped, so it runs only if it can fail.
            if may_have_oversized_row {
                check_row_sizes(connection, options.max_value_size)?;
            }
            let stale_indexes = check_late_changes(connection, options.policy, &stale_indexes)?;
            rebuild_stale_indexes(connection)?;
            rebuild_full_text_indexes(connection, &stale_indexes)
        })
    }

    /// Runs `operation` in a transaction on the mirror. No page can be applied afterwards.
    fn change_database(&mut self, operation: impl FnOnce(&Connection) -> Result<()>) -> Result<()> {
        let mut database = TemporaryDatabase::new(self.file.clone())?;
        let page_count = database.use_connection(|connection| {
            connection.execute_batch("BEGIN")?;
            operation(&connection)?;
            connection.execute_batch("COMMIT; PRAGMA wal_checkpoint(TRUNCATE)")?;
            anyhow::Ok(connection.query_row("PRAGMA page_count", [], |row| row.get(0))?)
        })?;
        self.changed_pages |= database.list_written_pages();
        self.set_page_count(page_count);
        Ok(())
    }
}
