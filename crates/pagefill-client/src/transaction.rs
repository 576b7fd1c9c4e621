//! A transaction that rolls back unless it is committed.

use crate::{Connection, Error, Parameters, QueryResult, Result, Statement};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TransactionMode {
    /// Takes the write lock at the first write. Its BEGIN needs no request of its own.
    #[default]
    Deferred,
    /// Takes the write lock at once, and so never conflicts with another transaction.
    Immediate,
}

impl TransactionMode {
    pub(crate) fn get_sql(self) -> &'static str {
        match self {
            Self::Deferred => "BEGIN",
            Self::Immediate => "BEGIN IMMEDIATE",
        }
    }
}

/// Dropping it rolls back. It borrows its connection, so no statement can run beside it.
pub struct Transaction<'a> {
    pub(crate) connection: &'a mut Connection,
}

impl Transaction<'_> {
    /// Fails if a statement, such as an INSERT OR ROLLBACK, has ended the transaction.
    pub(crate) fn get_connection(&mut self) -> Result<&mut Connection> {
        match self.connection.is_in_transaction() {
            true => Ok(self.connection),
            false => Err(Error::misuse(
                "an earlier statement has ended the transaction",
            )),
        }
    }

    /// See [`Connection::execute`].
    pub async fn execute(
        &mut self,
        sql: &str,
        parameters: impl Into<Parameters>,
    ) -> Result<QueryResult> {
        self.get_connection()?.execute(sql, parameters).await
    }

    /// See [`Connection::execute_batch`].
    pub async fn execute_batch(
        &mut self,
        statements: impl IntoIterator<Item = impl Into<Statement>>,
    ) -> Result<Vec<QueryResult>> {
        self.get_connection()?.execute_batch(statements).await
    }

    /// See [`Connection::execute_many`].
    pub async fn execute_many(
        &mut self,
        sql: &str,
        parameter_sets: impl IntoIterator<Item = impl Into<Parameters>>,
    ) -> Result<u64> {
        let connection = self.get_connection()?;
        connection.execute_many(sql, parameter_sets).await
    }

    /// See [`Connection::query_many`].
    pub async fn query_many(
        &mut self,
        sql: &str,
        parameter_sets: impl IntoIterator<Item = impl Into<Parameters>>,
    ) -> Result<QueryResult> {
        self.get_connection()?.query_many(sql, parameter_sets).await
    }

    /// See [`Connection::execute_script`].
    pub async fn execute_script(&mut self, sql: &str) -> Result<()> {
        self.get_connection()?.execute_script(sql).await
    }

    /// After an error the transaction is rolled back, unless the outcome is unknown.
    pub async fn commit(mut self) -> Result<()> {
        let result = self.get_connection()?.commit().await;
        self.rollback().await;
        result
    }

    /// See [`Connection::rollback`].
    pub async fn rollback(self) {
        self.connection.rollback().await;
    }
}

impl Drop for Transaction<'_> {
    fn drop(&mut self) {
        self.connection.roll_back_in_background();
    }
}
