//! Drives pagefill with the libsql crate. See run_failovers.py for the protocol.

use std::env;
use std::fmt::Debug;

use anyhow::{Context, Result};
use libsql::{Builder, Connection, TransactionBehavior, named_params, params};

const ROW_COUNT: i64 = 30_000;

async fn connect(token_variable: &str) -> Result<Connection> {
    let builder = Builder::new_remote(env::var("DATABASE_URL")?, env::var(token_variable)?);
    Ok(builder.build().await?.connect()?)
}

async fn query_integer(connection: &Connection, sql: &str) -> Result<i64> {
    Ok(connection
        .query(sql, ())
        .await?
        .next()
        .await?
        .context("no row")?
        .get(0)?)
}

fn assert_fails(result: libsql::Result<impl Debug>, expected_text: &str) {
    let message = result.expect_err(expected_text).to_string();
    assert!(message.contains(expected_text), "{message}");
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let connection = connect("AUTH_TOKEN").await?;
    let schema = format!(
        "CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT UNIQUE, data BLOB);
         CREATE TABLE numbers AS
             WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT {ROW_COUNT})
             SELECT i FROM n;"
    );
    connection.execute_transactional_batch(&schema).await?;
    let insert = "INSERT INTO notes (body, data) VALUES (:body, :data)";
    let transaction = connection.transaction().await?;
    transaction
        .execute(
            insert,
            named_params! {":body": "héllo", ":data": vec![0u8, 255]},
        )
        .await?;
    transaction.commit().await?;

    let transaction = connection
        .transaction_with_behavior(TransactionBehavior::ReadOnly)
        .await?;
    assert_fails(
        transaction.execute("DELETE FROM notes", ()).await,
        "READONLY",
    );
    transaction.rollback().await?;
    let reader = connect("READ_ONLY_TOKEN").await?;
    assert_fails(reader.execute("DELETE FROM notes", ()).await, "read-only");
    assert_eq!(
        query_integer(&reader, "SELECT count(*) FROM notes").await?,
        1
    );
    let interrupted = connection.transaction().await?;
    assert_eq!(interrupted.execute("DELETE FROM notes", ()).await?, 1);

    println!("failover");
    std::io::stdin().read_line(&mut String::new())?;

    assert_fails(interrupted.commit().await, "STREAM_EXPIRED");
    let row = connection
        .query("SELECT body, data FROM notes", ())
        .await?
        .next()
        .await?
        .context("no row")?;
    assert_eq!(
        (row.get::<String>(0)?, row.get::<Vec<u8>>(1)?),
        ("héllo".into(), vec![0, 255])
    );
    let mut rows = connection.query("SELECT i FROM numbers", ()).await?;
    for expected in 1..=ROW_COUNT {
        assert_eq!(
            rows.next().await?.context("no row")?.get::<i64>(0)?,
            expected
        );
    }
    assert!(rows.next().await?.is_none());
    connection
        .execute(insert, params!["new", libsql::Value::Null])
        .await?;
    assert_eq!(connection.last_insert_rowid(), 2);
    assert_fails(
        connection.execute(insert, params!["new", 0]).await,
        "UNIQUE",
    );
    assert_eq!(
        query_integer(&reader, "SELECT count(*) FROM notes").await?,
        2
    );
    Ok(())
}
