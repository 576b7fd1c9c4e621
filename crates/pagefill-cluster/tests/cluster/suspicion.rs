//! What a standby does for a client that suspects the owner. Time is virtual.

use std::time::Duration;

use pagefill_cluster::{Node, ParsedPipeline, Suspicion};
use pagefill_sql::{Access, ClientProfile};
use pagefill_storage::{Log, TenantBucket, import_database};
use pagefill_store::{Priority, Store};
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use crate::crashes::{Cluster, SETTLING_TIME};

const STORE_DELAY: Duration = Duration::from_millis(50);
/// Less than a ping takes to become late.
const MARGIN: Duration = Duration::from_millis(2);

/// A tenant with one row in each page, of which its standby has none.
struct Fixture {
    cluster: Cluster,
    owner: usize,
    standby: usize,
    owner_id: u64,
}

fn format_read(id: u32) -> String {
    format!("SELECT version FROM item WHERE id = {id}")
}

async fn parse_sql(sql: &str) -> ParsedPipeline {
    let request =
        json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]});
    let request = serde_json::from_value(request).unwrap();
    (ParsedPipeline::new(request, ClientProfile::Hrana).await).unwrap()
}

async fn read_owner_id(cluster: &Cluster) -> u64 {
    let store = Store::from_object_store(cluster.network.bucket.clone(), Default::default());
    let log = Log::open(TenantBucket::new(&store, &cluster.tenant), Priority::Urgent);
    let log = log.await.unwrap();
    log.catch_up(1, Priority::Urgent).await.unwrap();
    (log.lock_head().state.ownership.as_ref().unwrap().owner).incarnation
}

impl Fixture {
    async fn start() -> Self {
        let mut cluster = Cluster::start(3, pagefill_format::Durability::Bucket).await;
        let path = cluster.directory.path().join("source.db");
        let schema = "PRAGMA page_size = 512;
            CREATE TABLE item (id INTEGER PRIMARY KEY, version INTEGER, body BLOB);
            WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
            INSERT INTO item SELECT n, 7, zeroblob(400) FROM series;";
        let connection = rusqlite::Connection::open(&path).unwrap();
        connection.execute_batch(schema).unwrap();
        cluster.tenant = "sparse".parse().unwrap();
        let store = Store::from_object_store(cluster.network.bucket.clone(), Default::default());
        (import_database(&store, &cluster.tenant, &path, &|_, _| {}).await).unwrap();
        let write = cluster.execute(0, "UPDATE item SET version = 8 WHERE id = 1");
        write.await.unwrap();
        sleep(2 * SETTLING_TIME).await;
        let [owner, standby, _] = cluster.get_group(0).await;
        let owner_id = read_owner_id(&cluster).await;
        cluster.set_store_delay(standby, STORE_DELAY);
        // Between the pings that every server sends each second.
        sleep(Duration::from_millis(300)).await;
        Self {
            cluster,
            owner,
            standby,
            owner_id,
        }
    }

    fn get_standby(&self) -> &Node {
        self.cluster.get_node(self.standby)
    }

    async fn execute_on_suspicion(&self, sql: &str, is_hedge: bool) -> Option<String> {
        let suspicion = Suspicion {
            member_id: self.owner_id,
            is_hedge,
        };
        let (parsed, grant) = (parse_sql(sql).await, Access::ReadWrite.into());
        let execution = (self.get_standby()).execute_on_suspicion(
            &self.cluster.tenant,
            &parsed,
            grant,
            suspicion,
        );
        (execution.await.unwrap()).map(|body| String::from_utf8(body.into()).unwrap())
    }

