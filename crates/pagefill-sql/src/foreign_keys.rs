//! The check of foreign keys at the commit of a transaction that has dropped or rebuilt a table.
//!
//! SQLite only counts deferred violations. DROP TABLE and ALTER COLUMN run with foreign keys off, so
//! they add and remove violations without counting. A write that repairs an uncounted orphan is still
//! subtracted, which can cancel a real violation or make the count negative.
//!
//! Rule: after such a statement, the count decides a commit only if it is zero and no write can have
//! repaired an uncounted orphan. Otherwise it is replaced by a check of every foreign key that the
//! transaction can have violated. The children of a dropped parent are always checked.

mod drop_table;
mod key;

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::ops::ControlFlow;

use pagefill_hrana::Error;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use rusqlite::ffi;

use self::drop_table::DroppedParents;
use self::key::{ForeignKey, list_foreign_keys};
use crate::executor::Executor;
use crate::lexer::{
    ParsedStatement, StatementKind, is_any_keyword, list_tokens, split_tokens,
    starts_with_keywords, unquote_name,
};

/// Whether an UPDATE of the column `?2` of the table `?1` can change a child key, and a parent key.
const UPDATED_KEYS_SQL: &str = r#"
    WITH changed AS (
        SELECT owner.schema, field.name, field.pk
        FROM pragma_table_list(?1) AS owner, pragma_table_xinfo(owner.name, owner.schema) AS field
        WHERE lower(field.name) = ?2 OR field.hidden OR (field.pk AND ?2 = 'rowid'))
    SELECT
        EXISTS (SELECT 1 FROM changed, pragma_foreign_key_list(?1, changed.schema) AS key
                WHERE key."from" = changed.name COLLATE NOCASE),
        EXISTS (SELECT 1 FROM changed, pragma_table_list AS child,
                    pragma_foreign_key_list(child.name, child.schema) AS key
                WHERE lower(key."table") = ?1
                    AND coalesce(key."to" = changed.name COLLATE NOCASE, changed.pk))"#;

/// Table names in lower case, without their schema. No name is removed, so ROLLBACK TO needs no undo.
type TableSet = BTreeSet<String>;

/// The tables of the compiled writes, their triggers and their foreign key actions.
#[derive(Clone, Default)]
pub(crate) struct TableWrites {
    is_recording: bool,
    inserted: TableSet,
    deleted: TableSet,
    /// Each table and column that [`Executor::resolve_updates`] has yet to compare with the keys.
    updated_columns: BTreeSet<[String; 2]>,
    /// The tables in which a child key, or a parent key, was updated.
    updated_children: TableSet,
    updated_parents: TableSet,
}

impl TableWrites {
    /// `action` is a code of SQLite's authorizer, and `names` are its table and column.
    pub fn record_action(&mut self, action: c_int, names: [Option<&str>; 2]) {
        if !self.is_recording {
            return;
        }
        let get_name = |index: usize| names[index].unwrap_or_default().to_ascii_lowercase();
        match action {
            ffi::SQLITE_INSERT => _ = self.inserted.insert(get_name(0)),
            ffi::SQLITE_DELETE => _ = self.deleted.insert(get_name(0)),
            ffi::SQLITE_UPDATE => _ = self.updated_columns.insert([0, 1].map(get_name)),
            _ => {}
        }
    }
}

/// The foreign keys whose violations the open transaction has changed without counting.
#[derive(Default)]
pub(crate) struct UncountedKeys {
    parents: TableSet,
    children: TableSet,
    dropped_parents: DroppedParents,
    /// Whether a violation from before the recorded writes, and so of any key, was pending.
    has_earlier_violation: bool,
    /// Whether the previous statement was ROLLBACK TO, which can bring such a violation back.
    follows_rollback: bool,
    /// Whether an INSERT may delete rows, of which the authorizer is not told.
    may_replace: bool,
}

/// Returns the old and the new name, if `sql` renames a table.
fn parse_rename(sql: &str) -> Option<[String; 2]> {
    let tokens = starts_with_keywords(sql, &["ALTER", "TABLE"]).then(|| list_tokens(sql))?;
    let [old_name, rename, to, new_name] = tokens.last_chunk()?;
    (is_any_keyword(rename.text, &["RENAME"]) && is_any_keyword(to.text, &["TO"]))
        .then(|| [old_name, new_name].map(|name| unquote_name(name.text).to_ascii_lowercase()))
}

