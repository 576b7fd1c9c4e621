"""`migrate` runs a file's `-- Down` section too, and reports success. `--control` omits that section.

The argument is the name in the comment that starts the section. A refusal of the file would be correct too.
"""

import sys

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(flags="Down"), Case(flags="!Downs")]


def check_migration(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql(
        "app", "CREATE TABLE note(text)", "CREATE TABLE archive(text)", "INSERT INTO note VALUES ('paid')"
    )
    up_section = "INSERT INTO archive SELECT * FROM note;\nDELETE FROM note;\n"
    down_section = "" if is_control else f"-- {sys.argv[1]}\nDELETE FROM archive;\n"
    migration_directory = cluster.directory / "migrations"
    migration_directory.mkdir()
    (migration_directory / "001_archive_notes.sql").write_text(up_section + down_section)

    result = cluster.run_cli("migrate", migration_directory, "--url", server.url, check=False)
    rows = cluster.execute_sql("app", "SELECT (SELECT count(*) FROM note) + (SELECT count(*) FROM archive)")
    if rows != [(1,)]:
        raise BugFound(f"expected the row in one table, got {rows} after exit status {result.returncode}")
    return "the row is present"


run_case(check_migration)
