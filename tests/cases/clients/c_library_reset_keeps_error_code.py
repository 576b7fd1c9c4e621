"""After `sqlite3_reset` or `sqlite3_finalize` of a finished statement, `sqlite3_extended_errcode` is not 0.

Expected: the codes of a file, also if another call has failed since the last step. `--control` takes no step.
"""

import itertools

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database
from support.tenant import start_tenant

CASES = [Case(bug=548)]

STATEMENTS = "SELECT id FROM items LIMIT 1", "INSERT INTO items VALUES (NULL)", "INSERT INTO items VALUES (1)"


def list_codes(database: Database, sql: str, step_count: int, has_failure: bool, reset_count: int) -> list[int]:
    library, statement, codes = database.library, database.prepare_statement(sql), []
    for _ in range(step_count):
        library.sqlite3_step(statement)
    for function in [library.sqlite3_reset] * reset_count + [library.sqlite3_finalize]:
        if has_failure:
            database.try_script("SELECT * FROM missing")
        codes += [function(statement), library.sqlite3_extended_errcode(database.handle)]
    return codes


def check_codes(cluster: Cluster, is_control: bool) -> str:
    databases = [Database(name) for name in (cluster.directory / "local.db", start_tenant(cluster))]
    for database in databases:
        database.execute_script("CREATE TABLE items(id INTEGER PRIMARY KEY); INSERT INTO items VALUES (1)")
    inputs = list(itertools.product(STATEMENTS, range(1 if is_control else 3), (False, True), range(3)))
    for arguments in inputs:
        expected, actual = (list_codes(database, *arguments) for database in databases)
        if actual != expected:
            raise BugFound(f"expected the codes {expected} for {arguments}, as on a file, got {actual}")
    return f"{len(inputs)} sequences have the codes of a file"


run_case(check_codes)
