//! Requests by which Hrana clients would lose state or errors, or try to leave a lost stream.

use std::borrow::Cow;

use pagefill_hrana::{
    Batch, BatchCond, BatchResult, DescribeResult, Error, SqlText, Stmt, StmtResult, StreamRequest,
    StreamResponse,
};

use crate::StoredSql;
use crate::lexer::{
    ParsedStatement, StatementKind, classify_statement, creates_temporary_object, is_any_keyword,
    is_full_rollback, split_tokens, starts_with_keywords, unquote_name,
};
use crate::pragma::PragmaKind;

/// Settings whose loss changes results or data without an error, with their defaults.
const SILENT_SETTINGS: [(&str, bool); 6] = [
    ("case_sensitive_like", false),
    ("foreign_keys", true),
    ("legacy_alter_table", false),
    ("query_only", false),
    ("recursive_triggers", false),
    ("secure_delete", false),
];

/// Returns the statements that `request` runs. SQL that was stored by id gives an empty one.
fn list_statements(request: &StreamRequest) -> impl Iterator<Item = ParsedStatement<'_>> {
    let (source, steps) = match request {
        StreamRequest::Execute { stmt } => (Some(&stmt.source), &[][..]),
        StreamRequest::Sequence(source) => (Some(source), &[][..]),
        StreamRequest::Batch { batch } => (None, &batch.steps[..]),
        _ => (None, &[][..]),
    };
    let sources = source
        .into_iter()
        .chain(steps.iter().map(|step| &step.stmt.source));
    sources.flat_map(|source| {
        let statements = source.sql.iter().flat_map(SqlText::iter_statements);
        statements.chain(source.sql.is_none().then(|| ParsedStatement::new("")))
    })
}

pub(crate) fn get_pragma_argument(statement: &str) -> Cow<'_, str> {
    let mut tokens = split_tokens(statement).skip_while(|token| !matches!(*token, "=" | "("));
    let value = tokens.find(|token| !matches!(*token, "=" | "(" | "+"));
    unquote_name(value.unwrap_or_default())
}

/// Parses the argument of a pragma as SQLite parses a boolean.
fn parse_flag(statement: &str) -> bool {
    let value = get_pragma_argument(statement);
    value.parse().is_ok_and(|number: u64| number != 0)
        || ["on", "yes", "true"]
            .iter()
            .any(|word| value.eq_ignore_ascii_case(word))
}

pub struct DiscardedState {
    pub request_index: usize,
    /// False for a transaction.
    pub is_setting: bool,
    pub error: Error,
}

/// Finds a request that only prepares the stream for later
/// statements, for the case that the stream closes right after `requests`.
///
/// Most clients close the stream after each statement outside a transaction. Their users would
/// otherwise go on to delete rows, in the belief that foreign keys are off or a transaction is open.
pub fn find_discarded_state(requests: &[StreamRequest]) -> Option<DiscardedState> {
    let mut discarded: Vec<(&str, usize, &str)> = Vec::new();
    for (index, request) in requests.iter().enumerate() {
        for ParsedStatement {
            sql: statement,
            kind,
            ..
        } in list_statements(request)
        {
            match kind {
                StatementKind::Pragma {
                    name,
                    kind: PragmaKind::Setting,
                } => {
                    let mut settings = SILENT_SETTINGS.iter();
                    if let Some(&(name, default)) = settings.find(|(setting, _)| name == *setting) {
                        discarded.retain(|(earlier_name, ..)| *earlier_name != name);
                        if parse_flag(statement) != default {
                            discarded.push((name, index, statement));
                        }
                    }
                }
                StatementKind::Pragma {
                    kind: PragmaKind::Ignored,
                    ..
                } => {}
                kind if kind == StatementKind::Savepoint || kind.is_begin() => {
                    if discarded.iter().all(|(name, ..)| !name.is_empty()) {
                        discarded.push(("", index, statement));
                    }
                }
                StatementKind::SchemaWrite if creates_temporary_object(statement) => {
                    if discarded.iter().all(|(name, ..)| *name != "temp") {
                        discarded.push(("temp", index, statement));
                    }
                }
                // A request with any other statement may have used the state, and its own.
                _ => {
                    discarded.clear();
                    break;
                }
            }
        }
    }
    let (name, index, statement) = discarded.into_iter().next()?;
    let advice = match name {
        "" => "use the client's transaction or batch function",
        "foreign_keys" => {
            "send it in one script with the statements that need it, or omit it: a table that is \
             rebuilt in one transaction keeps its child rows"
        }
        _ => "send it in one script with the statements that need it",
    };
    let message = format!(
        "{:?} has no effect, because the client closes its stream right after it; {advice}",
        statement.trim()
    );
    Some(DiscardedState {
        request_index: index,
        is_setting: !name.is_empty(),
        error: Error::new("STREAM_STATE_DISCARDED", message),
    })
}

