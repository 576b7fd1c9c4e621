//! DROP TABLE without foreign key actions, and the check that this makes necessary at a commit.
//!
//! SQLite only counts deferred violations. DROP TABLE and ALTER COLUMN run with foreign keys off, so
//! they add and remove violations without counting. A write that repairs an uncounted orphan is still
//! subtracted, which can cancel a real violation or make the count negative.
//!
//! Rule: after such a statement, the count decides a commit only if it is zero and no write can have
//! repaired an uncounted orphan. Otherwise it is replaced by a check of every foreign key that the
//! transaction can have violated.

use std::collections::BTreeSet;
use std::ffi::c_int;

use pagefill_hrana::Error;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use rusqlite::{Connection, ffi};

use crate::alter_column::{list_tokens, unquote_name};
use crate::lexer::{
    StatementKind, is_any_keyword, is_full_rollback, split_tokens, starts_with_keywords,
};
use crate::pragma::PragmaKind;
use crate::statement::Executor;

/// Every foreign key, with its table names in lower case.
const KEYS_SQL: &str = r#"
    SELECT DISTINCT child.schema, lower(child.name), lower(key."table")
    FROM pragma_table_list AS child, pragma_foreign_key_list(child.name, child.schema) AS key
    WHERE child.type = 'table'"#;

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
    /// Whether a violation from before the recorded writes, and so of any key, was pending.
    has_earlier_violation: bool,
    /// Whether the previous statement was ROLLBACK TO, which can bring such a violation back.
    follows_rollback: bool,
    /// Whether an INSERT may delete rows, of which the authorizer is not told.
    may_replace: bool,
}

/// Returns the parent of a violation in `child` for which `is_checked` holds.
fn find_missing_parent(
    connection: &Connection,
    (schema, child): (&str, &str),
    is_checked: impl Fn(&str) -> bool,
) -> Result<Option<String>, Error> {
    let mut statement = connection.prepare("SELECT parent FROM pragma_foreign_key_check(?, ?)")?;
    let mut parents = statement.query_map([child, schema], |row| row.get::<_, String>(0))?;
    let parent = parents.find(|parent| {
        (parent.as_ref()).map_or(true, |parent| is_checked(&parent.to_ascii_lowercase()))
    });
    Ok(parent.transpose()?)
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

/// Whether the next `PRAGMA foreign_keys = ON` is Knex's. Knex reads that pragma before a rebuild's
/// transaction. Only if it is on does Knex turn it off and restore it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum KnexRestore {
    /// No rebuild has begun since foreign keys were turned off.
    #[default]
    Unknown,
    Pending,
    /// The program itself has turned foreign keys off.
    Excluded,
}

/// Returns whether `sql` creates the table by which Knex replaces the one that it drops next.
fn starts_knex_rebuild(sql: &str) -> bool {
    let is_knex_name = |name| unquote_name(name).starts_with("_knex_temp_alter");
    starts_with_keywords(sql, &["CREATE", "TABLE"])
        && split_tokens(sql).nth(2).is_some_and(is_knex_name)
}

impl Executor {
    /// Returns whether DROP TABLE deletes the table's rows first, if foreign keys are on.
    /// Knex cannot turn them off for a rebuild inside a transaction.
    fn has_implicit_delete(&self) -> bool {
        self.counter_offsets.lock().has_set_foreign_keys() && !self.transaction.is_in_knex_rebuild
    }

