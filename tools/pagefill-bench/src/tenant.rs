//! Requests to one tenant, and the check of each answer against the writes sent so far.

use std::collections::HashMap;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use pagefill_testkit::{Statement, StatementResult, Value};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::dataset::{ITEMS_PER_ORDER, ORDER_COLUMNS, Template};

const READ_BATCH_LENGTH: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RequestKind {
    /// One order by primary key.
    RowidRead,
    /// One order through a secondary index on a random key.
    IndexedRead,
    /// The 20 orders of a customer.
    List,
    /// The 20 orders of a customer with 3 items each.
    Join,
    /// An update of one row and three indexes.
    Write,
    /// A read-only transaction: an indexed read, the customer, and the list.
    MultiStatement,
    /// A read-only transaction of indexed reads of unrelated orders.
    ReadBatch,
    /// A transaction in one request: an indexed read, and a write of that order.
    ReadThenWrite,
    /// The same transaction, with a request for each statement and one for the commit.
    InteractiveWrite,
    /// A transaction in one request: an indexed read, and writes of that order and an unrelated one.
    MultiWrite,
    /// One row of `customers`, which no request writes.
    CustomerRead,
}

impl RequestKind {
    pub fn is_write(self) -> bool {
        matches!(
            self,
            Self::Write | Self::ReadThenWrite | Self::InteractiveWrite | Self::MultiWrite
        )
    }
}

/// Statements to send, with what is needed to check their results.
pub struct Request {
    pub statements: Vec<Statement>,
    kind: RequestKind,
    ordinal: u64,
    /// The ordinal and new version of each update, which are the last statements.
    updates: Vec<(u64, u64)>,
    /// For each order that may be read, the newest version acknowledged before this request.
    minimum_versions: Vec<(u64, u64)>,
}

#[derive(Default)]
struct WriteHistory {
    /// In ascending order.
    attempted_versions: Vec<u64>,
    acknowledged_version: u64,
}

pub struct Tenant {
    pub name: String,
    /// Position in the order of decreasing traffic.
    pub rank: usize,
    pub template: Template,
    histories: Mutex<HashMap<u64, WriteHistory>>,
}

pub fn get_unix_microseconds() -> u64 {
    let elapsed = SystemTime::UNIX_EPOCH.elapsed();
    elapsed.expect("the clock is past 1970").as_micros() as u64
}

impl Tenant {
    pub fn new(name: String, rank: usize, template: Template) -> Self {
        Self {
            name,
            rank,
            template,
            histories: Mutex::default(),
        }
    }

    pub fn list_written_ordinals(&self) -> Vec<u64> {
        self.histories.lock().keys().copied().collect()
    }

    /// Lists the orders that a [`RequestKind::ReadBatch`] about `ordinal` reads.
    fn list_batch_ordinals(&self, ordinal: u64) -> impl Iterator<Item = u64> {
        let dataset = &self.template.dataset;
        (0..READ_BATCH_LENGTH).map(move |index| {
            dataset.select_live_ordinal(xxh3_64_with_seed(&ordinal.to_le_bytes(), index))
        })
    }

    /// Builds a request about the live order `ordinal`. Call it immediately before sending.
    pub fn build_request(&self, kind: RequestKind, ordinal: u64) -> Request {
        let dataset = &self.template.dataset;
        let mut histories = self.histories.lock();
        let get_minimum_version = |ordinal| {
            let history = histories.get(&ordinal);
            let acknowledged = history.map_or(0, |history| history.acknowledged_version);
            (
                ordinal,
                acknowledged.max(dataset.get_initial_version(ordinal)),
            )
        };
        let ordinals: Vec<_> = match kind {
            RequestKind::ReadBatch => self.list_batch_ordinals(ordinal).collect(),
            _ => dataset.list_customer_ordinals(ordinal).collect(),
        };
        let minimum_versions = ordinals.iter().copied().map(get_minimum_version).collect();

        let select = |columns: &str, source: &str, column: &str, argument: Value| {
            let condition = dataset.schema.format_lookup_condition(column);
            Statement::new(
                format!("SELECT {columns} FROM {source} WHERE {condition}"),
                [argument],
            )
        };
        let customer_id = || dataset.get_customer_id(ordinal);
        let indexed_read = |ordinal| {
            select(
                ORDER_COLUMNS,
                "orders",
                "reference",
                dataset.get_reference(ordinal),
            )
        };
        let list = || select(ORDER_COLUMNS, "orders", "customer_id", customer_id());
        let customer_read = || {
            let sql = "SELECT id, profile FROM customers WHERE id = ?";
            Statement::new(sql, [customer_id()])
        };
        let mut updates = Vec::new();
        let mut update = |ordinal| {
            let versions = &mut histories.entry(ordinal).or_default().attempted_versions;
            let next_version = versions.last().map_or(0, |version| version + 1);
            let version = get_unix_microseconds().max(next_version);
            versions.push(version);
            updates.push((ordinal, version));
            dataset.build_update(ordinal, version)
        };
        let statements = match kind {
            RequestKind::RowidRead => {
                let sql = format!("SELECT {ORDER_COLUMNS} FROM orders WHERE id = ?");
                vec![Statement::new(sql, [dataset.get_key(ordinal)])]
            }
            RequestKind::IndexedRead => vec![indexed_read(ordinal)],
            RequestKind::ReadBatch => ordinals.into_iter().map(indexed_read).collect(),
            RequestKind::List => vec![list()],
            RequestKind::Join => {
                // A large body is returned once, not with each item.
                let columns =
                    ORDER_COLUMNS.replace("body", "iif(position = 0, body, ''), position, note");
                let source = "orders JOIN items ON order_id = id";
                vec![select(&columns, source, "customer_id", customer_id())]
            }
            RequestKind::CustomerRead => vec![customer_read()],
            RequestKind::MultiStatement => vec![indexed_read(ordinal), customer_read(), list()],
            RequestKind::Write => vec![update(ordinal)],
            RequestKind::ReadThenWrite | RequestKind::InteractiveWrite => {
                vec![indexed_read(ordinal), update(ordinal)]
            }
            RequestKind::MultiWrite => {
                let mut statements = vec![indexed_read(ordinal), update(ordinal)];
                statements.extend(self.list_batch_ordinals(ordinal).take(1).map(update));
                statements
            }
        };
        Request {
            statements,
            kind,
            ordinal,
            updates,
            minimum_versions,
        }
    }

