"""After ALTER COLUMN, a COMMIT ignores the deferred violations of DROP TABLE's implicit DELETE.

The stream sends `PRAGMA foreign_keys = ON`, so it "gets SQLite's implicit DELETE" (docs/sql.md). Its migration
alters a column of an unrelated table, and then replaces the parent table with one that lacks a referenced row.
Expected: the COMMIT fails with SQLITE_CONSTRAINT. `--control` omits the ALTER COLUMN.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=137)]


def check_commit(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE notes (body TEXT)",
        "CREATE TABLE users (id INTEGER PRIMARY KEY)",
        "CREATE TABLE orders (user_id REFERENCES users DEFERRABLE INITIALLY DEFERRED)",
        "INSERT INTO users VALUES (1), (2)",
        "INSERT INTO orders VALUES (1), (2)",
    )
    stream = cluster.open_stream("acme")
    stream.execute_sql("PRAGMA foreign_keys = ON", "BEGIN")
    if not is_control:
        stream.execute_sql("ALTER TABLE notes ALTER COLUMN body TO body TEXT NOT NULL")
    stream.execute_sql(
        "DROP TABLE users", "CREATE TABLE users (id INTEGER PRIMARY KEY)", "INSERT INTO users VALUES (1)"
    )
    try:
        stream.execute_sql("COMMIT")
    except RequestError as error:
        assert error.code == "SQLITE_CONSTRAINT", error
        return f"the COMMIT failed with {error}"
    violations = cluster.execute_sql("acme", "PRAGMA foreign_key_check")
    raise BugFound(f"expected the COMMIT to fail with SQLITE_CONSTRAINT; it committed the violations {violations}")


run_case(check_commit)
