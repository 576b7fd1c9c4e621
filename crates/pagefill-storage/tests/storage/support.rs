//! A tenant's owner without a server, beside a reference copy of every state that it commits.

use std::{collections::BTreeMap, ops::Range, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use pagefill_format::{
    Commit, IdempotencyRecord, LayerEncoder, LayerId, LayerKind, LogRecord, NodeIdentity,
    Ownership, PageNumber, PageSize, PageSource, Position, Seal, Successor, TenantName, Txid,
    encode_resident_layer, envelope::Envelope,
};
use pagefill_storage::{
    BucketCopy, CompactionGoal, Compactor, Log, PreparedRestore, RestoreTarget, StorageError,
    TenantBucket, finish_deletion, fork_tenant, import_database, list_deleted_tenants,
    restore_database, set_retention, sweep_deleted_tenant, undelete_tenant, upload_layer,
};
use pagefill_store::{Priority, Store, Tuning};

pub const DAY: Duration = Duration::from_secs(24 * 3600);
pub const PRIORITY: Priority = Priority::Commit;
/// A larger commit is uploaded as a layer of its own.
const MAX_RESIDENT_PAGE_COUNT: usize = 200;

/// Returns `0..default_count`, or `0..PAGEFILL_TEST_SEEDS`, or only `PAGEFILL_TEST_SEED`.
pub fn list_seeds(default_count: u64) -> Range<u64> {
    let read_variable = |name| {
        std::env::var(name)
            .ok()
            .map(|text| text.parse::<u64>().unwrap())
    };
    match read_variable("PAGEFILL_TEST_SEED") {
        Some(seed) => seed..seed + 1,
        None => 0..read_variable("PAGEFILL_TEST_SEEDS").unwrap_or(default_count),
    }
}

pub fn parse_name(name: &str) -> TenantName {
    name.parse().unwrap()
}

/// Returns an in-memory store in which every read and write takes `latency`.
pub fn create_slow_store(latency: Duration) -> Store {
    let config = ThrottleConfig {
        wait_get_per_call: latency,
        wait_put_per_call: latency,
        ..Default::default()
    };
    Store::from_object_store(
        Arc::new(ThrottledStore::new(InMemory::new(), config)),
        Tuning::default(),
    )
}

/// Returns the keys that contain `pattern`, in order.
pub async fn list_keys(store: &Store, pattern: &str) -> Vec<String> {
    let keys = store
        .list("", PRIORITY)
        .await
        .unwrap()
        .into_iter()
        .map(|entry| entry.key);
    keys.filter(|key| key.contains(pattern)).collect()
}

pub async fn claim_copy(source: &Store, destination: &Store) -> Result<BucketCopy, StorageError> {
    let target = RestoreTarget::Latest;
    BucketCopy::claim(source.clone(), "s3://source", destination.clone(), target).await
}

pub async fn sweep_all(store: &Store) {
    for tenant in list_deleted_tenants(store).await.unwrap() {
        let bucket = TenantBucket::new(store, &tenant);
        sweep_deleted_tenant(&bucket).await.unwrap();
    }
}

/// A database state: element N is page N + 1.
#[derive(Clone, PartialEq)]
pub struct Pages(pub Vec<Bytes>);

impl std::fmt::Debug for Pages {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let parts: Vec<_> = self.0.iter().map(|page| &page[..]).collect();
        write!(
            formatter,
            "{} pages, checksum {:08x}",
            parts.len(),
            pagefill_format::compute_checksum(&parts)
        )
    }
}

impl pagefill_storage::LocalPages for Pages {}

impl PageSource for Pages {
    fn read_page(&self, page_number: PageNumber) -> Result<Vec<u8>, String> {
        let page = self.0.get((page_number as usize).wrapping_sub(1));
        page.map(|page| page.to_vec())
            .ok_or_else(|| "out of range".into())
    }
}

/// The pages that one commit writes, and the size of the database afterwards.
#[derive(Clone)]
pub struct Write {
    pub pages: BTreeMap<PageNumber, Bytes>,
    pub page_count: u32,
}

impl Pages {
    pub fn read(path: &Path, page_size: usize) -> Self {
        let bytes = Bytes::from(std::fs::read(path).unwrap());
        Self(
            bytes
                .chunks(page_size)
                .map(|page| bytes.slice_ref(page))
                .collect(),
        )
    }

