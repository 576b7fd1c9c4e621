//! Predicts which row writes change only a stream's temporary tables, and so need no write lock.
//!
//! A wrong prediction, as after a rollback, affects only speed: SQLite asks for the lock if it writes.

use std::collections::BTreeSet;

use crate::lexer::{
    ParsedStatement, StatementKind, creates_temporary_object, is_any_keyword, locate_tokens,
    split_tokens, unquote_name,
};

const MAX_TABLE_COUNT: usize = 256;
const MAX_NAME_BYTES: usize = 256;
/// `CREATE VIRTUAL TABLE IF NOT EXISTS temp . name` has the longest prefix.
const MAX_PREFIX_TOKEN_COUNT: usize = 9;

#[derive(Clone, Debug, Default)]
pub struct TemporaryTables {
    /// In lowercase.
    names: BTreeSet<String>,
    /// A trigger of a temporary table can write to any other.
    may_have_trigger: bool,
}

/// Returns the lowercase table name at the start of `tokens`, unless its schema is other than `temp`.
fn parse_table_name<'a>(mut tokens: impl Iterator<Item = &'a str>) -> Option<String> {
    let first = unquote_name(tokens.next()?).to_ascii_lowercase();
    match tokens.next() {
        Some(".") if first == "temp" => Some(unquote_name(tokens.next()?).to_ascii_lowercase()),
        Some(".") => None,
        _ => Some(first),
    }
}

impl TemporaryTables {
    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    /// Records the effect of `statement` if it succeeds.
    pub(crate) fn apply_statement(&mut self, statement: ParsedStatement<'_>) {
        if statement.kind != StatementKind::SchemaWrite {
            return;
        }
        let is_temporary = creates_temporary_object(statement.sql);
        let mut tokens = (split_tokens(statement.sql).take(MAX_PREFIX_TOKEN_COUNT))
            .skip_while(|token| !is_any_keyword(token, &["TABLE", "TRIGGER", "VIEW", "INDEX"]));
        let object_type = tokens.next().unwrap_or_default();
        if is_any_keyword(object_type, &["TRIGGER"]) {
            self.may_have_trigger |= !statement.is_drop() && (is_temporary || !self.is_empty());
        } else if is_any_keyword(object_type, &["TABLE"])
            && let Some(name) = parse_table_name(
                tokens.skip_while(|token| is_any_keyword(token, &["IF", "NOT", "EXISTS"])),
            )
        {
            if statement.is_drop() {
                self.names.remove(&name);
            } else if is_temporary
                && self.names.len() < MAX_TABLE_COUNT
                && name.len() <= MAX_NAME_BYTES
            {
                self.names.insert(name);
            }
        }
    }

    /// Returns whether the row write `statement` changes no other tables.
    pub(crate) fn contains_target(&self, statement: ParsedStatement<'_>) -> bool {
        if self.is_empty() || self.may_have_trigger {
            return false;
        }
        let mut tokens = (locate_tokens(statement.sql).filter(|token| token.depth == 0))
            .map(|token| token.text)
            .skip_while(|token| !is_any_keyword(token, &["INTO", "UPDATE", "FROM"]))
            .skip(1)
            .peekable();
        if tokens
            .next_if(|token| is_any_keyword(token, &["OR"]))
            .is_some()
        {
            tokens.next();
        }
        parse_table_name(tokens).is_some_and(|name| self.names.contains(&name))
    }
}

#[cfg(test)]
mod tests {
    use pagefill_hrana::StreamRequest;

    use super::*;
    use crate::{StoredSql, needs_write_lock};

    #[test]
    fn only_writes_to_temporary_tables_without_triggers_need_no_write_lock() {
        for (sql, expected) in [
            ("INSERT INTO report SELECT * FROM orders", false),
            (
                "WITH a AS (SELECT 1 FROM b) REPLACE INTO [REPORT](id) SELECT * FROM a",
                false,
            ),
            ("UPDATE OR IGNORE temp.report SET id = 1 FROM orders", false),
            ("DELETE FROM \"report\"", false),
            (
                "CREATE VIRTUAL TABLE IF NOT EXISTS temp.a USING fts5(b); DELETE FROM a",
                false,
            ),
            ("INSERT INTO orders SELECT * FROM report", true),
            ("DELETE FROM main.report", true),
            ("DELETE FROM report; DELETE FROM orders", true),
            ("CREATE TEMP VIEW a AS SELECT 1; DELETE FROM a", true),
            (
                "CREATE TEMP TRIGGER a DELETE ON report BEGIN DELETE FROM orders; END; DELETE FROM report",
                true,
            ),
        ] {
            let script = format!("CREATE TEMP TABLE Report (id); {sql}");
            let requests = [StreamRequest::Sequence(script.as_str().into())];
            let actual =
                needs_write_lock(&requests, &StoredSql::default(), TemporaryTables::default());
            assert_eq!(actual, expected, "{sql}");
        }
    }
}
