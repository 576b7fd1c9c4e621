"""With the C library in place of Debian's libsqlite3, a local file keeps deleted values, and `LIKE` matches blobs.

Trigger: a program opens a local file besides its tenants. Debian builds SQLite with `SQLITE_SECURE_DELETE` and
`SQLITE_LIKE_DOESNT_MATCH_BLOBS`, and the library has neither.

Expected (docs/c-library.md: "Other names open local files as usual"): the system library's results.
`--control` runs the program on the system's library twice.
"""

import subprocess
import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import build_library_environment

CASES = [Case(bug=505)]

PROGRAM_SOURCE = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.executescript("CREATE TABLE t(v); INSERT INTO t VALUES ('kept'), ('erased-value'); DELETE FROM t WHERE rowid = 2")
has_deleted_value = b"erased-value" in open(sys.argv[1], "rb").read()
[(is_blob_matched,)] = connection.execute("SELECT x'61' LIKE 'a'")
print(f"{has_deleted_value=} {is_blob_matched=}")
"""


def check_local_file(cluster: Cluster, is_control: bool) -> str:
    def run_program(file_name: str, environment: dict[str, str] | None) -> str:
        command = [sys.executable, "-c", PROGRAM_SOURCE, cluster.directory / file_name]
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=True).stdout.strip()

    expected = run_program("system.db", None)
    actual = run_program("library.db", None if is_control else build_library_environment(cluster))
    if actual != expected:
        raise BugFound(f"expected {expected}, got {actual}")
    return actual


run_case(check_local_file)
