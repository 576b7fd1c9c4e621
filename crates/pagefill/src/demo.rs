//! `pagefill demo`: loses a server and checks what its tenants answer afterwards.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures::future::try_join_all;
use pagefill_cluster::{TenantState, TenantStatus};
use pagefill_format::TenantName;
use pagefill_hrana::Value;
use pagefill_process::wait_until;
use pagefill_storage::{RestoreTarget, import_database, restore_database};
use pagefill_store::{Store, Tuning};
use reqwest::Method;
use rusqlite::Connection;
use rustix::process::Signal;
use serde_json::json;
use tokio::task::spawn_blocking;

use crate::admin_client::AdminOptions;
use crate::local_cluster::{LocalCluster, Member};
use crate::output::{create_table, format_bytes, print_line};

const SERVER_COUNT: u16 = 3;
/// The approximate size of one customer with its index entry.
const BYTES_PER_CUSTOMER: u64 = 280;
const WRITE_COUNT_BEFORE_CRASH: i64 = 20;
/// The fill is capped so that it lasts long enough to watch.
const FILL_SECONDS: f64 = 8.0;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct DemoArgs {
    /// Number of tenants
    #[arg(
        long,
        default_value_t = 9,
        value_name = "COUNT",
        value_parser = clap::value_parser!(u16).range(1..=100)
    )]
    tenants: u16,

    /// Size of each tenant, such as `200MB` or `1 GiB`
    #[arg(long, default_value = "40MB")]
    size: ByteSize,
}

impl DemoArgs {
    pub async fn run(self) -> Result<()> {
        let directory = tempfile::Builder::new()
            .prefix("pagefill-demo-")
            .tempdir()?;
        let names = (1..=self.tenants).map(|index| format!("shop-{index}").parse());
        let tenants: Vec<TenantName> = names.collect::<Result<_, _>>()?;
        let customer_count = i64::try_from(self.size.as_u64() / BYTES_PER_CUSTOMER)?.max(1);

        print_line("1. Starting a stand-in for S3 (30-80 ms a request) and three servers")?;
        let mut cluster = LocalCluster::start(directory.path()).await?;
        let server_megabytes =
            self.size.as_mb() * f64::from(self.tenants) / f64::from(SERVER_COUNT);
        let fill_argument = format!(
            "--fill-mb-per-s={}",
            (server_megabytes / FILL_SECONDS).max(0.5)
        );
        cluster
            .start_servers(SERVER_COUNT, None, &[fill_argument])
            .await?;
        let store = Store::connect(&cluster.get_store_options(), Tuning::default())?;

        print_line(format!(
            "2. Importing {} SQLite databases of {}",
            tenants.len(),
            format_bytes(self.size.as_u64())
        ))?;
        let source_path = directory.path().join("source.db");
        let path = source_path.clone();
        spawn_blocking(move || create_database(&path, customer_count)).await??;
        try_join_all(
            tenants
                .iter()
                .map(|tenant| import_database(&store, tenant, &source_path, &|_, _| {})),
        )
        .await?;

        print_line(format!(
            "3. Committing {WRITE_COUNT_BEFORE_CRASH} orders to each through `pagefill proxy`, which calls their owners"
        ))?;
        let proxy = cluster.start_proxy().await?;
        let client = Client::new(&proxy, &cluster.servers[0])?;
        let statuses = try_join_all(tenants.iter().map(|tenant| client.warm_up(tenant))).await?;
        let list_owned = |server: &Member| -> Vec<_> {
            let is_owned =
                |status: &&TenantStatus| status.owner.as_deref() == Some(&server.node_id);
            statuses
                .iter()
                .filter(is_owned)
                .map(|status| &status.name)
                .collect()
        };
        let victim = cluster
            .servers
            .iter()
            .max_by_key(|server| list_owned(server).len())
            .context("no server")?;
        let survivor = cluster
            .servers
            .iter()
            .find(|server| server.pid != victim.pid)
            .context("no second server")?;
        let (lost_tenants, client) = (list_owned(victim), Client::new(&proxy, survivor)?);

        print_line(format!(
            "4. Killing {}, which the proxy is using for {} tenants, and deleting its disk",
            victim.node_id,
            lost_tenants.len()
        ))?;
        fail_over(&client, victim, &lost_tenants, customer_count).await?;

        print_line("5. Writing to each while the background fill copies the missing pages")?;
        let order_count = write_during_fill(&client, &lost_tenants).await?;

        print_line("6. Comparing each filled file with a full restore from the bucket")?;
        let check = |tenant| check_tenant(&client, &store, tenant, order_count, directory.path());
        try_join_all(lost_tenants.iter().copied().map(check)).await?;
        print_line(format!(
            "   Byte-identical, integrity_check passes, and all {order_count} acknowledged orders of each are there.\n\n\
             Run `pagefill dev` for a cluster that stays up."
        ))
    }
}

