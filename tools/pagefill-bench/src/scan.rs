//! Range queries of a given size, with their expected results.

use clap::ValueEnum;
use pagefill_testkit::{Statement, Value};

use crate::dataset::Template;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum ScanKind {
    /// A primary key range, with overflow chains if the schema has them.
    Forward,
    Backward,
    /// A range of a covering index.
    IndexRange,
    /// A range of an index with a table lookup for each entry.
    IndexDriven,
    /// The forward range with LIMIT 10.
    Limit10,
    /// The forward range, in search of the first row without a body. There is none.
    FirstMatch,
    /// The same search through the index.
    IndexFirstMatch,
}

impl ScanKind {
    /// Returns the B-tree that holds most of the pages that the query reads.
    pub fn get_tree_name(self) -> &'static str {
        match self {
            Self::IndexRange => "orders_by_amount",
            _ => "orders",
        }
    }
}

pub struct Scan {
    pub statement: Statement,
    pub expected_row: Vec<Value>,
    /// An estimate of the number of pages that the query needs.
    pub page_count: u64,
}

/// Builds an aggregate over a random range of about `page_count` pages of an unmodified tenant.
pub fn build_scan(
    template: &Template,
    kind: ScanKind,
    page_count: u64,
    random: &mut fastrand::Rng,
) -> Scan {
    let dataset = &template.dataset;
    let uses_index = matches!(
        kind,
        ScanKind::IndexRange | ScanKind::IndexDriven | ScanKind::IndexFirstMatch
    );
    let get_amount = |ordinal| dataset.get_amount(ordinal, dataset.get_initial_version(ordinal));
    let get_sort_key = |ordinal| match uses_index {
        true => get_amount(ordinal),
        false => dataset.get_key_rank(ordinal),
    };
    let ordinals = dataset.list_live_ordinals();
    let mut entries: Vec<_> = ordinals
        .map(|ordinal| (get_sort_key(ordinal), ordinal))
        .collect();
    entries.sort_unstable();

    let total_count = entries.len() as u64;
    let row_count = match kind {
        ScanKind::IndexRange => total_count * page_count / template.amount_index_page_count,
        _ if uses_index => page_count / template.order_page_count.div_ceil(total_count),
        _ => total_count * page_count / template.order_page_count,
    };
    let row_count = row_count.clamp(1, total_count) as usize;
    let first_index = random.usize(..=entries.len() - row_count);
    let (first, last) = (entries[first_index], entries[first_index + row_count - 1]);
    let start = entries.partition_point(|entry| entry.0 < first.0);
    let end = entries.partition_point(|entry| entry.0 <= last.0);
    let row_limit = if kind == ScanKind::Limit10 {
        10
    } else {
        end - start
    };
    let selected = || {
        entries[start..end]
            .iter()
            .take(row_limit)
            .map(|entry| entry.1)
    };

    let mut aggregates = "count(*), sum(amount)";
    let mut columns = "amount";
    let mut sums = vec![selected().count() as u64, selected().map(get_amount).sum()];
    if kind != ScanKind::IndexRange {
        aggregates = "count(*), sum(amount), sum(length(body) * unicode(substr(body, -1)))";
        columns = "amount, body";
        let digest_body = |ordinal| {
            let body = dataset.build_body(ordinal, dataset.get_initial_version(ordinal));
            body.len() as u64 * u64::from(body.as_bytes()[body.len() - 1])
        };
        sums.push(selected().map(digest_body).sum());
    }
    let clauses = match kind {
        _ if uses_index => "INDEXED BY orders_by_amount WHERE amount BETWEEN ? AND ?",
        ScanKind::Backward => "WHERE id BETWEEN ? AND ? ORDER BY id DESC LIMIT -1",
        ScanKind::Limit10 => "WHERE id BETWEEN ? AND ? ORDER BY id LIMIT 10",
        _ => "WHERE id BETWEEN ? AND ?",
    };
    let bounds = [first, last].map(|(sort_key, ordinal)| match uses_index {
        true => Value::Integer(sort_key as i64),
        false => dataset.get_key(ordinal),
    });
    let is_search = matches!(kind, ScanKind::FirstMatch | ScanKind::IndexFirstMatch);
    let sql = match is_search {
        true => format!(
            "SELECT count(*) FROM (SELECT id FROM orders {clauses} AND coalesce(body, '') = '' LIMIT 1)"
        ),
        false => format!("SELECT {aggregates} FROM (SELECT {columns} FROM orders {clauses})"),
    };
    let page_count = match kind {
        ScanKind::IndexRange => (sums[0] * template.amount_index_page_count).div_ceil(total_count),
        _ if uses_index => sums[0] * template.order_page_count.div_ceil(total_count),
        _ => (sums[0] * template.order_page_count).div_ceil(total_count),
    };
    let sums = if is_search { vec![0] } else { sums };
    Scan {
        page_count,
        statement: Statement::new(sql, bounds),
        expected_row: sums.into_iter().map(|sum| (sum as i64).into()).collect(),
    }
}
