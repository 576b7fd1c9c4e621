//! Refuses a database that is corrupt.

use anyhow::{Result, ensure};
use rusqlite::Connection;

use super::computed_indexes::COMPUTED_INDEXES_QUERY;

/// The beginnings of the findings of `PRAGMA quick_check` that are violated constraints.
const CONSTRAINT_FINDINGS: [&str; 4] = [
    "NULL value in ",
    "NUMERIC value in ",
    "TEXT value in ",
    "non-",
];
/// The beginnings of the findings of `PRAGMA quick_check` about a full-text index.
const FULL_TEXT_FINDINGS: [&str; 3] = [
    "fts5: ",
    "malformed inverted index ",
    "unable to validate the inverted index ",
];
/// The parts of the findings of `PRAGMA integrity_check` about an index that differs from its table.
const STALE_INDEX_FINDINGS: [&str; 5] = [
    " not in PRIMARY KEY order ",
    " missing from index ",
    " values differ from index ",
    " stores an imprecise floating-point value ",
    "wrong # of entries in index ",
];

/// Returns how to import a database with the stale index that `finding` names.
fn describe_index_remedy(finding: &str) -> &'static str {
    match finding.contains(" sqlite_autoindex_") || finding.contains(" PRIMARY KEY ") {
        true => {
            "it belongs to a constraint, so import a copy in which that version has run `REINDEX`"
        }
        false => "drop the index, import the database, and create the index in the tenant",
    }
}

fn is_accepted(finding: &str) -> bool {
    ["ok", "*** in database main ***"].contains(&finding)
        || finding.ends_with("never used")
        || (CONSTRAINT_FINDINGS.iter()).any(|start| finding.starts_with(start))
}

/// Fails if a B-tree, an index or the freelist is damaged. Leaked pages and violated constraints are accepted,
/// since SQLite reads and writes such a database normally. Returns whether a full-text index has a finding.
pub fn check_pages(connection: &Connection) -> Result<bool> {
    connection.pragma_update(None, "ignore_check_constraints", true)?;
    // Only the slower check compares indexes with their tables.
    let has_computed_index = connection.prepare(COMPUTED_INDEXES_QUERY)?.exists([])?;
    let pragma = match has_computed_index {
        true => "integrity_check",
        false => "quick_check",
    };
    // Accepted findings must not use up the default limit of 100.
    let sql = format!("PRAGMA {pragma}({})", i32::MAX);
    let mut statement = connection.prepare(&sql)?;
    let (mut rows, mut has_full_text_finding) = (statement.query([])?, false);
    // A damaged page can end the check with an error, after the findings that name it.
    while let Some(row) = rows.next()? {
        let findings = String::from_utf8_lossy(row.get_ref(0)?.as_bytes()?);
        for finding in findings.lines().filter(|finding| !is_accepted(finding)) {
            ensure!(
                !(has_computed_index
                    && STALE_INDEX_FINDINGS
                        .iter()
                        .any(|part| finding.contains(part))),
                "an index differs from its table: {finding}; it is damaged, or the servers' SQLite {} \
                 computes its expression or collation differently; {}",
                rusqlite::version(),
                describe_index_remedy(finding)
            );
            ensure!(
                (FULL_TEXT_FINDINGS.iter()).any(|start| finding.starts_with(start)),
                "the database is corrupt: {finding}; `sqlite3 FILE .recover` can salvage its rows"
            );
            has_full_text_finding = true;
        }
    }
    Ok(has_full_text_finding)
}
