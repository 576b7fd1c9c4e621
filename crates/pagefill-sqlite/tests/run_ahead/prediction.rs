//! A standby that has its owner's profile fetches the pages of a client's next statements in advance.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use pagefill_hrana::{PipelineResponse, Stmt, StreamRequest, StreamResponse, StreamResult, Value};
use pagefill_sql::Access;
use pagefill_sqlite::{Connection, Database, Workload, WriteAccess};
use pagefill_storage::run_blocking;

use crate::{Fixture, SCHEMA};

/// One stream, which waits for the predictions after each statement, as if its network were slow.
struct Client {
    database: Arc<Database>,
    connection: Option<Connection>,
    write_access: WriteAccess,
    uses_literals: bool,
    /// The statements that have waited for the store.
    miss_count: usize,
    statement_count: usize,
    /// The index of the statement that is expected to start a sequence, which `miss_count` omits.
    /// It races with its own prediction, so it does not always wait.
    racing_index: Option<usize>,
}

impl Client {
    fn new(database: &Arc<Database>) -> Self {
        Self {
            database: database.clone(),
            connection: None,
            write_access: WriteAccess::new(&database.volume),
            uses_literals: false,
            miss_count: 0,
            statement_count: 0,
            racing_index: None,
        }
    }

    /// Returns the result's values, which are integers, by row.
    async fn execute_sql(&mut self, sql: &str, keys: &[i64]) -> Vec<Vec<i64>> {
        let stmt = match self.uses_literals {
            true => {
                let inline_key = |sql: String, key: &i64| sql.replacen('?', &key.to_string(), 1);
                Stmt::new(&keys.iter().fold(sql.to_owned(), inline_key), Vec::new())
            }
            false => Stmt::new(
                sql,
                Vec::from_iter(keys.iter().map(|&value| Value::Integer { value })),
            ),
        };
        let requests = vec![StreamRequest::Execute { stmt }];
        let workload = Arc::new(Workload::new(
            requests,
            Default::default(),
            Default::default(),
        ));
        let (database, connection) = (self.database.clone(), self.connection.take());
        let write_access = Some(self.write_access.clone());
        let (connection, has_missed, mut response) = run_blocking(move || {
            let mut connection =
                connection.unwrap_or_else(|| database.acquire_connection().unwrap());
            let observation = database.predictor.observe_request(&workload);
            let execution = database.execute(
                &mut connection,
                &workload,
                Access::ReadWrite,
                write_access,
                None,
            );
            let response = PipelineResponse {
                baton: None,
                base_url: None,
                results: execution.results,
            };
            let (body, has_missed) = (
                serde_json::to_vec(&response).unwrap(),
                execution.misses.wait_count > 0,
            );
            (database.predictor).observe_response(observation, &body, has_missed);
            (connection, has_missed, response)
        })
        .await;
        self.connection = Some(connection);
        let is_racing = self.racing_index == Some(self.statement_count);
        self.miss_count += usize::from(has_missed && !is_racing);
        self.statement_count += 1;
        while self.database.predictor.count_pending_predictions() > 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let result = match response.results.remove(0) {
            StreamResult::Ok {
                response: StreamResponse::Execute { result },
            } => result,
            result => panic!("{sql}: {result:?}"),
        };
        let to_integer = |value| match value {
            Value::Integer { value } => value,
            value => panic!("{sql}: {value:?}"),
        };
        (result.rows.into_iter())
            .map(|row| row.into_iter().map(to_integer).collect())
            .collect()
    }

    /// Returns the order's customer.
    async fn read_order(&mut self, order_id: i64) -> i64 {
        let sql = "SELECT id, customer, length(note) FROM orders WHERE id = ? LIMIT 21";
        let rows = self.execute_sql(sql, &[order_id]).await;
        assert_eq!(rows, [[order_id, order_id % 2000, 100]]);
        rows[0][1]
    }

