//! Predicts the rows behind a missing index leaf from the snapshot's lookup hints.
//!
//! SQLite does not reveal the key that it seeks. The candidates are a statement's arguments and
//! literals, and in a join the values that earlier pages hold within the leaf's range of keys.

use std::collections::{BTreeMap, BTreeSet};

use pagefill_format::{PageNumber, hint::Fingerprint};
use pagefill_hrana::{Access, Session, Stmt, StreamRequest, StreamResponse, StreamResult, Value};
use pagefill_volume::Volume;

use crate::{run_ahead::Workload, trace::PredictedMisses};

/// Bounds the time of a pass, and the false matches.
const MAX_STATEMENT_COUNT: usize = 16;
const MAX_VALUE_COUNT: usize = 64;
const MAX_KEY_BYTES: usize = 512;
const MAX_SQL_BYTES: usize = 16 << 10;

/// An index leaf that a pass of run-ahead missed.
pub(crate) struct IndexMiss {
    pub root: PageNumber,
    pub leaf: PageNumber,
    /// The rows of a key may continue in these, and balancing may have moved them there.
    pub siblings: Vec<PageNumber>,
    pub join_keys: Vec<JoinKey>,
}

/// A value of an earlier page that lies within the range of a missed index leaf.
pub(crate) struct JoinKey {
    pub fingerprint: Fingerprint,
    /// The key of the index entry that holds the value. The statement reads only entries with its own keys.
    pub index_key: Option<Fingerprint>,
}

/// Returns each statement of `workload` with its SQL text.
fn list_statements(workload: &Workload) -> Vec<(String, &Stmt)> {
    let (mut stored_sql, mut statements) = (workload.stored_sql.clone(), Vec::new());
    for request in &workload.requests {
        stored_sql.apply_request(request);
        let stmts = match request {
            StreamRequest::Execute { stmt } => vec![stmt],
            StreamRequest::Batch { batch } | StreamRequest::SpoolBatch { batch } => {
                batch.steps.iter().map(|step| &step.stmt).collect()
            }
            _ => continue,
        };
        for stmt in stmts
            .into_iter()
            .take(MAX_STATEMENT_COUNT - statements.len())
        {
            let sql = stored_sql.resolve(&stmt.source).ok();
            let sql = sql.filter(|sql| sql.len() <= MAX_SQL_BYTES);
            statements.extend(sql.map(|sql| (sql.to_owned(), stmt)));
        }
    }
    statements
}

fn iter_arguments(stmt: &Stmt) -> impl Iterator<Item = &Value> {
    let named_values = stmt.named_args.iter().map(|argument| &argument.value);
    stmt.args.iter().chain(named_values).take(MAX_VALUE_COUNT)
}

fn to_integer(value: &Value) -> Option<i64> {
    match *value {
        Value::Integer { value } => Some(value),
        // JavaScript clients bind every number as a float.
        Value::Float { value } => Some(value as i64),
        _ => None,
    }
}

/// Returns the words of `sql`, a parameter with its prefix.
fn iter_words(sql: &str) -> impl Iterator<Item = &str> {
    let is_separator =
        |character: char| !character.is_alphanumeric() && !"_?:@$".contains(character);
    sql.split(is_separator).filter(|word| !word.is_empty())
}

fn list_fingerprints(sql: &str, stmt: &Stmt) -> Vec<Fingerprint> {
    let hash_bytes =
        |bytes: &[u8]| (bytes.len() <= MAX_KEY_BYTES).then(|| Fingerprint::from_bytes(bytes));
    let arguments = iter_arguments(stmt).filter_map(|value| match value {
        Value::Text { value } => hash_bytes(value.as_bytes()),
        Value::Blob { value } => hash_bytes(value),
        _ => to_integer(value).map(Fingerprint::from_integer),
    });
    let strings = sql.split('\'').skip(1).step_by(2);
    let numbers = sql.split('\'').step_by(2).flat_map(iter_words);
    let literals = strings.chain(numbers.filter(|word| word.parse::<i64>().is_ok()));
    let literals = literals
        .take(MAX_VALUE_COUNT)
        .filter_map(|text| hash_bytes(text.as_bytes()));
    arguments.chain(literals).collect()
}

