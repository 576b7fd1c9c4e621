//! A connection's state through the loss of servers.

use pagefill_client::{Client, Config, Connection, ErrorKind};
use pagefill_testkit::allocate_address;

use super::{Service, TENANT, list_values, query_value};

const COUNTERS: &str = "SELECT last_insert_rowid() || ' ' || changes() || ' ' || total_changes()";

impl Service {
    /// Kills the tenant's owner and deletes its disk.
    async fn wipe_owner(&self) {
        let servers = &self.cluster.servers;
        let status = servers[0].admin().get_tenant(TENANT).await.unwrap();
        let index = self.cluster.find_server_index(&status.owner.unwrap());
        servers[index.unwrap()].wipe().await.unwrap();
    }

    /// Ends every stream of the only server.
    async fn restart_server(&mut self) {
        self.cluster.servers[0].terminate().await.unwrap();
        self.cluster.servers[0].start().await.unwrap();
    }
}

async fn run_script(connection: &mut Connection, sql: &str) {
    connection.execute_script(sql).await.unwrap();
}

#[tokio::test]
async fn settings_and_counters_survive_a_failover() {
    let service = Service::start(3, &[]).await;
    let (mut plain, mut configured) = (service.connect(), service.connect());
    run_script(&mut plain, "INSERT INTO t VALUES (7, 1), (8, 2)").await;
    let script = "INSERT INTO t VALUES (9, 3); PRAGMA case_sensitive_like = ON; \
                  PRAGMA secure_delete = FAST; PRAGMA foreign_keys = OFF; \
                  BEGIN; PRAGMA foreign_keys = ON; COMMIT; \
                  SELECT missing; PRAGMA query_only = ON";
    configured.execute_script(script).await.unwrap_err();
    service.wipe_owner().await;

    assert_eq!(query_value::<String>(&mut plain, COUNTERS).await, "8 2 2");
    assert_eq!(
        query_value::<String>(&mut configured, COUNTERS).await,
        "9 1 1"
    );
    for (sql, expected) in [
        ("SELECT 'a' LIKE 'A'", 0),
        ("PRAGMA secure_delete", 2),
        ("PRAGMA foreign_keys", 0),
        ("PRAGMA query_only", 0),
    ] {
        assert_eq!(
            query_value::<i64>(&mut configured, sql).await,
            expected,
            "{sql}"
        );
    }
}

#[tokio::test]
async fn transaction_that_cannot_be_replayed_can_only_roll_back() {
    let service = Service::start(3, &[]).await;
    let mut connection = service.connect();
    let script = "BEGIN; PRAGMA recursive_triggers = ON; INSERT INTO t (value) VALUES (1)";
    run_script(&mut connection, script).await;
    query_value::<i64>(&mut connection, "SELECT random()").await;
    service.wipe_owner().await;
    for sql in ["INSERT INTO t (value) VALUES (2)", "COMMIT", "SELECT 1"] {
        let error = connection.execute(sql, ()).await.unwrap_err();
        assert!(error.is_retryable(), "{sql}: {error}");
        assert!(connection.has_lost_transaction());
    }
    connection.rollback().await;
    assert_eq!(list_values(&mut connection).await, [0; 0]);
    assert!(query_value::<bool>(&mut connection, "PRAGMA recursive_triggers").await);
}

#[tokio::test]
async fn transaction_continues_after_the_loss_of_its_entry_server() {
    let service = Service::start(3, &["--transaction-idle-timeout", "1m"]).await;
    let [_, standby, entry] = service.wait_for_group().await;
    let urls = [standby, entry].map(|server| format!("{}/t/{TENANT}/", server.url()));
    let config = Config::new(&urls.join(",")).unwrap().with_seeds_only();
    let mut connections = std::iter::repeat_with(|| Client::new().connect(&config));
    let has_entry = |connection: &Connection| connection.get_preferred_url() == urls[1];
    let mut connection = connections.find(has_entry).unwrap();
    run_script(&mut connection, "BEGIN; INSERT INTO t (value) VALUES (1)").await;
    entry.wipe().await.unwrap();
    run_script(&mut connection, "INSERT INTO t (value) VALUES (2); COMMIT").await;
    assert_eq!(list_values(&mut service.connect()).await, [1, 2]);
}

#[tokio::test]
async fn lost_temporary_objects_are_an_error_unless_they_were_dropped() {
    let mut service = Service::start(1, &[]).await;
    let (mut keeper, mut dropper) = (service.connect(), service.connect());
    for connection in [&mut keeper, &mut dropper] {
        run_script(connection, "CREATE TEMP TABLE t (value)").await;
    }
    run_script(&mut dropper, "DROP TABLE temp.t").await;
    run_script(&mut keeper, "BEGIN; DROP TABLE temp.t").await;
    keeper.rollback().await;
    service.restart_server().await;

    for _ in 0..2 {
        let result = keeper.execute("INSERT INTO t (value) VALUES (1)", ()).await;
        assert_eq!(result.unwrap_err().kind(), ErrorKind::StateLost);
        assert!(!keeper.is_usable());
    }
    assert_eq!(list_values(&mut dropper).await, [0; 0]);
}

#[tokio::test]
async fn vacuum_fails_if_its_auto_vacuum_setting_was_lost() {
    let mut service = Service::start(1, &[]).await;
    let mut connection = service.connect();
    run_script(&mut connection, "PRAGMA auto_vacuum = FULL").await;
    service.restart_server().await;
    let error = connection.execute("VACUUM", ()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StateLost);
    run_script(&mut connection, "PRAGMA auto_vacuum = FULL").await;
    run_script(&mut connection, "VACUUM").await;
    assert_eq!(
        query_value::<i64>(&mut connection, "PRAGMA auto_vacuum").await,
        1
    );
    service.restart_server().await;
    run_script(&mut connection, "VACUUM").await;
}

#[tokio::test]
async fn result_of_begin_has_the_rowid_of_a_script_or_a_failed_batch() {
    let service = Service::start(1, &[]).await;
    let mut connection = service.connect();
    let read_rowid = async |connection: &mut Connection| {
        let result = connection.execute("BEGIN", ()).await.unwrap();
        connection.rollback().await;
        result.last_insert_rowid
    };
    run_script(&mut connection, "INSERT INTO t VALUES (7, 1)").await;
    assert_eq!(read_rowid(&mut connection).await, Some(7));
    let rows = [[8, 2], [8, 3]];
    let result = connection.execute_many("INSERT INTO t VALUES (?, ?)", rows);
    result.await.unwrap_err();
    assert_eq!(read_rowid(&mut connection).await, Some(8));
}

#[tokio::test]
async fn counters_that_a_server_cannot_restore_are_an_error() {
    let mut service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    proxy.lock_state().removes_restart_baton = true;
    let script = "PRAGMA foreign_keys = OFF; INSERT INTO t VALUES (7, 1)";
    run_script(&mut connection, script).await;
    service.restart_server().await;
    let error = connection.execute(COUNTERS, ()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StateLost);
    assert!(!query_value::<bool>(&mut connection, "PRAGMA foreign_keys").await);
}

#[tokio::test]
async fn refused_connection_is_retryable_also_for_a_write() {
    let config = Config::new(&format!("http://{}/t/acme/", allocate_address())).unwrap();
    let mut connection = Client::new().connect(&config);
    let error = connection.execute("DELETE FROM t", ()).await.unwrap_err();
    assert_eq!((error.code(), error.is_retryable()), ("UNAVAILABLE", true));
}
