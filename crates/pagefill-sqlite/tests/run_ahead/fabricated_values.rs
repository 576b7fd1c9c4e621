//! A fabricated value ends no pass: not by an error, a `LIMIT` or a filter (bug 364).

use crate::{first_round::wait_until_idle, *};

/// Each customer has 40 orders in as many leaves. Only the keys and `is_paid` are in the sketches.
const SHOP_SCHEMA: &str = "PRAGMA page_size = 2048; BEGIN;
    CREATE TABLE products (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE orders (id INTEGER PRIMARY KEY, customer_id INTEGER, product_id INTEGER, is_paid INTEGER,
        total INTEGER NOT NULL CHECK (total > 0), details TEXT NOT NULL, tags BLOB, pattern TEXT, placed TEXT,
        deleted TEXT, embedding BLOB, sender TEXT, padding TEXT) STRICT;
    CREATE INDEX orders_by_customer ON orders (customer_id);
    CREATE INDEX orders_by_sender ON orders (sender ->> 'name');
    CREATE TABLE receipts (id INTEGER PRIMARY KEY, total INTEGER NOT NULL, code TEXT UNIQUE) STRICT;
    CREATE TABLE visits (customer_id INTEGER, id INTEGER, order_id INTEGER, bytes INTEGER, padding TEXT,
        PRIMARY KEY (customer_id, id)) WITHOUT ROWID;
    CREATE INDEX visits_by_order ON visits (order_id);
    CREATE TEMP TABLE series AS
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000) SELECT n FROM series;
    INSERT INTO products SELECT n, printf('%0200d', n) FROM series;
    INSERT INTO orders SELECT n, n % 500, n * 7919 % 20000 + 1, n / 500 % 2, 1000 + n,
        json_object('state', iif(n / 500 % 4, 'paid', 'open'), 'lines', json_array(n, 1)), jsonb_array(n),
        printf('^%d', n), datetime(1600000000 + n * 977, 'unixepoch'), iif(n / 500 % 2, NULL, printf('on %d', n)),
        unhex(printf('%06x3f0000803f', n)), json_object('name', printf('%040d', n)), printf('%0200d', n) FROM series;
    INSERT INTO visits SELECT n, n, n % 500, (1 << 50) + n, printf('%0200d', n) FROM series;
    CREATE TRIGGER check_total BEFORE UPDATE OF is_paid ON orders BEGIN
        SELECT RAISE(ABORT, 'the total is too small') WHERE old.total < 1000;
        UPDATE products SET name = upper(name) WHERE id = old.product_id;
    END; COMMIT;";

/// Fails unless each statement takes one round of at most `max_read_count` reads, and has the right result.
async fn check_single_rounds(fixture: &Fixture, max_read_count: usize, statements: &[&str]) {
    for sql in statements {
        let read_count = (fixture.count_single_round_reads(Stmt::new(sql, Vec::new()))).await;
        assert!(read_count <= max_read_count, "{read_count} reads: {sql}");
        fixture.execute(&[sql], false).await;
    }
}

#[tokio::test]
async fn errors_of_functions_end_no_pass() {
    let statements = [
        "SELECT details ->> 'state' FROM orders WHERE customer_id = 77",
        "SELECT json(sender) FROM orders WHERE customer_id = 77",
        "SELECT value FROM orders, json_each(details, '$.lines') WHERE customer_id = 77",
        "SELECT json_group_array(tags) FROM orders WHERE customer_id = 77",
        "SELECT id REGEXP pattern || '{1}' FROM orders WHERE customer_id = 77",
        "SELECT django_date_trunc('month', placed, NULL, NULL) FROM orders WHERE customer_id = 77",
        "SELECT vec_distance_l2(embedding, '[1, 2]') FROM orders WHERE customer_id = 77",
        "SELECT sum(bytes) FROM visits WHERE order_id IN (77, 78) GROUP BY order_id",
    ];
    check_single_rounds(&Fixture::new(SHOP_SCHEMA).await, 50, &statements).await;
}