/// Returns the statement's `LIMIT`. For a parameter it assumes the smallest positive argument.
fn estimate_limit(sql: &str, stmt: &Stmt) -> Option<usize> {
    let word = iter_words(sql)
        .skip_while(|word| !word.eq_ignore_ascii_case("LIMIT"))
        .nth(1)?;
    let arguments = iter_arguments(stmt).filter_map(to_integer);
    let counts =
        arguments.filter_map(|value| usize::try_from(value).ok().filter(|count| *count > 0));
    word.parse().ok().or(counts.min())
}

/// Returns the last column of each row, or nothing after an error.
fn query_texts(session: &mut Session, stmt: Stmt) -> Vec<String> {
    let results = session.execute(&[StreamRequest::Execute { stmt }], Access::ReadOnly);
    let Some(StreamResult::Ok {
        response: StreamResponse::Execute { result },
    }) = results.into_iter().next()
    else {
        return Vec::new();
    };
    let to_text = |mut row: Vec<Value>| match row.pop() {
        Some(Value::Text { value }) => Some(value),
        _ => None,
    };
    result.rows.into_iter().filter_map(to_text).collect()
}

/// Returns the index of each step of the plan that seeks a key by equality and then reads the
/// table, and whether the step is inside another loop. A covering search needs no hint.
fn list_searched_indexes(session: &mut Session, sql: &str, stmt: &Stmt) -> Vec<(String, bool)> {
    let explanation = Stmt {
        named_args: stmt.named_args.clone(),
        ..Stmt::new(&format!("EXPLAIN QUERY PLAN {sql}"), stmt.args.clone())
    };
    let steps = query_texts(session, explanation);
    let loops = steps
        .iter()
        .filter(|step| step.starts_with("SEARCH") || step.starts_with("SCAN"));
    let parse_loop = |(loop_index, step): (usize, &String)| {
        let (name, condition) = step.split_once(" USING INDEX ")?.1.split_once(" (")?;
        let is_equality =
            condition.contains("=?") && !condition.replace("<expr>", "").contains(['<', '>']);
        is_equality.then(|| (name.to_owned(), loop_index > 0))
    };
    loops.enumerate().filter_map(parse_loop).collect()
}

/// Adds to `misses` the pages that the hints name for its missed index leaves.
pub(crate) fn add_hinted_pages(
    volume: &Volume,
    session: &mut Session,
    workload: &Workload,
    misses: &mut PredictedMisses,
) {
    let index_misses = std::mem::take(&mut misses.index_misses);
    if index_misses.is_empty() {
        return;
    }
    let mut names = BTreeMap::new();
    for (sql, stmt) in list_statements(workload) {
        let searched_indexes = list_searched_indexes(session, &sql, stmt);
        if searched_indexes.is_empty() {
            continue;
        }
        let fingerprints = list_fingerprints(&sql, stmt);
        let max_leaf_count =
            estimate_limit(&sql, stmt).map_or(usize::MAX, |limit| limit.saturating_mul(2));
        for miss in &index_misses {
            let name = names.entry(miss.root).or_insert_with(|| {
                let root = Value::Integer {
                    value: miss.root.into(),
                };
                let sql = "SELECT name FROM main.sqlite_schema WHERE rootpage = ? LIMIT 1";
                query_texts(session, Stmt::new(sql, vec![root])).concat()
            });
            let Some((_, is_inner)) = searched_indexes.iter().find(|(other, _)| other == name)
            else {
                continue;
            };
            let is_read = |key: &&JoinKey| {
                *is_inner && key.index_key.is_none_or(|key| fingerprints.contains(&key))
            };
            let join_keys = miss
                .join_keys
                .iter()
                .filter(is_read)
                .map(|key| key.fingerprint);
            let mut fingerprints = Vec::from_iter(fingerprints.iter().copied().chain(join_keys));
            fingerprints.sort_unstable();
            let (mut index_leaves, mut table_leaves) = (Vec::new(), BTreeSet::new());
            for leaf in [miss.leaf].into_iter().chain(miss.siblings.iter().copied()) {
                let hinted_leaves = volume.find_hinted_leaves(leaf, &fingerprints);
                index_leaves
                    .extend((leaf != miss.leaf && !hinted_leaves.is_empty()).then_some(leaf));
                table_leaves.extend(hinted_leaves);
            }
            if (1..=max_leaf_count).contains(&table_leaves.len()) {
                misses.siblings.insert(miss.leaf, index_leaves);
                misses.hinted_pages.extend(table_leaves);
            }
        }
    }
}
