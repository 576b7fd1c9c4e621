//! Applies migrations to one tenant. A file's transaction also inserts its number into a table, so
//! it commits at most once, even beside another run.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pagefill_client::{Connection, Error, ErrorKind, Statement, params};

use super::files::Migration;

const TABLE: &str = "_pagefill_migrations";
const MAX_ATTEMPT_COUNT: u32 = 5;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Returns the checksum of each applied version.
async fn read_checksums(connection: &mut Connection) -> Result<HashMap<i64, String>, Error> {
    let sql = format!("SELECT version, checksum FROM {TABLE}");
    match connection.execute(&sql, ()).await {
        Err(error) if error.message().starts_with("no such table") => Ok(HashMap::new()),
        result => (result?.rows.iter())
            .map(|row| Ok((row.get(0)?, row.get(1)?)))
            .collect(),
    }
}

/// Repeats `operation` after a failure that need not last. It must be safe to repeat.
async fn retry_operation<T>(mut operation: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let is_transient =
        |error: &Error| error.is_retryable() || error.kind() == ErrorKind::OutcomeUnknown;
    for attempt_index in 0..MAX_ATTEMPT_COUNT - 1 {
        match operation().await {
            Err(error) if error.downcast_ref().is_some_and(is_transient) => {
                tokio::time::sleep(FIRST_RETRY_DELAY * (1 << attempt_index)).await
            }
            result => return result,
        }
    }
    operation().await
}

/// Returns the migrations that the tenant lacks. Fails if one that it has was changed since.
pub async fn list_pending(
    mut connection: Connection,
    migrations: &[Migration],
) -> Result<Vec<&Migration>> {
    let checksums = retry_operation(async || Ok(read_checksums(&mut connection).await?)).await?;
    let mut pending = Vec::new();
    for migration in migrations {
        match checksums.get(&migration.version) {
            None => pending.push(migration),
            Some(checksum) => check_unchanged(migration, checksum)?,
        }
    }
    Ok(pending)
}

fn check_unchanged(migration: &Migration, checksum: &str) -> Result<()> {
    ensure!(
        checksum == migration.checksum,
        "{} differs from the file that was applied as number {}; restore it, and add a new one",
        migration.file_name,
        migration.version
    );
    Ok(())
}

/// `connect` returns a new connection, so that no file's pragmas reach the next.
pub async fn apply_migration(
    connect: impl AsyncFn() -> Result<Connection>,
    migration: &Migration,
) -> Result<()> {
    retry_operation(async || {
        let Err(error) = run_statements(connect().await?, migration).await else {
            return Ok(());
        };
        // Another run may have applied it, or this one did and lost the response.
        let checksums = read_checksums(&mut connect().await?).await;
        match checksums.unwrap_or_default().get(&migration.version) {
            Some(checksum) => check_unchanged(migration, checksum),
            None => Err(error),
        }
    })
    .await
}

async fn run_statements(mut connection: Connection, migration: &Migration) -> Result<()> {
    let name = &migration.file_name;
    for statement in &migration.leading_statements {
        (connection.execute(&statement.sql, ()).await)
            .with_context(|| format!("{name}, line {}", statement.line_number))?;
    }
    let columns = "version INTEGER PRIMARY KEY, name TEXT NOT NULL, checksum TEXT NOT NULL, \
                   applied_at TEXT NOT NULL";
    let bookkeeping = [
        Statement::new(
            &format!("CREATE TABLE IF NOT EXISTS {TABLE} ({columns})"),
            (),
        ),
        Statement::new(
            &format!("INSERT INTO {TABLE} VALUES (?, ?, ?, strftime('%FT%TZ'))"),
            params![
                migration.version,
                name.as_str(),
                migration.checksum.as_str()
            ],
        ),
    ];
    let first_index = bookkeeping.len();
    let statements = (migration.statements.iter()).map(|statement| statement.sql.as_str().into());
    let result = (connection.execute_batch(bookkeeping.into_iter().chain(statements))).await;
    connection.close().await;
    result.map(drop).map_err(|error| {
        let index = (error.statement_index()).and_then(|index| index.checked_sub(first_index));
        anyhow::Error::new(error).context(match index {
            Some(index) => format!("{name}, line {}", migration.statements[index].line_number),
            None => name.clone(),
        })
    })
}
