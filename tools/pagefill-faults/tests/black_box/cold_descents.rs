//! Queries on servers with empty disks, in trees that a backup divides, against stock SQLite.
//!
//! Run-ahead searches outlines of these trees, and placeholders that copy rows of virtual tables.
//! Writes between the cold starts make the outlines stale.

use anyhow::{Context, Result};
use fastrand::Rng;

use crate::scenario::*;

const ROW_COUNT: u32 = 12_000;
const COLD_START_COUNT: usize = 4;
const READS_PER_COLD_START: usize = 12;
const WRITES_PER_COLD_START: usize = 8;

/// Keys are wide, share long prefixes and do not compress.
fn build_setup(pragmas: &str) -> String {
    let series = build_series(ROW_COUNT);
    format!(
        "{pragmas};
         CREATE TABLE item(id INTEGER PRIMARY KEY, path TEXT, body BLOB);
         CREATE INDEX item_by_path ON item(path COLLATE NOCASE DESC);
         CREATE TABLE pair(name BLOB, rank REAL, note, PRIMARY KEY (rank, name)) WITHOUT ROWID;
         CREATE VIRTUAL TABLE box USING rtree(id, left_x, right_x);
         CREATE VIRTUAL TABLE document USING fts5(text);
         {series} INSERT INTO item SELECT n,
             printf('%.*c/%05d/', n % 3 * 40, 'é', n * 7919 % 100003) || hex(randomblob(iif(n % 50 = 0, 1500, 120))),
             randomblob(iif(n % 20 = 0, 9000, 400)) FROM series;
         {series} INSERT INTO pair SELECT randomblob(300), n % 700 / 7.0, iif(n % 2, NULL, n) FROM series;
         {series} INSERT INTO box SELECT n, n * 7919 % 100003, n * 7919 % 100003 + 9 FROM series;
         {series} INSERT INTO document SELECT 'term' || (n % 997) || ' ' || hex(randomblob(30)) FROM series;"
    )
}

/// Returns a prefix of `item.path`, a rowid and a `pair.rank`.
fn choose_keys(rng: &mut Rng) -> (String, u32, String) {
    let path = format!(
        "printf('%.*c/%05d/', {}, 'é', {})",
        rng.u32(..3) * 40,
        rng.u32(..100_003)
    );
    let rank = format!("{} / 7.0", rng.u32(..700));
    (path, rng.u32(..ROW_COUNT), rank)
}

fn generate_read(rng: &mut Rng) -> String {
    let ((path, id, rank), span) = (choose_keys(rng), [1, 30, 600][rng.usize(..3)]);
    match rng.usize(..6) {
        0 => format!("SELECT * FROM item WHERE id <= {id} ORDER BY id DESC LIMIT {span}"),
        1 => format!(
            "SELECT * FROM item WHERE path COLLATE NOCASE >= {path} ORDER BY path COLLATE NOCASE, id DESC LIMIT {span}"
        ),
        2 => format!(
            "SELECT * FROM pair LEFT JOIN item ON id = note WHERE rank = {rank} ORDER BY name"
        ),
        3 => format!(
            "SELECT * FROM box JOIN item USING (id) WHERE left_x >= {id} AND right_x <= {id} + {span} ORDER BY id"
        ),
        4 => format!(
            "SELECT rowid, * FROM document WHERE document MATCH 'term{}' ORDER BY rowid",
            id % 997
        ),
        _ => format!("SELECT * FROM item WHERE id IN ({id}, {id} / 2, {id} / 3) ORDER BY id"),
    }
}

/// Each splits, merges or frees interior pages.
fn generate_write(rng: &mut Rng) -> String {
    let (path, id, rank) = choose_keys(rng);
    match rng.usize(..5) {
        0 => format!("DELETE FROM item WHERE id BETWEEN {id} AND {id} + 700"),
        1 => format!(
            "{} INSERT INTO item(path, body) SELECT {path} || n || hex(name), name FROM series, (SELECT max(name) AS name FROM pair WHERE rank = {rank})",
            build_series(500)
        ),
        2 => format!("DELETE FROM pair WHERE rank BETWEEN {rank} AND {rank} + 5"),
        3 => format!(
            "UPDATE item SET body = CAST(hex(body) AS BLOB) WHERE id BETWEEN {id} AND {id} + 300"
        ),
        _ => format!(
            "INSERT OR IGNORE INTO pair SELECT body, {rank}, id FROM item WHERE id BETWEEN {id} AND {id} + 200 AND body NOTNULL"
        ),
    }
}

async fn run_cold_starts(seed: u64, pragmas: &str) -> Result<()> {
    let mut rng = Rng::with_seed(add_test_seed(seed)?);
    // The first read leads to an owner, whose fill must not end during the others, however slow they are.
    let options = build_stable_options(2, "0.05");
    let mut scenario = Scenario::start(options, &build_setup(pragmas)).await?;
    for start_index in 0..COLD_START_COUNT {
        println!("cold start {start_index}");
        scenario.deployment.start_stopped_servers().await?;
        // A pause would make an owner, which loads the page indexes and the interior pages.
        for _ in 0..READS_PER_COLD_START {
            scenario.execute(&generate_read(&mut rng)).await?;
        }
        scenario.run_actions(&["fill/pause"]).await?;
        for _ in 0..WRITES_PER_COLD_START {
            scenario.execute(&generate_write(&mut rng)).await?;
            scenario.execute(&generate_read(&mut rng)).await?;
        }
        scenario.count_missing_pages().await?;
        scenario.run_actions(&["compact"]).await?;
        scenario.deployment.wipe_servers().await?;
    }
    for server in &mut scenario.deployment.servers {
        let mut arguments = server.arguments.iter_mut();
        arguments.find(|argument| *argument == "--fill-mb-per-s");
        *arguments.next().context("the fill has no rate")? = "100".into();
    }
    scenario.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn cold_queries_through_divided_tables_match() -> Result<()> {
    run_cold_starts(1, "PRAGMA page_size = 2048; PRAGMA auto_vacuum = FULL").await
}

#[tokio::test(flavor = "multi_thread")]
async fn cold_queries_through_divided_indexes_match() -> Result<()> {
    run_cold_starts(2, "PRAGMA page_size = 16384; PRAGMA encoding = 'UTF-16le'").await
}