    /// Fails if `results` is not a correct answer to `request`. Records an acknowledged write.
    pub fn check_results(&self, request: &Request, results: &[StatementResult]) -> Result<()> {
        let ordinal = request.ordinal;
        let dataset = &self.template.dataset;
        let single_row = [(ordinal, None)];
        let ordinals = || dataset.list_customer_ordinals(ordinal);
        let list_rows = || {
            ordinals()
                .map(|ordinal| (ordinal, None))
                .collect::<Vec<_>>()
        };
        let check_customer = |result: &StatementResult| {
            let is_correct = result.rows == [dataset.build_customer(ordinal)];
            ensure!(is_correct, "wrong customer for order {ordinal}");
            Ok(())
        };
        match request.kind {
            RequestKind::CustomerRead => check_customer(&results[0]),
            RequestKind::RowidRead | RequestKind::IndexedRead => {
                self.check_rows(request, &results[0], &single_row)
            }
            RequestKind::List => self.check_rows(request, &results[0], &list_rows()),
            RequestKind::Join => {
                let list_items = |ordinal| (0..ITEMS_PER_ORDER).map(move |p| (ordinal, Some(p)));
                let expected: Vec<_> = ordinals().flat_map(list_items).collect();
                self.check_rows(request, &results[0], &expected)
            }
            RequestKind::MultiStatement => {
                check_customer(&results[1])?;
                self.check_rows(request, &results[0], &single_row)?;
                self.check_rows(request, &results[2], &list_rows())
            }
            RequestKind::ReadBatch => (self.list_batch_ordinals(ordinal).zip(results))
                .try_for_each(|(ordinal, result)| {
                    self.check_rows(request, result, &[(ordinal, None)])
                }),
            RequestKind::Write => self.check_write(request.updates[0], &results[0]),
            RequestKind::ReadThenWrite
            | RequestKind::InteractiveWrite
            | RequestKind::MultiWrite => {
                self.check_rows(request, &results[0], &single_row)?;
                (request.updates.iter().zip(&results[1..]))
                    .try_for_each(|(&update, result)| self.check_write(update, result))
            }
        }
    }

    fn check_write(&self, (ordinal, version): (u64, u64), result: &StatementResult) -> Result<()> {
        let mut histories = self.histories.lock();
        let history = histories.entry(ordinal).or_default();
        let is_superseded = history.attempted_versions.last() != Some(&version);
        let row_count = result.affected_row_count;
        ensure!(
            row_count == 1 || (row_count == 0 && is_superseded),
            "update of order {ordinal} to version {version} affected {row_count} rows"
        );
        history.acknowledged_version = history.acknowledged_version.max(version);
        Ok(())
    }

    /// `expected` holds each row's ordinal and, for a join, item position, in ascending order.
    fn check_rows(
        &self,
        request: &Request,
        result: &StatementResult,
        expected: &[(u64, Option<u64>)],
    ) -> Result<()> {
        const ORDINAL_COLUMN: usize = 1;
        const VERSION_COLUMN: usize = 2;
        const BODY_COLUMN: usize = 7;
        const POSITION_COLUMN: usize = 8;
        let dataset = &self.template.dataset;
        let get_integer = |row: &[Value], column: usize| row.get(column)?.as_integer();
        let mut rows: Vec<_> = result.rows.iter().collect();
        let (row_count, expected_count) = (rows.len(), expected.len());
        ensure!(
            row_count == expected_count,
            "{row_count} rows for order {}, expected {expected_count}",
            request.ordinal
        );
        rows.sort_by_key(|row| [ORDINAL_COLUMN, POSITION_COLUMN].map(|c| get_integer(row, c)));
        for (row, &(ordinal, position)) in rows.into_iter().zip(expected) {
            let version = get_integer(row, VERSION_COLUMN).context("version is not an integer")?;
            let version = version as u64;
            self.check_version(request, ordinal, version)?;
            let mut expected_row = dataset.build_order(ordinal, version);
            if position.is_some_and(|position| position > 0) {
                expected_row[BODY_COLUMN] = "".into();
            }
            expected_row.extend(
                position
                    .into_iter()
                    .flat_map(|p| dataset.build_item(ordinal, p)),
            );
            ensure!(
                *row == expected_row,
                "wrong contents of order {ordinal} at version {version}"
            );
        }
        Ok(())
    }

    fn check_version(&self, request: &Request, ordinal: u64, version: u64) -> Result<()> {
        let mut minimum_versions = request.minimum_versions.iter();
        let entry = minimum_versions.find(|entry| entry.0 == ordinal);
        let minimum = entry
            .expect("minimum_versions has every order that is read")
            .1;
        ensure!(
            version >= minimum,
            "order {ordinal} has version {version}, but {minimum} was acknowledged"
        );
        let was_attempted =
            |history: &WriteHistory| history.attempted_versions.binary_search(&version).is_ok();
        ensure!(
            version == minimum
                || self
                    .histories
                    .lock()
                    .get(&ordinal)
                    .is_some_and(was_attempted),
            "order {ordinal} has version {version}, which was never written"
        );
        Ok(())
    }
}