    /// Returns whether the standby needs the store to read the unchanged row `id`. The owner must have failed.
    async fn is_cold(&self, id: u32) -> bool {
        let (sql, started_at) = (format_read(id), Instant::now());
        let response = self.cluster.execute(self.standby, &sql).await.unwrap();
        assert!(response.contains(r#""value":"7""#), "{response}");
        started_at.elapsed() >= STORE_DELAY
    }
}

#[tokio::test(start_paused = true)]
async fn standby_starts_a_read_together_with_its_ping() {
    let fixture = Fixture::start().await;
    fixture.cluster.crash_servers(&[fixture.owner]);
    let (sql, started_at) = (format_read(9000), Instant::now());
    let response = fixture.execute_on_suspicion(&sql, true).await.unwrap();
    assert!(response.contains(r#""value":"7""#), "{response}");
    let duration = started_at.elapsed();
    assert!(
        (STORE_DELAY..=STORE_DELAY + MARGIN).contains(&duration),
        "{duration:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn standby_fetches_the_pages_of_a_write_before_its_copy_arrives() {
    let fixture = Fixture::start().await;
    let cluster = &fixture.cluster;
    cluster.crash_servers(&[fixture.owner]);
    let sql = "UPDATE item SET version = version + 1 WHERE id = 9000 RETURNING version";
    let (parsed, started_at) = (parse_sql(sql).await, Instant::now());
    let probe =
        (fixture.get_standby()).probe_with_prefetch(&cluster.tenant, &parsed, fixture.owner_id);
    assert!(!probe.await);
    sleep_until(started_at + STORE_DELAY * 3 / 4).await;
    let response = cluster.execute(fixture.standby, sql).await.unwrap();
    // The prefetch has not executed it.
    assert!(response.contains(r#""value":"8""#), "{response}");
    let duration = started_at.elapsed();
    assert!(duration <= 2 * STORE_DELAY + 4 * MARGIN, "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn prefetch_of_a_write_starts_the_takeover_and_that_of_a_read_does_not() {
    for (sql, is_takeover_expected) in [
        ("DELETE FROM item WHERE id = 9000".into(), true),
        (format_read(9000), false),
    ] {
        let fixture = Fixture::start().await;
        fixture.cluster.crash_servers(&[fixture.owner]);
        let (standby, parsed) = (fixture.get_standby(), parse_sql(&sql).await);
        let probe = standby.probe_with_prefetch(&fixture.cluster.tenant, &parsed, fixture.owner_id);
        assert!(!probe.await);
        // Without a request, a standby waits for 1.5 s.
        sleep(Duration::from_secs(1)).await;
        let owner_id = read_owner_id(&fixture.cluster).await;
        assert_eq!(owner_id != fixture.owner_id, is_takeover_expected, "{sql}");
        assert!(
            fixture
                .cluster
                .execute(fixture.standby, &format_read(9000))
                .await
                .unwrap()
                .contains(r#""value":"7""#)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn live_owner_gets_no_hedge_and_only_its_first_false_suspicion_fetches_pages() {
    let fixture = Fixture::start().await;
    let (cluster, network) = (&fixture.cluster, &fixture.cluster.network);
    let ids =
        [fixture.owner, fixture.standby].map(|index| cluster.processes[index].address.clone());
    network.reply_delays.lock().insert(ids, MARGIN);
    network.messages.lock().clear();
    for id in [3000, 6000, 9000] {
        assert_eq!(
            fixture.execute_on_suspicion(&format_read(id), true).await,
            None
        );
    }
    let has_sql = |message: &[u8]| String::from_utf8_lossy(message).contains("SELECT version");
    assert!(
        !network
            .messages
            .lock()
            .iter()
            .any(|(_, message)| has_sql(message))
    );
    // The only copy of a request does go to the owner.
    let write = "UPDATE item SET version = 9 WHERE id = 12000";
    fixture.execute_on_suspicion(write, false).await.unwrap();
    assert_eq!(cluster.get_group(0).await[0], fixture.owner);

    sleep(2 * STORE_DELAY).await;
    cluster.crash_servers(&[fixture.owner]);
    for (id, is_cold_expected) in [(3000, false), (6000, true), (9000, true)] {
        assert_eq!(fixture.is_cold(id).await, is_cold_expected, "{id}");
    }
}
