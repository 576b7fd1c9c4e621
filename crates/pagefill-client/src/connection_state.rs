//! The settings and temporary objects that a connection has on its server.
//!
//! A setting is read back in the request that changes it, rather than parsed. That gives the right
//! value also if a script fails midway, or SQLite ignores the pragma inside a transaction.

use std::collections::BTreeMap;

use pagefill_hrana::{Batch, BatchCond, SqlText, Stmt, StreamRequest, Value};

use crate::codec::RequestResult;
use crate::effects::Effects;
use crate::request::{chain_statements, create_step};
use crate::{Error, Result};

/// SQLite resets it at the end of each transaction. So it is read after every request while it is on,
/// and kept only outside a transaction, whose replay starts from that state.
pub(crate) const TRANSIENT_SETTING: &str = "defer_foreign_keys";

pub(crate) type StoredSql = BTreeMap<i32, SqlText>;

#[derive(Clone, Default)]
pub(crate) struct ConnectionState {
    /// The value of each pragma that a statement has set; `None` until it has been read.
    settings: BTreeMap<String, Option<i64>>,
    pub may_have_temporary_objects: bool,
    pub stored_sql: StoredSql,
}

impl ConnectionState {
    pub fn is_empty(&self) -> bool {
        self.settings.is_empty() && !self.may_have_temporary_objects && self.stored_sql.is_empty()
    }

    pub fn get_setting(&self, name: &str) -> Option<i64> {
        *self.settings.get(name)?
    }

    /// Returns the state after a request with `effects`, before its probe has been applied.
    pub fn predict(self, effects: &Effects) -> Self {
        let mut state = self;
        (state.settings).extend(
            effects
                .setting_names
                .iter()
                .map(|name| (name.clone(), None)),
        );
        if let Some(value) = state.settings.get_mut(TRANSIENT_SETTING) {
            *value = None;
        }
        state.may_have_temporary_objects |= effects.creates_temporary_object;
        state
    }

    /// Marks the settings `names` as unknown. Returns whether one of them outlasts a commit.
    pub fn forget_settings(&mut self, names: &[String]) -> bool {
        let mut names = (names.iter().filter(|name| *name != TRANSIENT_SETTING)).peekable();
        let has_setting = names.peek().is_some();
        (self.settings).extend(names.map(|name| (name.clone(), None)));
        has_setting
    }

    /// Returns the queries for what is not known. While [`TRANSIENT_SETTING`] may be on they read no
    /// table, since the end of that read's transaction would reset it.
    pub fn create_probe(&self) -> Option<Batch> {
        let unread_settings = self.settings.iter().filter(|(_, value)| value.is_none());
        let mut steps: Vec<_> = unread_settings
            .map(|(name, _)| match name.as_str() {
                "case_sensitive_like" => create_step(None, "SELECT 'a' NOT LIKE 'A'"),
                _ => create_step(None, &format!("PRAGMA {name}")),
            })
            .collect();
        if self.may_have_temporary_objects && !self.settings.contains_key(TRANSIENT_SETTING) {
            // Inside a transaction, a rollback could bring a dropped object back.
            // SQLite keeps `sqlite_sequence` and `sqlite_stat1` after their last table is dropped.
            let sql = "SELECT 1 FROM sqlite_temp_master WHERE name NOT GLOB 'sqlite_*' LIMIT 1";
            steps.push(create_step(Some(BatchCond::IsAutocommit), sql));
        }
        // Any other form ends the server's tracking of a transaction object of `@libsql/client`.
        for step in &mut steps {
            step.stmt.want_rows = Some(true);
        }
        (!steps.is_empty()).then_some(Batch { steps })
    }

    pub fn apply_probe(&mut self, result: &RequestResult) {
        let mut step_results = result.step_results.iter();
        let unread_values = self.settings.values_mut().filter(|value| value.is_none());
        for (setting, step_result) in unread_values.zip(&mut step_results) {
            let row = step_result.as_ref().and_then(|result| result.rows.first());
            if let Some([Value::Integer { value }]) = row.map(Vec::as_slice) {
                *setting = Some(*value);
            }
        }
        if let Some(Some(step_result)) = step_results.next() {
            self.may_have_temporary_objects = !step_result.rows.is_empty();
        }
    }

    /// Must follow each response, and its probe.
    pub fn update_transient_setting(&mut self, is_autocommit: bool) {
        if !is_autocommit || self.get_setting(TRANSIENT_SETTING) != Some(1) {
            self.reset_transient_setting();
        }
    }

    pub fn reset_transient_setting(&mut self) {
        self.settings.remove(TRANSIENT_SETTING);
    }

    /// Returns the requests that give a new stream this state.
    pub fn create_restoration(&self) -> Result<Vec<StreamRequest>> {
        let report_loss = |subject: &str| {
            let message = format!(
                "the server has lost {subject}, through idleness, a failover or a failed request; \
                 open a new connection"
            );
            Error::new("STATE_LOST", message)
        };
        if self.may_have_temporary_objects {
            return Err(report_loss("the connection's temporary objects"));
        }
        let statements = self.settings.iter().map(|(name, value)| {
            let sql = match (name.as_str(), value) {
                (_, None) => return Err(report_loss(&format!("the value of PRAGMA {name}"))),
                ("secure_delete", Some(2)) => "PRAGMA secure_delete = FAST".to_owned(),
                (_, Some(value)) => format!("PRAGMA {name} = {value}"),
            };
            Ok(Stmt::new(&sql, Vec::new()))
        });
        let batch = chain_statements(statements.collect::<Result<Vec<_>>>()?);
        let stores = (self.stored_sql.clone().into_iter())
            .map(|(sql_id, sql)| StreamRequest::StoreSql { sql_id, sql });
        Ok(stores.chain([StreamRequest::Batch { batch }]).collect())
    }
}
