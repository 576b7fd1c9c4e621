//! The foreign keys of the schema, and the rows that violate one.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::ControlFlow;

use pagefill_hrana::Error;
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use crate::executor::catch_allocation_failure;
use crate::table::quote_name;

/// The name and the collation of each column of the primary key of table `?1` in schema `?2`.
const PRIMARY_KEY_SQL: &str = "
    SELECT field.name, field.coll
    FROM pragma_index_list(?1, ?2) AS list, pragma_index_xinfo(list.name, ?2) AS field
    WHERE list.origin = 'pk' AND field.key
    UNION ALL
    SELECT name, NULL FROM pragma_table_xinfo(?1, ?2)
    WHERE pk AND NOT EXISTS (SELECT 1 FROM pragma_index_list(?1, ?2) WHERE origin = 'pk')";

/// The table names are in lower case.
pub(super) struct ForeignKey {
    pub schema: String,
    pub child: String,
    pub parent: String,
    id: i64,
}

pub(super) fn list_foreign_keys(connection: &Connection) -> Result<Vec<ForeignKey>, Error> {
    let sql = r#"SELECT child.schema, lower(child.name), lower(key."table"), key.id
        FROM pragma_table_list AS child, pragma_foreign_key_list(child.name, child.schema) AS key
        WHERE child.type = 'table' AND key.seq = 0"#;
    let mut statement = connection.prepare(sql)?;
    let keys = statement.query_map([], |row| {
        let (schema, child, parent, id) = row.try_into()?;
        Ok(ForeignKey {
            schema,
            child,
            parent,
            id,
        })
    })?;
    Ok(keys.collect::<Result<_, _>>()?)
}

impl ForeignKey {
    /// Returns each child column, and the parent column unless the key refers to the primary key.
    fn list_columns(
        &self,
        connection: &Connection,
    ) -> rusqlite::Result<Vec<(String, Option<String>)>> {
        let sql = r#"SELECT "from", lower("to") FROM pragma_foreign_key_list(?, ?) WHERE id = ? ORDER BY seq"#;
        (connection.prepare(sql)?)
            .query_map((&self.child, &self.schema, self.id), |row| row.try_into())?
            .collect()
    }

    /// Returns an expression for each parent column, or `None` if the table or a column is missing.
    fn resolve_parent_columns(
        &self,
        connection: &Connection,
        declared_names: &[Option<String>],
    ) -> rusqlite::Result<Option<Vec<String>>> {
        let columns: Vec<(String, Option<String>)> = if declared_names.contains(&None) {
            (connection.prepare(PRIMARY_KEY_SQL)?)
                .query_map([&self.parent, &self.schema], |row| row.try_into())?
                .collect::<Result<_, _>>()?
        } else {
            let sql = "SELECT 1 FROM pragma_table_xinfo(?, ?) WHERE lower(name) = ?";
            let (mut statement, mut columns) = (connection.prepare(sql)?, Vec::new());
            for name in declared_names.iter().flatten() {
                if statement.exists([&self.parent, &self.schema, name])? {
                    columns.push((name.clone(), None));
                }
            }
            columns
        };
        let format_column = |(name, collation): &(String, Option<String>)| match collation {
            Some(collation) => format!(
                "parent.{} COLLATE {}",
                quote_name(name),
                quote_name(collation)
            ),
            None => format!("parent.{}", quote_name(name)),
        };
        Ok((columns.len() == declared_names.len())
            .then(|| columns.iter().map(format_column).collect()))
    }

    /// Calls `visit` for each child row that has no parent, with a hash of the values that it refers to.
    ///
    /// `PRAGMA foreign_key_check` would scan for the table's other keys too, fail if any of them has no
    /// unique index, and identify a row by a rowid that a rebuild changes.
    pub fn visit_orphans(
        &self,
        connection: &Connection,
        mut visit: impl FnMut(u64) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, Error> {
        let (child_names, parent_names): (Vec<_>, Vec<_>) =
            self.list_columns(connection)?.into_iter().unzip();
        let [schema, child, parent] =
            [&self.schema, &self.child, &self.parent].map(|name| quote_name(name));
        let values: Vec<_> = (child_names.iter())
            .map(|name| format!("child.{}", quote_name(name)))
            .collect();
        let mut sql = format!(
            "SELECT {} FROM {schema}.{child} AS child ",
            values.join(", ")
        );
        sql += &match self.resolve_parent_columns(connection, &parent_names)? {
            // As in SQLite's check, the parent's affinity and collation apply; `+` removes the child's affinity.
            Some(columns) => {
                let terms: Vec<_> = (columns.iter().zip(&values))
                    .map(|(column, value)| format!("{column} = +{value}"))
                    .collect();
                format!(
                    "LEFT JOIN {schema}.{parent} AS parent ON {} WHERE {} IS NULL AND ",
                    terms.join(" AND "),
                    columns[0]
                )
            }
            None => "WHERE ".to_owned(),
        };
        sql += &format!("{} NOT NULL", values.join(" NOT NULL AND "));
        let mut statement = connection.prepare(&sql)?;
        let mut rows = statement.raw_query();
        while let Some(row) = rows.next()? {
            let mut hasher = DefaultHasher::new();
            parent_names.hash(&mut hasher);
            for index in 0..values.len() {
                match catch_allocation_failure(|| row.get_ref(index))?? {
                    ValueRef::Null => {}
                    ValueRef::Integer(value) => (0, value).hash(&mut hasher),
                    ValueRef::Real(value) => (1, value.to_bits()).hash(&mut hasher),
                    ValueRef::Text(bytes) => (2, bytes).hash(&mut hasher),
                    ValueRef::Blob(bytes) => (3, bytes).hash(&mut hasher),
                }
            }
            if visit(hasher.finish()).is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}
