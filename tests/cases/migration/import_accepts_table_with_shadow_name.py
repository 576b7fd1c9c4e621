"""`import` accepts an application's table that has the name of a shadow table, and the tenant refuses its writes.

Trigger: the FTS5 table `page` has its external content in the ordinary table `page_content`.

Expected (docs/migration.md): the import refuses the database, or the tenant answers as the source does.

With `--dump`, a tenant has an ordinary table `page_stat` and then gets the FTS3 table `page`. Expected (docs/sql.md):
its dump has that table and its rows, or fails.

`--control` names the ordinary table `article_content` or `article_stat`.
"""

import sqlite3
import sys

from harness import BugFound, Case, Cluster, RequestError, run_case, send_request
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=435), Case(bug=434, flags="--dump")]


def check_import(cluster: Cluster, table: str) -> str:
    path = cluster.directory / "wiki.db"
    source = sqlite3.connect(path, isolation_level=None)
    source.execute(f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, body)")
    source.execute(f"CREATE VIRTUAL TABLE page USING fts5(body, content = '{table}', content_rowid = 'id')")
    source.execute(f"INSERT INTO {table} VALUES (1, 'first')")
    source.execute("INSERT INTO page(page) VALUES ('rebuild')")
    if cluster.run_cli("import", "wiki", path, *cluster.store_flags, check=False).returncode != 0:
        return "the import was refused"
    insert = f"INSERT INTO {table} VALUES (2, 'second')"
    source.execute(insert)
    try:
        cluster.execute_sql("wiki", insert)
    except RequestError as error:
        raise BugFound(f"expected the INSERT to succeed as in the source, got {error}") from None
    return "the tenant accepts the INSERT"


def check_dump(cluster: Cluster, table: str) -> str:
    cluster.call_admin("PUT", "tenants/wiki")
    cluster.execute_sql(
        "wiki", f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, value)", f"INSERT INTO {table} VALUES (7, 1200)"
    )
    cluster.execute_sql("wiki", "CREATE VIRTUAL TABLE page USING fts3(body)")
    assert cluster.execute_sql("wiki", f"SELECT * FROM {table}") == [(7, 1200)]
    status, dump = send_request("GET", f"{cluster.get_running_server().url}/t/wiki/dump")
    if status == 200 and "(7,1200)" not in dump:
        raise BugFound(f"expected {table} and its row in the dump, got {dump!r}")
    return "the dump has the row" if status == 200 else "the dump was refused"


def check_table(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    prefix = "article" if is_control else "page"
    return check_dump(cluster, f"{prefix}_stat") if "--dump" in sys.argv else check_import(cluster, f"{prefix}_content")


run_case(check_table)