    /// Must follow every statement. `PRAGMA foreign_keys = ON` enables the implicit DELETE,
    /// unless Knex sends it to restore the value from before a rebuild, even a failed one.
    pub fn track_implicit_delete(&mut self, sql: &str, kind: StatementKind<'_>, is_ok: bool) {
        let has_foreign_keys =
            || self.connection.db_config(SQLITE_DBCONFIG_ENABLE_FKEY) == Ok(true);
        let (transaction, restore) = (&mut self.transaction, &mut self.knex_restore);
        match kind {
            StatementKind::SchemaWrite => {
                let is_rebuild = starts_knex_rebuild(sql);
                if is_ok {
                    transaction.is_in_knex_rebuild = is_rebuild;
                }
                if is_rebuild && !has_foreign_keys() && *restore != KnexRestore::Excluded {
                    *restore = KnexRestore::Pending;
                }
            }
            _ if !is_ok => {}
            StatementKind::Pragma { name, kind }
                if name.eq_ignore_ascii_case("foreign_keys") && self.connection.is_autocommit() =>
            {
                let is_setting = kind == PragmaKind::Setting;
                if is_setting && has_foreign_keys() {
                    if std::mem::take(restore) != KnexRestore::Pending {
                        self.counter_offsets.lock().record_foreign_keys_pragma();
                    }
                } else if !is_setting && !has_foreign_keys() && *restore == KnexRestore::Unknown {
                    *restore = KnexRestore::Excluded;
                }
            }
            _ => {}
        }
    }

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

    /// Returns the schema, the child and the parent of each foreign key.
    fn list_foreign_keys(&self) -> Result<Vec<(String, String, String)>, Error> {
        self.run_queries(|connection| {
            let mut statement = connection.prepare(KEYS_SQL)?;
            let keys = statement.query_map([], |row| row.try_into())?;
            Ok(keys.collect::<Result<_, _>>()?)
        })
    }

    /// Records that `keys`, each a child and a parent, may have uncounted orphans.
    /// The caller turns foreign keys off, after which SQLite compiles and authorizes every write again.
    fn record_uncounted_keys(&mut self, keys: Vec<(String, String)>) -> Result<(), Error> {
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
        for (child, parent) in keys {
            uncounted.children.insert(child);
            uncounted.parents.insert(parent);
        }
        self.uncounted_keys = Some(uncounted);
        Ok(())
    }

    /// Records that `table` was rebuilt with foreign keys off, and so may have a new key or have lost one.
    pub fn record_rebuilt_table(&mut self, table: &str) -> Result<(), Error> {
        let keys = (self.list_foreign_keys()?.into_iter())
            .filter(|(_, child, _)| child.eq_ignore_ascii_case(table));
        self.record_uncounted_keys(keys.map(|(_, child, parent)| (child, parent)).collect())
    }