    /// Follows an argument, a column, each row of a column, and a whole column as a list.
    async fn read_order_page(&mut self, order_id: i64) {
        let customer = self.read_order(order_id).await;
        let sql = "SELECT product FROM items WHERE order_id = ?";
        for row in self.execute_sql(sql, &[order_id]).await {
            let sql = "SELECT length(name) FROM products WHERE id = ?";
            assert_eq!(self.execute_sql(sql, &row).await, [[60]]);
        }
        let sql = "SELECT id FROM orders WHERE customer = ? LIMIT 5";
        let order_ids = self.execute_sql(sql, &[customer]).await.concat();
        let sql = "SELECT count(product) FROM items WHERE order_id IN (?, ?, ?, ?, ?)";
        assert_eq!(self.execute_sql(sql, &order_ids).await, [[15]]);
    }

    async fn update_order(&mut self, order_id: i64, end: &str) {
        self.execute_sql("BEGIN", &[]).await;
        self.read_order(order_id).await;
        let sql = "UPDATE products SET name = 'sold' WHERE id = ?";
        self.execute_sql(sql, &[order_id]).await;
        self.execute_sql(end, &[]).await;
    }
}

async fn open_standby_of(fixture: &Fixture, owner: &Database) -> Arc<Database> {
    let standby = fixture.open_standby(false).await;
    (standby.predictor).adopt_profile(&owner.predictor.encode_profile());
    standby
}

