//! Compares full-text indexes with their content, as the servers' SQLite tokenizes it.
//!
//! Versions of SQLite produce different terms for some values. A server could not remove the terms of
//! another version, so `MATCH` would find rows that have been changed or deleted.

use anyhow::{Context, Result, bail, ensure};
use rusqlite::{Connection, ErrorCode};

use super::extensions::MISSING_TABLE_PREFIX;
use crate::sql::{query_texts, quote_identifier};

/// Selects each FTS5 table with the argument `idx`, and each FTS3 or FTS4 table with `segdir`.
const INDEXES_QUERY: &str = "SELECT name FROM sqlite_schema WHERE sql LIKE 'CREATE VIRTUAL TABLE %'
    AND name || '_' || ? IN (SELECT name FROM pragma_table_list WHERE type = 'shadow')";
const DEFINITION_PREFIX: &str = "CREATE VIRTUAL TABLE ";
const FTS5_SHADOW_SUFFIXES: [&str; 4] = ["config", "data", "docsize", "idx"];
const ACCEPT_ADVICE: &str = "--accept-unverified-fts imports it as it is";

/// What the operator allows for an index that is not known to match its content.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FullTextPolicy {
    pub rebuilds_stale: bool,
    pub accepts_unverified: bool,
}

/// What other checks have found out about the indexes.
#[derive(Clone, Copy)]
pub enum Baseline<'a> {
    /// `check_pages` has read this state. It compares all indexes but those of FTS5 with external content.
    PageCheck { has_finding: bool },
    /// An earlier state of the database has been checked, with these stale indexes.
    EarlierState(&'a [String]),
}

enum Content {
    Internal,
    /// The name of a table or view.
    ExternalToFts5(String),
    ExternalToFts4,
    Absent,
}

struct FullTextIndex<'a> {
    connection: &'a Connection,
    name: String,
    quoted_name: String,
    definition: String,
    is_fts5: bool,
}

fn format_command(table: &str, command: &str) -> String {
    format!("INSERT INTO {table} ({table}) VALUES ('{command}')")
}