#[tokio::test]
async fn constraints_end_no_pass() {
    let statements = [
        "UPDATE orders SET total = total * 2 WHERE customer_id = 77",
        "UPDATE orders SET details = nullif(details, '') WHERE customer_id = 77",
        "UPDATE orders SET total = substr(placed, 1, 4) WHERE customer_id = 77",
        "UPDATE orders SET is_paid = 1 WHERE customer_id = 77",
        "INSERT INTO receipts SELECT id, total, pattern FROM orders WHERE customer_id = 77",
    ];
    check_single_rounds(&Fixture::new(SHOP_SCHEMA).await, 90, &statements).await;
}

#[tokio::test]
async fn filters_on_fabricated_values_neither_fill_a_limit_nor_end_a_join() {
    let statements = [
        "SELECT id FROM orders WHERE customer_id = 77 AND details NOT LIKE '%open%' LIMIT 10",
        "SELECT id FROM orders WHERE customer_id = 77 AND details ->> 'state' = 'paid' LIMIT 1",
        "SELECT name FROM orders JOIN products ON products.id = product_id WHERE customer_id = 77 AND total > 3000",
        "SELECT name FROM orders JOIN products ON products.id = product_id
            WHERE customer_id = 77 AND sender ->> 'name' LIKE '%7'",
        "SELECT name FROM (SELECT product_id FROM orders WHERE customer_id = 77 AND details ->> 'state' = 'paid'
            ORDER BY id DESC LIMIT 10) JOIN products ON products.id = product_id",
        "SELECT (SELECT name FROM products WHERE id = product_id) FROM orders
            WHERE customer_id = 77 AND date(placed) > '2020-09-20' LIMIT 5 OFFSET 5",
        "SELECT (SELECT count(*) FROM json_each(tags)) FROM orders
            WHERE customer_id = 77 AND details ->> 'state' = 'paid' LIMIT 15",
        "SELECT min(id) FROM orders WHERE customer_id = 77 AND placed NOT LIKE '2020-09%'",
        "UPDATE orders SET customer_id = 3 WHERE id = 7777 AND total > 3000",
    ];
    check_single_rounds(&Fixture::new(SHOP_SCHEMA).await, 90, &statements).await;
}

