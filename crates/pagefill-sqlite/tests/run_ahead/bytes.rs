//! What a request fetches stays in proportion to what it uses.

use crate::*;

impl Fixture {
    /// Returns how often `sql` waited for pages, and the bytes that it fetched.
    async fn measure_request(&self, sql: &str) -> (u32, u64) {
        let (execution, _) = self.execute(&[sql], false).await;
        (execution.misses.wait_count, self.backend.count_bytes())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_whose_condition_no_placeholder_passes_starts_no_scan() {
    let schema = "CREATE TABLE logs (id INTEGER PRIMARY KEY, size INTEGER, line BLOB);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
        INSERT INTO logs SELECT n, n * 7919 % 1000, randomblob(900) FROM series;";
    let fixture = Fixture::new(schema).await;
    let format_query = |limit| {
        format!(
            "SELECT id FROM logs WHERE id < 19000 AND size > 500 ORDER BY id DESC LIMIT {limit}"
        )
    };
    let (_, byte_count) = fixture.measure_request(&format_query(20)).await;
    assert!(byte_count < 200_000, "{byte_count} bytes");
    // A long one still becomes a scan.
    fixture.measure_request(&format_query(9000)).await;
    assert!(
        fixture.backend.count_ranges() < 40,
        "{} reads",
        fixture.backend.count_ranges()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn scattered_rows_of_full_leaves_are_found_together_and_read_without_the_others() {
    // The table has no key, and so no sketches. Its leaves have about 250 rows.
    let schema = "CREATE TABLE samples (id INTEGER PRIMARY KEY, value INTEGER);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 1500000)
        INSERT INTO samples SELECT n, random() FROM series;";
    let fixture = Fixture::new(schema).await;
    let sql = "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 600)
        SELECT max(value) FROM series CROSS JOIN samples ON id = n * n * 7919 % 1499977 + 1";
    let (wait_count, byte_count) = fixture.measure_request(sql).await;
    assert!(
        wait_count <= 3 && byte_count < 600 * 2 * 4096,
        "{wait_count} waits, {byte_count} bytes"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_text_search_reads_its_lists_and_not_their_segments() {
    // Each word has 300 rows, and some lists continue on a second page.
    let schema = "CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
        CREATE VIRTUAL TABLE search USING fts5(body, content = notes, content_rowid = id);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 300000)
        INSERT INTO notes SELECT n, printf('w%03d z%x', n % 1000, n * 2654435761 % 4294967291) FROM series;
        INSERT INTO search (search) VALUES ('rebuild'), ('optimize');";
    let fixture = Fixture::new(schema).await;
    for word in 500..504 {
        let sql =
            format!("SELECT rowid FROM search WHERE search MATCH 'w{word}' ORDER BY rowid DESC");
        let (_, byte_count) = fixture.measure_request(&sql).await;
        assert!(byte_count < 40_000, "{sql}: {byte_count} bytes");
    }
    let (_, byte_count) = fixture
        .measure_request("SELECT count(*) FROM search WHERE search MATCH 'zabcd*'")
        .await;
    assert!(byte_count < 40_000, "{byte_count} bytes");
    // The rank of each match needs its row of `search_docsize`.
    let (wait_count, _) = fixture
        .measure_request("SELECT rowid FROM search WHERE search MATCH 'w123' ORDER BY rank")
        .await;
    assert!(wait_count <= 8, "{wait_count} waits");
}