/// If the only statement of the last of `requests` sets `auto_vacuum`, returns that request's index
/// and whether it turns that on. To turn it on or off takes a VACUUM on the same stream.
pub fn find_lone_auto_vacuum(requests: &[StreamRequest]) -> Option<(usize, bool)> {
    let index = (requests.iter()).rposition(|request| list_statements(request).next().is_some())?;
    let mut statements = list_statements(&requests[index]);
    let sql = statements.next()?;
    let is_auto_vacuum = matches!(
        sql.kind,
        StatementKind::Pragma { name, kind: PragmaKind::Write } if name == "auto_vacuum"
    );
    (is_auto_vacuum && statements.next().is_none()).then(|| {
        let modes = ["1", "2", "full", "incremental"];
        (index, is_any_keyword(&get_pragma_argument(sql.sql), &modes))
    })
}

/// Returns the response to `request` if it only runs or describes a ROLLBACK, which has nothing
/// left to do on a stream that was lost.
pub fn answer_rollback(request: &StreamRequest) -> Option<StreamResponse> {
    answer_statement(request, ParsedStatement::is_full_rollback)
}

/// Like [`answer_rollback`] for a ROLLBACK TO, after which the transaction stays lost.
pub fn answer_savepoint_rollback(request: &StreamRequest) -> Option<StreamResponse> {
    answer_statement(request, |statement| {
        statement.kind == StatementKind::RollbackTo
    })
}

fn answer_statement<'a>(
    request: &'a StreamRequest,
    is_expected: impl Fn(&ParsedStatement<'a>) -> bool,
) -> Option<StreamResponse> {
    if let StreamRequest::Describe(source) = request {
        let result = DescribeResult {
            is_readonly: true,
            ..DescribeResult::default()
        };
        return is_expected(&source.sql.as_ref()?.get_first_statement())
            .then_some(StreamResponse::Describe { result });
    }
    let mut statements = list_statements(request);
    if !is_expected(&statements.next()?) || statements.next().is_some() {
        return None;
    }
    let result = StmtResult::default();
    Some(match request {
        StreamRequest::Execute { .. } => StreamResponse::Execute { result },
        StreamRequest::Batch { .. } => StreamResponse::Batch {
            result: BatchResult {
                step_results: vec![Some(result)],
                step_errors: vec![None],
            },
        },
        _ => StreamResponse::Sequence,
    })
}

/// Returns whether `stmt` is the BEGIN with which `@libsql/client` opens a transaction.
pub(crate) fn is_object_begin(stmt: &Stmt) -> bool {
    stmt.want_rows == Some(false)
        && matches!(
            stmt.source.sql.as_deref(),
            Some("BEGIN IMMEDIATE" | "BEGIN DEFERRED" | "BEGIN TRANSACTION READONLY")
        )
}

