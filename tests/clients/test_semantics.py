"""Cases in which a real client could lose data or get a wrong answer without any error."""

import sqlite3

from load_balancer import start_load_balancer
from tenant_case import TenantTestCase

FAMILY_SCHEMA = """
    CREATE TABLE parent (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE);
    INSERT INTO parent VALUES (1, 'a');
    INSERT INTO child VALUES (1), (1);
"""
BANK_SCHEMA = """
    CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, note TEXT);
    CREATE INDEX accounts_by_note ON accounts (substr(note, 1, 8));
    WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 40000)
    INSERT INTO accounts SELECT id, 0, hex(randomblob(500)) FROM ids;
"""


class StatementTest(TenantTestCase):
    serve_flags = "--max-temporary-size 32MiB"

    def test_setting_that_the_client_discards_fails(self) -> None:
        self.create_tenant(FAMILY_SCHEMA)
        for scheme in ["http", "ws"]:
            self.run_javascript(["semantics.ts", "discardSetting"], scheme)
        self.assertEqual(self.query_rows("SELECT count(*) FROM parent"), [(0,)])
        self.assertEqual(self.query_rows("SELECT count(*) FROM child"), [(2,)])

    def test_names_that_are_not_utf8_work(self) -> None:
        script = """
            CREATE TABLE t (id INTEGER PRIMARY KEY, caf$ TYP$);
            CREATE TABLE log (id);
            CREATE INDEX index$ ON t (caf$);
            CREATE TRIGGER trigger$ AFTER INSERT ON t BEGIN INSERT INTO log VALUES (new.id); END;
        """

        def edit_names(file: bytes) -> bytes:
            for name in [b"caf", b"TYP", b"index", b"trigger"]:
                file = file.replace(name + b"$", name + b"\xe9")
            return file

        self.create_tenant(script, edit_names)
        connection = self.connect(isolation_level=None)
        connection.execute("INSERT INTO t VALUES (1, 'a')")
        cursor = connection.execute("SELECT * FROM t JOIN log USING (id)")
        self.assertEqual([column[0] for column in cursor.description or ()], ["id", "caf\ufffd"])
        self.assertEqual(cursor.fetchall(), [(1, "a")])
        for sql in ["REINDEX", "ALTER TABLE t RENAME TO u", "DROP TABLE u"]:
            connection.execute(sql)

    def test_unpaired_surrogate_is_stored_as_replacement_character(self) -> None:
        self.create_tenant()
        for scheme in ["http", "ws"]:
            self.run_javascript(["semantics.ts", "bindUnpairedSurrogate"], scheme)


class FaultTest(TenantTestCase):
    serve_flags = "--fill-mb-per-s 1"

    def create_incomplete_tenant(self) -> None:
        self.create_tenant(BANK_SCHEMA)
        self.cluster.call_tenant_api("POST", self.owner, "/fill/pause", self.tenant)

    def fail_page_reads(self) -> None:
        # Unlike an outage, this fails a page without its 10 s of retries.
        fault = {"kind": "corrupt_body", "key_contains": f"/{self.tenant}/layers/"}
        self.cluster.set_store_faults([fault])
        self.addCleanup(self.cluster.set_store_faults, [])

    def test_rest_of_a_transaction_fails_after_a_failed_page_read(self) -> None:
        self.create_incomplete_tenant()
        for scheme in ["http", "ws"]:
            self.run_javascript(["semantics.ts", "failTransfer"], scheme, self.fail_page_reads)
            self.cluster.set_store_faults([])

    def test_integrity_check_reports_a_failed_page_read_as_an_error(self) -> None:
        self.create_incomplete_tenant()
        self.fail_page_reads()
        connection = self.connect(isolation_level=None)
        with self.assertRaisesRegex(sqlite3.OperationalError, "disk I/O error"):
            connection.execute("PRAGMA integrity_check").fetchone()
        with self.assertRaisesRegex(sqlite3.OperationalError, "disk I/O error"):
            connection.execute("CREATE TABLE report AS SELECT * FROM pragma_integrity_check")
        self.assertEqual(self.query_rows("SELECT * FROM sqlite_schema WHERE name = 'report'"), [])

    def test_rolling_restart_fails_no_websocket_insert(self) -> None:
        self.create_tenant("CREATE TABLE t (value)")
        self.address = self.enterContext(start_load_balancer(list(self.cluster.addresses.values())))

        def restart_servers() -> None:
            for node_id in self.cluster.addresses:
                self.cluster.stop_server(node_id)
                self.cluster.start_server(node_id, self.serve_flags)

        self.run_javascript(["semantics.ts", "insertContinuously"], "ws", restart_servers)