fn has_replace_keyword(sql: &str) -> bool {
    let tokens = split_tokens(sql);
    (tokens.clone().zip(tokens.skip(1).chain([""])))
        .any(|(token, next_token)| is_any_keyword(token, &["REPLACE"]) && next_token != "(")
}

impl Executor {
    /// Returns whether SQLite's count is above zero. A negative count cannot be observed.
    fn has_pending_violations(&self) -> bool {
        let (mut current, mut highest) = (0, 0);
        // SAFETY: the handle and both pointers are valid during the call.
        unsafe {
            let option = ffi::SQLITE_DBSTATUS_DEFERRED_FKS;
            ffi::sqlite3_db_status(
                self.connection.handle(),
                option,
                &mut current,
                &mut highest,
                0,
            );
        }
        current != 0
    }

    /// Returns whether the client has set `defer_foreign_keys` for its next transaction. The end of
    /// any transaction clears that, so also the end of one of the server's own.
    pub fn has_pending_deferral(&self) -> rusqlite::Result<bool> {
        Ok(self.connection.is_autocommit()
            && self.sandbox.lock().is_connection_modified
            && (self.connection).query_one("PRAGMA defer_foreign_keys", [], |row| row.get(0))?)
    }

    pub fn restore_deferral(&self) -> rusqlite::Result<()> {
        let activity = self.sandbox.lock().activity;
        let result = self.run_internal_sql("PRAGMA defer_foreign_keys = ON");
        self.sandbox.lock().activity = activity;
        result
    }

    /// Sets SQLite's count to zero, as turning `defer_foreign_keys` off does.
    fn clear_violation_count(&self) -> Result<(), Error> {
        let is_deferred: bool = self.run_queries(|connection| {
            Ok(connection.query_one("PRAGMA defer_foreign_keys", [], |row| row.get(0))?)
        })?;
        Ok(self.run_internal_sql(&format!(
            "PRAGMA defer_foreign_keys = OFF; PRAGMA defer_foreign_keys = {is_deferred}"
        ))?)
    }

    /// Records that `keys` may have uncounted orphans.
    /// The caller turns foreign keys off, after which SQLite compiles and authorizes every write again.
    fn record_uncounted_keys(&mut self, keys: &[ForeignKey]) -> Result<(), Error> {
        let mut uncounted = match self.uncounted_keys.take() {
            Some(uncounted) => uncounted,
            None => UncountedKeys {
                has_earlier_violation: self.has_pending_violations(),
                may_replace: self.run_queries(|connection| {
                    let sql = "SELECT CAST(sql AS BLOB) FROM
                               (SELECT sql FROM main.sqlite_schema UNION ALL SELECT sql FROM temp.sqlite_schema)
                               WHERE instr(lower(sql), 'replace')";
                    let mut statement = connection.prepare(sql)?;
                    let texts = statement.query_map([], |row| row.get::<_, Vec<u8>>(0))?;
                    let texts: Vec<_> = texts.collect::<Result<_, _>>()?;
                    Ok((texts.iter()).any(|text| has_replace_keyword(&String::from_utf8_lossy(text))))
                })?,
                ..UncountedKeys::default()
            },
        };
        for key in keys {
            uncounted.children.insert(key.child.clone());
            uncounted.parents.insert(key.parent.clone());
        }
        self.uncounted_keys = Some(uncounted);
        Ok(())
    }

    /// Records that `table` was rebuilt with foreign keys off, and so may have a new key or have lost one.
    pub fn record_rebuilt_table(&mut self, table: &str) -> Result<(), Error> {
        let mut keys = self.run_queries(list_foreign_keys)?;
        keys.retain(|key| key.child.eq_ignore_ascii_case(table));
        self.record_uncounted_keys(&keys)
    }

    /// Records which keys the updated columns belong to. The schema must not have changed since.
    fn resolve_updates(&self) -> Result<(), Error> {
        let columns = self.sandbox.lock().table_writes.updated_columns.clone();
        let may_replace = (self.uncounted_keys.as_ref()).is_some_and(|keys| keys.may_replace);
        for names @ [table, column] in &columns {
            let (is_child_key, is_parent_key) =
                self.run_queries(|connection| {
                    Ok(connection
                        .query_one(UPDATED_KEYS_SQL, [table, column], |row| row.try_into())?)
                })?;
            let writes = &mut self.sandbox.lock().table_writes;
            for (is_affected, tables) in [
                (is_child_key, &mut writes.updated_children),
                (is_parent_key, &mut writes.updated_parents),
                (may_replace, &mut writes.deleted),
            ] {
                tables.extend(is_affected.then(|| table.clone()));
            }
            writes.updated_columns.remove(names);
        }
        Ok(())
    }

