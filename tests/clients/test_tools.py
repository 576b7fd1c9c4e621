"""Schema tools and the dump."""

import sqlite3
from contextlib import closing

from cluster import send_request
from tenant_case import TenantTestCase


class ToolTest(TenantTestCase):
    def test_drizzle_kit_push_changes_columns(self) -> None:
        self.create_tenant()
        self.run_javascript(["drizzle-kit.ts", "push"], "http")

    def test_drizzle_kit_migrate_changes_columns(self) -> None:
        self.create_tenant()
        self.run_javascript(["drizzle-kit.ts", "migrate"], "http")

    def test_dump_needs_a_token_and_loads_in_sqlite(self) -> None:
        self.create_tenant("""
            CREATE TABLE t (id INTEGER PRIMARY KEY, score REAL, data BLOB);
            WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 2000)
            INSERT INTO t SELECT id, id / 8.0, randomblob(1000) FROM ids;
        """)
        with self.assertRaisesRegex(OSError, "401"):
            send_request("GET", f"{self.get_url()}dump")
        token = self.cluster.create_token(self.tenant, "--read-only")
        dump = send_request("GET", f"{self.get_url()}dump", token)
        with closing(sqlite3.connect(":memory:")) as copy:
            copy.executescript(dump.decode())
            rows = copy.execute("SELECT * FROM t").fetchall()
        self.assertTrue(len(rows) == 2000 and rows == self.query_rows("SELECT * FROM t"))
