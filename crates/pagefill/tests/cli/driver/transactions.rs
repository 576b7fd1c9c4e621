//! Transactions without faults.

use pagefill_client::{ErrorKind, TransactionMode, blocking};

use super::{Service, TENANT, execute_with_retries, list_values, query_value};

const INSERT: &str = "INSERT INTO t (value) VALUES (?)";
/// Makes a transaction that is not rolled back block the test.
const NO_EXPIRY: [&str; 2] = ["--transaction-idle-timeout", "5m"];

#[tokio::test]
async fn deferred_begin_needs_no_request() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    for sql in ["BEGIN", "COMMIT", "BEGIN", "ROLLBACK"] {
        connection.execute(sql, ()).await.unwrap();
    }
    assert_eq!(proxy.count_requests(), 0);
    let mut transaction = connection.transaction(Default::default()).await.unwrap();
    transaction.execute(INSERT, [1]).await.unwrap();
    assert_eq!(list_values(&mut service.connect()).await, [0; 0]);
    transaction.commit().await.unwrap();
    assert_eq!(proxy.count_requests(), 2);
    assert_eq!(list_values(&mut service.connect()).await, [1]);
}

#[tokio::test]
async fn dropping_rolls_back_and_releases_the_write_lock() {
    let service = Service::start(1, &NO_EXPIRY).await;
    let (mut connection, mut other) = (service.connect(), service.connect());
    let sql = "CREATE TEMP TABLE kept AS SELECT 7";
    connection.execute(sql, ()).await.unwrap();
    let transaction = connection.transaction(TransactionMode::Immediate);
    transaction
        .await
        .unwrap()
        .execute(INSERT, [1])
        .await
        .unwrap();
    other.execute(INSERT, [2]).await.unwrap();
    assert_eq!(
        query_value::<i64>(&mut connection, "SELECT * FROM kept").await,
        7
    );

    connection.execute("BEGIN", ()).await.unwrap();
    connection.execute(INSERT, [3]).await.unwrap();
    drop(connection);
    other.execute(INSERT, [4]).await.unwrap();
    assert_eq!(list_values(&mut other).await, [2, 4]);
}

#[tokio::test]
async fn blocking_transaction_commits_or_rolls_back_when_dropped() {
    let service = Service::start(1, &NO_EXPIRY).await;
    let config = service.create_config(TENANT);
    let run = move || {
        let client = blocking::Client::new()?;
        let (mut connection, mut other) = (client.connect(&config), client.connect(&config));
        connection
            .transaction(TransactionMode::Deferred)?
            .execute(INSERT, [1])?;
        let mut transaction = other.transaction(TransactionMode::Immediate)?;
        transaction.execute_many(INSERT, [[2], [3]])?;
        transaction.commit()?;
        connection.execute_script("BEGIN; INSERT INTO t (value) VALUES (4)")?;
        drop(connection);
        other.execute(INSERT, [5])
    };
    let thread = tokio::task::spawn_blocking(|| std::thread::spawn(run).join().unwrap());
    thread.await.unwrap().unwrap();
    assert_eq!(list_values(&mut service.connect()).await, [2, 3, 5]);
}

#[tokio::test]
async fn statement_after_or_rollback_does_not_leave_its_transaction() {
    let service = Service::start(1, &[]).await;
    let mut connection = service.connect();
    let mut transaction = connection.transaction(Default::default()).await.unwrap();
    transaction.execute(INSERT, [1]).await.unwrap();
    let result = transaction.execute("INSERT OR ROLLBACK INTO t (value) VALUES (1)", ());
    assert_eq!(result.await.unwrap_err().kind(), ErrorKind::Constraint);
    transaction.execute(INSERT, [2]).await.unwrap_err();
    transaction.commit().await.unwrap_err();
    assert_eq!(list_values(&mut connection).await, [0; 0]);
}

#[tokio::test]
async fn refused_commit_leaves_no_transaction_to_swallow_later_writes() {
    let service = Service::start(1, &[]).await;
    let mut connection = service.connect();
    let sql = "CREATE TABLE child (id REFERENCES t DEFERRABLE INITIALLY DEFERRED)";
    connection.execute(sql, ()).await.unwrap();
    let mut transaction = connection.transaction(Default::default()).await.unwrap();
    let sql = "INSERT INTO child VALUES (5)";
    transaction.execute(sql, ()).await.unwrap();
    assert_eq!(
        transaction.commit().await.unwrap_err().kind(),
        ErrorKind::Constraint
    );
    connection.execute(INSERT, [1]).await.unwrap();
    assert_eq!(list_values(&mut service.connect()).await, [1]);

    // Without the guard, the program can repair the violation, as in SQLite.
    connection.execute("BEGIN", ()).await.unwrap();
    connection.execute(sql, ()).await.unwrap();
    connection.commit().await.unwrap_err();
    let repair = connection.execute("INSERT INTO t VALUES (5, 2)", ());
    repair.await.unwrap();
    connection.commit().await.unwrap();
    assert_eq!(list_values(&mut service.connect()).await, [1, 2]);
}

