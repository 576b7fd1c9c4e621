//! Applies migrations to one tenant. A file's transaction also inserts its number into a table, so
//! it commits at most once, even beside another run, and only if the earlier files' numbers are there.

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
    select_pending(&checksums, migrations)
}

fn select_pending<'a>(
    checksums: &HashMap<i64, String>,
    migrations: &'a [Migration],
) -> Result<Vec<&'a Migration>> {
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

/// Applies `pending`, which are some of `migrations`, and any others that the tenant turns out to lack.
/// `connect` returns a new connection, so that no file's pragmas reach the next.
pub async fn apply_migrations<'a>(
    connect: impl AsyncFn() -> Result<Connection>,
    migrations: &'a [Migration],
    mut pending: Vec<&'a Migration>,
) -> Result<()> {
    while let Some(&migration) = pending.first() {
        pending = retry_operation(async || {
            let Err(error) = run_statements(connect().await?, migration, migrations).await else {
                return Ok(pending[1..].to_vec());
            };
            // Another run may have applied it, this one did and lost the response, or a restore has
            // removed earlier files.
            let Ok(checksums) = read_checksums(&mut connect().await?).await else {
                return Err(error);
            };
            let pending = select_pending(&checksums, migrations)?;
            match pending.first() {
                Some(first) if first.version == migration.version => Err(error),
                _ => Ok(pending),
            }
        })
        .await?;
    }
    Ok(())
}

async fn run_statements(
    mut connection: Connection,
    migration: &Migration,
    migrations: &[Migration],
) -> Result<()> {
    migration.check_contents()?;
    let name = &migration.file_name;
    for statement in &migration.leading_statements {
        (connection.execute(&statement.sql, ()).await)
            .with_context(|| format!("{name}, line {}", statement.line_number))?;
    }
    let versions = migrations.iter().map(|other| other.version);
    let earlier_versions = Vec::from_iter(versions.filter(|version| *version < migration.version));
    let columns = "version INTEGER PRIMARY KEY, name TEXT NOT NULL, checksum TEXT NOT NULL, \
                   applied_at TEXT NOT NULL";
    let bookkeeping = [
        Statement::new(
            &format!("CREATE TABLE IF NOT EXISTS {TABLE} ({columns})"),
            (),
        ),
        Statement::new(
            // If an earlier file is missing, this violates NOT NULL.
            &format!(
                "INSERT INTO {TABLE} VALUES (?, ?, ?, (SELECT strftime('%FT%TZ') WHERE NOT EXISTS \
                 (SELECT 1 FROM json_each(?) WHERE value NOT IN (SELECT version FROM {TABLE}))))"
            ),
            params![
                migration.version,
                name.as_str(),
                migration.checksum.as_str(),
                serde_json::to_string(&earlier_versions)?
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
