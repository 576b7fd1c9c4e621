//! Connections through `pagefill-client`, as a tenant's application holds them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use pagefill_client::{Client, Config, Connection, QueryResult, Value as ClientValue};
use pagefill_testkit::{Statement, StatementResult, Value};
use parking_lot::Mutex;

use super::Execute;

/// An application of a large fleet lists only some of its servers.
const MAX_SEED_COUNT: usize = 16;

/// Each tenant has a client of its own, so none learns of a fault from another's requests.
pub struct ConnectionPool {
    client: Client,
    config: Config,
    idle_connections: Arc<Mutex<Vec<Connection>>>,
}

/// Returns to its pool when it is dropped.
pub struct PooledConnection {
    connection: Option<Connection>,
    idle_connections: Arc<Mutex<Vec<Connection>>>,
}

impl ConnectionPool {
    pub fn new(
        server_urls: &[String],
        tenant: &str,
        token: &str,
        timeout: Duration,
    ) -> Result<Self> {
        let urls: Vec<_> = fastrand::choose_multiple(server_urls, MAX_SEED_COUNT)
            .into_iter()
            .map(|url| format!("{url}/t/{tenant}/"))
            .collect();
        Ok(Self {
            client: Client::new(),
            config: Config::new(&urls.join(","))?
                .with_token(token)?
                .with_timeout(timeout),
            idle_connections: Arc::default(),
        })
    }

    /// Shares the sockets of `client`, and what it knows about the servers.
    pub fn with_client(self, client: &Client) -> Self {
        Self {
            client: client.clone(),
            ..self
        }
    }

    /// Returns the most recently used idle connection, or else a new one.
    pub fn take_connection(&self) -> PooledConnection {
        let connection = self.idle_connections.lock().pop();
        PooledConnection {
            connection: Some(connection.unwrap_or_else(|| self.client.connect(&self.config))),
            idle_connections: self.idle_connections.clone(),
        }
    }
}

impl PooledConnection {
    fn get_connection(&mut self) -> &mut Connection {
        self.connection
            .as_mut()
            .expect("only drop takes the connection")
    }

    /// Returns the tenant's URL on the server that the next request goes to first.
    pub fn get_entry_url(&mut self) -> String {
        self.get_connection().get_preferred_url().to_owned()
    }
}

impl Drop for PooledConnection {
    fn drop(&mut self) {
        self.idle_connections.lock().extend(self.connection.take());
    }
}

fn convert_arguments(statement: &Statement) -> Vec<ClientValue> {
    let convert_value = |value| match value {
        Value::Null => ClientValue::Null,
        Value::Integer(value) => ClientValue::Integer { value },
        Value::Float(value) => ClientValue::Float { value },
        Value::Text(value) => ClientValue::Text { value },
        Value::Blob(value) => ClientValue::Blob { value },
    };
    statement.args.iter().cloned().map(convert_value).collect()
}

fn convert_result(result: QueryResult) -> StatementResult {
    let convert_value = |value| match value {
        ClientValue::Null => Value::Null,
        ClientValue::Integer { value } => Value::Integer(value),
        ClientValue::Float { value } => Value::Float(value),
        ClientValue::Text { value } => Value::Text(value),
        ClientValue::Blob { value } | ClientValue::RawText { value } => Value::Blob(value),
    };
    let rows = result.rows.into_iter();
    StatementResult {
        rows: rows
            .map(|row| row.into_values().into_iter().map(convert_value).collect())
            .collect(),
        affected_row_count: result.affected_row_count,
    }
}

impl Execute for PooledConnection {
    async fn execute_statements(
        &mut self,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>> {
        let connection = self.get_connection();
        let results = match statements {
            [statement] => vec![
                connection
                    .execute(&statement.sql, convert_arguments(statement))
                    .await?,
            ],
            _ => {
                let convert = |statement: &Statement| {
                    pagefill_client::Statement::new(&statement.sql, convert_arguments(statement))
                };
                connection
                    .execute_batch(Vec::from_iter(statements.iter().map(convert)))
                    .await?
            }
        };
        Ok(results.into_iter().map(convert_result).collect())
    }
}
