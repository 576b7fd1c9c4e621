//! libSQL's `ALTER TABLE table ALTER COLUMN column TO definition`, on stock SQLite.
//!
//! libSQL only replaces the definition's text. That leaves indexes in the order of the old type and
//! NULLs in a NOT NULL column, and changes the rows that predate an added column along with its
//! default. So the table is rebuilt here, and its rows are converted and checked.

use std::collections::BTreeMap;

use pagefill_hrana::{Error, Stmt};
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use rusqlite::{OptionalExtension, ffi};

use crate::executor::Executor;
use crate::lexer::{
    ParsedStatement, Token, is_any_keyword, list_tokens, starts_with_keywords, unquote_name,
};
use crate::table::{TableColumns, is_autoincrement, quote_name};

/// The keywords that can continue a column's PRIMARY KEY or UNIQUE clause.
const KEY_CLAUSE_KEYWORDS: &[&str] = &[
    "KEY",
    "ASC",
    "DESC",
    "ON",
    "CONFLICT",
    "ROLLBACK",
    "ABORT",
    "FAIL",
    "IGNORE",
    "REPLACE",
    "AUTOINCREMENT",
];

/// The child table, the id and a description of each foreign key on either side of column `?2` of table `?1`.
const FOREIGN_KEYS_SQL: &str = r#"
    SELECT child.name, key.id, format('%s(%s) to %s(%s)', child.name,
        lower(group_concat(key."from")), lower(key."table"), lower(group_concat(key."to")))
    FROM main.sqlite_schema AS child, pragma_foreign_key_list(child.name, 'main') AS key
    WHERE child.type = 'table' GROUP BY child.name, key.id
    HAVING max(child.name = ?1 AND key."from" = ?2 COLLATE NOCASE
        OR key."table" = ?1 COLLATE NOCASE AND coalesce(key."to", ?2) = ?2 COLLATE NOCASE)"#;

pub(crate) struct AlterColumn<'a> {
    table: String,
    column: String,
    definition: &'a str,
}

fn create_error(message: String) -> Error {
    Error::new(
        "SQLITE_ERROR",
        format!("cannot alter the column: {message}"),
    )
}

impl<'a> AlterColumn<'a> {
    pub fn parse(sql: &'a str) -> Option<Self> {
        if !starts_with_keywords(sql, &["ALTER", "TABLE"]) {
            return None;
        }
        let tokens = list_tokens(sql);
        let tokens = match &tokens[2..] {
            [schema, dot, tokens @ ..]
                if dot.text == "." && unquote_name(schema.text).eq_ignore_ascii_case("main") =>
            {
                tokens
            }
            tokens => tokens,
        };
        let [table, alter, keyword, column, to, definition @ ..] = tokens else {
            return None;
        };
        let range = definition.first()?.range.start..definition.last()?.range.end;
        [(alter, "ALTER"), (keyword, "COLUMN"), (to, "TO")]
            .iter()
            .all(|(token, keyword)| token.text.eq_ignore_ascii_case(keyword))
            .then(|| Self {
                table: unquote_name(table.text).into(),
                column: unquote_name(column.text).into(),
                definition: &sql[range],
            })
    }

    /// Returns `table_sql` with the new definition in place of that of `column`. The column keeps
    /// its PRIMARY KEY and UNIQUE clauses, which drizzle-kit omits and libSQL cannot change.
    fn replace_definition(&self, table_sql: &str, column: &str) -> Result<String, Error> {
        let (tokens, new_tokens) = (list_tokens(table_sql), list_tokens(self.definition));
        if new_tokens
            .iter()
            .any(|token| token.depth == 0 && token.text == ",")
        {
            return Err(create_error(
                "the definition has more than one column".into(),
            ));
        }
        let is_separator =
            |token: &Token<'_>| token.depth == 0 || (token.depth == 1 && token.text == ",");
        let is_column = |tokens: &&[Token<'_>]| {
            (tokens.first())
                .is_some_and(|name| unquote_name(name.text).eq_ignore_ascii_case(column))
        };
        let old_tokens = (tokens.split(is_separator).find(is_column))
            .ok_or_else(|| create_error(format!("no such column: {column}")))?;
        let mut definition = self.definition.to_owned();
        for keyword in ["PRIMARY", "UNIQUE"] {
            let is_keyword = |token: &Token<'_>| token.text.eq_ignore_ascii_case(keyword);
            if let Some(index) = old_tokens.iter().position(is_keyword)
                && !new_tokens.iter().any(is_keyword)
            {
                let clause = old_tokens[index + 1..].iter().map(|token| token.text);
                let clause = clause.take_while(|text| is_any_keyword(text, KEY_CLAUSE_KEYWORDS));
                definition.extend(
                    [keyword]
                        .into_iter()
                        .chain(clause)
                        .flat_map(|text| [" ", text]),
                );
            }
        }
        let (start, end) = (
            old_tokens[0].range.start,
            old_tokens[old_tokens.len() - 1].range.end,
        );
        Ok([&table_sql[..start], &definition, &table_sql[end..]].concat())
    }
}

