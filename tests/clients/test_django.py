"""Django's transactions with the backend `pagefill_django`."""

import datetime
import io
import json
import re
import sqlite3
import time
import warnings
from contextlib import ExitStack, suppress
from itertools import product
from typing import Any
from unittest import mock

import django
from django.apps import apps
from django.conf import settings
from django.core.management import call_command
from django.core.management.color import no_style
from django.db import (
    DatabaseError,
    IntegrityError,
    OperationalError,
    connections,
    models,
    transaction,
)
from django.db.models import functions
from django.db.utils import ConnectionHandler
from django.test.utils import CaptureQueriesContext
from django.utils import timezone

from cluster import allocate_addresses
from fault_proxy import REFUSE_REQUEST, FaultProxy, create_refusal, lose_response
from tenant_case import TenantTestCase

settings.configure(INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth"])
django.setup()


def create_model(name: str, /, **fields: object) -> Any:
    return type(name, (models.Model,), {"__module__": "django.contrib.auth"} | fields)


Account = create_model(
    "Account",
    name=models.TextField(unique=True),
    balance=models.IntegerField(default=100),
    sponsor=models.ForeignKey("self", models.SET_NULL, null=True),
    opened_at=models.DateTimeField(null=True),
)


class DjangoTestCase(TenantTestCase):
    serve_flags = "--transaction-idle-timeout 60s"

    def setUp(self) -> None:
        self.create_tenant()
        self.proxy = self.enterContext(FaultProxy(self.address))
        url = f"http://{self.proxy.address}/t/{self.tenant}/"
        self.open_database(ENGINE="pagefill_django", NAME=url, AUTH_TOKEN=self.token)

    def open_database(self, **database: str) -> None:
        connections["default"] = ConnectionHandler({"default": database})["default"]
        self.addCleanup(connections["default"].close)
        with connections["default"].schema_editor() as editor:
            editor.create_model(Account)
        Account.objects.create(name="a")
        Account.objects.create(name="b")

    def assert_balances(self, *expected: int) -> None:
        rows = self.query_rows("SELECT balance FROM auth_account ORDER BY id")
        self.assertEqual(tuple(balance for (balance,) in rows), expected)

    def add_amount(self, name: str, amount: int) -> Any:
        accounts = Account.objects.filter(name=name, balance__gte=-amount)
        return accounts.update(balance=models.F("balance") + amount)

    def transfer_around_duplicate(self) -> None:
        with transaction.atomic():
            self.add_amount("a", -50)
            with suppress(IntegrityError), transaction.atomic():
                Account.objects.create(name="b")
            self.add_amount("b", 50)

    def transfer_too_much(self) -> None:
        with transaction.atomic():
            if self.add_amount("a", -500):
                self.add_amount("b", 500)


class BackendTest(DjangoTestCase):
    def test_atomic_blocks_behave_as_in_sqlite(self) -> None:
        self.transfer_too_much()
        self.transfer_around_duplicate()
        with transaction.atomic():
            Account(pk=7, name="Infinity").save()
            self.assertEqual(Account.objects.filter(pk=999).delete()[0], 0)
        with suppress(ZeroDivisionError), transaction.atomic():
            self.assertEqual(Account.objects.create(name="c").pk, 8)
            self.assertEqual(Account.objects.get(pk=7).name, "Infinity")
            raise ZeroDivisionError
        self.assert_balances(50, 150, 100)

    def test_migrations_and_fixtures_store_their_rows(self) -> None:
        call_command("migrate", verbosity=0)
        fixture = [{"model": "auth.group", "pk": pk, "fields": {"name": pk}} for pk in (2, 3)]
        with mock.patch("sys.stdin", io.StringIO(json.dumps(fixture))):
            call_command("loaddata", "-", format="json", verbosity=0)
        self.assertEqual(self.query_rows("SELECT id FROM auth_group ORDER BY id"), [(2,), (3,)])
        self.assertEqual(apps.get_model("auth.Group").objects.count(), 2)

    def fail_response(self, keyword: str) -> Any:
        return self.proxy.fail_requests(keyword, lose_response)

    def test_writes_after_a_lost_response_are_stored(self) -> None:
        with (
            self.fail_response("COMMIT"),
            self.assertRaisesRegex(OperationalError, "OUTCOME_UNKNOWN"),
            transaction.atomic(),
        ):
            self.add_amount("a", 1)
        with transaction.atomic():
            self.add_amount("b", 2)
        self.assert_balances(101, 102)

    def test_unanswered_commit_is_never_reported_as_aborted(self) -> None:
        cursor = connections["default"].cursor()
        for begin, commit in (
            ("BEGIN", "COMMIT"),
            ("BEGIN", "/**/end"),
            ("SAVEPOINT a", "RELEASE a"),
        ):
            cursor.execute(begin)
            self.add_amount("a", 1)
            with self.fail_response("RELEASE" if "RELEASE" in commit else "COMMIT"):
                self.assertRaisesRegex(OperationalError, "UNKNOWN", cursor.execute, commit)
            self.assertRaisesRegex(OperationalError, "UNKNOWN", transaction.commit)
            self.assertRaisesRegex(OperationalError, "UNKNOWN", self.add_amount, "b", 1)
            transaction.rollback()
        self.assert_balances(103, 100)

    def test_unanswered_release_of_an_inner_block_aborts_the_transaction(self) -> None:
        with self.assertRaisesRegex(OperationalError, "ABORTED"), transaction.atomic():
            failure = self.fail_response("RELEASE")
            with failure, suppress(OperationalError), transaction.atomic():
                Account.objects.count()

    def test_interrupted_end_of_a_block_keeps_its_exception(self) -> None:
        hook = mock.Mock()
        for keyword in "COMMIT", "ROLLBACK":
            failure = self.proxy.interrupt_request(keyword)
            with failure, self.assertRaises(KeyboardInterrupt), transaction.atomic():
                self.add_amount("a", 1)
                transaction.on_commit(hook)
                transaction.set_rollback(keyword == "ROLLBACK")
            self.assertTrue(transaction.get_autocommit())
            self.add_amount("b", 1)
            if keyword == "COMMIT":
                with transaction.atomic():
                    self.add_amount("b", 1)
        hook.assert_not_called()
        self.assert_balances(101, 103)

    def test_autocommit_turns_on_after_a_failed_commit(self) -> None:
        transaction.set_autocommit(False)
        self.add_amount("a", 1)
        with self.fail_response("COMMIT"):
            self.assertRaisesRegex(OperationalError, "UNKNOWN", transaction.commit)
        transaction.set_autocommit(True)
        self.add_amount("b", 1)
        self.assert_balances(101, 101)

    def test_autocommit_turns_on_although_its_commit_fails(self) -> None:
        for code in "TRANSACTION_ABORTED", "OUTCOME_UNKNOWN":
            transaction.set_autocommit(False)
            self.add_amount("a", 1)
            if code == "TRANSACTION_ABORTED":
                self.fail_request(502, b"")
            with self.fail_response("COMMIT"):
                self.assertRaisesRegex(OperationalError, code, transaction.set_autocommit, True)
            self.assertTrue(transaction.get_autocommit())
            self.add_amount("b", 1)
        self.assert_balances(101, 102)

    def test_transaction_states_agree_with_the_sqlite_backend(self) -> None:
        def record_states() -> list[object]:
            connection = connections["default"]
            cursor, states = connection.cursor(), list[object]()
            steps = [
                lambda: self.add_amount("a", 1),
                lambda: Account.objects.filter(name="b").update(name="a"),
                lambda: Account.objects.filter(name="b").update(sponsor_id=99),
                lambda: cursor.execute("BEGIN IMMEDIATE"),
                lambda: cursor.execute("PRAGMA foreign_keys = ON"),
                lambda: transaction.set_autocommit(True),
                transaction.commit,
                transaction.rollback,
            ]
            for sequence in product(steps, repeat=3):
                transaction.set_autocommit(False)
                for step in sequence:
                    try:
                        step()
                    except DatabaseError as error:
                        states.append(type(error))
                    raw = connection.connection
                    states.append((raw.in_transaction, raw.isolation_level, connection.autocommit))
                transaction.rollback()
            return [*states, *Account.objects.order_by("pk").values_list()]

        actual = record_states()
        self.open_database(ENGINE="django.db.backends.sqlite3", NAME=":memory:")
        self.assertEqual(actual, record_states())

    def test_commit_on_a_closed_connection_fails(self) -> None:
        connection = connections["default"].connection
        connections["default"].close()
        self.assertRaises(sqlite3.ProgrammingError, connection.commit)

    def fail_request(self, status: int, body: bytes) -> str:
        with (
            self.proxy.fail_requests("UPDATE", create_refusal(status, body)),
            self.assertRaises(OperationalError) as caught,
        ):
            self.add_amount("a", 1)
        return str(caught.exception)

    def lose_stream(self) -> None:
        """The baton in a lost response is the only one that continues a stream with state."""
        with self.fail_response("COUNT"):
            self.assertRaises(OperationalError, Account.objects.count)

    def test_refused_connection_has_a_known_outcome(self) -> None:
        (address,) = allocate_addresses(1, self.enterContext(ExitStack()))
        connections["default"].close()
        connections["default"].settings_dict["NAME"] = f"http://{address}/t/acme/"
        self.assertRaisesRegex(OperationalError, "^UNAVAILABLE", self.add_amount, "a", 1)

    def test_requests_share_a_socket_and_connecting_sends_none(self) -> None:
        socket_count, request_count = self.proxy.socket_count, len(self.proxy.request_bodies)
        for _ in range(10):
            connections["default"].close()
            self.assertEqual(Account.objects.count(), 2)
        bodies = self.proxy.request_bodies[request_count:]
        # The first `close()` ends the stream of the schema editor's pragmas.
        self.assertLessEqual(len(bodies), 11, bodies)
        self.assertEqual(self.proxy.socket_count, socket_count)

    def test_logged_query_has_its_values_and_needs_no_request(self) -> None:
        with CaptureQueriesContext(connections["default"]) as queries:
            request_count = len(self.proxy.request_bodies)
            connections["default"].cursor().execute("SELECT %s, %s", ["it's", b"\0"])
        self.assertEqual([query["sql"] for query in queries], ["SELECT 'it''s', X'00'"])
        self.assertEqual(len(self.proxy.request_bodies), request_count + 1)

    def test_failed_immediate_begin_leaves_autocommit_on(self) -> None:
        connections["default"].transaction_mode = "IMMEDIATE"
        with self.proxy.fail_requests("BEGIN", REFUSE_REQUEST), self.assertRaises(OperationalError):
            self.transfer_around_duplicate()
        self.add_amount("b", 1)
        self.assert_balances(100, 101)

    def test_rollback_undoes_a_block_that_ran_with_autocommit_off(self) -> None:
        transaction.set_autocommit(False)
        self.transfer_around_duplicate()
        transaction.rollback()
        self.assert_balances(100, 100)

    def test_cascading_flush_finds_dependent_tables(self) -> None:
        connection = connections["default"]
        connection.cursor().execute("CREATE TABLE card (account_id REFERENCES AUTH_ACCOUNT)")
        connection.cursor().execute("CREATE TABLE charge (card_id REFERENCES card)")
        connection.cursor().execute("CREATE TABLE other (value)")
        statements = connection.ops.sql_flush(no_style(), ["auth_account"], allow_cascade=True)
        tables = ["auth_account", "card", "charge"]
        self.assertEqual(sorted(statements), [f'DELETE FROM "{table}";' for table in tables])

    def test_executemany_takes_both_kinds_of_placeholder(self) -> None:
        cursor = connections["default"].cursor()
        sql = "UPDATE auth_account SET balance = {} %% 7 WHERE name = {}"
        cursor.executemany(sql.format("%s", "%s"), iter([]))
        cursor.executemany(sql.format("%s", "%s"), iter([(8, "a"), (9, "b")]))
        self.assertEqual(cursor.rowcount, 2)
        cursor.executemany(sql.format("%(value)s", "%(name)s"), [{"value": 10, "name": "b"}])
        self.assert_balances(1, 3)

    def test_only_the_server_can_deny_that_a_request_ran(self) -> None:
        self.assertIn("OUTCOME_UNKNOWN", self.fail_request(502, b"<html>Bad Gateway</html>"))
        self.assertIn("OUTCOME_UNKNOWN", self.fail_request(504, b'{"message": "timed out"}'))
        refusal = b'{"code": "OVERLOADED", "message": "try again"}'
        self.assertNotIn("OUTCOME_UNKNOWN", self.fail_request(429, refusal))

    def test_new_stream_runs_the_init_command_again(self) -> None:
        connection = connections["default"]
        connection.close()
        connection.settings_dict["OPTIONS"]["init_command"] = "PRAGMA foreign_keys = OFF"
        self.add_amount("a", 1)
        self.lose_stream()
        self.assertEqual(connection.cursor().execute("PRAGMA foreign_keys").fetchall(), [(0,)])

    def test_failed_request_does_not_disable_json(self) -> None:
        accounts = Account.objects.order_by("pk").values_list(functions.JSONObject(key="name"))
        with self.fail_response("JSON"):
            self.assertRaises(DatabaseError, accounts.first)
        self.assertEqual(accounts.first(), ({"key": "a"},))

    def test_failed_request_of_a_schema_change_leaves_foreign_keys_on(self) -> None:
        connection = connections["default"]
        for keyword in "= OFF", 'foreign_keys"', "BEGIN", "COMMIT", "= ON":
            with self.subTest(keyword):
                connection.close()
                with (
                    self.fail_response(keyword),
                    self.assertRaisesRegex(OperationalError, "the key is obsolete"),
                    connection.schema_editor(),
                ):
                    if keyword == "COMMIT":
                        self.add_amount("a", 1)
                self.assertRaises(IntegrityError, Account.objects.update, sponsor_id=99)
            Account.objects.update(sponsor_id=None)

    def test_failed_end_of_a_schema_change_rolls_it_back_and_leaves_atomic(self) -> None:
        connection = connections["default"]
        with (
            self.fail_response("foreign_key_check"),
            self.assertRaisesRegex(OperationalError, "UNAVAILABLE"),
            connection.schema_editor(),
        ):
            pass
        self.assertFalse(connection.in_atomic_block)
        self.add_amount("a", 1)
        with self.assertRaises(OperationalError), connection.schema_editor() as editor:
            self.add_amount("b", 1)
            editor.deferred_sql.append("CREATE INDEX tags_name ON missing_table (name)")
        self.add_amount("a", 1)
        self.assertRaises(IntegrityError, Account.objects.update, sponsor_id=99)
        self.assert_balances(102, 100)

    def test_write_after_a_schema_change_with_an_orphan_is_stored(self) -> None:
        with self.assertRaises(IntegrityError), connections["default"].schema_editor():
            Account.objects.update(sponsor_id=99, balance=0)
        self.add_amount("a", 1)
        self.assert_balances(101, 100)
        self.assertRaises(IntegrityError, Account.objects.update, sponsor_id=99)

    def test_refused_pragma_leaves_foreign_keys_on(self) -> None:
        with (
            self.proxy.fail_requests(
                "= ON", lambda body, send: send(body.replace(b"= ON", b"= ("))
            ),
            self.assertRaisesRegex(OperationalError, "syntax"),
            connections["default"].constraint_checks_disabled(),
        ):
            self.assertEqual(Account.objects.update(sponsor_id=98), 2)
        self.assertRaises(IntegrityError, Account.objects.update, sponsor_id=99)

    def test_later_setting_outlasts_a_failed_request(self) -> None:
        connections["default"].cursor().execute("PRAGMA query_only = ON")
        self.lose_stream()
        self.assertRaisesRegex(OperationalError, "readonly", self.add_amount, "a", 1)

    def test_connection_that_loses_a_temporary_table_is_replaced(self) -> None:
        connection = connections["default"]
        connection.cursor().execute("CREATE TEMP TABLE scratch (value)")
        self.lose_stream()
        self.assertRaisesRegex(OperationalError, "STATE_LOST", self.add_amount, "a", 1)
        connection.close_at = None
        connection.close_if_unusable_or_obsolete()
        self.add_amount("b", 1)
        self.assert_balances(100, 101)

    def test_turning_autocommit_on_ends_the_transaction(self) -> None:
        transaction.set_autocommit(False)
        self.assertEqual(Account.objects.count(), 2)
        transaction.set_autocommit(True)
        self.add_amount("a", 1)
        self.assert_balances(101, 100)

    def test_only_a_temporary_object_counts_as_lost_state(self) -> None:
        connection = connections["default"]
        for sql, is_usable in {
            'CREATE TABLE weather ("temp" REAL, temporary)': True,
            "/* PRAGMA query_only = ON */ REPLACE INTO weather (temp) VALUES (1)": True,
            "CREATE TABLE temp (value)": True,
            "PRAGMA user_version = 3": True,
            "-- comment\n create/**/temporary table scratch (value)": False,
            'CREATE VIRTUAL TABLE IF NOT EXISTS "temp" . scratch USING fts5(value)': False,
        }.items():
            with self.subTest(sql):
                connection.close()
                connection.cursor().execute(sql)
                self.lose_stream()
                with suppress(OperationalError):
                    Account.objects.count()
                self.assertEqual(connection.is_usable(), is_usable)

    def test_rollback_after_a_failed_request_releases_the_write_lock(self) -> None:
        with self.assertRaisesRegex(OperationalError, "ABORTED"), transaction.atomic():
            self.add_amount("a", 1)
            self.fail_request(502, b"")
        self.add_amount("b", 1)
        self.assert_balances(100, 101)

    def test_block_that_has_lost_its_transaction_cannot_end_normally(self) -> None:
        def lose_request() -> None:
            self.fail_request(502, b"")

        def lose_request_and_roll_back_savepoint() -> None:
            lose_request()
            transaction.set_rollback(True)

        def abort_on_server() -> None:
            connections["default"].cursor().execute(
                "UPDATE OR ROLLBACK auth_account SET name = 'c'"
            )

        for fail in lose_request, lose_request_and_roll_back_savepoint, abort_on_server:
            with self.subTest(fail.__name__):
                with self.assertRaisesRegex(OperationalError, "ABORTED"), transaction.atomic():
                    self.add_amount("a", 1)
                    with suppress(DatabaseError), transaction.atomic():
                        fail()
                with transaction.atomic():
                    self.add_amount("b", 1)
        self.assert_balances(100, 103)

    def test_block_cannot_end_normally_if_its_last_statement_has_aborted_it(self) -> None:
        connections["default"].cursor().execute(
            "CREATE TRIGGER refuse BEFORE INSERT ON auth_account"
            " BEGIN SELECT RAISE(ROLLBACK, 'refused'); END"
        )
        with self.assertRaisesRegex(OperationalError, "ABORTED"), transaction.atomic():
            self.add_amount("a", 1)
            with suppress(IntegrityError):
                Account.objects.create(name="c")
        with transaction.atomic():
            self.add_amount("b", 1)
        self.assert_balances(100, 101)

    def test_marked_block_commits_nothing_and_reports_a_lost_transaction(self) -> None:
        def run_marked_block() -> None:
            with transaction.atomic(), suppress(DatabaseError):
                self.add_amount("a", 1)
                Account.objects.create(name="b")

        run_marked_block()
        with self.proxy.fail_requests("INSERT", REFUSE_REQUEST):
            self.assertRaisesRegex(OperationalError, "ABORTED", run_marked_block)
        self.add_amount("b", 1)
        self.assert_balances(100, 101)

    def test_lost_transaction_adds_no_error_to_a_requested_rollback(self) -> None:
        with transaction.atomic():
            self.add_amount("a", 1)
            self.fail_request(502, b"")
            transaction.set_rollback(True)
        with self.assertRaises(ZeroDivisionError), transaction.atomic():
            self.add_amount("a", 1)
            self.fail_request(502, b"")
            raise ZeroDivisionError
        self.assert_balances(100, 100)

    def test_column_names_agree_with_the_sqlite_backend(self) -> None:
        def read_names() -> list[str]:
            sql = """SELECT 1 AS "a[0]", 2 AS "b  [c]", 3 AS "[", '[4]' ->> '$[0]'"""
            return [
                column[0] for column in connections["default"].cursor().execute(sql).description
            ]

        actual = read_names()
        self.open_database(ENGINE="django.db.backends.sqlite3", NAME=":memory:")
        self.assertEqual(actual, read_names())

    def test_rollback_statement_ends_a_lost_transaction(self) -> None:
        cursor = connections["default"].cursor()
        cursor.execute("BEGIN")
        self.fail_request(502, b"")
        cursor.execute("ROLLBACK TO name")
        self.assertRaisesRegex(OperationalError, "ABORTED", cursor.execute, "RELEASE name")
        cursor.execute("rollback;")
        self.add_amount("b", 1)
        self.assert_balances(100, 101)

    def test_cursor_of_a_closed_connection_commits_nothing(self) -> None:
        with self.assertRaisesRegex(sqlite3.ProgrammingError, "closed"), transaction.atomic():
            cursor = connections["default"].connection.cursor()
            self.add_amount("a", -50)
            connections["default"].close()
            cursor.execute("UPDATE auth_account SET balance = 150 WHERE name = 'b'")
        self.assert_balances(100, 100)

    def test_failed_statement_leaves_no_earlier_rows(self) -> None:
        cursor = connections["default"].cursor()
        cursor.execute("SELECT 1")
        self.assertRaises(OperationalError, cursor.execute, "SELECT missing")
        self.assertEqual(cursor.fetchall(), [])

    def test_raw_cursor_keeps_percent_signs(self) -> None:
        cursor = connections["default"].connection.cursor()
        cursor.execute("SELECT strftime('%s', ?), '%%'", ["1970-01-02"])
        self.assertEqual(cursor.fetchall(), [("86400", "%%")])
        cursor.execute("SELECT :value % 4", {"value": 7, "val": 0})
        self.assertEqual(cursor.fetchall(), [(3,)])

    def test_integer_overflow_keeps_the_outer_transaction(self) -> None:
        with transaction.atomic():
            self.add_amount("a", 1)
            with self.assertRaises(OverflowError), transaction.atomic():
                Account.objects.create(name="c", balance=2**63)
            Account.objects.create(name="d", balance=-(2**63))
        self.assert_balances(101, 100, -(2**63))

    def test_cursor_applies_the_converters_of_declared_types(self) -> None:
        cursor = connections["default"].cursor()
        cursor.execute("CREATE TABLE event (day DATE, is_done bool, ended_at datetime(6), name)")
        cursor.execute("INSERT INTO event VALUES ('2026-01-02', 1, NULL, '03:04')")
        row = cursor.execute('SELECT *, name AS "start [time]" FROM event').fetchone()
        expected = (datetime.date(2026, 1, 2), True, None, "03:04", datetime.time(3, 4))
        self.assertEqual(repr(row), repr(expected))
        self.assertEqual(cursor.description[-1][0], "start")

    def test_lost_transaction_commits_no_part(self) -> None:
        with self.assertRaisesRegex(OperationalError, "ABORTED"), transaction.atomic():
            self.add_amount("a", -50)
            # A replay on the next owner gets another result.
            connections["default"].cursor().execute("SELECT random()")
            self.cluster.kill_server(self.owner)
            self.addCleanup(self.cluster.start_server, self.owner, self.serve_flags)
            for _ in range(2):
                with self.assertRaises(OperationalError):
                    connections["default"].cursor().execute("UPDATE auth_account SET balance = 0")
        self.add_amount("b", 1)
        self.assert_balances(100, 101)

    def test_date_lookups_agree_with_the_sqlite_backend(self) -> None:
        def evaluate_lookups() -> list[object]:
            start = datetime.datetime(2020, 12, 31, 23, 59, 59, 999999, datetime.UTC)
            step = datetime.timedelta(days=10, hours=1, minutes=1, seconds=1)
            Account.objects.bulk_create(
                Account(name=index, opened_at=start + index * step) for index in range(40)
            )
            cursor = connections["default"].cursor()
            for fraction, offset in product(["", ".000", ".12", ".9999999"], ["", "+09:00", "-11"]):
                text = f"2021-01-01 07:08:09{fraction}{offset}"
                cursor.execute(
                    "INSERT INTO auth_account (name, balance, opened_at) VALUES (%s, 0, %s)",
                    [text, text],
                )
            for limit in datetime.datetime.min, datetime.datetime.max:
                Account.objects.create(name=limit, opened_at=limit.replace(tzinfo=datetime.UTC))
            units = ["year", "quarter", "month", "week", "day", "hour", "minute", "second"]
            parts = [*units, "iso_year", "week_day", "iso_week_day"]
            date, time = functions.TruncDate("opened_at"), functions.TruncTime("opened_at")
            lookups = [date, time, functions.TruncWeek(date), functions.TruncHour(time)]
            lookups += [functions.Trunc("opened_at", unit) for unit in units]
            lookups += [functions.Extract("opened_at", part) for part in parts]
            lookups += [functions.ExtractSecond(time), functions.ExtractWeek(date)]
            # A filter compares the text, which the conversion of a result would normalize.
            lookups += [functions.Cast(lookup, models.TextField()) for lookup in lookups]
            accounts = Account.objects.order_by("pk")
            with timezone.override("UTC"):
                rows = list(accounts.values_list(*lookups))
            with timezone.override("America/St_Johns"):
                return rows + list(accounts.values_list(*lookups)[:40])

        actual = evaluate_lookups()
        self.open_database(ENGINE="django.db.backends.sqlite3", NAME=":memory:")
        self.assertEqual(actual, evaluate_lookups())


class TransactionTimeoutTest(DjangoTestCase):
    serve_flags = "--transaction-idle-timeout 60s --transaction-timeout 5s"

    def test_block_that_has_timed_out_cannot_end_normally(self) -> None:
        with self.assertRaisesRegex(OperationalError, "TRANSACTION_TIMEOUT"), transaction.atomic():
            self.add_amount("a", 1)
            with suppress(DatabaseError), transaction.atomic():
                time.sleep(5.1)
        with transaction.atomic():
            self.add_amount("b", 1)
        self.assert_balances(100, 101)


class RegexTest(DjangoTestCase):
    def test_lookups_find_what_python_finds(self) -> None:
        names = ["<b>", "plan b", "a\n", "a\nb", "&", ",", "[", "a]", "\u0130", "\u00b2", "a{,2}"]
        Account.objects.bulk_create(Account(name=name) for name in names)
        patterns = [r"\<b\>", "[a&&b]", "[+--]", "[[:alpha:]]", r"a\Z", "^a$", "(?m)a$", "^a{,2}$"]
        patterns += ["^(a(,|$))+$", r"^\w$", "[^h-j]", "(?s)a.b", "(?x) p l a n \\  B", r"\bb"]
        patterns += ["a$b", "(^| |$)b", r"a($|\s)\w", "a$(b|)", r"a$\Z", "(a|$|<)[^a]{2}"]
        for pattern, (lookup, flags) in product(
            patterns, [("regex", 0), ("iregex", re.IGNORECASE)]
        ):
            with warnings.catch_warnings(action="ignore"):
                expected = {name for name in ["a", "b", *names] if re.search(pattern, name, flags)}
                accounts = Account.objects.filter(**{f"name__{lookup}": pattern})
                self.assertEqual({account.name for account in accounts}, expected, pattern)

    def test_pattern_that_cannot_be_translated_is_refused(self) -> None:
        self.assertEqual(Account.objects.filter(name__iregex=functions.Upper("name")).count(), 2)
        Account.objects.create(name="[a&&b]")
        for pattern in models.F("name"), "a$\n", r"(a)\1", r"\p{L}":
            self.assertRaises(OperationalError, Account.objects.filter(name__regex=pattern).count)

    def test_word_boundaries_are_those_of_python_or_an_error(self) -> None:
        names = ["", "cafe\u0301", "m\u00b2", "x\u0301m", "m m", "cafe"]
        Account.objects.bulk_create(Account(name=name) for name in names)
        for pattern in r"\bcafes?\b", r"\bm\b", r"(\bm|x\b)", r"^\B$", r"b\b.*":
            all_names = Account.objects.values_list("name", flat=True)
            expected = {name for name in all_names if re.search(pattern, name)}
            self.assertEqual(set(all_names.filter(name__regex=pattern)), expected, pattern)
        self.assertRaises(OperationalError, Account.objects.filter(name__regex=r"m\b.").count)

    def test_computed_pattern_is_refused_on_a_text_that_python_reads_differently(self) -> None:
        for pattern, name in ("a$", "a\n"), (r"\w", "\u00b2"), (r"\s", "\x1c"), ("(?i)i", "\u0131"):
            accounts = Account.objects.filter(name__regex=functions.Trim(models.Value(pattern)))
            self.assertEqual(accounts.filter(name="b").exists(), pattern == r"\w")
            account = Account.objects.create(name=name)
            self.assertRaises(OperationalError, accounts.count)
            account.delete()
