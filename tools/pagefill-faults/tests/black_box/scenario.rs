//! One imported tenant and a stock SQLite reference that receive the same statements.

use std::{
    path::{Path, PathBuf},
    sync::LazyLock,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use object_store::ObjectMeta;
use pagefill_faults::{
    audit,
    deployment::{Deployment, DeploymentOptions},
};
use pagefill_s3sim::{Fault, FaultKind};
use pagefill_testkit::{
    HranaClient, HranaError, StatementResult, StoreStats, TenantStatus, wait_until,
};
use rusqlite::Connection;

use crate::unspecified_bytes::UnspecifiedBytes;

pub const TENANT: &str = "tenant";
pub const TIMEOUT: Duration = Duration::from_secs(90);
/// A request that has not ended after this long counts as waiting.
pub const WAIT_DURATION: Duration = Duration::from_secs(2);
const UNAVAILABILITY_CODES: [&str; 2] = ["SQLITE_IOERR", "UNAVAILABLE"];
/// Reads every page of the table that [`build_item_table`] creates.
pub const SCAN_ITEMS: &str =
    "SELECT count(*), sum(tag), sum(unicode(hex(substr(body, -1)))), max(hex(body)) FROM item";

/// The path in `PAGEFILL_TEST_BINARY`, or else this workspace's binary, rebuilt if it is stale.
static BINARY: LazyLock<PathBuf> = LazyLock::new(|| {
    std::env::var_os("PAGEFILL_TEST_BINARY")
        .map(PathBuf::from)
        .unwrap_or_else(|| {
            // Naming a test target selects the features of `cargo test --workspace`, so its build is reused.
            let build = escargot::CargoBuild::new()
                .args(["--workspace", "--test", "cli"])
                .bin("pagefill")
                .current_release();
            build
                .run()
                .expect("the pagefill binary builds")
                .path()
                .to_owned()
        })
});

/// Returns `seed` plus `PAGEFILL_TEST_SEED`, and prints it.
pub fn add_test_seed(seed: u64) -> Result<u64> {
    let seed = seed + std::env::var("PAGEFILL_TEST_SEED").map_or(Ok(0), |seed| seed.parse())?;
    println!("seed {seed}");
    Ok(seed)
}

/// Returns options for a low-latency store and servers that retain nothing.
pub fn build_options(server_count: usize, fill_mb_per_s: &str) -> DeploymentOptions {
    DeploymentOptions {
        binary: BINARY.clone(),
        store_binary: std::env::var_os("PAGEFILL_TEST_STORE_BINARY")
            .map_or(BINARY.clone(), PathBuf::from),
        server_count,
        external_store: None,
        store_arguments: ["--first-byte-ms", "1-3"].map(String::from).into(),
        serve_arguments: ["--retention", "0s", "--fill-mb-per-s", fill_mb_per_s]
            .map(String::from)
            .into(),
    }
}

/// Like [`build_options`], for a test that needs the owner to last until it is killed. A change of
/// owner ends transactions and a pause of the fill, and by default a stall of 45 ms causes one.
pub fn build_stable_options(server_count: usize, fill_mb_per_s: &str) -> DeploymentOptions {
    let mut options = build_options(server_count, fill_mb_per_s);
    options.serve_arguments.push("--takeover-timeout=3s".into());
    options
}

fn read_schema_version(connection: &Connection) -> Result<u32> {
    Ok(connection.query_row("PRAGMA schema_version", [], |row| row.get(0))?)
}

/// Returns a rule for `method` on keys that contain `key_part`, whose hits can be awaited.
pub fn build_fault_point(kind: FaultKind, method: &str, key_part: &str) -> Fault {
    Fault::new(kind)
        .with_method(method)
        .with_key_contains(key_part)
        .with_count(u32::MAX.into())
}

/// Returns SQL that creates `item` with `row_count` incompressible rows of 900 bytes.
pub fn build_item_table(row_count: u32) -> String {
    format!(
        "CREATE TABLE item(id INTEGER PRIMARY KEY, tag INTEGER, body BLOB); CREATE INDEX item_by_tag ON item(tag);
         {} INSERT INTO item SELECT n, n * 7919 % 100003, randomblob(900) FROM series;",
        build_series(row_count)
    )
}

/// Returns a statement that appends `row_count` deterministic rows of `body_size` bytes to `item`.
pub fn build_item_insert(row_count: u32, body_size: u32) -> String {
    format!(
        "{} INSERT INTO item(tag, body) SELECT n, CAST(printf('%.*c', {body_size}, char(65 + n % 26)) AS BLOB) FROM series",
        build_series(row_count)
    )
}

/// Returns a `WITH` clause that defines `series(n)` as 1 to `count`.
pub fn build_series(count: u32) -> String {
    format!(
        "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {count})"
    )
}

pub fn open_reference(path: &Path) -> Result<Connection> {
    let connection = Connection::open(path)?;
    connection.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA synchronous = OFF")?;
    Ok(connection)
}

pub fn is_constraint_violation(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code() == Some(rusqlite::ErrorCode::ConstraintViolation)
}

pub struct Scenario {
    pub deployment: Deployment,
    pub reference: Connection,
    pub reference_path: PathBuf,
    /// The commits of `ANALYZE` that have left the schema version of `reference` unchanged.
    statistics_commit_count: AtomicU32,
    /// The server that receives the statements.
    pub entry_index: usize,
}

impl Scenario {
    /// Imports the database that `setup_sql` creates and starts the servers.
    pub async fn start(options: DeploymentOptions, setup_sql: &str) -> Result<Self> {
        let deployment = Deployment::create(&options).await?;
        let path = deployment.build_path("reference.db");
        open_reference(&path)?.execute_batch(setup_sql)?;
        deployment.location.import_tenant(TENANT, &path).await?;
        Self::start_imported(deployment, path).await
    }

    pub async fn start_imported(
        mut deployment: Deployment,
        reference_path: PathBuf,
    ) -> Result<Self> {
        // Only `finish` deletes the files, so that a failed test leaves its logs.
        deployment.directory.disable_cleanup(true);
        println!("files are in {}", deployment.directory.path().display());
        deployment.start_stopped_servers().await?;
        Ok(Self {
            deployment,
            reference: open_reference(&reference_path)?,
            reference_path,
            statistics_commit_count: AtomicU32::new(0),
            entry_index: 0,
        })
    }

    /// Starts with about 20 MB of items, owned by a server whose fill is paused near its beginning.
    pub async fn start_paused(server_count: usize) -> Result<Self> {
        Self::start_paused_with_options(build_stable_options(server_count, "4")).await
    }

    pub async fn start_paused_with_options(options: DeploymentOptions) -> Result<Self> {
        let scenario = Self::start(options, &build_item_table(20_000)).await?;
        scenario.pause_fill().await?;
        Ok(scenario)
    }

    pub fn build_client(&self) -> HranaClient {
        self.deployment.build_client(self.entry_index)
    }

    /// Runs one statement on both sides and requires equal rows or equal error codes.
    pub async fn execute(&self, sql: &str) -> Result<()> {
        self.compare_result(sql, self.build_client().execute(TENANT, sql).await)
    }

    /// Like [`Self::execute`], for statements that share one stream, with one request each.
    pub async fn execute_stream(&self, statements: &[impl AsRef<str>]) -> Result<()> {
        let mut stream = self.build_client().open_stream(TENANT);
        for sql in statements.iter().map(AsRef::as_ref) {
            self.compare_result(sql, stream.execute(sql).await)?;
        }
        Ok(stream.close().await?)
    }

    /// Runs `sql` on the reference and compares the outcome with the server's `result`.
    pub fn compare_result(
        &self,
        sql: &str,
        result: Result<StatementResult, HranaError>,
    ) -> Result<()> {
        let is_analyze = sql.starts_with("ANALYZE");
        let read_version = || read_schema_version(&self.reference).ok();
        let old_version = is_analyze.then(read_version);
        let expected = audit::query_rows(&self.reference, sql, []);
        if is_analyze && old_version == Some(read_version()) {
            self.statistics_commit_count.fetch_add(1, Relaxed);
        }
        match (result, expected) {
            (Ok(result), Ok(expected_rows)) => audit::compare_rows(&result.rows, &expected_rows),
            (Err(error), Err(expected))
                if is_constraint_violation(&expected)
                    && error
                        .get_code()
                        .is_some_and(|code| code.starts_with("SQLITE_CONSTRAINT")) =>
            {
                Ok(())
            }
            (result, expected) => Err(anyhow::anyhow!(
                "{:?}, expected {:?}",
                result.map(drop),
                expected.map(drop)
            )),
        }
        .with_context(|| format!("statement {sql:.300}"))
    }

    /// Requires that a read is right, waits, or fails with an error that reports unavailability.
    /// Returns whether it answered.
    pub async fn attempt_read(&self, sql: &str) -> Result<bool> {
        let url = self.deployment.servers[self.entry_index].url();
        match HranaClient::new(&url, WAIT_DURATION)
            .execute(TENANT, sql)
            .await
        {
            Err(HranaError::Transport(message)) if message.contains("timed out") => Ok(false),
            Err(error)
                if error
                    .get_code()
                    .is_some_and(|code| UNAVAILABILITY_CODES.contains(&code.as_str())) =>
            {
                Ok(false)
            }
            result => self.compare_result(sql, result).map(|()| true),
        }
    }

    /// Requires that a read waits or reports unavailability, because of `cause`.
    pub async fn require_unanswered_read(&self, sql: &str, cause: &str) -> Result<()> {
        ensure!(
            !self.attempt_read(sql).await?,
            "{sql} was answered although {cause}"
        );
        Ok(())
    }

    /// Repeats [`Self::attempt_read`] until it answers. A wrong answer is not retried.
    pub async fn wait_for_answer(&self, sql: &str) -> Result<()> {
        wait_until(&format!("{sql} is answered"), TIMEOUT, || async {
            Ok(match self.attempt_read(sql).await {
                Ok(false) => None,
                result => Some(result.map(drop)),
            })
        })
        .await?
    }

    pub async fn get_status(&self) -> Result<TenantStatus> {
        self.deployment.get_status(TENANT).await
    }

    pub async fn run_actions(&self, actions: &[&str]) -> Result<()> {
        self.deployment.run_actions(TENANT, actions).await
    }

    pub async fn set_store_faults(&self, rules: &[Fault]) -> Result<()> {
        self.deployment.set_store_faults(rules).await
    }

    pub async fn get_store_stats(&self) -> Result<StoreStats> {
        self.deployment
            .stand_in
            .as_ref()
            .context("no stand-in is running")?
            .client
            .get_stats()
            .await
    }

    /// Commits a change of the header only, which makes some server the owner.
    pub async fn open_tenant(&self) -> Result<()> {
        let version: i64 = self
            .reference
            .query_row("PRAGMA user_version", [], |row| row.get(0))?;
        self.execute(&format!("PRAGMA user_version = {}", version + 1))
            .await
    }

    /// Commits in an epoch with three running members, and returns its owner, standby and witness.
    pub async fn wait_for_group(&self) -> Result<[usize; 3]> {
        wait_until("the tenant has a group of three", TIMEOUT, || async {
            let epoch = self.get_status().await?.epoch;
            self.open_tenant().await?;
            let status = self.get_status().await?;
            Ok(match self.deployment.find_member_indexes(&status) {
                [Some(owner), Some(standby), Some(witness)] if status.epoch == epoch => {
                    Some([owner, standby, witness])
                }
                _ => None,
            })
        })
        .await
    }

    /// Opens the tenant, pauses its fill and requires that it is incomplete.
    pub async fn pause_fill(&self) -> Result<()> {
        // The fill would run while a new owner's first commit waits for the previous lease to end.
        self.run_actions(&["fill/pause"]).await?;
        self.open_tenant().await?;
        self.count_missing_pages().await.map(drop)
    }

    /// Returns the number of missing pages, and fails unless the tenant is incomplete.
    pub async fn count_missing_pages(&self) -> Result<u64> {
        let status = self.get_status().await?;
        let missing_page_count = status
            .missing_page_count
            .filter(|&count| count > 0 && status.state == "incomplete");
        missing_page_count.with_context(|| format!("the tenant is not incomplete: {status:?}"))
    }

    /// Lets the fill run until `page_count` more pages are present, then pauses it.
    pub async fn advance_fill(&self, page_count: u64) -> Result<()> {
        let target_count = self.count_missing_pages().await?.saturating_sub(page_count);
        self.run_actions(&["fill/resume"]).await?;
        wait_until("the fill advances", TIMEOUT, || async {
            Ok((self.count_missing_pages().await? <= target_count).then_some(()))
        })
        .await?;
        self.run_actions(&["fill/pause"]).await
    }

    pub async fn find_owner(&self) -> Result<usize> {
        let status = self.get_status().await?;
        (self.deployment.find_server_index(status.owner.as_deref()))
            .with_context(|| format!("no owner in {status:?}"))
    }

    /// Kills the owner, deletes its disk and directs statements to another server.
    pub async fn wipe_owner(&mut self) -> Result<()> {
        self.deployment.start_stopped_servers().await?;
        let owner = self.find_owner().await?;
        self.deployment.servers[owner].wipe().await?;
        self.entry_index = (owner + 1) % self.deployment.servers.len();
        Ok(())
    }

    /// Lists the tenant's objects whose key contains `key_part`, in key order.
    pub async fn list_objects(&self, key_part: &str) -> Result<Vec<ObjectMeta>> {
        let mut objects = self.deployment.list_objects(&format!("/{TENANT}/")).await?;
        objects.retain(|object| object.location.as_ref().contains(key_part));
        Ok(objects)
    }

    /// Requires that the file at `path` has every byte of the reference that SQLite specifies.
    pub fn compare_with_reference(&self, path: &Path) -> Result<()> {
        const SCHEMA_VERSION_BYTES: std::ops::Range<usize> = 40..44;
        // Unlike SQLite, a tenant increments the version in a commit that only changes the statistics.
        let version = read_schema_version(&audit::open_immutable(path)?)?;
        let expected_version = read_schema_version(&audit::open_immutable(&self.reference_path)?)?
            + self.statistics_commit_count.load(Relaxed);
        ensure!(
            version == expected_version,
            "schema_version is {version}, expected {expected_version}"
        );
        let unspecified_bytes = UnspecifiedBytes::find_in_file(&self.reference_path)?;
        audit::compare_files(path, &self.reference_path, |offset, block| {
            if offset == 0 {
                block[SCHEMA_VERSION_BYTES].fill(0);
            }
            unspecified_bytes.mask_block(offset, block)
        })
    }

    /// Requires that an eager restore equals the reference.
    pub async fn check_restore(&self) -> Result<()> {
        let path = self.deployment.build_path("intermediate.db");
        self.deployment
            .location
            .restore_tenant(TENANT, &path)
            .await?;
        self.compare_with_reference(&path)?;
        Ok(std::fs::remove_file(path)?)
    }

    /// Completes the fill and requires that the owner's file, a restore and the reference agree.
    pub async fn finish(mut self) -> Result<()> {
        self.deployment.start_stopped_servers().await?;
        self.open_tenant().await?;
        self.compare_with_reference(&audit::audit_tenant(&self.deployment, TENANT).await?)?;
        self.deployment.check_logs()?;
        ensure!(
            self.reference.is_autocommit(),
            "the test left a transaction open"
        );
        self.deployment.directory.disable_cleanup(false);
        Ok(())
    }
}
