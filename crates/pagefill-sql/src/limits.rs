use std::time::Duration;

use bytesize::ByteSize;
use clap::Parser;

/// Resource limits of SQL execution.
#[derive(Clone, Debug, Parser)]
#[command(about = None, long_about = None)]
#[group(id = "sql_limits")]
pub struct Limits {
    /// Longest time that one SQL statement may run
    #[arg(
        long,
        env = "PAGEFILL_STATEMENT_TIMEOUT",
        default_value = "30s",
        value_parser = pagefill_duration::parse_duration
    )]
    pub statement_timeout: Duration,
    /// Replaces --statement-timeout and --transaction-timeout for a VACUUM, a schema change and the rest of its transaction
    #[arg(
        long,
        env = "PAGEFILL_SCHEMA_CHANGE_TIMEOUT",
        default_value = "6h",
        value_parser = pagefill_duration::parse_duration
    )]
    pub schema_change_timeout: Duration,
    /// Longest time for which a transaction may start statements
    #[arg(
        long,
        env = "PAGEFILL_TRANSACTION_TIMEOUT",
        default_value = "5m",
        value_parser = pagefill_duration::parse_duration
    )]
    pub transaction_timeout: Duration,
    /// Largest result of one pipeline request
    #[arg(long, env = "PAGEFILL_MAX_RESPONSE_SIZE", default_value = "32MiB")]
    pub max_response_size: ByteSize,
    /// Largest result of one cursor, which is spooled to a temporary file
    #[arg(long, env = "PAGEFILL_MAX_CURSOR_SIZE", default_value = "1GiB")]
    pub max_cursor_size: ByteSize,
    /// Longest SQL statement
    #[arg(long, env = "PAGEFILL_MAX_SQL_SIZE", default_value = "8MiB")]
    pub max_sql_size: ByteSize,
    /// Largest string, blob or row
    #[arg(long, env = "PAGEFILL_MAX_VALUE_SIZE", default_value = "16MiB")]
    pub max_value_size: ByteSize,
    /// Most memory that SQLite may allocate in this process, page caches included
    #[arg(long, env = "PAGEFILL_MAX_SQLITE_HEAP_SIZE", default_value = "4GiB")]
    pub max_sqlite_heap_size: ByteSize,
    /// Most space in TMPDIR for sorts, temporary tables and cursors; a tenant may use half
    #[arg(long, env = "PAGEFILL_MAX_TEMPORARY_SIZE", default_value = "16GiB")]
    pub max_temporary_size: ByteSize,
}

impl Default for Limits {
    /// Returns the limits of a command line without flags.
    fn default() -> Self {
        Self::parse_from([""])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overflowing_timeout_is_an_error() {
        for kind in ["statement", "schema-change", "transaction"] {
            let option = format!("--{kind}-timeout=18446744073709551615s 1000000000ns");
            let error = Limits::try_parse_from(["pagefill", &option]).unwrap_err();
            assert_eq!(error.kind(), clap::error::ErrorKind::ValueValidation);
        }
    }
}
