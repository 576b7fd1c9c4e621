//! The SQL of each declared query, and the rows that it must return.

use anyhow::{Context, Result, ensure};
use pagefill_testkit::{Statement, Value};

use super::definition::{Expression, Generator, Query, Request, Step};
use super::permutation::Relation;
use super::rows::{Dataset, MAIN_TABLE, Row, format_term};

const PAGE_LENGTH: usize = 20;
const IMPLICIT_COLUMNS: [&str; 2] = ["id", "created_at"];

pub struct PlannedQuery {
    pub statement: Statement,
    pub expected: ExpectedRows,
}

pub struct ExpectedRows(Expectation);

enum Expectation {
    Count(usize),
    /// Each result row consists of the columns of one or more joined rows.
    Rows {
        tuples: Vec<Vec<Row>>,
        has_bodies: bool,
    },
}

struct ForeignKey {
    child_table: usize,
    parent_table: usize,
    column_name: &'static str,
    relation: Relation,
}

impl ForeignKey {
    fn get_parent(&self, child: Row) -> Row {
        Row::new(self.parent_table, self.relation.get_parent(child.ordinal))
    }
}

/// Returns the distinct rows, newest first.
fn sort_rows(rows: impl Iterator<Item = Row>) -> Vec<Row> {
    let mut rows: Vec<_> = rows.collect();
    rows.sort_unstable_by(|left, right| right.cmp(left));
    rows.dedup();
    rows
}

fn take_page(mut rows: Vec<Row>) -> Vec<Row> {
    rows.truncate(PAGE_LENGTH);
    rows
}

fn format_key_condition(column_name: &str, key_count: usize) -> String {
    match key_count {
        1 => format!("{column_name} = ?"),
        _ => format!("{column_name} IN ({})", vec!["?"; key_count].join(", ")),
    }
}

impl Dataset {
    /// Returns the number of different roots of `request`.
    pub fn count_roots(&self, request: &Request) -> u64 {
        match request.queries {
            [Query::Search] => self.get_term_relation().parent_count,
            _ => self.count_rows(self.get_definition().find_table_index(request.root)),
        }
    }

    /// Plans the statements of `request` for the root with `ordinal`.
    pub fn plan_queries(&self, request: &Request, ordinal: u64) -> Vec<PlannedQuery> {
        let root = Row::new(
            self.get_definition().find_table_index(request.root),
            ordinal,
        );
        let queries = request.queries.iter();
        queries.map(|&query| self.plan_query(query, root)).collect()
    }

    fn find_column_index(&self, table: usize, name: &str) -> usize {
        let mut columns = self.get_definition().tables[table].columns.iter();
        let index = columns.position(|column| column.0 == name);
        index.unwrap_or_else(|| panic!("column {name} is not declared"))
    }

    fn resolve_foreign_key(&self, name: &'static str) -> ForeignKey {
        let (table_name, column_name) = name.split_once('.').expect("the name is TABLE.COLUMN");
        let child_table = self.get_definition().find_table_index(table_name);
        let column = self.find_column_index(child_table, column_name);
        let (parent_table, relation) = self.get_relation(child_table, column);
        ForeignKey {
            child_table,
            parent_table,
            column_name,
            relation,
        }
    }

    /// Returns the children of `parents` that pass their table's filters, newest first.
    fn list_children(&self, key: &ForeignKey, parents: &[Row]) -> Vec<Row> {
        let filters = self.get_definition().tables[key.child_table].filters;
        let ordinals =
            (parents.iter()).flat_map(|parent| key.relation.list_children(parent.ordinal));
        let rows = ordinals.map(|ordinal| Row::new(key.child_table, ordinal));
        sort_rows(
            rows.filter(|&row| {
                (filters.iter()).all(|filter| self.evaluate_expression(filter, row, 0))
            }),
        )
    }

    fn evaluate_expression<T>(&self, expression: &Expression<T>, row: Row, version: u64) -> T {
        let column = self.find_column_index(row.table, expression.column);
        (expression.evaluate)(&self.build_value(row, column, version))
    }

    /// Returns the filters of `table`, each after `AND`.
    fn format_filters(&self, table: usize) -> String {
        let table = &self.get_definition().tables[table];
        let filters = table.filters.iter();
        filters
            .map(|filter| format!(" AND ({})", filter.format_sql(table)))
            .collect()
    }

    fn format_children_condition(&self, key: &ForeignKey, parent_count: usize) -> String {
        format_key_condition(key.column_name, parent_count) + &self.format_filters(key.child_table)
    }