struct Client {
    http: reqwest::Client,
    url: String,
    admin: AdminOptions,
}

impl Client {
    /// SQL goes to `proxy`, and the requests for a status to `server`.
    fn new(proxy: &Member, server: &Member) -> Result<Self> {
        Ok(Self {
            http: reqwest::Client::builder()
                .no_proxy()
                .timeout(TIMEOUT)
                .build()?,
            url: proxy.url.clone(),
            admin: AdminOptions::from_url(&server.url),
        })
    }

    /// Executes `sql` with one argument in autocommit mode, and returns its rows.
    async fn execute(
        &self,
        tenant: &TenantName,
        sql: &str,
        argument: Value,
    ) -> Result<Vec<Vec<Value>>> {
        let statement = json!({"sql": sql, "args": [argument]});
        let body = json!({"requests": [{"type": "execute", "stmt": statement}, {"type": "close"}]});
        let request = self
            .http
            .post(format!("{}/t/{tenant}/v3/pipeline", self.url));
        let response: serde_json::Value = request.json(&body).send().await?.json().await?;
        serde_json::from_value(response["results"][0]["response"]["result"]["rows"].clone())
            .with_context(|| format!("{tenant} answered {sql:?} with {response}"))
    }

    async fn get_status(&self, tenant: &TenantName) -> Result<TenantStatus> {
        self.admin.get_json(&["tenants", tenant.as_str()]).await
    }

    async fn insert_order(&self, tenant: &TenantName, order_id: i64) -> Result<()> {
        let sql = "INSERT INTO orders VALUES (?, unixepoch())";
        self.execute(tenant, sql, Value::Integer { value: order_id })
            .await?;
        Ok(())
    }

    /// Commits the first orders and waits until `tenant` has a standby.
    async fn warm_up(&self, tenant: &TenantName) -> Result<TenantStatus> {
        for order_id in 1..=WRITE_COUNT_BEFORE_CRASH {
            self.insert_order(tenant, order_id).await?;
        }
        wait_until(&format!("{tenant} has a standby"), TIMEOUT, || async {
            Ok(Some(self.get_status(tenant).await?).filter(|status| status.standby.is_some()))
        })
        .await
    }
}

fn format_email(customer_id: i64) -> String {
    format!(
        "customer-{:08x}@example.com",
        (customer_id as u32).wrapping_mul(2_654_435_761)
    )
}

fn create_database(path: &Path, customer_count: i64) -> Result<()> {
    let connection = Connection::open(path)?;
    connection.execute_batch(
        "PRAGMA synchronous = OFF;
         BEGIN;
         CREATE TABLE customers (id INTEGER PRIMARY KEY, email TEXT NOT NULL UNIQUE, notes TEXT);
         CREATE TABLE orders (id INTEGER PRIMARY KEY, created_at INTEGER)",
    )?;
    let mut insert =
        connection.prepare("INSERT INTO customers VALUES (?, ?, hex(randomblob(95)))")?;
    for customer_id in 1..=customer_count {
        insert.execute((customer_id, format_email(customer_id)))?;
    }
    Ok(connection.execute_batch("COMMIT")?)
}