impl Executor {
    /// Runs as one statement: after a failure nothing has changed.
    pub fn alter_column(&mut self, alteration: &AlterColumn<'_>) -> Result<(), Error> {
        self.check_write_access()?;
        let counters = self.get_counters();
        let was_modified = self.sandbox.lock().is_connection_modified;
        let has_foreign_keys = self.connection.db_config(SQLITE_DBCONFIG_ENABLE_FKEY)?;
        let was_autocommit = self.connection.is_autocommit();
        self.run_step("SAVEPOINT pagefill_alter_column")?;
        self.connection
            .set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
        let mut result = self.rebuild_table(alteration);
        // Existing rows are not checked against a new foreign key. An outermost RELEASE needs no check.
        if has_foreign_keys && !was_autocommit {
            result = result.and_then(|()| self.record_rebuilt_table(&alteration.table));
        }
        self.connection
            .set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, has_foreign_keys)?;
        let result = result.and_then(|()| self.run_step("RELEASE pagefill_alter_column"));
        if result.is_err() {
            let undo = "ROLLBACK TO pagefill_alter_column; RELEASE pagefill_alter_column";
            if was_autocommit || self.run_internal_sql(undo).is_err() {
                self.roll_back_connection()?;
            }
        }
        let mut sandbox = self.sandbox.lock();
        sandbox.is_connection_modified = was_modified;
        sandbox.recovery.has_undone_work |= result.is_err();
        // The file of the temporary database keeps its size until the connection closes.
        if sandbox.has_temporary_objects {
            sandbox.recovery.retire_connection();
        }
        drop(sandbox);
        self.set_counters(counters);
        result
    }

    fn run_step(&mut self, sql: &str) -> Result<(), Error> {
        self.execute_statement(ParsedStatement::new(sql), &Stmt::default(), None)
            .map(drop)
    }

    /// Returns the name and the definition of `table`, and the definitions of its indexes and triggers.
    fn read_table_schema(&self, table: &str) -> Result<(String, String, Vec<String>), Error> {
        self.run_queries(|connection| {
            let sql = "SELECT 1 FROM temp.sqlite_schema WHERE tbl_name = ? COLLATE NOCASE";
            if connection.prepare(sql)?.exists([table])? {
                return Err(create_error(format!("{table} is temporary or has a temporary trigger")));
            }
            let sql = "SELECT name, sql FROM main.sqlite_schema
                       WHERE type = 'table' AND rootpage > 0 AND name = ? COLLATE NOCASE";
            let (name, table_sql) = (connection.query_one(sql, [table], |row| row.try_into()).optional()?)
                .ok_or_else(|| create_error(format!("no such table: {table}")))?;
            let sql = "SELECT sql FROM main.sqlite_schema
                       WHERE type != 'table' AND sql NOT NULL AND tbl_name = ? COLLATE NOCASE ORDER BY rowid";
            let mut statement = connection.prepare(sql)?;
            let dependents = statement.query_map([table], |row| row.get(0))?;
            Ok((name, table_sql, dependents.collect::<Result<_, _>>()?))
        })
    }

    /// Returns how many rows violate each foreign key that involves `column`.
    fn count_orphans(&self, table: &str, column: &str) -> Result<BTreeMap<String, i64>, Error> {
        self.run_queries(|connection| {
            let keys: Vec<(String, i64, String)> = (connection.prepare(FOREIGN_KEYS_SQL)?)
                .query_map([table, column], |row| row.try_into())?
                .collect::<Result<_, _>>()?;
            let mut counts = BTreeMap::new();
            for (child, key_id, description) in keys {
                let sql = "SELECT count(*) FROM pragma_foreign_key_check(?, 'main') WHERE fkid = ?";
                match connection.query_one(sql, (child, key_id), |row| row.get(0)) {
                    // SQLite cannot check a key whose parent columns are not unique.
                    Err(error) if error.to_string().contains("foreign key mismatch") => {}
                    count => _ = counts.insert(description, count?),
                }
            }
            Ok(counts)
        })
    }

    /// Fails unless each saved row's rowid is its value of `column`, which has become the rowid's alias.
    fn check_rowid_alias(&self, column: &str) -> Result<(), Error> {
        let sql = format!(
            "SELECT pagefill_rowid, quote({column}) FROM temp.pagefill_rows
             WHERE {column} IS NOT CAST(pagefill_rowid AS INTEGER) LIMIT 1"
        );
        let mismatch: Option<(i64, String)> = self.run_queries(|connection| {
            Ok(connection
                .query_one(&sql, [], |row| row.try_into())
                .optional()?)
        })?;
        mismatch.map_or(Ok(()), |(rowid, value)| {
            Err(create_error(format!(
                "as an INTEGER PRIMARY KEY, {column} would replace the rowids, but it is {value} \
                 in the row with rowid {rowid}; copy the rows to a new table instead"
            )))
        })
    }

    fn rebuild_table(&mut self, alteration: &AlterColumn<'_>) -> Result<(), Error> {
        let target = format!("main.{}", quote_name(&alteration.table));
        let column = unquote_name(list_tokens(alteration.definition)[0].text).into_owned();
        if !column.eq_ignore_ascii_case(&alteration.column) {
            let [old_name, new_name] = [&alteration.column, &column].map(|name| quote_name(name));
            self.run_step(&format!(
                "ALTER TABLE {target} RENAME COLUMN {old_name} TO {new_name}"
            ))?;
        }
        let (table, table_sql, dependents) = self.read_table_schema(&alteration.table)?;
        let new_table_sql = alteration.replace_definition(&table_sql, &column)?;
        let sequence = self.run_queries(|connection| {
            let sql = "SELECT max(seq) FROM main.sqlite_sequence WHERE name = ?";
            Ok(
                match is_autoincrement(&table_sql) && is_autoincrement(&new_table_sql) {
                    true => {
                        connection.query_one(sql, [&table], |row| row.get::<_, Option<i64>>(0))?
                    }
                    false => None,
                },
            )
        })?;
        let old_orphan_counts = self.count_orphans(&table, &column)?;
        let read_columns = |executor: &Self| {
            executor.run_queries(|connection| Ok(TableColumns::read(connection, &table)?))
        };
        let old_table = read_columns(self)?;
        // The altered column is copied even if it is generated, as it may cease to be.
        let (mut old_columns, altered_column) = (old_table.stored_names, quote_name(&column));
        old_columns.retain(|name| !name.eq_ignore_ascii_case(&altered_column));
        old_columns.push(altered_column.clone());
        let old_rowid = old_table.rowid_name.unwrap_or("NULL");
        let old_list = old_columns.join(", ");
        let user_version: i32 = self.run_queries(|connection| {
            Ok(connection.query_one("PRAGMA main.user_version", [], |row| row.get(0))?)
        })?;
        // Renaming a table would rewrite or break what refers to it, so the rows move instead.
        for sql in [
            // Only a transaction that writes the database gets temporary files as large as that.
            &format!("PRAGMA main.user_version = {user_version}"),
            &format!("CREATE TEMP TABLE pagefill_rows (pagefill_rowid, {old_list})"),
            &format!("INSERT INTO temp.pagefill_rows SELECT {old_rowid}, {old_list} FROM {target}"),
            &format!("DROP TABLE {target}"),
            &new_table_sql,
        ] {
            self.run_step(sql)?;
        }
        let new_table = read_columns(self)?;
        let mut columns = new_table.stored_names;
        columns.retain(|name| {
            old_columns
                .iter()
                .any(|old_name| old_name.eq_ignore_ascii_case(name))
        });
        let (mut targets, mut sources) = (columns.join(", "), columns.join(", "));
        match (old_table.rowid_name, new_table.rowid_name) {
            (Some(_), _) if new_table.has_rowid_alias && !old_table.has_rowid_alias => {
                self.check_rowid_alias(&altered_column)?
            }
            (Some(_), Some(new_rowid)) if !new_table.has_rowid_alias => {
                targets += &format!(", {new_rowid}");
                sources += ", pagefill_rowid";
            }
            _ => {}
        }
        if let Some(sequence) = sequence {
            let name = table.replace('\'', "''");
            self.run_step(&format!(
                "INSERT INTO main.sqlite_sequence VALUES ('{name}', {sequence})"
            ))?;
        }
        self.run_step(&format!(
            "INSERT OR ABORT INTO {target} ({targets}) SELECT {sources} FROM temp.pagefill_rows"
        ))?;
        self.run_step("DROP TABLE temp.pagefill_rows")?;
        dependents.iter().try_for_each(|sql| self.run_step(sql))?;
        for (key, count) in self.count_orphans(&table, &column)? {
            if old_orphan_counts
                .get(&key)
                .is_some_and(|&old_count| count > old_count)
            {
                let message = format!(
                    "FOREIGN KEY constraint failed: with the new definition of {column}, \
                     {count} rows have no parent for {key}"
                );
                return Err(Error::from_raw_code(
                    ffi::SQLITE_CONSTRAINT_FOREIGNKEY,
                    message,
                ));
            }
        }
        Ok(())
    }
}
