//! Runs a prepared INSERT between `transaction()` and `rollback()`. The argument says where it is prepared:
//! on the `connection` before the transaction, on the `transaction`, or on an `other` connection.
//! With `unprepared`, it runs with `Connection::execute`.

use std::env;

use libsql::Builder;

const INSERT: &str = "INSERT INTO entries VALUES (1)";

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let builder = Builder::new_remote(env::var("DATABASE_URL")?, String::new());
    let database = builder.build().await?;
    let (connection, target) = (database.connect()?, env::args().nth(1));
    let mut statement = match target.as_deref() {
        Some("other") => database.connect()?.prepare(INSERT).await?,
        _ => connection.prepare(INSERT).await?,
    };
    let transaction = connection.transaction().await?;
    if target.as_deref() == Some("transaction") {
        statement = transaction.prepare(INSERT).await?;
    }
    let is_success = match target.as_deref() {
        Some("unprepared") => connection.execute(INSERT, ()).await.is_ok(),
        _ => statement.execute(()).await.is_ok(),
    };
    println!("{is_success}");
    Ok(transaction.rollback().await?)
}