#[tokio::test]
async fn conflict_aborts_the_transaction_and_is_retryable() {
    let service = Service::start(1, &[]).await;
    let mut connection = service.connect();
    connection.execute("BEGIN", ()).await.unwrap();
    list_values(&mut connection).await;
    service.connect().execute(INSERT, [1]).await.unwrap();
    let error = connection.execute(INSERT, [2]).await.unwrap_err();
    assert_eq!(
        (error.kind(), error.is_retryable()),
        (ErrorKind::Busy, true)
    );
    assert!(connection.has_lost_transaction());
    connection.commit().await.unwrap_err();
    connection.rollback().await;
    assert_eq!(list_values(&mut connection).await, [1]);
}

#[tokio::test]
async fn expired_transaction_does_not_continue_in_autocommit_mode() {
    let service = Service::start(1, &["--transaction-idle-timeout", "100ms"]).await;
    let (mut connection, mut other) = (service.connect(), service.connect());
    connection.execute("BEGIN", ()).await.unwrap();
    connection.execute(INSERT, [1]).await.unwrap();
    execute_with_retries(&mut other, "INSERT INTO t (value) VALUES (2)").await;
    for value in [3, 4] {
        let error = connection.execute(INSERT, [value]).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::TransactionAborted);
    }
    connection.commit().await.unwrap_err();
    assert_eq!(list_values(&mut other).await, [2]);
}

#[tokio::test]
async fn batch_is_atomic_inside_a_transaction() {
    let service = Service::start(1, &[]).await;
    let mut connection = service.connect();
    let mut transaction = connection.transaction(Default::default()).await.unwrap();
    for (values, expected_index) in [([1, 1], Some(1)), ([2, 3], None), ([4, 2], Some(1))] {
        let statements = values.map(|value| pagefill_client::Statement::new(INSERT, [value]));
        let error = transaction.execute_batch(statements).await.err();
        assert_eq!(
            error.and_then(|error| error.statement_index()),
            expected_index
        );
    }
    transaction.commit().await.unwrap();
    assert_eq!(list_values(&mut connection).await, [2, 3]);
}

#[tokio::test]
async fn rollback_to_a_savepoint_succeeds_in_a_lost_transaction_which_stays_lost() {
    let service = Service::start(1, &["--transaction-idle-timeout", "1s"]).await;
    let (mut connection, mut other) = (service.connect(), service.connect());
    let script = "BEGIN; INSERT INTO t (value) VALUES (1); SAVEPOINT a";
    connection.execute_script(script).await.unwrap();
    execute_with_retries(&mut other, "INSERT INTO t (value) VALUES (2)").await;
    connection.execute("ROLLBACK TO a", ()).await.unwrap();
    connection.execute_script("ROLLBACK TO a;").await.unwrap();
    for sql in ["INSERT INTO t (value) VALUES (3)", "RELEASE a", "COMMIT"] {
        let error = connection.execute(sql, ()).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::TransactionAborted);
    }
    let script = "ROLLBACK TO a; ROLLBACK; INSERT INTO t (value) VALUES (4)";
    connection.execute_script(script).await.unwrap();
    assert_eq!(list_values(&mut other).await, [2, 4]);
}

#[tokio::test]
async fn only_a_write_to_the_tenant_waits_for_the_write_lock() {
    let service = Service::start(1, &["--transaction-idle-timeout", "60s"]).await;
    let (mut connection, mut writer) = (service.connect(), service.connect());
    // After the rollback, the server wrongly expects `t` to be a temporary table.
    assert!(connection.takes_write_lock("DELETE FROM t"));
    let script = "BEGIN; CREATE TEMP TABLE t (value); ROLLBACK";
    connection.execute_script(script).await.unwrap();
    assert!(!connection.takes_write_lock("DELETE FROM t"));
    (connection
        .execute("CREATE TEMP TABLE report (id)", ())
        .await)
        .unwrap();
    let script = "BEGIN; INSERT INTO t (value) VALUES (1)";
    writer.execute_script(script).await.unwrap();
    for sql in ["INSERT INTO report VALUES (1)", "UPDATE report SET id = 2"] {
        assert_eq!(
            connection
                .execute(sql, ())
                .await
                .unwrap()
                .affected_row_count,
            1
        );
    }
    let commit = async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        writer.commit().await.unwrap();
    };
    let insert = connection.execute("INSERT INTO t (value) SELECT max(value) + 1 FROM t", ());
    tokio::join!(insert, commit).0.unwrap();
    assert_eq!(list_values(&mut writer).await, [1, 2]);
}
