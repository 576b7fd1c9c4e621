"""`migrate` cannot continue on a tenant that has applied a file whose lines end with CR alone.

The previous release applies the whole file. This release refuses the directory although no tenant lacks that file,
and the conversion that its error suggests changes the checksum. Expected: the next migration is applied, with the
file as it is or converted. `--control` ends the lines with CRLF.
"""

import os
import subprocess

from harness import BugFound, Case, Cluster, run_case
from support.sql_tools import run_migrate
from support.tenant import start_tenant_server

CASES = [Case(bug=547)]
LINES = ["CREATE TABLE a(x DEFAULT '--');", "CREATE TABLE b(x);", ""]


def check_migration(cluster: Cluster, is_control: bool) -> str:
    server, directory = start_tenant_server(cluster), cluster.directory / "migrations"
    directory.mkdir()
    (directory / "001_first.sql").write_bytes(("\r\n" if is_control else "\r").join(LINES).encode())
    command = [os.environ["PAGEFILL_PREVIOUS_BINARY"], "migrate", directory, "--url", server.url]
    subprocess.run(command, env=cluster.build_environment("cli"), capture_output=True, check=True)
    cluster.execute_sql("app", "SELECT * FROM a, b")
    (directory / "002_second.sql").write_text("CREATE TABLE c(x);\n")
    errors = []
    for _ in range(2):
        if (result := run_migrate(cluster, directory)).returncode == 0:
            cluster.execute_sql("app", "SELECT * FROM c")
            return "the second migration is applied"
        errors.append(result.stdout + result.stderr)
        (directory / "001_first.sql").write_text("\n".join(LINES))
    raise BugFound(f"expected 002_second.sql to be applied, got {errors[0]!r}, and after the conversion {errors[1]!r}")


run_case(check_migration)
