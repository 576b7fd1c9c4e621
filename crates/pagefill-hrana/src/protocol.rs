//! JSON messages of Hrana over HTTP. Unknown fields are ignored, as the specification requires.

use serde::{Deserialize, Serialize};

use crate::decode::{ConditionFields, RequestFields, StmtFields};
use crate::{CommitState, Error, SqlText, Value};

/// The HTTP header, with the value `NAME/VERSION`, by which a client asks for SQLite's own behavior.
pub const CLIENT_HEADER: &str = "x-pagefill-client";
/// The request header with the milliseconds for which the client waits.
pub const TIMEOUT_HEADER: &str = "pagefill-timeout-ms";
/// The response header of a refusal that is like `Retry-After`, in milliseconds.
pub const RETRY_AFTER_HEADER: &str = "pagefill-retry-after-ms";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PipelineRequest {
    pub baton: Option<String>,
    pub requests: Vec<StreamRequest>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PipelineResponse {
    pub baton: Option<String>,
    pub base_url: Option<String>,
    pub results: Vec<StreamResult>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", try_from = "RequestFields")]
pub enum StreamRequest {
    Close,
    Execute {
        stmt: Stmt,
    },
    Batch {
        batch: Batch,
    },
    Sequence(SqlSource),
    Describe(SqlSource),
    StoreSql {
        sql_id: i32,
        sql: SqlText,
    },
    CloseSql {
        sql_id: i32,
    },
    GetAutocommit,
    /// Internal: runs `batch` to its end and returns the first [`CursorChunk`]. The stream holds
    /// the remaining chunks, if there are any, for [`StreamRequest::ReadSpool`].
    SpoolBatch {
        batch: Batch,
    },
    /// Internal: like `SpoolBatch`, for the whole database as SQL text. Not valid in a transaction.
    SpoolDump,
    /// Internal: returns the next [`CursorChunk`].
    ReadSpool,
}

impl StreamRequest {
    /// Returns whether only servers may send this request to each other.
    pub fn is_internal(&self) -> bool {
        matches!(
            self,
            Self::SpoolBatch { .. } | Self::SpoolDump | Self::ReadSpool
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum StreamResult {
    Ok { response: StreamResponse },
    Error { error: Error },
}

impl From<Result<StreamResponse, Error>> for StreamResult {
    fn from(result: Result<StreamResponse, Error>) -> Self {
        match result {
            Ok(response) => Self::Ok { response },
            Err(error) => Self::Error { error },
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum StreamResponse {
    Close,
    Execute { result: StmtResult },
    Batch { result: BatchResult },
    Sequence,
    Describe { result: DescribeResult },
    StoreSql,
    CloseSql,
    GetAutocommit { is_autocommit: bool },
    CursorChunk(CursorChunk),
}

/// Part of a cursor's result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CursorChunk {
    /// Whole lines, each one a JSON [`CursorEntry`] or part of a dump.
    pub lines: String,
    pub is_last: bool,
    /// Whether the cursor's batch has committed.
    pub commit_state: CommitState,
}

/// An SQL text, given either directly or by the id under which it was stored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SqlSource {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sql: Option<SqlText>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sql_id: Option<i32>,
}

impl From<&str> for SqlSource {
    fn from(sql: &str) -> Self {
        Self {
            sql: Some(sql.into()),
            sql_id: None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StmtFields")]
pub struct Stmt {
    #[serde(flatten)]
    pub source: SqlSource,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub args: Vec<Value>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub named_args: Vec<NamedArg>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub want_rows: Option<bool>,
}

impl Stmt {
    pub fn new(sql: &str, args: Vec<Value>) -> Self {
        Self {
            source: sql.into(),
            args,
            ..Self::default()
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedArg {
    pub name: String,
    pub value: Value,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StmtResult {
    pub cols: Vec<Col>,
    pub rows: Vec<Vec<Value>>,
    #[serde(flatten)]
    pub changes: Changes,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    pub affected_row_count: u64,
    /// A decimal 64-bit integer.
    pub last_insert_rowid: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub struct Col {
    pub name: String,
    pub decltype: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub steps: Vec<BatchStep>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BatchStep {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub condition: Option<BatchCond>,
    pub stmt: Stmt,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", try_from = "ConditionFields")]
pub enum BatchCond {
    Ok { step: usize },
    Error { step: usize },
    Not { cond: Box<BatchCond> },
    And { conds: Vec<BatchCond> },
    Or { conds: Vec<BatchCond> },
    IsAutocommit,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BatchResult {
    pub step_results: Vec<Option<StmtResult>>,
    pub step_errors: Vec<Option<Error>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum CursorEntry {
    StepBegin { step: usize, cols: Vec<Col> },
    Row { row: Vec<Value> },
    StepEnd(Changes),
    StepError { step: usize, error: Error },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DescribeResult {
    pub params: Vec<DescribeParam>,
    pub cols: Vec<Col>,
    pub is_explain: bool,
    pub is_readonly: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DescribeParam {
    pub name: Option<String>,
}