/// Kills `victim`, and prints how long after that each tenant answers a query on a random row.
async fn fail_over(
    client: &Client,
    victim: &Member,
    tenants: &[&TenantName],
    customer_count: i64,
) -> Result<()> {
    let crash_time = Instant::now();
    victim.process.send_signal(Signal::KILL)?;
    let delete_disk = async {
        victim.process.wait_for_exit(TIMEOUT).await?;
        Ok(tokio::fs::remove_dir_all(&victim.data_directory).await?)
    };
    let query_tenant = async |tenant: &&TenantName| {
        let customer_id = fastrand::i64(1..=customer_count);
        let sql = "SELECT id, length(notes), (SELECT count(*) FROM orders) FROM customers WHERE email = ?";
        let email = Value::Text {
            value: format_email(customer_id),
        };
        let actual = client.execute(tenant, sql, email).await?;
        let latency = crash_time.elapsed();
        let expected =
            [[customer_id, 190, WRITE_COUNT_BEFORE_CRASH].map(|value| Value::Integer { value })];
        ensure!(
            actual == expected,
            "{tenant} answered {actual:?}, expected {expected:?}"
        );
        // A standby can answer before any server owns the tenant.
        let get_owned_status = || async {
            let status = client.get_status(tenant).await?;
            let has_moved = (status.owner.as_ref()).is_some_and(|owner| *owner != victim.node_id);
            Ok(has_moved.then_some(status))
        };
        let status = wait_until("the tenant has a new owner", TIMEOUT, get_owned_status).await?;
        Ok([
            tenant.to_string(),
            status.owner.unwrap_or_default(),
            format!("{} ms", latency.as_millis()),
            format!("{} of {}", status.missing_page_count, status.page_count),
        ])
    };
    let (rows, ()) = tokio::try_join!(try_join_all(tenants.iter().map(query_tenant)), delete_disk)?;
    let mut table = create_table([
        "TENANT",
        "NEW OWNER",
        "KILL TO FIRST ANSWER",
        "PAGES STILL MISSING",
    ]);
    table.add_rows(rows);
    print_line(format!(
        "\n   {}\n",
        table.trim_fmt().replace('\n', "\n   ")
    ))
}

/// Commits one order a second to each tenant until all are complete. Returns the order count.
async fn write_during_fill(client: &Client, tenants: &[&TenantName]) -> Result<i64> {
    let mut order_count = WRITE_COUNT_BEFORE_CRASH;
    let mut interval = tokio::time::interval(REPORT_INTERVAL);
    loop {
        interval.tick().await;
        order_count += 1;
        try_join_all(
            tenants
                .iter()
                .map(|tenant| client.insert_order(tenant, order_count)),
        )
        .await?;
        let statuses = try_join_all(tenants.iter().map(|tenant| client.get_status(tenant))).await?;
        let missing_page_count: u64 = statuses
            .iter()
            .map(|status| u64::from(status.missing_page_count))
            .sum();
        let page_count: u64 = statuses
            .iter()
            .map(|status| u64::from(status.page_count))
            .sum();
        let percent = 100 * page_count.saturating_sub(missing_page_count) / page_count.max(1);
        let bar = "#".repeat(percent as usize * 40 / 100);
        print_line(format!(
            "   [{bar:.<40}] {percent:3}% local, order {order_count} committed"
        ))?;
        if statuses
            .iter()
            .all(|status| status.state == TenantState::Complete)
        {
            return Ok(order_count);
        }
    }
}

async fn check_tenant(
    client: &Client,
    store: &Store,
    tenant: &TenantName,
    order_count: i64,
    directory: &Path,
) -> Result<()> {
    client
        .admin
        .send_request(Method::POST, &["tenants", tenant.as_str(), "checkpoint"])
        .await?;
    let filled_path = client
        .get_status(tenant)
        .await?
        .database_path
        .context("no database_path")?;
    let restored_path = directory.join(format!("{tenant}.db"));
    restore_database(
        store,
        tenant,
        &restored_path,
        RestoreTarget::Latest,
        &|_, _| {},
    )
    .await?;
    let check_files = move || {
        ensure!(
            has_same_contents(&filled_path, &restored_path)?,
            "the filled file differs from the restored one"
        );
        let sql =
            "SELECT integrity_check, (SELECT count(*) FROM orders) FROM pragma_integrity_check";
        let actual: (String, i64) =
            Connection::open(&restored_path)?.query_row(sql, [], |row| row.try_into())?;
        ensure!(
            actual == ("ok".to_owned(), order_count),
            "expected ok and {order_count} orders, actual {actual:?}"
        );
        Ok(())
    };
    spawn_blocking(check_files)
        .await?
        .with_context(|| format!("tenant {tenant}"))
}

fn has_same_contents(left_path: &Path, right_path: &Path) -> Result<bool> {
    let (mut left, mut right) = (
        BufReader::new(File::open(left_path)?),
        BufReader::new(File::open(right_path)?),
    );
    loop {
        let (left_bytes, right_bytes) = (left.fill_buf()?, right.fill_buf()?);
        let length = left_bytes.len().min(right_bytes.len());
        if length == 0 || left_bytes[..length] != right_bytes[..length] {
            return Ok(left_bytes.is_empty() && right_bytes.is_empty());
        }
        left.consume(length);
        right.consume(length);
    }
}