#[tokio::test(flavor = "multi_thread")]
async fn sequence_that_the_owner_saw_once_misses_only_in_its_first_statement() {
    let fixture = Fixture::new(SCHEMA).await;
    for uses_literals in [false, true] {
        let owner = fixture.open_standby(false).await;
        let mut client = Client {
            uses_literals,
            ..Client::new(&owner)
        };
        client.read_order_page(12_345).await;
        assert_eq!(client.miss_count, 7);
        let mut client = Client {
            uses_literals,
            racing_index: Some(0),
            ..Client::new(&open_standby_of(&fixture, &owner).await)
        };
        fixture.backend.stall_next_ranges(0);
        client.read_order_page(27_182).await;
        assert_eq!(client.miss_count, 0, "uses_literals = {uses_literals}");
        assert_ne!(fixture.backend.count_ranges(), 0, "no page was missing");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sequence_is_learned_from_interleaved_clients() {
    let fixture = Fixture::new(SCHEMA).await;
    let owner = fixture.open_standby(false).await;
    let read_page = async |index: i64| {
        Client::new(&owner)
            .read_order_page(10_000 + 137 * index)
            .await
    };
    join_all((1..9).map(read_page)).await;
    let mut client = Client::new(&open_standby_of(&fixture, &owner).await);
    client.racing_index = Some(0);
    fixture.backend.stall_next_ranges(0);
    client.read_order_page(27_182).await;
    assert_eq!(client.miss_count, 0);
    assert_ne!(fixture.backend.count_ranges(), 0, "no page was missing");
}

#[tokio::test(flavor = "multi_thread")]
async fn rare_sequence_is_predicted_from_its_second_statement() {
    let fixture = Fixture::new(SCHEMA).await;
    let owner = fixture.open_standby(false).await;
    let mut client = Client::new(&owner);
    for index in 1..30 {
        client.read_order(5000 + 3 * index).await;
    }
    client.read_order_page(12_345).await;
    let mut client = Client::new(&open_standby_of(&fixture, &owner).await);
    fixture.backend.stall_next_ranges(0);
    client.read_order(31_415).await;
    assert_eq!(fixture.backend.count_ranges(), 1);
    client.racing_index = Some(2);
    client.read_order_page(27_182).await;
    assert_eq!(client.miss_count, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_of_a_shared_shape_is_predicted_only_in_its_own_context() {
    let fixture = Fixture::new(SCHEMA).await;
    // Both orders are read by one shape, and only the second is followed by its product.
    let read_orders = async |client: &mut Client, key: i64| {
        let rows = client
            .execute_sql("SELECT ? + 5000, ? + 15000", &[key, key])
            .await;
        client.read_order(rows[0][0]).await;
        client.read_order(rows[0][1]).await;
        let sql = "SELECT length(name) FROM products WHERE id = ?";
        client.execute_sql(sql, &[rows[0][1]]).await;
    };
    let owner = fixture.open_standby(false).await;
    for key in [1111, 2222, 3333] {
        read_orders(&mut Client::new(&owner), key).await;
    }
    let mut client = Client::new(&open_standby_of(&fixture, &owner).await);
    fixture.backend.stall_next_ranges(0);
    read_orders(&mut client, 4567).await;
    assert_eq!((client.miss_count, fixture.backend.count_ranges()), (0, 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_of_a_row_is_no_loop_over_a_list_that_contains_it() {
    let fixture = Fixture::new(SCHEMA).await;
    let read_page = async |client: &mut Client, order_id: i64| {
        let customer = client.read_order(order_id).await;
        let sql = "SELECT id FROM orders WHERE customer = ? LIMIT 3";
        client.execute_sql(sql, &[customer]).await;
        let sql = "SELECT length(name) FROM products WHERE id = ?";
        client.execute_sql(sql, &[order_id]).await;
    };
    let owner = fixture.open_standby(false).await;
    for order_id in [4111, 4222, 4333] {
        read_page(&mut Client::new(&owner), order_id).await;
    }
    let mut client = Client::new(&open_standby_of(&fixture, &owner).await);
    fixture.backend.stall_next_ranges(0);
    client.racing_index = Some(0);
    read_page(&mut client, 5567).await;
    // The order, the index leaf and one product.
    assert_eq!((client.miss_count, fixture.backend.count_ranges()), (0, 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn predicted_write_in_a_transaction_fetches_its_pages_and_changes_nothing() {
    let fixture = Fixture::new(SCHEMA).await;
    let owner = fixture.open_standby(false).await;
    Client::new(&owner).update_order(12_345, "COMMIT").await;
    let standby = open_standby_of(&fixture, &owner).await;
    let (mut client, txid) = (Client::new(&standby), standby.volume.get_head_txid());
    client.update_order(27_182, "ROLLBACK").await;
    assert_eq!(client.miss_count, 1);

    client.read_order(31_415).await;
    let sql = "SELECT length(name) FROM products WHERE id = ?";
    assert_eq!(client.execute_sql(sql, &[31_415]).await, [[60]]);
    assert_eq!(
        (client.miss_count, standby.volume.get_head_txid()),
        (2, txid)
    );
}

/// Time is virtual, so that the budget refills only with the client's waits.
#[tokio::test(start_paused = true)]
async fn wrong_predictions_stay_within_their_budget() {
    const REQUEST_COUNT: i64 = 60;
    const PREDICTED_PAGE_COUNT: i64 = 50;
    let fixture = Fixture::new(SCHEMA).await;
    let owner = fixture.open_standby(false).await;
    let mut client = Client::new(&owner);
    let sql =
        "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 50)
        SELECT sum(length(note)) FROM series CROSS JOIN orders ON id = ? + n * 701";
    // The standby's own observations must not outweigh these.
    for order_id in 1000..1100 {
        client.execute_sql("SELECT ?", &[order_id]).await;
        client.execute_sql(sql, &[order_id]).await;
    }
    let standby = open_standby_of(&fixture, &owner).await;
    let (mut client, initial_count) = (Client::new(&standby), standby.volume.count_present_pages());
    for index in 0..REQUEST_COUNT {
        client.execute_sql("SELECT ?", &[100 + 11 * index]).await;
    }
    standby.volume.checkpoint_and_sync().await.unwrap();
    let page_count = (standby.volume.count_present_pages() - initial_count) as i64;
    assert!(
        (PREDICTED_PAGE_COUNT..REQUEST_COUNT * PREDICTED_PAGE_COUNT / 2).contains(&page_count),
        "{page_count}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn popular_statements_that_share_a_key_are_no_sequence() {
    let fixture = Fixture::new(SCHEMA).await;
    let owner = fixture.open_standby(false).await;
    let mut client = Client::new(&owner);
    for index in 1..10 {
        client.read_order(5000 + 3 * index).await;
    }
    for _ in 0..30 {
        client.read_order(12_345).await;
        let sql = "SELECT length(name) FROM products WHERE id = ?";
        client.execute_sql(sql, &[12_345]).await;
    }
    let mut client = Client::new(&open_standby_of(&fixture, &owner).await);
    fixture.backend.stall_next_ranges(0);
    client.read_order(31_415).await;
    assert_eq!(fixture.backend.count_ranges(), 1);
}