#[tokio::test]
async fn filters_on_true_values_of_a_sketch_stay_exact() {
    // The index leaf and 10 orders, and for 5 of them a product.
    let statements = ["is_paid = 1", "deleted IS NULL"].map(|filter| {
        format!(
            "SELECT (SELECT name FROM products WHERE id = product_id) FROM orders
                WHERE customer_id = 77 AND {filter} LIMIT 5"
        )
    });
    let statements = statements.each_ref().map(String::as_str);
    check_single_rounds(&Fixture::new(SHOP_SCHEMA).await, 16, &statements).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rare_match_takes_a_logarithmic_number_of_rounds() {
    // A table without keys has no sketches, so its placeholders have only NULLs.
    let schema = "PRAGMA page_size = 1024;
        CREATE TABLE jobs (finished TEXT, attempts INTEGER NOT NULL, padding TEXT);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
        INSERT INTO jobs SELECT nullif(n, 30), n, printf('%0900d', n) FROM series;";
    let fixture = Fixture::new(schema).await;
    let ids = Vec::from_iter((1..=40).map(|index| (index * 400).to_string())).join(", ");
    for (sql, max_wait_count) in [
        (
            "SELECT attempts FROM jobs WHERE finished IS NULL LIMIT 1",
            2,
        ),
        (
            &format!(
                "SELECT attempts FROM jobs WHERE rowid IN ({ids}) AND finished IS NULL LIMIT 1"
            ),
            3,
        ),
        (
            &format!("UPDATE jobs SET attempts = attempts + 1 WHERE rowid IN ({ids})"),
            1,
        ),
    ] {
        let (execution, _) = fixture.execute(&[sql], false).await;
        assert!(
            execution.misses.wait_count <= max_wait_count,
            "{sql}: {:?}",
            execution.misses
        );
    }
}

#[tokio::test]
async fn a_row_that_its_placeholder_lacks_counts_toward_a_limit() {
    for options in ["", "WITHOUT ROWID"] {
        // The rowid of an index entry is in its overflow page, so no placeholder can guess it.
        let schema = format!(
            "PRAGMA page_size = 1024;
            CREATE TABLE events (id INTEGER PRIMARY KEY, kind INTEGER, payload TEXT,
                label TEXT AS (printf('%0240d', kind))) {options};
            CREATE INDEX events_by_kind ON events (kind, label);
            WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 10000)
            INSERT INTO events SELECT n * 2654435761 % 4294967291, n % 100, printf('%0100d', n) FROM series;"
        );
        let fixture = Fixture::new(&schema).await;
        let volume = fixture.open_volume(Arc::default()).await;
        // This loads no sketches.
        volume.maintain_working_pages().await.unwrap();
        let database = create_database(volume, false);
        let index_query = "SELECT sum(id) FROM events WHERE kind = 42";
        database.prefetch(&create_workload(&[index_query])).await;
        fixture.backend.stall_next_ranges(usize::MAX);
        let list = create_workload(&["SELECT payload FROM events WHERE kind = 42 LIMIT 10"]);
        tokio::select! {
            _ = database.prefetch(&list) => panic!("the prefetch ended while its reads were stalled"),
            () = wait_until_idle() => {}
        }
        let read_count = fixture.backend.count_ranges();
        assert!(
            (8..=10).contains(&read_count),
            "{options}: {read_count} reads"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_connection_keeps_the_errors_that_run_ahead_ignores() {
    let fixture = Fixture::new(SHOP_SCHEMA).await;
    let workload = create_workload(&[
        "SELECT json(pattern) FROM orders WHERE customer_id = 71",
        "SELECT value FROM orders, json_each(pattern) WHERE customer_id = 72",
        "UPDATE orders SET details = NULL WHERE customer_id = 73",
        "UPDATE orders SET total = placed WHERE customer_id = 74",
        "INSERT INTO receipts SELECT id, total, 'same' FROM orders WHERE customer_id = 75",
        "UPDATE orders SET total = 5 WHERE id = 7777",
        "UPDATE orders SET is_paid = 1 WHERE id = 7777",
    ]);
    let expected = execute_in_stock_sqlite(&fixture.directory.path().join("source.db"), &workload);
    let results = expected.as_array().unwrap().iter();
    assert_eq!(
        results.filter(|result| result["type"] == "error").count(),
        6
    );
    let database = fixture.open_standby(false).await;
    let execution = run_blocking(move || {
        let write_access = Some(WriteAccess::new(&database.volume));
        let connection = &mut database.acquire_connection().unwrap();
        database.execute(connection, &workload, Access::ReadWrite, write_access, None)
    })
    .await;
    assert!(execution.misses.wait_count > 0);
    assert_eq!(serde_json::to_value(&execution.results).unwrap(), expected);
}

#[tokio::test]
async fn a_conflict_that_a_trigger_restores_ends_its_statement() {
    let schema = "CREATE TABLE parents (id INTEGER PRIMARY KEY, code TEXT UNIQUE);
        CREATE TABLE children (parent REFERENCES parents ON DELETE CASCADE);
        CREATE TRIGGER restore AFTER DELETE ON children BEGIN INSERT INTO parents VALUES (7, 'a'); END;
        INSERT INTO parents VALUES (1, 'a'); INSERT INTO children VALUES (1);
        CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
        INSERT INTO notes SELECT n, printf('%0200d', n) FROM series;";
    let fixture = Fixture::new(schema).await;
    let workload = create_workload(&[
        "INSERT OR REPLACE INTO parents VALUES (2, 'a')",
        "SELECT body FROM notes WHERE id = 12345",
    ]);
    assert!(
        fixture
            .open_standby(false)
            .await
            .predicts_miss(&workload)
            .await
    );
}