    /// Returns the table and the rows at the end of `path`.
    fn follow_path(&self, root: Row, path: &[Step]) -> (usize, Vec<Row>) {
        path.iter()
            .fold((root.table, vec![root]), |(_, rows), step| match *step {
                Step::Parent(name) => {
                    let key = self.resolve_foreign_key(name);
                    (
                        key.parent_table,
                        sort_rows(rows.iter().map(|&row| key.get_parent(row))),
                    )
                }
                Step::Children(name) => {
                    let key = self.resolve_foreign_key(name);
                    (key.child_table, take_page(self.list_children(&key, &rows)))
                }
            })
    }

    fn list_selected_columns(&self, table: usize, has_bodies: bool) -> impl Iterator<Item = usize> {
        let columns = self.get_definition().tables[table].columns;
        (0..columns.len()).filter(move |&column| {
            let generator = columns[column].1;
            has_bodies
                || !matches!(
                    generator,
                    Generator::Body(..) | Generator::Mutable(Generator::Body(..))
                )
        })
    }

    fn format_columns(&self, table: usize, has_bodies: bool) -> String {
        let definition = &self.get_definition().tables[table];
        let declared = (self.list_selected_columns(table, has_bodies))
            .map(|column| definition.columns[column].0);
        let names = IMPLICIT_COLUMNS.into_iter().chain(declared);
        let names: Vec<_> = names
            .map(|name| format!("{}.{name}", definition.name))
            .chain(
                (definition.projections.iter()).map(|projection| projection.format_sql(definition)),
            )
            .collect();
        names.join(", ")
    }

    fn format_select(&self, table: usize, has_bodies: bool, condition: &str) -> String {
        let name = self.get_definition().tables[table].name;
        format!(
            "SELECT {} FROM {name} WHERE {condition}",
            self.format_columns(table, has_bodies)
        )
    }

    fn format_list(&self, key: &ForeignKey, parent_count: usize) -> String {
        let condition = self.format_children_condition(key, parent_count);
        let select = self.format_select(key.child_table, false, &condition);
        format!("{select} ORDER BY created_at DESC LIMIT {PAGE_LENGTH}")
    }

    fn plan_query(&self, query: Query, root: Row) -> PlannedQuery {
        let tables = self.get_definition().tables;
        let list_keys = |rows: &[Row]| {
            rows.iter()
                .map(|&row| self.get_key(row))
                .collect::<Vec<_>>()
        };
        let expect_rows = |rows: Vec<Row>, has_bodies| Expectation::Rows {
            tuples: rows.into_iter().map(|row| vec![row]).collect(),
            has_bodies,
        };
        let (sql, arguments, expectation) = match query {
            Query::Find(name) => {
                let value = self.build_value(root, self.find_column_index(root.table, name), 0);
                let sql = self.format_select(root.table, true, &format_key_condition(name, 1));
                (sql, vec![value], expect_rows(vec![root], true))
            }
            Query::Load(path) => {
                let (table, rows) = self.follow_path(root, path);
                let has_bodies = rows.len() == 1;
                let select =
                    self.format_select(table, has_bodies, &format_key_condition("id", rows.len()));
                let sql = format!("{select} ORDER BY created_at DESC");
                (sql, list_keys(&rows), expect_rows(rows, has_bodies))
            }
            Query::List(path, name) => {
                let (key, (_, parents)) =
                    (self.resolve_foreign_key(name), self.follow_path(root, path));
                let expectation = expect_rows(take_page(self.list_children(&key, &parents)), false);
                (
                    self.format_list(&key, parents.len()),
                    list_keys(&parents),
                    expectation,
                )
            }
            Query::Count(path, name) => {
                let (key, (_, parents)) =
                    (self.resolve_foreign_key(name), self.follow_path(root, path));
                let condition = self.format_children_condition(&key, parents.len());
                let sql = format!(
                    "SELECT count(*) FROM {} WHERE {condition}",
                    tables[key.child_table].name
                );
                (
                    sql,
                    list_keys(&parents),
                    Expectation::Count(self.list_children(&key, &parents).len()),
                )
            }
            Query::Join(name, steps) => {
                let (sql, tuples) = self.plan_join(root, &self.resolve_foreign_key(name), steps);
                (
                    sql,
                    list_keys(&[root]),
                    Expectation::Rows {
                        tuples,
                        has_bodies: false,
                    },
                )
            }
            Query::Search => {
                let condition = format!(
                    "id IN (SELECT rowid FROM search WHERE search MATCH ? ORDER BY rowid DESC LIMIT {PAGE_LENGTH})"
                );
                let sql = format!(
                    "{} ORDER BY id DESC",
                    self.format_select(MAIN_TABLE, false, &condition)
                );
                let ordinals = self.get_term_relation().list_children(root.ordinal);
                let rows = take_page(sort_rows(
                    ordinals.map(|ordinal| Row::new(MAIN_TABLE, ordinal)),
                ));
                (
                    sql,
                    vec![format_term(root.ordinal).into()],
                    expect_rows(rows, false),
                )
            }
        };
        PlannedQuery {
            statement: Statement::new(sql, arguments),
            expected: ExpectedRows(expectation),
        }
    }

