//! Decides whether a DELETE stores data through its triggers. Such a DELETE must not exceed the size quota.
//!
//! One write is exempt: the command by which a trigger deletes a row from an external-content FTS5 table.

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rusqlite::ffi;

use super::Executor;
use crate::lexer::{Token, is_any_keyword, list_tokens, split_tokens, unquote_name};

/// The names of a trigger, and of the table into which it inserts. The latter is empty for an UPDATE.
type TriggerWrite = [String; 2];

/// What the authorizer has seen of the running DELETE's triggers.
#[derive(Default)]
pub(crate) struct DeleteTriggers {
    /// Present during a DELETE: the transaction's flag, and its value before the statement.
    flag: Option<(Arc<AtomicBool>, bool)>,
    writes: BTreeSet<TriggerWrite>,
    exempt_writes: BTreeSet<TriggerWrite>,
}

impl DeleteTriggers {
    /// `has_only_deletes` is `None` for another statement than a DELETE.
    pub fn new(has_only_deletes: Option<&Arc<AtomicBool>>) -> Self {
        Self {
            flag: has_only_deletes.map(|flag| (flag.clone(), flag.load(Relaxed))),
            ..Self::default()
        }
    }

    /// Clears the flag at once, because SQLite can compile a statement again as it starts to run it.
    pub fn record_action(&mut self, action: c_int, table: Option<&str>, trigger: Option<&str>) {
        let (Some((has_only_deletes, _)), Some(trigger)) = (&self.flag, trigger) else {
            return;
        };
        let write = match action {
            ffi::SQLITE_INSERT => [trigger, table.unwrap_or_default()].map(str::to_owned),
            ffi::SQLITE_UPDATE => [trigger.to_owned(), String::new()],
            _ => return,
        };
        has_only_deletes.fetch_and(self.exempt_writes.contains(&write), Relaxed);
        self.writes.insert(write);
    }

    /// The authorizer does not see a cached program, so such a DELETE must not be cached.
    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }
}

/// Returns whether `tokens`, which follow INTO, are `t (t, ...) VALUES ('delete', ...)` or such a SELECT.
fn is_delete_command(tokens: &[Token<'_>]) -> bool {
    let [table, _, column, rest @ ..] = tokens else {
        return false;
    };
    let rest = rest.iter().take_while(|token| token.text != ";");
    let mut source = rest.skip_while(|token| token.depth > 0).skip(1);
    let is_values = (source.next()).is_some_and(|token| is_any_keyword(token.text, &["VALUES"]));
    let mut values = source.clone().skip(usize::from(is_values));
    let separators: &[&str] = if is_values {
        &[",", "UNION"]
    } else {
        &["UNION"]
    };
    unquote_name(table.text).eq_ignore_ascii_case(&unquote_name(column.text))
        && (values.next())
            .is_some_and(|token| is_any_keyword(token.text, &["'delete'", "\"delete\""]))
        && values.next().is_some_and(|token| token.text == ",")
        && !source.any(|token| token.depth == 0 && is_any_keyword(token.text, separators))
}

fn has_only_delete_commands(trigger_sql: &str) -> bool {
    let tokens = list_tokens(trigger_sql);
    (tokens.iter().enumerate())
        .filter(|(_, token)| is_any_keyword(token.text, &["INTO"]))
        .all(|(index, _)| is_delete_command(&tokens[index + 1..]))
}

fn is_fts5_table(sql: &str) -> bool {
    let mut tokens = split_tokens(sql).skip_while(|token| !is_any_keyword(token, &["USING"]));
    (tokens.nth(1)).is_some_and(|module| is_any_keyword(&unquote_name(module), &["fts5"]))
}

impl Executor {
    /// Runs between the compilation and the first step of a statement. Restores the transaction's
    /// flag if every write of its triggers is exempt.
    pub(super) fn exempt_full_text_deletes(&self) -> rusqlite::Result<()> {
        let sandbox = self.sandbox.lock();
        let DeleteTriggers { flag, writes, .. } = &sandbox.delete_triggers;
        let Some((flag, true)) = flag.as_ref().filter(|_| !writes.is_empty()).cloned() else {
            return Ok(());
        };
        let (writes, has_temporary_objects) = (writes.clone(), sandbox.has_temporary_objects);
        drop(sandbox);
        let mut sql = "SELECT type = 'trigger', sql FROM main.sqlite_schema WHERE \
                       type = 'trigger' AND name = ?1 OR type = 'table' AND name = ?2"
            .to_owned();
        if has_temporary_objects {
            sql = format!("{sql} UNION ALL {}", sql.replace("main.", "temp."));
        }
        let mut query = self.connection.prepare_cached(&sql)?;
        for write in &writes {
            let results = query.query_map([&write[0], &write[1]], |row| {
                let sql = String::from_utf8_lossy(row.get_ref(1)?.as_bytes()?);
                Ok(match row.get(0)? {
                    true => has_only_delete_commands(&sql),
                    false => is_fts5_table(&sql),
                })
            })?;
            if results.collect::<Result<Vec<_>, _>>()? != [true, true] {
                return Ok(());
            }
        }
        flag.store(true, Relaxed);
        self.sandbox.lock().delete_triggers.exempt_writes = writes;
        Ok(())
    }
}
