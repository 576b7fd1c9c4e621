//! No request sees what a failed, stopped or aborted run has left in a connection.

mod cases;
mod corpus;
mod injection;
mod search;

use std::sync::Arc;

use pagefill_hrana::{Stmt, StreamRequest, StreamResponse, StreamResult};
use pagefill_sql::{Access, ClientProfile, Limits};
use pagefill_sqlite::{Connection, Database, DatabaseOptions, Execution, Workload, WriteAccess};
use pagefill_storage::{Log, TenantBucket, import_database, run_blocking};
use pagefill_store::{Priority, Store};
use pagefill_volume::Volume;
use tempfile::TempDir;

const PAGE_SIZE: i64 = 1024;

/// A volume whose commits never become durable, with one pool of connections.
struct Tenant {
    database: Arc<Database>,
}

/// A statement's rows and count of changes, or its error.
type Answer = Result<String, String>;

fn create_request(sql: &str) -> StreamRequest {
    match sql.contains("; ") {
        true => StreamRequest::Sequence(sql.into()),
        false => StreamRequest::Execute {
            stmt: Stmt::new(sql, Vec::new()),
        },
    }
}

fn get_answer(result: &StreamResult) -> Answer {
    match result {
        StreamResult::Ok {
            response: StreamResponse::Execute { result },
        } => Ok(format!(
            "{:?} {}",
            result.rows, result.changes.affected_row_count
        )),
        StreamResult::Ok { .. } => Ok(String::new()),
        StreamResult::Error { error } => Err(format!("{}: {}", error.code, error.message)),
    }
}

impl Tenant {
    fn new(volume: Arc<Volume>) -> Self {
        let options = DatabaseOptions {
            limits: Limits::default(),
            max_transaction_bytes: 1 << 20,
            is_run_ahead_disabled: false,
            shared: Default::default(),
        };
        Self {
            database: Database::new(volume, options),
        }
    }

    /// Returns the same volume with an empty pool.
    fn create_pool(&self) -> Self {
        Self::new(self.database.volume.clone())
    }

    /// Undoes every commit, and empties the pool.
    fn restore_state(&self) {
        self.database.drop_idle_connections();
        self.database.volume.discard_undurable_changes();
    }

    fn connect(&self) -> Connection {
        self.database.acquire_connection().unwrap()
    }

    fn execute(&self, connection: &mut Connection, statements: &[&str]) -> Execution {
        let requests = statements.iter().copied().map(create_request).collect();
        let workload = Workload::new(requests, ClientProfile::Native, Default::default());
        let access = WriteAccess::new(&self.database.volume);
        let guard = access.try_lock();
        (self.database).execute(
            connection,
            &workload.into(),
            Access::ReadWrite,
            Some(access),
            guard,
        )
    }

    fn list_answers(&self, connection: &mut Connection, statements: &[&str]) -> Vec<Answer> {
        Vec::from_iter((self.execute(connection, statements).results.iter()).map(get_answer))
    }

    /// Runs `statements` as one stream, on a pooled connection if there is one.
    fn run_stream(&self, statements: &[&str]) -> Vec<Answer> {
        let mut connection = self.connect();
        let answers = self.list_answers(&mut connection, statements);
        self.database.release_connection(connection);
        answers
    }

    fn has_idle_connection(&self) -> bool {
        let connection = self.database.take_idle_connection();
        (connection.map(|connection| self.database.release_connection(connection))).is_some()
    }

    fn hash_pages(&self) -> Vec<u64> {
        let snapshot = self.database.volume.begin_snapshot();
        let mut page = [0; PAGE_SIZE as usize];
        Vec::from_iter((1..=snapshot.page_count).map(|page_number| {
            snapshot.read_page(page_number, &mut page).unwrap().unwrap();
            xxhash_rust::xxh3::xxh3_64(&page)
        }))
    }
}

/// Calls `test` on a blocking thread, with a tenant of [`corpus::SCHEMA`] whose pages are all local.
async fn run_on_tenant<T: Send + 'static>(test: impl FnOnce(Tenant) -> T + Send + 'static) -> T {
    injection::install_allocation_hooks();
    let (directory, store) = (TempDir::new().unwrap(), Store::new_in_memory());
    let (path, name) = (directory.path().join("source.db"), "app".parse().unwrap());
    let schema = corpus::SCHEMA;
    let script = format!("PRAGMA synchronous = OFF; PRAGMA page_size = {PAGE_SIZE}; {schema}");
    (rusqlite::Connection::open(&path).unwrap())
        .execute_batch(&script)
        .unwrap();
    (import_database(&store, &name, &path, &|_, _| {}).await).unwrap();
    let log = Log::open(TenantBucket::new(&store, &name), Priority::Urgent).await;
    let volume_directory = directory.path().join("volume");
    let volume = Volume::open(volume_directory, log.unwrap().into(), Arc::default());
    let volume = volume.await.unwrap();
    volume.fill().await.unwrap();
    let tenant = Tenant::new(volume.clone());
    let result = run_blocking(move || {
        injection::install_file_hooks(|| drop(tenant.connect()));
        test(tenant)
    });
    let result = result.await;
    volume.close(false).await;
    result
}
