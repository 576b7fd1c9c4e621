//! Background load in which no request may fail.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use pagefill_testkit::{HranaClient, wait_until};
use tokio::task::JoinHandle;

use crate::fixture::TIMEOUT;

/// Inserts rows through one server, and checks the row count after each.
pub struct Writer {
    is_stopping: Arc<AtomicBool>,
    row_count: Arc<AtomicI64>,
    task: JoinHandle<()>,
}

pub fn build_client(url: &str, tenant: &str, token: &str) -> HranaClient {
    let tokens = HashMap::from([(tenant.to_owned(), token.to_owned())]);
    HranaClient::new(url, TIMEOUT).with_tokens(tokens.into())
}

pub async fn count_rows(client: &HranaClient, tenant: &str, table: &str) -> i64 {
    let sql = format!("SELECT count(*) FROM {table}");
    let result = client.execute(tenant, sql.as_str()).await.unwrap();
    result.rows[0][0].as_integer().unwrap()
}

impl Writer {
    pub fn start(client: HranaClient, tenant: &str) -> Self {
        let (is_stopping, row_count) = (Arc::<AtomicBool>::default(), Arc::<AtomicI64>::default());
        let shared = (tenant.to_owned(), is_stopping.clone(), row_count.clone());
        let task = tokio::spawn(async move {
            let (tenant, is_stopping, row_count) = shared;
            let table = format!("t{}", fastrand::u64(..));
            let execute = async |sql: String| client.execute(&tenant, sql.as_str()).await.unwrap();
            execute(format!("CREATE TABLE {table} (value)")).await;
            while !is_stopping.load(Relaxed) {
                execute(format!("INSERT INTO {table} VALUES (0)")).await;
                let expected = row_count.fetch_add(1, Relaxed) + 1;
                assert_eq!(count_rows(&client, &tenant, &table).await, expected);
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        });
        Self {
            is_stopping,
            row_count,
            task,
        }
    }

    pub async fn wait_for_progress(&self) {
        let target = self.row_count.load(Relaxed) + 5;
        let check = || async {
            assert!(!self.task.is_finished(), "a request failed");
            Ok((self.row_count.load(Relaxed) >= target).then_some(()))
        };
        wait_until("more rows are written", TIMEOUT, check)
            .await
            .unwrap();
    }

    pub async fn stop(self) {
        self.wait_for_progress().await;
        self.is_stopping.store(true, Relaxed);
        self.task.await.unwrap();
    }
}
