"""`migrate` runs a file's undo section and reports success, unless its comment is one of a few exact phrases.

The argument selects the comment. A refusal of the file is correct, and so is running only its first section.
`--control` omits the undo section.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.sql_tools import apply_migration
from support.tenant import start_tenant_server

CASES = [
    Case(bug=327, flags="micrate"),
    Case(bug=327, flags="annotated"),
    Case(bug=327, flags="rollback"),
]

SECTION_COMMENTS = {
    "micrate": ("-- +micrate Up", "-- +micrate Down"),
    "annotated": ("-- UP", "-- DOWN (rollback)"),
    "rollback": ("-- Forward migration", "-- Rollback migration"),
}


def check_migration(cluster: Cluster, is_control: bool) -> str:
    start_tenant_server(
        cluster, "CREATE TABLE note(text)", "CREATE TABLE archive(text)", "INSERT INTO note VALUES ('paid')"
    )
    variant = next((name for name in SECTION_COMMENTS if name in sys.argv), "micrate")
    up_comment, down_comment = SECTION_COMMENTS[variant]
    up_section = f"{up_comment}\nINSERT INTO archive SELECT * FROM note;\nDELETE FROM note;\n"
    down_section = "" if is_control else f"{down_comment}\nDELETE FROM archive;\n"
    result = apply_migration(cluster, up_section + down_section)
    rows = cluster.execute_sql("app", "SELECT (SELECT count(*) FROM note) + (SELECT count(*) FROM archive)")
    if rows != [(1,)]:
        raise BugFound(
            f"expected 1 row in the two tables, got {rows[0][0]} after {down_comment!r} "
            f"and exit status {result.returncode}"
        )
    return "the row is present"


run_case(check_migration)