    /// Joins a page of children as ORMs do for eager loading, with the limit in a subquery.
    fn plan_join(
        &self,
        root: Row,
        first_key: &ForeignKey,
        steps: &[Step],
    ) -> (String, Vec<Vec<Row>>) {
        let get_name = |table: usize| self.get_definition().tables[table].name;
        let rows = take_page(self.list_children(first_key, &[root]));
        let mut tuples: Vec<_> = rows.into_iter().map(|row| vec![row]).collect();
        let mut tables = vec![first_key.child_table];
        let mut source = format!(
            "({}) AS {}",
            self.format_list(first_key, 1),
            get_name(tables[0])
        );
        for &step in steps {
            let (Step::Parent(name) | Step::Children(name)) = step;
            let key = self.resolve_foreign_key(name);
            let (joined_table, new_table) = match step {
                Step::Parent(_) => (key.child_table, key.parent_table),
                Step::Children(_) => (key.parent_table, key.child_table),
            };
            let index = tables.iter().position(|&table| table == joined_table);
            let index = index.expect("each step starts at a table that is already joined");
            let extend_tuple = |tuple: &Vec<Row>| {
                let rows = match step {
                    Step::Parent(_) => vec![key.get_parent(tuple[index])],
                    Step::Children(_) => self.list_children(&key, &[tuple[index]]),
                };
                rows.into_iter()
                    .map(|row| [&tuple[..], &[row]].concat())
                    .collect::<Vec<_>>()
            };
            tuples = tuples.iter().flat_map(extend_tuple).collect();
            source += &format!(
                " JOIN {} ON {name} = {}.id",
                get_name(new_table),
                get_name(key.parent_table)
            );
            if let Step::Children(_) = step {
                source += &self.format_filters(new_table);
            }
            tables.push(new_table);
        }
        let format_each = |format: &dyn Fn(usize) -> String| {
            tables
                .iter()
                .map(|&table| format(table))
                .collect::<Vec<_>>()
                .join(", ")
        };
        let columns = format_each(&|table| self.format_columns(table, false));
        let order = format_each(&|table| format!("{}.created_at DESC", get_name(table)));
        (
            format!("SELECT {columns} FROM {source} ORDER BY {order}"),
            tuples,
        )
    }

    /// Fails unless `rows` are the `expected` ones. `check_version` gets the ordinal and version of
    /// each row of the main table.
    pub fn check_rows(
        &self,
        expected: &ExpectedRows,
        rows: &[Vec<Value>],
        check_version: impl Fn(u64, u64) -> Result<()>,
    ) -> Result<()> {
        let (tuples, has_bodies) = match &expected.0 {
            Expectation::Count(count) => {
                ensure!(
                    rows == [[Value::Integer(*count as i64)]],
                    "count {rows:?}, expected {count}"
                );
                return Ok(());
            }
            Expectation::Rows { tuples, has_bodies } => (tuples, *has_bodies),
        };
        ensure!(
            rows.len() == tuples.len(),
            "{} rows, expected {}",
            rows.len(),
            tuples.len()
        );
        let version_column = self.find_column_index(MAIN_TABLE, "version");
        for (actual, tuple) in rows.iter().zip(tuples) {
            let mut expected = Vec::with_capacity(actual.len());
            for &row in tuple {
                expected.extend([self.get_key(row), self.get_creation_time(row)]);
                let mut version = 0;
                if row.table == MAIN_TABLE {
                    // Bodies are the last columns, so their omission does not move this one.
                    let value = actual.get(expected.len() + version_column);
                    version = value
                        .and_then(Value::as_integer)
                        .context("version is not an integer")? as u64;
                    check_version(row.ordinal, version)?;
                }
                let columns = self.list_selected_columns(row.table, has_bodies);
                expected.extend(columns.map(|column| self.build_value(row, column, version)));
                let projections = self.get_definition().tables[row.table].projections.iter();
                expected.extend(
                    projections
                        .map(|projection| self.evaluate_expression(projection, row, version)),
                );
            }
            ensure!(*actual == expected, "wrong contents of {tuple:?}");
        }
        Ok(())
    }
}
