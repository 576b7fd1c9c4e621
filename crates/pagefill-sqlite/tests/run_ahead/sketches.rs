//! With sketches, a request of any depth sends all its reads before the first one is answered.

use crate::*;

/// A forum with random keys, a many-to-many table, timestamps as text, and an undeclared foreign key.
/// Some posts have keys in their overflow pages.
const FORUM_SCHEMA: &str = "
    CREATE TABLE accounts (id KEY_TYPE PRIMARY KEY, email TEXT UNIQUE COLLATE NOCASE, revision INTEGER, about TEXT) OPTIONS;
    CREATE TABLE posts (id KEY_TYPE PRIMARY KEY, author REFERENCES accounts, body TEXT, parentId, state TEXT, posted TEXT);
    CREATE INDEX posts_by_author ON posts (author, posted DESC);
    CREATE TABLE follows (followee REFERENCES accounts, since INTEGER, follower, PRIMARY KEY (follower, followee)) WITHOUT ROWID;
    CREATE TABLE totals (account PRIMARY KEY, post_count INTEGER, padding TEXT);
    CREATE TEMP TABLE keys (n INTEGER PRIMARY KEY, key);
    WITH RECURSIVE series (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series LIMIT 20000)
    INSERT INTO keys SELECT n, KEY_FUNCTION(printf('%08x%08x%016x', n * 2654435761 % 4294967291, n * 1540483477 % 4294967291, n)) FROM series;
    INSERT INTO accounts SELECT key, printf('Member.%x@Example.org', n * 7919 % 20011), n % 3, printf('%0300d', n) FROM keys LIMIT 4000;
    INSERT INTO posts SELECT own.key, author.key, printf('%0*d', iif(own.n % 5, 300, 4200), own.n), parent.key,
            iif(own.n % 3, 'published', 'draft'), strftime('%FT%T.000Z', 1600000000 + own.n * 977, 'unixepoch')
        FROM keys own JOIN keys author ON author.n = own.n % 4000 LEFT JOIN keys parent ON parent.n = own.n - 3001;
    INSERT INTO follows SELECT followee.key, own.n, follower.key
        FROM keys own JOIN keys follower ON follower.n = own.n % 4000 JOIN keys followee ON followee.n = own.n * 7919 % 3989
        WHERE own.n < 12000;
    INSERT INTO totals SELECT id, 5, about FROM accounts;
    CREATE TRIGGER count_posts AFTER DELETE ON posts BEGIN
        UPDATE totals SET post_count = post_count - 1 WHERE account = old.author;
    END;";

const STATEMENTS: [&str; 6] = [
    // Eight hops.
    "SELECT posts.body, authors.about FROM accounts
        CROSS JOIN follows ON follower = accounts.id
        CROSS JOIN posts ON author = followee
        CROSS JOIN accounts AS authors ON authors.id = author
        WHERE accounts.email = EMAIL",
    "SELECT body FROM posts WHERE author = KEY AND state = 'published' ORDER BY posted DESC LIMIT 2",
    "WITH RECURSIVE thread (id, body) AS (
        SELECT (SELECT id FROM posts WHERE author = KEY ORDER BY posted DESC), ''
        UNION ALL SELECT parentId, posts.body FROM thread JOIN posts USING (id))
        SELECT body FROM thread",
    "UPDATE accounts SET email = 'other@example.org', revision = revision + 1 WHERE id = KEY AND revision = REVISION",
    "UPDATE posts SET posted = '2021-01-01T00:00:00.000Z' WHERE id = KEY",
    "DELETE FROM posts WHERE id = KEY",
];

async fn check_single_rounds(pragmas: &str, key_type: &str, options: &str) {
    let (key_function, literal_prefix) = match key_type {
        "BLOB" => ("unhex", "x"),
        _ => ("lower", ""),
    };
    let schema = (FORUM_SCHEMA.replace("KEY_TYPE", key_type))
        .replace("KEY_FUNCTION", key_function)
        .replace("OPTIONS", options)
        .replace(
            "author REFERENCES",
            &format!("author {key_type} REFERENCES"),
        )
        .replace(
            "followee REFERENCES",
            &format!("followee {key_type} REFERENCES"),
        )
        .replace(
            "follower, PRIMARY",
            &format!("follower {key_type}, PRIMARY"),
        )
        .replace("account PRIMARY", &format!("account {key_type} PRIMARY"));
    let fixture = Fixture::new(&format!("{pragmas}; BEGIN; {schema} COMMIT")).await;
    for (n, sql) in (1234_u64..).step_by(401).zip(STATEMENTS) {
        let [high, low] = [2_654_435_761, 1_540_483_477].map(|factor| n * factor % 4_294_967_291);
        let sql = (sql.replace(
            "KEY",
            &format!("{literal_prefix}'{high:08x}{low:08x}{n:016x}'"),
        ))
        .replace(
            "EMAIL",
            &format!("'member.{:x}@example.org'", n * 7919 % 20011),
        )
        .replace("REVISION", &(n % 3).to_string());
        let read_count = (fixture.count_single_round_reads(Stmt::new(&sql, Vec::new()))).await;
        assert!((1..=60).contains(&read_count), "{read_count} reads: {sql}");
        fixture.execute(&[&sql], false).await;
    }
}

#[tokio::test]
async fn text_keys_take_one_round() {
    check_single_rounds("PRAGMA page_size = 2048", "TEXT", "").await;
}

#[tokio::test]
async fn blob_keys_without_rowids_take_one_round() {
    check_single_rounds("PRAGMA page_size = 16384", "BLOB", "WITHOUT ROWID").await;
}

#[tokio::test]
async fn utf16_keys_take_one_round() {
    check_single_rounds(
        "PRAGMA encoding = 'UTF-16be'; PRAGMA page_size = 4096",
        "TEXT",
        "",
    )
    .await;
}

#[tokio::test]
async fn missing_interior_pages_of_wide_rows_take_no_further_round() {
    // The lowest interior pages are over 10 MB, and a standby has 8 MiB.
    let schema = "PRAGMA page_size = 4096;
        CREATE TABLE visits (id INTEGER PRIMARY KEY, previous_id, summary TEXT) WITHOUT ROWID;
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 80000)
        INSERT INTO visits SELECT n, n * 7919 % 79999 + 1, printf('%0900d', n) FROM series;";
    let fixture = Fixture::new(schema).await;
    let sql = "WITH RECURSIVE history (id, summary, depth) AS (SELECT 4321, '', 0 UNION ALL
        SELECT previous_id, visits.summary, depth + 1 FROM history JOIN visits USING (id) WHERE depth < 12)
        SELECT summary FROM history";
    let read_count = fixture
        .count_single_round_reads(Stmt::new(sql, Vec::new()))
        .await;
    assert!((13..=30).contains(&read_count), "{read_count} reads");
    fixture.execute(&[sql], false).await;
}
