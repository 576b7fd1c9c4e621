use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use pagefill_hrana::{Error, SqlSource, SqlText, Stmt, StreamRequest};

use crate::lexer::StatementKind;
use crate::pragma::PragmaKind;

const MAX_TEXT_COUNT: usize = 1000;
const MAX_TOTAL_BYTES: usize = 32 << 20;

/// SQL texts stored by a client. Clones share their memory until one is modified.
#[derive(Clone, Debug, Default)]
pub struct StoredSql {
    texts: Arc<HashMap<i32, SqlText>>,
    total_bytes: usize,
}

impl StoredSql {
    pub fn is_empty(&self) -> bool {
        self.texts.is_empty()
    }

    pub fn insert(&mut self, sql_id: i32, sql: &SqlText) -> Result<(), Error> {
        if self.texts.contains_key(&sql_id) {
            return Err(Error::new(
                "SQL_ID_IN_USE",
                format!("sql_id {sql_id} is already in use"),
            ));
        }
        if self.texts.len() == MAX_TEXT_COUNT || self.total_bytes + sql.len() > MAX_TOTAL_BYTES {
            let message = format!(
                "stored SQL is limited to {MAX_TEXT_COUNT} texts and {MAX_TOTAL_BYTES} bytes"
            );
            return Err(Error::new("SQL_STORE_TOO_MANY", message));
        }
        self.total_bytes += sql.len();
        Arc::make_mut(&mut self.texts).insert(sql_id, sql.clone());
        Ok(())
    }

    pub fn remove(&mut self, sql_id: i32) {
        if let Some(sql) = Arc::make_mut(&mut self.texts).remove(&sql_id) {
            self.total_bytes -= sql.len();
        }
    }

    /// Returns the text that `source` contains or refers to.
    pub fn resolve<'a>(&'a self, source: &'a SqlSource) -> Result<&'a SqlText, Error> {
        match (&source.sql, source.sql_id) {
            (Some(sql), None) => Ok(sql),
            (None, Some(sql_id)) => self.texts.get(&sql_id).ok_or_else(|| {
                Error::new("SQL_ID_NOT_FOUND", format!("sql_id {sql_id} is not stored"))
            }),
            _ => Err(Error::new(
                "SQL_SOURCE_INVALID",
                "exactly one of sql and sql_id is required",
            )),
        }
    }

    /// Calls `visit` with each SQL text that `requests` may execute, and with its arguments.
    pub fn visit_statements<'a>(
        &self,
        requests: &'a [StreamRequest],
        mut visit: impl FnMut(&SqlText, &'a Stmt),
    ) {
        static NO_ARGUMENTS: LazyLock<Stmt> = LazyLock::new(Stmt::default);
        let mut stored_sql = self.clone();
        for request in requests {
            stored_sql.apply_request(request);
            let mut visit_source = |source, stmt| {
                if let Ok(sql) = stored_sql.resolve(source) {
                    visit(sql, stmt);
                }
            };
            match request {
                StreamRequest::Execute { stmt } => visit_source(&stmt.source, stmt),
                StreamRequest::Batch { batch } | StreamRequest::SpoolBatch { batch } => {
                    (batch.steps.iter())
                        .for_each(|step| visit_source(&step.stmt.source, &step.stmt))
                }
                StreamRequest::Sequence(source) => visit_source(source, &NO_ARGUMENTS),
                _ => {}
            }
        }
    }

    /// Returns whether `requests` only run or describe queries, and so change nothing in their stream.
    /// They may do so in a deferred transaction that they also end.
    pub fn has_only_queries(&self, requests: &[StreamRequest]) -> bool {
        use StreamRequest::{Batch, Describe, Execute, GetAutocommit, Sequence};
        // A driver appends this read to each request while the setting is on.
        const DEFERRAL_QUERY: StatementKind = StatementKind::Pragma {
            name: "defer_foreign_keys",
            kind: PragmaKind::Read,
        };
        let mut has_only_queries = requests.iter().all(|request| {
            matches!(
                request,
                Execute { .. } | Batch { .. } | Sequence(_) | Describe(_) | GetAutocommit
            )
        });
        let mut leaves_transaction = false;
        self.visit_statements(requests, |sql, _| {
            for statement in sql.iter_statements() {
                match statement.kind {
                    StatementKind::Read | DEFERRAL_QUERY => {}
                    StatementKind::Begin => leaves_transaction = true,
                    StatementKind::End => leaves_transaction = false,
                    _ => return has_only_queries = false,
                }
            }
        });
        has_only_queries && !leaves_transaction
    }

    /// Returns the total length of the SQL texts that `requests` may execute or describe.
    pub fn count_sql_bytes(&self, requests: &[StreamRequest]) -> usize {
        let (mut stored_sql, mut byte_count) = (self.clone(), 0);
        for request in requests {
            stored_sql.apply_request(request);
            match request {
                StreamRequest::StoreSql { .. } | StreamRequest::CloseSql { .. } => {}
                StreamRequest::Describe(source) => {
                    byte_count += stored_sql.resolve(source).map_or(0, |sql| sql.len())
                }
                _ => (stored_sql).visit_statements(std::slice::from_ref(request), |sql, _| {
                    byte_count += sql.len()
                }),
            }
        }
        byte_count
    }

    /// Applies `request` if it is `store_sql` or `close_sql`, ignoring errors.
    pub fn apply_request(&mut self, request: &StreamRequest) {
        match request {
            StreamRequest::StoreSql { sql_id, sql } => drop(self.insert(*sql_id, sql)),
            StreamRequest::CloseSql { sql_id } => self.remove(*sql_id),
            _ => {}
        }
    }
}