    /// Must precede every statement. If `statement` may commit, returns the error for a violation that
    /// SQLite's count may have lost, or else corrects the count.
    pub fn find_lost_violation(
        &mut self,
        statement: ParsedStatement<'_>,
    ) -> Result<Option<Error>, Error> {
        let ParsedStatement { sql, kind, .. } = statement;
        if self.connection.is_autocommit() && self.uncounted_keys.take().is_some() {
            self.sandbox.lock().table_writes = TableWrites::default();
        }
        if !matches!(kind, StatementKind::Read | StatementKind::RowWrite)
            && !statement.is_full_rollback()
        {
            self.resolve_updates()?;
        }
        let is_pending = self.uncounted_keys.is_some() && self.has_pending_violations();
        let Some(uncounted) = &mut self.uncounted_keys else {
            return Ok(None);
        };
        uncounted.has_earlier_violation |= uncounted.follows_rollback && is_pending;
        uncounted.follows_rollback = kind == StatementKind::RollbackTo;
        uncounted.may_replace |= kind.is_write() && has_replace_keyword(sql);
        let has_foreign_keys = self.connection.db_config(SQLITE_DBCONFIG_ENABLE_FKEY)?;
        let mut sandbox = self.sandbox.lock();
        let writes = &mut sandbox.table_writes;
        writes.is_recording = has_foreign_keys && kind == StatementKind::RowWrite;
        if let Some([old_name, new_name]) = parse_rename(sql) {
            (uncounted.dropped_parents).record_rename(&old_name, &new_name);
            let (parents, children) = (&mut uncounted.parents, &mut uncounted.children);
            for tables in [
                parents,
                children,
                &mut writes.inserted,
                &mut writes.deleted,
                &mut writes.updated_children,
                &mut writes.updated_parents,
            ] {
                if tables.contains(&old_name) {
                    tables.insert(new_name.clone());
                }
            }
        }
        let may_commit = match kind {
            StatementKind::End => !statement.is_full_rollback(),
            StatementKind::Release => !self.transaction.has_begin,
            _ => false,
        };
        drop(sandbox);
        match &self.uncounted_keys {
            Some(uncounted) if may_commit => self.check_commit(uncounted, is_pending),
            _ => Ok(None),
        }
    }

    /// Returns the error for a violation that the transaction has made, and clears SQLite's count
    /// if there is none. `is_pending` is whether that count is above zero.
    fn check_commit(
        &self,
        uncounted: &UncountedKeys,
        is_pending: bool,
    ) -> Result<Option<Error>, Error> {
        let mut writes = self.sandbox.lock().table_writes.clone();
        if uncounted.may_replace {
            writes.deleted.extend(writes.inserted.iter().cloned());
        }
        let is_count_valid = !is_pending
            && writes.inserted.is_disjoint(&uncounted.parents)
            && writes.deleted.is_disjoint(&uncounted.children)
            && writes.updated_parents.is_disjoint(&uncounted.parents)
            && writes.updated_children.is_disjoint(&uncounted.children);
        if is_count_valid && uncounted.dropped_parents.is_empty() {
            return Ok(None);
        }
        for key @ ForeignKey { child, parent, .. } in &self.run_queries(list_foreign_keys)? {
            let may_be_violated = uncounted.has_earlier_violation
                || writes.inserted.contains(child)
                || writes.updated_children.contains(child)
                || writes.deleted.contains(parent)
                || writes.updated_parents.contains(parent);
            let error = self.run_queries(|connection| {
                if is_count_valid || !may_be_violated {
                    return uncounted.dropped_parents.find_new_orphan(connection, key);
                }
                let has_orphan = key
                    .visit_orphans(connection, |_| ControlFlow::Break(()))?
                    .is_break();
                Ok(has_orphan.then(|| {
                    let message = format!(
                        "FOREIGN KEY constraint failed: a row of {child} has no parent in {parent}"
                    );
                    Error::from_raw_code(ffi::SQLITE_CONSTRAINT_FOREIGNKEY, message)
                }))
            })?;
            if error.is_some() {
                return Ok(error);
            }
        }
        if !is_count_valid {
            self.clear_violation_count()?;
        }
        Ok(None)
    }
}