    /// Returns a SQLite database with a table, an index, overflow chains and free pages.
    pub fn generate(page_size: usize, row_count: usize) -> Self {
        let file = tempfile::NamedTempFile::new().unwrap();
        let sql = format!(
            "PRAGMA page_size = {page_size}; PRAGMA synchronous = OFF; PRAGMA journal_mode = OFF;
             CREATE TABLE item (id INTEGER PRIMARY KEY, key INTEGER, body TEXT);
             CREATE INDEX item_key ON item (key);
             WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {row_count})
             INSERT INTO item SELECT id, id * 7919 % 10007,
                 printf('%d%.*c', id, iif(id % 50 = 0, 2 * {page_size}, 100), 'x') FROM ids;
             DELETE FROM item WHERE id % 150 = 0;
             ANALYZE;"
        );
        rusqlite::Connection::open(file.path())
            .unwrap()
            .execute_batch(&sql)
            .unwrap();
        Self::read(file.path(), page_size)
    }

    pub fn count_pages(&self) -> u32 {
        self.0.len() as u32
    }

    /// Returns a write of `write_count` random pages, and of every page by which `page_count` grows
    /// the database. Half of them are copies of other pages, which gives the B-trees cycles and
    /// shared children.
    pub fn generate_write(&self, write_count: usize, page_count: u32) -> Write {
        let page_numbers = (0..write_count)
            .map(|_| fastrand::u32(1..=page_count))
            .chain(self.count_pages() + 1..=page_count);
        let generate_page = |page_number: PageNumber| {
            let is_copy = page_number > self.count_pages() || (page_number > 1 && fastrand::bool());
            let index = if is_copy {
                fastrand::usize(..self.0.len())
            } else {
                page_number as usize - 1
            };
            let mut page = self.0[index].to_vec();
            let stamp_offset = page.len() / 2;
            fastrand::fill(&mut page[stamp_offset..][..8]);
            (page_number, page.into())
        };
        Write {
            pages: page_numbers.map(generate_page).collect(),
            page_count,
        }
    }

    /// Returns a write that is usually small, and sometimes large, growing or shrinking.
    pub fn generate_any_write(&self) -> Write {
        let page_count = self.count_pages();
        match fastrand::u8(..20) {
            0 => self.generate_write(
                fastrand::usize(..3),
                fastrand::u32(page_count.div_ceil(4)..=page_count),
            ),
            1 => self.generate_write(1, page_count + fastrand::u32(..1500)),
            2 => self.generate_write(fastrand::usize(..1500), page_count),
            _ => self.generate_write(fastrand::usize(1..30), page_count + fastrand::u32(..2)),
        }
    }

    /// Returns the write that turns these pages into `newer`.
    pub fn diff(&self, newer: Self) -> Write {
        let page_count = newer.count_pages();
        let changed = (1..)
            .zip(newer.0)
            .filter(|(number, page)| self.0.get(*number as usize - 1) != Some(page));
        Write {
            pages: changed.collect(),
            page_count,
        }
    }

    pub fn apply(&mut self, write: &Write) {
        self.0.resize(write.page_count as usize, Bytes::new());
        for (page_number, page) in &write.pages {
            self.0[*page_number as usize - 1] = page.clone();
        }
    }
}

pub fn generate_seal() -> Seal {
    let owner = NodeIdentity {
        id: "server".into(),
        incarnation: fastrand::u64(..),
        rack: "rack".into(),
        address: "127.0.0.1:1".into(),
    };
    Seal::new(Successor::Owned(Ownership::new(owner).into()))
}

pub async fn open_log(store: &Store, name: &str) -> Result<Log, StorageError> {
    Log::open_current(TenantBucket::new(store, &parse_name(name)), PRIORITY).await
}

pub async fn restore_pages(
    store: &Store,
    name: &str,
    target: RestoreTarget,
) -> Result<(Txid, Pages), StorageError> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("restored.db");
    let report = restore_database(store, &parse_name(name), &path, target, &|_, _| {}).await?;
    Ok((report.txid, Pages::read(&path, report.page_size.get())))
}

#[derive(Clone)]
pub struct Owner {
    pub store: Store,
    pub name: String,
    pub log: Arc<Log>,
    pub compactor: Arc<Compactor>,
    pub retention: Duration,
    /// The position of the next record, which is ahead of the log's while records are in flight.
    pub position: Position,
    pub timestamp_ms: u64,
    pub states: BTreeMap<Txid, Pages>,
    pub max_resident_page_count: usize,
}