impl FullTextIndex<'_> {
    /// Lets SQLite parse the options: in an otherwise empty database, the error of a rebuild names the content.
    fn find_content(&self) -> Result<Content> {
        let sample = Connection::open_in_memory()?;
        let rebuild = |_| sample.execute(&format_command(&self.quoted_name, "rebuild"), []);
        let Err(error) = sample.execute(&self.definition, []).and_then(rebuild) else {
            return Ok(Content::Internal);
        };
        let scan = format!("SELECT * FROM {}", self.quoted_name);
        Ok(match error.to_string().split_once(MISSING_TABLE_PREFIX) {
            Some((_, name)) if self.is_fts5 && self.has_table(name)? => {
                Content::ExternalToFts5(name.to_owned())
            }
            // The errors of FTS4 have no message.
            _ if !self.is_fts5 && self.connection.prepare(&scan)?.exists([]).is_ok() => {
                Content::ExternalToFts4
            }
            _ => Content::Absent,
        })
    }

    fn has_table(&self, name: &str) -> rusqlite::Result<bool> {
        (self
            .connection
            .prepare("SELECT 1 FROM pragma_table_list(?)")?)
        .exists([name])
    }

    /// Returns whether the content is stored text, integers or blobs, and the tokenizer is not `trigram`.
    /// Versions differ in printing a REAL, in expressions, and in that tokenizer. This scan is far
    /// faster than a comparison.
    fn has_version_independent_terms(&self, content: &Content) -> Result<bool> {
        let connection = self.connection;
        let sql = "SELECT 1 FROM pragma_table_list(?1) WHERE type = 'table'
            AND NOT EXISTS (SELECT 1 FROM pragma_table_xinfo(?1) WHERE hidden = 2)";
        let is_stored = match content {
            Content::Internal => true,
            Content::ExternalToFts5(table) => connection.prepare(sql)?.exists([table])?,
            Content::ExternalToFts4 | Content::Absent => false,
        };
        if !is_stored || self.definition.to_ascii_lowercase().contains("trigram") {
            return Ok(false);
        }
        let sql = "SELECT format('typeof(\"%w\") = typeof(0.5)', name) FROM pragma_table_info(?)";
        let condition = query_texts(connection, sql, [&self.name])?.join(" OR ");
        let sql = format!("SELECT 1 FROM {} WHERE {condition}", self.quoted_name);
        Ok(!connection.prepare(&sql)?.exists([])?)
    }

    /// Runs `operation`, and removes what it has created in the `temp` schema.
    fn use_temporary_schema<T>(&self, operation: impl FnOnce() -> Result<T>) -> Result<T> {
        self.connection.execute_batch("SAVEPOINT full_text_check")?;
        let result = operation();
        let sql = "ROLLBACK TO full_text_check; RELEASE full_text_check";
        let rollback_result = self.connection.execute_batch(sql);
        result.and_then(|value| Ok(rollback_result.map(|()| value)?))
    }

    /// Only an `INSERT` compares FTS5 with external content. It runs on a copy of the index in the
    /// `temp` schema, because the source can be read-only, and its writers must not wait.
    fn compare_external_fts5(&self, content: &str) -> Result<bool> {
        let (connection, index) = (self.connection, &self.quoted_name);
        let content = quote_identifier(content);
        // A declared column precedes these names of the rowid, which a view lacks.
        let rowids = "rowid AS rowid, oid AS oid, _rowid_ AS _rowid_";
        let mut query = format!("SELECT *, {rowids} FROM main.{content}");
        if connection.prepare(&query).is_err() {
            query = format!("SELECT * FROM main.{content}");
        }
        connection.execute(&format!("CREATE TEMP VIEW {content} AS {query}"), [])?;
        let definition = &self.definition[DEFINITION_PREFIX.len()..];
        connection.execute(&format!("{DEFINITION_PREFIX}temp.{definition}"), [])?;
        for table in FTS5_SHADOW_SUFFIXES.map(|suffix| format!("{}_{suffix}", self.name)) {
            if connection.table_exists(Some("temp"), table.as_str())? {
                let table = quote_identifier(&table);
                connection.execute_batch(&format!(
                    "DELETE FROM temp.{table}; INSERT INTO temp.{table} SELECT * FROM main.{table}"
                ))?;
            }
        }
        // The copy has cached the structure of an empty index.
        connection.execute_batch("PRAGMA writable_schema = RESET")?;
        let sql = format!("INSERT INTO temp.{index} ({index}, rank) VALUES ('integrity-check', 1)");
        match connection.execute(&sql, []) {
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt) => {
                Ok(false)
            }
            result => Ok(result.map(|_| true)?),
        }
    }

    fn passes_quick_check(&self) -> Result<bool> {
        let sql = "SELECT * FROM pragma_quick_check(?)";
        Ok(query_texts(self.connection, sql, [&self.name])? == ["ok"])
    }

    /// Returns whether the index has `contentless_delete=1`, and so removes a row without its terms.
    fn deletes_by_rowid(&self) -> Result<bool> {
        let sql = "SELECT 1 FROM pragma_table_info(? || '_docsize') WHERE name = 'origin'";
        Ok(self.connection.prepare(sql)?.exists([&self.name])?)
    }

    fn matches_content(&self, content: &Content, baseline: Baseline<'_>) -> Result<bool> {
        match baseline {
            Baseline::EarlierState(stale) if stale.contains(&self.name) => return Ok(false),
            Baseline::EarlierState(_) if self.has_version_independent_terms(content)? => {
                return Ok(true);
            }
            _ => {}
        }
        match (content, baseline) {
            (Content::ExternalToFts5(table), _) => {
                self.use_temporary_schema(|| self.compare_external_fts5(table))
            }
            (_, Baseline::PageCheck { has_finding: false }) => Ok(true),
            _ => self.passes_quick_check(),
        }
    }

    /// Fails unless every entry of the index can be read.
    fn check_readability(&self) -> Result<()> {
        let module = match self.is_fts5 {
            true => format!("fts5vocab(main, {}, row)", self.quoted_name),
            false => format!("fts4aux(main, {})", self.quoted_name),
        };
        self.use_temporary_schema(|| {
            let sql = format!("CREATE VIRTUAL TABLE temp._pagefill_terms USING {module}");
            self.connection.execute(&sql, [])?;
            let sql = "SELECT count(*) FROM temp._pagefill_terms";
            Ok(self.connection.query_row(sql, [], |_| Ok(()))?)
        })
    }

    /// Returns whether the tenant's copy of the index must be rebuilt.
    fn check_index(&self, policy: FullTextPolicy, baseline: Baseline<'_>) -> Result<bool> {
        let (name, content) = (&self.name, self.find_content()?);
        let has_finding = matches!(baseline, Baseline::PageCheck { has_finding: true });
        if self.deletes_by_rowid()? {
            ensure!(
                !has_finding || self.passes_quick_check()?,
                "full-text index {name} is damaged"
            );
            return Ok(false);
        }
        let has_content = !matches!(content, Content::Absent);
        if policy.accepts_unverified && !(policy.rebuilds_stale && has_content) {
            if has_finding {
                (self.check_readability())
                    .with_context(|| format!("full-text index {name} is damaged"))?;
            }
            return Ok(false);
        }
        if !has_content {
            bail!(
                "full-text index {name} has no content, so it cannot be verified that the servers' \
                 SQLite {} produces its terms; {ACCEPT_ADVICE}",
                rusqlite::version()
            );
        }
        let is_stale = !self.matches_content(&content, baseline).with_context(|| {
            format!("cannot compare full-text index {name} with its content ({ACCEPT_ADVICE})")
        })?;
        if is_stale && !policy.rebuilds_stale {
            bail!(
                "full-text index {name} differs from its content as the servers' SQLite {} tokenizes \
                 it; --rebuild-fts indexes all of the content again for the tenant, and if the index \
                 omits rows on purpose, {ACCEPT_ADVICE}",
                rusqlite::version()
            );
        }
        Ok(is_stale)
    }
}

/// Returns the indexes for `rebuild_full_text_indexes`. It writes only to the `temp` schema.
pub fn check_full_text_indexes(
    connection: &Connection,
    policy: FullTextPolicy,
    baseline: Baseline<'_>,
) -> Result<Vec<String>> {
    let mut stale_indexes = Vec::new();
    for (shadow_suffix, is_fts5) in [("idx", true), ("segdir", false)] {
        for name in query_texts(connection, INDEXES_QUERY, [shadow_suffix])? {
            let sql = "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ?";
            let index = FullTextIndex {
                connection,
                quoted_name: quote_identifier(&name),
                definition: query_texts(connection, sql, [&name])?.concat(),
                name,
                is_fts5,
            };
            if index.check_index(policy, baseline)? {
                stale_indexes.push(index.name);
            }
        }
    }
    Ok(stale_indexes)
}

/// `connection` must be that of a copy.
pub fn rebuild_full_text_indexes(connection: &Connection, names: &[String]) -> Result<()> {
    // The content can be a view or a generated column.
    pagefill_sql::register_stoppable_functions(connection)?;
    for name in names {
        tracing::warn!("rebuilding full-text index {name} for the tenant");
        (connection.execute(&format_command(&quote_identifier(name), "rebuild"), []))
            .with_context(|| format!("cannot rebuild full-text index {name}"))?;
    }
    Ok(())
}
