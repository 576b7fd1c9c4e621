//! The batches in which `django-libsql-backend` commits the writes that it has buffered.
//!
//! That driver has already told the application that each write succeeded and changed one row.
//! A batch fails where the application may have relied on that and it is not true.

use pagefill_hrana::{Batch, BatchStep, Error, Stmt};

use crate::lexer::{is_any_keyword, is_delete, split_tokens, starts_with_keywords};

/// Fails with an integer overflow if the preceding statement changed no row.
const GUARD_SQL: &str = "SELECT abs(-9223372036854775807 - (changes() = 0))";
const ADVICE: &str = "Set ENGINE to pagefill_django, which has real transactions (docs/orms.md)";

pub struct BufferedWrites {
    write_count: usize,
    /// The indexes of the steps that were added, in ascending order.
    pub guard_indexes: Vec<usize>,
}

fn get_sql(step: &BatchStep) -> &str {
    step.stmt.source.sql.as_deref().unwrap_or_default()
}

/// Returns whether `sql` has the form in which Django applies `on_delete=SET_NULL` and its
/// relatives, whose row count it ignores: `UPDATE "t" SET "k_id" = ? WHERE "t"."k_id" IN (...)`.
fn is_reference_update(sql: &str) -> bool {
    let tokens: Vec<_> = split_tokens(sql).take(11).collect();
    matches!(tokens[..], [_, _, "SET", column, "=", _, "WHERE", _, ".", filter_column, "IN"]
        if column == filter_column && column.ends_with("_id\""))
}

impl BufferedWrites {
    /// If the driver has sent `batch`, adds a step after each UPDATE that fails unless a row changed.
    pub fn add_guards(batch: &mut Batch) -> Option<Self> {
        let [begin, pragma, writes @ .., commit] = &batch.steps[..] else {
            return None;
        };
        let is_end = |step| {
            let keyword = split_tokens(get_sql(step)).next().unwrap_or_default();
            is_any_keyword(keyword, &["COMMIT", "END", "ROLLBACK"])
        };
        if [begin, pragma, commit].map(get_sql) != ["BEGIN", "PRAGMA foreign_keys = ON", "COMMIT"]
            || batch.steps.iter().any(|step| step.condition.is_some())
            || writes.iter().any(is_end)
        {
            return None;
        }
        let (write_count, mut guard_indexes) = (writes.len(), Vec::new());
        let last_delete_index = (batch.steps.iter()).rposition(|step| is_delete(get_sql(step)));
        for (index, step) in std::mem::take(&mut batch.steps).into_iter().enumerate() {
            let needs_guard = starts_with_keywords(get_sql(&step), &["UPDATE"])
                && !(Some(index) < last_delete_index && is_reference_update(get_sql(&step)));
            batch.steps.push(step);
            if needs_guard {
                guard_indexes.push(batch.steps.len());
                batch.steps.push(BatchStep {
                    condition: None,
                    stmt: Stmt::new(GUARD_SQL, Vec::new()),
                });
            }
        }
        Some(Self {
            write_count,
            guard_indexes,
        })
    }

    /// Returns what replaces `error` of step `index`, if the application must not handle that as the
    /// failure of one statement: Django catches `IntegrityError` and goes on with its transaction.
    pub fn convert_error(&self, index: usize, error: &Error) -> Option<Error> {
        let message = if self.guard_indexes.contains(&index) && error.code == "SQLITE_ERROR" {
            format!(
                "an UPDATE changed no row, but django-libsql-backend has reported one, so its \
                 buffered writes were rolled back. {ADVICE}"
            )
        } else if self.write_count > 1 && error.code == "SQLITE_CONSTRAINT" {
            format!(
                "all {} writes that django-libsql-backend had buffered were rolled back. {ADVICE}. \
                 The cause: {error}",
                self.write_count
            )
        } else {
            return None;
        };
        Some(Error::new("TRANSACTION_ABORTED", message))
    }
}
