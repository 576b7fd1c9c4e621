"""`migrate` creates a unique partial index on a tenant that lacks the column of its WHERE, and duplicates commit.

The unknown double-quoted name is a string, so the index covers no row. With `--expression`, it is the argument of
`lower`, so every row has the same key and the second distinct row is refused. `--control` has both columns.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.sql_tools import apply_migration
from support.tenant import start_tenant, try_statement

CASES = [Case(bug=446), Case(bug=446, flags="--expression")]


def check_index(cluster: Cluster, is_control: bool) -> str:
    start_tenant(cluster, f"CREATE TABLE users (email{', deleted_at, login AS (email)' if is_control else ''})")
    if "--expression" in sys.argv:
        definition, second_email, expected_count = '(lower("login"))', "bob", 2
    else:
        definition, second_email, expected_count = '("email") WHERE "deleted_at" IS NULL', "ann", 1
    result = apply_migration(cluster, f'CREATE UNIQUE INDEX "unique_users" ON "users" {definition};')
    if not is_control and "no such column" in result.stdout + result.stderr:
        return "the file is refused"
    outcomes = [
        try_statement(cluster, f"INSERT INTO users (email) VALUES ('{email}')") for email in ("ann", second_email)
    ]
    rows = cluster.execute_sql("app", "SELECT email FROM users")
    if len(rows) != expected_count:
        raise BugFound(
            f"expected 'no such column', got status {result.returncode}, then {outcomes} and the rows {rows}"
        )
    return f"the rows are {rows}"


run_case(check_index)