impl Owner {
    /// Imports `pages` as a new tenant, and takes it over.
    pub async fn import(store: &Store, name: &str, pages: Pages, retention: Duration) -> Self {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), pages.0.concat()).unwrap();
        import_database(store, &parse_name(name), file.path(), &|_, _| {})
            .await
            .unwrap();
        Self::acquire(store, name, [(Txid::FIRST, pages)].into(), retention).await
    }

    /// Imports a database of about 100 pages into a new store.
    pub async fn create(retention: Duration) -> Self {
        Self::import(
            &Store::new_in_memory(),
            "app",
            Pages::generate(512, 300),
            retention,
        )
        .await
    }

    pub async fn acquire(
        store: &Store,
        name: &str,
        mut states: BTreeMap<Txid, Pages>,
        retention: Duration,
    ) -> Self {
        set_retention(store, retention).await.unwrap();
        let bucket = TenantBucket::new(store, &parse_name(name));
        Log::open_settled(bucket, PRIORITY).await.unwrap();
        let log = Arc::new(open_log(store, name).await.unwrap());
        assert!(
            log.seal(log.get_position().epoch, generate_seal(), 3)
                .await
                .unwrap()
        );
        let state = log.lock_head().state.clone();
        states.split_off(&(state.txid + 1));
        let layout_hint = Arc::new(states[&state.txid].clone());
        let compactor = Compactor::new(
            log.clone(),
            state.position.epoch,
            std::env::temp_dir(),
            layout_hint,
        );
        Self {
            store: store.clone(),
            name: name.into(),
            log,
            compactor,
            retention,
            position: state.position,
            timestamp_ms: state.timestamp_ms,
            states,
            max_resident_page_count: MAX_RESIDENT_PAGE_COUNT,
        }
    }

    /// Returns a successor, which has sealed this owner's epoch.
    pub async fn start_successor(&self) -> Self {
        Self::acquire(&self.store, &self.name, self.states.clone(), self.retention).await
    }

    pub async fn fork(&self, name: &str, target: RestoreTarget) -> Result<Self, StorageError> {
        let txid = fork_tenant(
            &self.store,
            &parse_name(&self.name),
            &parse_name(name),
            target,
        )
        .await?
        .txid;
        Ok(Self::acquire(
            &self.store,
            name,
            [(txid, self.states[&txid].clone())].into(),
            self.retention,
        )
        .await)
    }

    /// Returns this owner with restores, verifications and successors directed at a copy of the bucket.
    pub fn read_from(&self, store: &Store) -> Self {
        Self {
            store: store.clone(),
            ..self.clone()
        }
    }

    pub fn get_txid(&self) -> Txid {
        *self.states.keys().next_back().unwrap()
    }

    pub fn get_pages(&self) -> &Pages {
        &self.states[&self.get_txid()]
    }

    /// Encodes `write` as a group of `txid_count` transactions, 2 ms after the last, and allocates its slot.
    pub async fn prepare_record(
        &mut self,
        write: &Write,
        txid_count: u64,
    ) -> (Position, LogRecord) {
        let (first_txid, last_txid, mut pages) = (
            self.get_txid() + 1,
            self.get_txid() + txid_count,
            self.get_pages().clone(),
        );
        pages.apply(write);
        self.states.insert(last_txid, pages.clone());
        let id = LayerId::generate(LayerKind::Commit, self.position.epoch, last_txid);
        let (page_size, page_count) = (
            PageSize::try_from(pages.0[0].len() as u32).unwrap(),
            write.page_count,
        );
        let layer = if write.pages.len() <= self.max_resident_page_count {
            encode_resident_layer(
                id,
                first_txid,
                page_count,
                page_size,
                write
                    .pages
                    .iter()
                    .map(|(number, page)| (*number, &page[..])),
            )
        } else {
            let encoder = LayerEncoder::new(
                id,
                first_txid,
                page_count,
                page_size,
                write.pages.keys().collect(),
                Arc::new(pages),
            );
            upload_layer(&self.log.bucket, id, || encoder, PRIORITY, &|_, _| {})
                .await
                .unwrap()
        };
        let position = self.position;
        (self.position, self.timestamp_ms) = (position.add_slots(1), self.timestamp_ms + 2);
        let durable_slot_count = self.log.count_durable_slots(position.epoch);
        (
            position,
            LogRecord::Commit(Commit {
                timestamp_ms: self.timestamp_ms,
                durable_slot_count,
                layer: Some(layer),
                ..Commit::default()
            }),
        )
    }

    pub async fn prepare_small_record(&mut self) -> (Position, LogRecord) {
        let write = self
            .get_pages()
            .generate_write(3, self.get_pages().count_pages());
        self.prepare_record(&write, 1).await
    }

    /// Returns whether the record is durable.
    pub async fn append_record(&self, (position, record): (Position, LogRecord)) -> bool {
        let conflicting_record = self
            .log
            .create_record(position, &record.encode(), PRIORITY)
            .await
            .unwrap();
        conflicting_record.is_none() && self.log.apply(position, record).unwrap()
    }

    pub async fn commit(&mut self, write: &Write, txid_count: u64) {
        let record = self.prepare_record(write, txid_count).await;
        assert!(self.append_record(record).await);
    }

    /// Commits a small write with `record`.
    pub async fn commit_idempotency_record(&mut self, record: IdempotencyRecord) {
        let (position, LogRecord::Commit(mut commit)) = self.prepare_small_record().await else {
            unreachable!()
        };
        commit.idempotency_records.push(record);
        assert!(
            self.append_record((position, LogRecord::Commit(commit)))
                .await
        );
    }

    pub async fn commit_small_writes(&mut self, commit_count: usize) {
        for _ in 0..commit_count {
            let record = self.prepare_small_record().await;
            assert!(self.append_record(record).await);
        }
    }

    pub async fn compact(&self, goal: CompactionGoal) {
        if let Some(job) = self.compactor.plan(goal) {
            job.run().await.unwrap();
        }
    }

    pub async fn collect_garbage(&self) -> usize {
        self.compactor
            .find_garbage()
            .await
            .unwrap()
            .delete()
            .await
            .unwrap()
    }

    /// Replaces every layer with one snapshot, and collects what that releases.
    pub async fn rewrite_backup(&self) {
        self.compact(CompactionGoal::Tail).await;
        self.compact(CompactionGoal::Snapshot).await;
        self.collect_garbage().await;
    }

    /// Ends the log in a deletion, as a server does before it writes the tombstone.
    pub async fn seal_deleted(&self) {
        let seal = Seal {
            successor: Successor::Deleted,
            ..generate_seal()
        };
        assert!(self.log.seal(self.position.epoch, seal, 1).await.unwrap());
    }

    pub async fn delete(&self) {
        self.seal_deleted().await;
        assert!(finish_deletion(&self.log.bucket).await.unwrap());
    }

    /// Stages a restore in place, and returns the seal that commits it.
    pub async fn stage_restore(&mut self, target: RestoreTarget) -> Result<Seal, StorageError> {
        let restore = PreparedRestore::new(&self.log, self.position.epoch, target).await?;
        let pages = self.states[&restore.get_source_txid()].clone();
        let successor = restore.stage(&self.log).await?;
        self.states.insert(self.get_txid().next(), pages);
        Ok(Seal::new(successor))
    }

    /// Restores the tenant in place, and becomes its next owner.
    pub async fn restore_in_place(&mut self, target: RestoreTarget) -> Result<(), StorageError> {
        self.log.refresh_manifest(PRIORITY).await?;
        let seal = self.stage_restore(target).await?;
        assert!(self.log.seal(self.position.epoch, seal, 1).await?);
        *self = self.start_successor().await;
        Ok(())
    }

    /// Undeletes the tenant that this owner deleted, and returns its new owner.
    pub async fn undelete(&self) -> Result<Self, StorageError> {
        undelete_tenant(&self.log.bucket, Some(self.position.epoch.next())).await?;
        Ok(self.start_successor().await)
    }

    pub async fn restore(&self, target: RestoreTarget) -> Result<(Txid, Pages), StorageError> {
        restore_pages(&self.store, &self.name, target).await
    }

    /// Asserts that the backup restores to the newest reference state.
    pub async fn check_backup(&self) {
        assert_eq!(
            self.restore(RestoreTarget::Latest).await.unwrap(),
            (self.get_txid(), self.get_pages().clone())
        );
    }

    pub async fn check_every_state(&self) {
        for (txid, pages) in &self.states {
            let restored = self.restore(RestoreTarget::Txid(*txid)).await;
            assert_eq!(restored.unwrap(), (*txid, pages.clone()));
        }
    }

    pub async fn verify(&self) -> Result<Txid, StorageError> {
        let report =
            pagefill_storage::verify_tenant(&self.store, &parse_name(&self.name), &|_, _| {}).await;
        report.map(|report| report.txid)
    }

    pub async fn list_keys(&self, pattern: &str) -> Vec<String> {
        list_keys(&self.store, &format!("/{}/{pattern}", self.name)).await
    }

    pub async fn delete_record(&self, position: Position) {
        let keys = self.list_keys(&format!("log/{position}")).await;
        assert_eq!(keys.len(), 1);
        self.store.delete(&keys, PRIORITY).await.unwrap();
    }
}
