//! The forms through which requests are deserialized.
//!
//! `serde` copies a tagged enum or a flattened struct into a tree before it reads that, once for each
//! level of nesting. A struct with the fields of all variants is read directly.

use serde::Deserialize;

use crate::{Batch, BatchCond, NamedArg, SqlSource, SqlText, Stmt, StreamRequest, Value};

fn require<T>(field: Option<T>, name: &str) -> Result<T, String> {
    field.ok_or_else(|| format!("missing field `{name}`"))
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum RequestKind {
    Close,
    Execute,
    Batch,
    Sequence,
    Describe,
    StoreSql,
    CloseSql,
    GetAutocommit,
    SpoolBatch,
    SpoolDump,
    ReadSpool,
}

#[derive(Deserialize)]
#[serde(expecting = "a request object")]
pub(crate) struct RequestFields {
    #[serde(rename = "type")]
    kind: RequestKind,
    stmt: Option<Stmt>,
    batch: Option<Batch>,
    sql: Option<SqlText>,
    sql_id: Option<i32>,
}

impl TryFrom<RequestFields> for StreamRequest {
    type Error = String;

    fn try_from(fields: RequestFields) -> Result<Self, String> {
        let RequestFields {
            kind,
            stmt,
            batch,
            sql,
            sql_id,
        } = fields;
        Ok(match kind {
            RequestKind::Close => Self::Close,
            RequestKind::Execute => Self::Execute {
                stmt: require(stmt, "stmt")?,
            },
            RequestKind::Batch => Self::Batch {
                batch: require(batch, "batch")?,
            },
            RequestKind::Sequence => Self::Sequence(SqlSource { sql, sql_id }),
            RequestKind::Describe => Self::Describe(SqlSource { sql, sql_id }),
            RequestKind::StoreSql => Self::StoreSql {
                sql_id: require(sql_id, "sql_id")?,
                sql: require(sql, "sql")?,
            },
            RequestKind::CloseSql => Self::CloseSql {
                sql_id: require(sql_id, "sql_id")?,
            },
            RequestKind::GetAutocommit => Self::GetAutocommit,
            RequestKind::SpoolBatch => Self::SpoolBatch {
                batch: require(batch, "batch")?,
            },
            RequestKind::SpoolDump => Self::SpoolDump,
            RequestKind::ReadSpool => Self::ReadSpool,
        })
    }
}

#[derive(Deserialize)]
#[serde(expecting = "a statement object")]
pub(crate) struct StmtFields {
    sql: Option<SqlText>,
    sql_id: Option<i32>,
    #[serde(default)]
    args: Vec<Value>,
    #[serde(default)]
    named_args: Vec<NamedArg>,
    want_rows: Option<bool>,
}

impl From<StmtFields> for Stmt {
    fn from(fields: StmtFields) -> Self {
        let StmtFields {
            sql,
            sql_id,
            args,
            named_args,
            want_rows,
        } = fields;
        Self {
            source: SqlSource { sql, sql_id },
            args,
            named_args,
            want_rows,
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ConditionKind {
    Ok,
    Error,
    Not,
    And,
    Or,
    IsAutocommit,
}

#[derive(Deserialize)]
#[serde(expecting = "a condition object")]
pub(crate) struct ConditionFields {
    #[serde(rename = "type")]
    kind: ConditionKind,
    step: Option<usize>,
    cond: Option<Box<BatchCond>>,
    conds: Option<Vec<BatchCond>>,
}

impl TryFrom<ConditionFields> for BatchCond {
    type Error = String;

    fn try_from(fields: ConditionFields) -> Result<Self, String> {
        let ConditionFields {
            kind,
            step,
            cond,
            conds,
        } = fields;
        Ok(match kind {
            ConditionKind::Ok => Self::Ok {
                step: require(step, "step")?,
            },
            ConditionKind::Error => Self::Error {
                step: require(step, "step")?,
            },
            ConditionKind::Not => Self::Not {
                cond: require(cond, "cond")?,
            },
            ConditionKind::And => Self::And {
                conds: require(conds, "conds")?,
            },
            ConditionKind::Or => Self::Or {
                conds: require(conds, "conds")?,
            },
            ConditionKind::IsAutocommit => Self::IsAutocommit,
        })
    }
}