/// Returns whether `request` has the form in which a transaction object of `@libsql/client` sends
/// the application's SQL. The object does not notice if that SQL ends its transaction.
pub fn is_object_call(request: &StreamRequest) -> bool {
    match request {
        StreamRequest::Sequence(_) => true,
        StreamRequest::Batch { batch } => {
            (batch.steps.iter()).all(|step| step.stmt.want_rows == Some(true))
        }
        _ => false,
    }
}

/// Returns whether a stream belongs to such an object after `request`, given `has_object` before it.
pub fn track_transaction_object(has_object: bool, request: &StreamRequest) -> bool {
    match request {
        StreamRequest::Execute { stmt } => is_object_begin(stmt),
        StreamRequest::Batch { batch } if !is_object_call(request) => {
            matches!(&batch.steps[..], [begin, calls @ ..] if is_object_begin(&begin.stmt)
                && calls.iter().all(|step| step.stmt.want_rows == Some(true)))
        }
        _ => has_object,
    }
}

/// If `batch` is one transaction without conditions, makes each step depend on the one before it,
/// so that it cannot commit without a statement that failed. Returns whether it was.
pub fn make_transaction_atomic(batch: &mut Batch) -> bool {
    let get_sql = |index: usize| {
        batch.steps[index]
            .stmt
            .source
            .sql
            .as_deref()
            .unwrap_or_default()
    };
    let step_count = batch.steps.len();
    let is_end = |&index: &usize| classify_statement(get_sql(index)) == StatementKind::End;
    let is_transaction = step_count > 2
        && batch.steps.iter().all(|step| step.condition.is_none())
        && starts_with_keywords(get_sql(0), &["BEGIN"])
        && (1..step_count).find(is_end) == Some(step_count - 1)
        && !is_full_rollback(get_sql(step_count - 1));
    if is_transaction {
        for (index, step) in batch.steps[1..].iter_mut().enumerate() {
            step.condition = Some(BatchCond::Ok { step: index });
        }
    }
    is_transaction
}

/// Fails if `batch` is one that a client has wrapped in a transaction, with a final COMMIT and a
/// ROLLBACK that runs unless that succeeds, and if a statement of it ends that transaction early.
/// The statements after that one would autocommit.
pub(crate) fn check_wrapped_batch(batch: &Batch, stored_sql: &StoredSql) -> Result<(), Error> {
    let get_statement = |index: usize| match stored_sql.resolve(&batch.steps[index].stmt.source) {
        Ok(sql) => sql.get_first_statement(),
        Err(_) => ParsedStatement::new(""),
    };
    let is_wrapper_commit = |&index: &usize| {
        matches!(&batch.steps[index + 1].condition,
            Some(BatchCond::Not { cond }) if **cond == BatchCond::Ok { step: index })
            && starts_with_keywords(get_statement(index).sql, &["COMMIT"])
            && get_statement(index + 1).is_full_rollback()
    };
    let Some(commit_index) = (0..batch.steps.len().saturating_sub(1)).find(is_wrapper_commit)
    else {
        return Ok(());
    };
    let is_begin = |index| get_statement(index).kind.is_begin();
    let ends_early = |&index: &usize| {
        get_statement(index).kind == StatementKind::End
            && depends_on_step(batch.steps[index + 1].condition.as_ref(), index)
            && !is_begin(index + 1)
    };
    match (0..commit_index).find(ends_early) {
        Some(index) => Err(Error::new(
            "TRANSACTION_ABORTED",
            format!(
                "the batch was not run, because step {index} would end its transaction before the \
                 batch's own COMMIT; remove {:?}",
                get_statement(index).sql.trim()
            ),
        )),
        None => Ok(()),
    }
}

/// Returns whether `condition` requires that step `index` has succeeded.
fn depends_on_step(condition: Option<&BatchCond>, index: usize) -> bool {
    match condition {
        Some(BatchCond::And { conds }) => {
            (conds.iter()).any(|cond| depends_on_step(Some(cond), index))
        }
        condition => condition == Some(&BatchCond::Ok { step: index }),
    }
}
