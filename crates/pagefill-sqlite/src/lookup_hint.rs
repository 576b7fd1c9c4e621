//! Predicts the leaves that follow a missing one, from the snapshot's lookup hints.
//!
//! SQLite does not reveal the key that it seeks. The candidates are a statement's arguments and
//! literals, and in a join the values that earlier pages hold within the leaf's range of keys.

use std::collections::{BTreeMap, BTreeSet};

use pagefill_format::{PageNumber, hint::Fingerprint};
use pagefill_hrana::{SqlText, Stmt, StreamRequest, StreamResponse, StreamResult, Value};
use pagefill_sql::{Access, Intent, Session};
use pagefill_volume::Volume;

use crate::{run_ahead::Workload, trace::PredictedMisses};

/// Bounds the time of a pass, and the false matches.
const MAX_STATEMENT_COUNT: usize = 16;
const MAX_VALUE_COUNT: usize = 64;
const MAX_KEY_BYTES: usize = 512;
const MAX_SQL_BYTES: usize = 16 << 10;

/// A leaf that a pass of run-ahead missed: that of an index, or in a write that of a table too.
pub(crate) struct LeafMiss {
    pub root: PageNumber,
    pub leaf: PageNumber,
    /// The rows of a key may continue in these, and balancing may have moved them there.
    pub siblings: Vec<PageNumber>,
    /// `None` in a table with rowids.
    pub join_keys: Option<Vec<JoinKey>>,
}

/// A value of an earlier page that lies within the range of a missed index leaf.
pub(crate) struct JoinKey {
    pub fingerprint: Fingerprint,
    /// The key of the index entry that holds the value. The statement reads only entries with its own keys.
    pub index_key: Option<Fingerprint>,
}

/// Returns each statement of `workload` with its SQL text.
fn list_statements(workload: &Workload) -> Vec<(SqlText, &Stmt)> {
    let mut statements = Vec::new();
    (workload.stored_sql).visit_statements(&workload.requests, |sql, stmt| {
        if statements.len() < MAX_STATEMENT_COUNT && sql.len() <= MAX_SQL_BYTES {
            statements.push((sql.clone(), stmt));
        }
    });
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
        Value::RawText { value } | Value::Blob { value } => hash_bytes(value),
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
pub(crate) fn query_texts(session: &mut Session, stmt: Stmt) -> Vec<String> {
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

/// Returns the name of the tree at `root`, and whether it is an index.
fn find_tree_name(session: &mut Session, root: PageNumber) -> (String, bool) {
    let sql =
        "SELECT substr(type, 1, 1) || name FROM main.sqlite_schema WHERE rootpage = ? LIMIT 1";
    let root = Value::Integer { value: root.into() };
    let text = query_texts(session, Stmt::new(sql, vec![root])).concat();
    (text.chars().skip(1).collect(), text.starts_with('i'))
}

/// Returns the siblings of an index leaf that hold a key of the statement, and the table leaves of those keys.
fn find_rows(
    volume: &Volume,
    miss: &LeafMiss,
    fingerprints: &[Fingerprint],
    is_inner: bool,
) -> (Vec<PageNumber>, BTreeSet<PageNumber>) {
    let is_read =
        |key: &&JoinKey| is_inner && key.index_key.is_none_or(|key| fingerprints.contains(&key));
    let join_keys = miss.join_keys.iter().flatten().filter(is_read);
    let mut fingerprints = fingerprints.to_vec();
    fingerprints.extend(join_keys.map(|key| key.fingerprint));
    fingerprints.sort_unstable();
    let (mut siblings, mut table_leaves) = (Vec::new(), BTreeSet::new());
    for &leaf in [miss.leaf].iter().chain(&miss.siblings) {
        let hinted_leaves = volume.find_hinted_leaves(leaf, &fingerprints);
        siblings.extend((leaf != miss.leaf && !hinted_leaves.is_empty()).then_some(leaf));
        table_leaves.extend(hinted_leaves);
    }
    (siblings, table_leaves)
}

/// Adds to `misses` the pages that the hints name for its missed leaves.
pub(crate) fn add_hinted_pages(
    volume: &Volume,
    session: &mut Session,
    workload: &Workload,
    misses: &mut PredictedMisses,
) {
    let mut leaf_misses = std::mem::take(&mut misses.leaf_misses);
    // An earlier pass has followed the hints of a leaf that is in flight.
    leaf_misses.retain(|miss| !volume.is_being_read(miss.leaf));
    if leaf_misses.is_empty() {
        return;
    }
    let mut names = BTreeMap::new();
    for miss in leaf_misses.iter().filter(|miss| miss.join_keys.is_some()) {
        (names.entry(miss.root)).or_insert_with(|| find_tree_name(session, miss.root));
    }
    let find_index_name =
        |miss: &LeafMiss| Some(&names.get(&miss.root).filter(|(_, is_index)| *is_index)?.0);
    let (index_misses, table_misses): (Vec<_>, Vec<_>) =
        (leaf_misses.iter()).partition(|miss| find_index_name(miss).is_some());
    for (sql, stmt) in list_statements(workload) {
        let mut fingerprints = list_fingerprints(&sql, stmt);
        fingerprints.sort_unstable();
        let is_keyword = |word: &str| {
            ["UPDATE", "DELETE"]
                .iter()
                .any(|other| word.eq_ignore_ascii_case(other))
        };
        let changes_rows = workload.intent != Intent::ReadOnly && iter_words(&sql).any(is_keyword);
        let mut written_leaves = BTreeSet::new();
        let searched_indexes = match index_misses.is_empty() {
            true => Vec::new(),
            false => list_searched_indexes(session, &sql, stmt),
        };
        let max_leaf_count =
            estimate_limit(&sql, stmt).map_or(usize::MAX, |limit| limit.saturating_mul(2));
        for miss in &index_misses {
            let mut searches = searched_indexes.iter();
            let Some((_, is_inner)) =
                searches.find(|(name, _)| Some(name) == find_index_name(miss))
            else {
                continue;
            };
            let (siblings, table_leaves) = find_rows(volume, miss, &fingerprints, *is_inner);
            if (1..=max_leaf_count).contains(&table_leaves.len()) {
                misses.siblings.insert(miss.leaf, siblings);
                misses.hinted_pages.extend(&table_leaves);
                for leaf in table_leaves.into_iter().filter(|_| changes_rows) {
                    written_leaves.extend(
                        volume
                            .find_siblings(leaf)
                            .into_iter()
                            .flatten()
                            .chain([leaf]),
                    );
                }
            }
        }
        misses.hinted_pages.extend(&written_leaves);
        for miss in table_misses.iter().filter(|_| changes_rows) {
            written_leaves.extend([miss.leaf].iter().chain(&miss.siblings));
        }
        for leaf in written_leaves {
            (misses.hinted_pages).extend(volume.find_hinted_leaves(leaf, &fingerprints));
        }
    }
}
