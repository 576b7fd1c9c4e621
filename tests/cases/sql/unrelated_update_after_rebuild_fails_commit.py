"""After a table rebuild or ALTER COLUMN, an UPDATE of a child's non-key column makes a valid COMMIT fail.

No statement writes a foreign key column, and no violation is pending. The orphan either predates the transaction, as
in a file that was written with SQLite's default `foreign_keys = OFF`, or is one that the manual says is not checked.
Expected: each COMMIT succeeds, as in 2c31e40. `--control` runs the UPDATE before the schema change.
"""

from harness import BugFound, Case, Cluster, RequestError, run_case

CASES = [Case(bug=138)]

UPDATE_SQL = "UPDATE orders SET status = 'open' WHERE id = 1"
# The user_id of order 2, and the schema change.
MIGRATIONS = {
    "alter": (9, ["ALTER TABLE orders ALTER COLUMN status TO status TEXT DEFAULT 'new'"]),
    "rebuild": (9, [
        "CREATE TABLE new_users (id INTEGER PRIMARY KEY, name)", "INSERT INTO new_users (id) SELECT id FROM users",
        "DROP TABLE users", "ALTER TABLE new_users RENAME TO users",
    ]),
    "new-key": (1, ["ALTER TABLE orders ALTER COLUMN seller_id TO seller_id REFERENCES users"]),
}  # fmt: skip


def check_commits(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1")
    errors = {}
    for tenant, (user_id, statements) in MIGRATIONS.items():
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(
            tenant,
            "PRAGMA foreign_keys = OFF",
            "CREATE TABLE users (id INTEGER PRIMARY KEY)",
            "CREATE TABLE orders (id INTEGER PRIMARY KEY, user_id REFERENCES users, seller_id, status TEXT)",
            "INSERT INTO users VALUES (1)",
            f"INSERT INTO orders VALUES (1, 1, 1, NULL), (2, {user_id}, 9, NULL)",
        )
        stream = cluster.open_stream(tenant)
        stream.execute_sql("BEGIN", *([UPDATE_SQL, *statements] if is_control else [*statements, UPDATE_SQL]))
        try:
            stream.execute_sql("COMMIT", close=True)
        except RequestError as error:
            errors[tenant] = str(error)
    if errors:
        raise BugFound(f"expected {len(MIGRATIONS)} valid migrations to commit; got {errors}")
    return "every migration committed"


run_case(check_commits)