    /// Returns whether foreign keys must be off while `sql` runs, which is then recorded.
    ///
    /// DROP TABLE deletes the table's rows first, and with them their children. Migrations that
    /// rebuild a table turn foreign keys off, but many clients lose that setting on the way.
    pub fn should_suspend_foreign_keys(&mut self, sql: &str) -> Result<bool, Error> {
        if !starts_with_keywords(sql, &["DROP", "TABLE"])
            || self.has_implicit_delete()
            || !self.connection.db_config(SQLITE_DBCONFIG_ENABLE_FKEY)?
        {
            return Ok(false);
        }
        let table =
            (list_tokens(sql).last()).map_or_else(String::new, |token| unquote_name(token.text));
        let query = format!(
            "WITH keys (schema, child, parent) AS ({KEYS_SQL})
             SELECT child, parent FROM keys WHERE parent = lower(?1) AND child != parent
                 AND schema IN (SELECT schema FROM pragma_table_list(?1))"
        );
        let keys: Vec<_> = self.run_queries(|connection| {
            let mut statement = connection.prepare(&query)?;
            let keys = statement.query_map([&table], |row| row.try_into())?;
            Ok(keys.collect::<Result<_, _>>()?)
        })?;
        if keys.is_empty() && self.uncounted_keys.is_none() {
            // No row is orphaned, and the implicit DELETE only subtracts the table's own violations.
            return Ok(!self.has_pending_violations());
        }
        self.record_uncounted_keys(keys)?;
        Ok(true)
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

    /// Must precede every statement. If `sql` may commit, returns the error for a violation that
    /// SQLite's count may have lost, or else corrects the count.
    pub fn find_lost_violation(
        &mut self,
        sql: &str,
        kind: StatementKind<'_>,
    ) -> Result<Option<Error>, Error> {
        if self.connection.is_autocommit() && self.uncounted_keys.take().is_some() {
            self.sandbox.lock().table_writes = TableWrites::default();
        }
        if !matches!(kind, StatementKind::Read | StatementKind::RowWrite) && !is_full_rollback(sql)
        {
            self.resolve_updates()?;
        }
        let is_pending = self.uncounted_keys.is_some() && self.has_pending_violations();
        let has_implicit_delete = self.uncounted_keys.is_some()
            && starts_with_keywords(sql, &["DROP", "TABLE"])
            && self.has_implicit_delete();
        let Some(uncounted) = &mut self.uncounted_keys else {
            return Ok(None);
        };
        uncounted.has_earlier_violation |= uncounted.follows_rollback && is_pending;
        uncounted.follows_rollback = kind == StatementKind::RollbackTo;
        uncounted.may_replace |= kind.is_write() && has_replace_keyword(sql);
        let has_foreign_keys = self.connection.db_config(SQLITE_DBCONFIG_ENABLE_FKEY)?;
        let mut sandbox = self.sandbox.lock();
        let writes = &mut sandbox.table_writes;
        writes.is_recording =
            has_foreign_keys && (kind == StatementKind::RowWrite || has_implicit_delete);
        if let Some([old_name, new_name]) = parse_rename(sql) {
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
            StatementKind::End => !is_full_rollback(sql),
            StatementKind::Release => !self.transaction.has_begin,
            _ => false,
        };
        if !may_commit {
            return Ok(None);
        }
        let TableWrites {
            inserted,
            mut deleted,
            updated_children,
            updated_parents,
            ..
        } = writes.clone();
        drop(sandbox);
        if uncounted.may_replace {
            deleted.extend(inserted.iter().cloned());
        }
        let checks_all = uncounted.has_earlier_violation;
        let is_count_exact = inserted.is_disjoint(&uncounted.parents)
            && deleted.is_disjoint(&uncounted.children)
            && updated_parents.is_disjoint(&uncounted.parents)
            && updated_children.is_disjoint(&uncounted.children);
        match is_count_exact && !is_pending {
            true => Ok(None),
            false => self.check_foreign_keys(|child, parent| {
                checks_all
                    || inserted.contains(child)
                    || deleted.contains(parent)
                    || updated_children.contains(child)
                    || updated_parents.contains(parent)
            }),
        }
    }

    /// Returns the error for a violation of a key for whose child and parent `is_checked` holds.
    /// Clears SQLite's count if there is none.
    fn check_foreign_keys(
        &self,
        is_checked: impl Fn(&str, &str) -> bool,
    ) -> Result<Option<Error>, Error> {
        let keys = self.list_foreign_keys()?;
        let tables: BTreeSet<_> = (keys.iter())
            .filter(|(_, child, parent)| is_checked(child, parent))
            .map(|(schema, child, _)| (schema.as_str(), child.as_str()))
            .collect();
        let mut is_complete = true;
        for table @ (_, child) in tables {
            match self.run_queries(|connection| {
                find_missing_parent(connection, table, |parent| is_checked(child, parent))
            }) {
                Ok(None) => {}
                Ok(Some(parent)) => {
                    let message = format!(
                        "FOREIGN KEY constraint failed: a row of {child} has no parent in {parent}"
                    );
                    return Ok(Some(Error::from_raw_code(
                        ffi::SQLITE_CONSTRAINT_FOREIGNKEY,
                        message,
                    )));
                }
                // SQLite cannot check a table that has a key whose parent columns are not unique.
                Err(error) if error.message.starts_with("foreign key mismatch") => {
                    is_complete = false
                }
                Err(error) => return Err(error),
            }
        }
        if is_complete {
            self.clear_violation_count()?;
        }
        Ok(None)
    }
}
