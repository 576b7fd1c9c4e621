"""What the dialect `sqlite+pagefill` adds to SQLAlchemy's own suite: transactions, faults, Alembic."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import pytest
import sqlalchemy as sa
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import exc, orm
from sqlalchemy.dialects.sqlite import insert
from sqlalchemy.ext.asyncio import AsyncEngine, create_async_engine
from sqlalchemy.util import greenlet_spawn

from fault_proxy import REFUSE_REQUEST, FaultProxy, lose_response
from tenant_case import TenantTestCase

SCHEMA = """
    CREATE TABLE parent (id INTEGER PRIMARY KEY, name TEXT UNIQUE, note TEXT);
    CREATE TABLE child (
        parent_id INTEGER REFERENCES parent (id) ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED
    );
"""
CHILD = sa.table("child", sa.column("parent_id"))


class Base(orm.DeclarativeBase):
    pass


class Parent(Base):
    __tablename__ = "parent"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    name: orm.Mapped[str]


def insert_parent(connection: sa.Connection, name: str) -> None:
    connection.execute(sa.insert(Parent).values(name=name))


class DialectTestCase(TenantTestCase):
    serve_flags = "--transaction-idle-timeout 60s"

    def setUp(self) -> None:
        self.create_tenant(SCHEMA)
        self.proxy = self.enterContext(FaultProxy(self.address))
        self.url = f"sqlite+pagefill://:{self.token}@{self.proxy.address}/t/{self.tenant}/"

    def assert_names(self, *expected_names: str) -> None:
        rows = self.query_rows("SELECT name FROM parent ORDER BY id")
        self.assertEqual(tuple(name for (name,) in rows), expected_names)


class BlockingTest(DialectTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.engine = self.create_engine()

    def create_engine(self, query: str = "", **options: Any) -> sa.Engine:
        """With one connection, every later block gets the one that has met a fault."""
        return sa.create_engine(self.url + query, pool_size=1, max_overflow=0, **options)

    def test_rollback_undoes_a_savepoint_that_began_the_transaction(self) -> None:
        with self.engine.connect() as connection:
            with connection.begin_nested():
                insert_parent(connection, "undone")
            connection.rollback()
            with suppress(exc.IntegrityError), connection.begin_nested():
                insert_parent(connection, "twice")
                insert_parent(connection, "twice")
            insert_parent(connection, "kept")
            connection.commit()
        self.assert_names("kept")

    def test_select_for_update_takes_the_write_lock(self) -> None:
        with orm.Session(self.engine) as session:
            driver_connection: Any = session.connection().connection.driver_connection
            session.get(Parent, 1)
            self.assertFalse(driver_connection.in_transaction)
            session.get(Parent, 1, with_for_update=True)
            self.assertTrue(driver_connection.in_transaction)
        self.assertIn(b"BEGIN IMMEDIATE", b"".join(self.proxy.request_bodies))

    def test_autocommit_begins_no_transaction(self) -> None:
        engines = [
            self.engine.execution_options(isolation_level="AUTOCOMMIT"),
            self.create_engine("?autocommit=true"),
        ]
        for index, engine in enumerate(engines):
            with engine.connect() as connection:
                connection.execute(sa.select(Parent).with_for_update())
                insert_parent(connection, str(index))
        with self.engine.connect() as connection:
            insert_parent(connection, "undone")
        self.assert_names("0", "1")

    def test_isolation_level_overrides_the_url_until_the_connection_is_returned(self) -> None:
        def get_mode(engine: sa.Engine) -> tuple[object, object]:
            with engine.connect() as connection:
                return connection.connection.autocommit, connection.connection.isolation_level

        queries = ["?autocommit=false", "?autocommit=true", "?isolation_level=IMMEDIATE"]
        for query in queries:
            engine = self.create_engine(query)
            initial_mode = get_mode(engine)
            for level, name in ("AUTOCOMMIT", query), ("SERIALIZABLE", "undone"):
                with engine.execution_options(isolation_level=level).connect() as connection:
                    insert_parent(connection, name)
                self.assertEqual(get_mode(engine), initial_mode)
        self.assert_names(*queries)

    def test_engine_level_autocommit_overrides_the_url(self) -> None:
        engine = self.create_engine("?autocommit=false", isolation_level="AUTOCOMMIT")
        with engine.execution_options(isolation_level="SERIALIZABLE").connect() as connection:
            insert_parent(connection, "undone")
        with engine.connect() as connection:
            insert_parent(connection, "kept")
        self.assert_names("kept")

    def test_reads_are_part_of_the_transaction_with_autocommit_false(self) -> None:
        with self.create_engine("?autocommit=false").connect() as connection:
            self.assertEqual(connection.execute(sa.select(Parent)).all(), [])
            self.query_rows("INSERT INTO parent (name) VALUES ('other')")
            with self.assertRaises(exc.OperationalError) as caught:
                insert_parent(connection, "stale")
        self.assertEqual(vars(caught.exception.orig)["code"], "SQLITE_BUSY")

    def test_generated_keys_take_few_requests_and_match_their_rows(self) -> None:
        # After this key, SQLite generates random ones.
        self.query_rows(f"INSERT INTO parent (id, name) VALUES ({2**63 - 1}, 'last')")
        parents = [Parent(name=f"orm {index}") for index in range(2000)]
        names = [f"core {index}" for index in range(2000)]
        with orm.Session(self.engine, expire_on_commit=False) as session, session.begin():
            session.add_all(parents)
            statement = sa.insert(Parent).returning(Parent.id, sort_by_parameter_order=True)
            ids = session.scalars(statement, [{"name": name} for name in names]).all()
        expected = {parent.id: parent.name for parent in parents} | dict(
            zip(ids, names, strict=True)
        )
        self.assertEqual(
            dict(self.query_rows("SELECT id, name FROM parent WHERE name != 'last'")), expected
        )
        self.assertLess(len(self.proxy.request_bodies), 10)

    def test_unordered_insert_of_many_rows_is_one_statement(self) -> None:
        statement = sa.insert(Parent).returning(Parent.id)
        with self.engine.begin() as connection, self.assertRaises(exc.IntegrityError):
            connection.execute(statement, [{"name": name} for name in "aba"])
        self.assert_names()

    def test_upsert_of_many_rows_returns_those_that_it_wrote(self) -> None:
        statement = insert(Parent).on_conflict_do_nothing().returning(Parent.name)
        with self.engine.begin() as connection:
            for names, expected in ("aba", ["a", "b"]), ("ab", []):
                rows = [{"name": name} for name in names]
                self.assertEqual(connection.scalars(statement, rows).all(), expected)

    def test_failed_commit_ends_its_transaction(self) -> None:
        with self.engine.connect() as connection:
            insert_parent(connection, "undone")
            connection.execute(CHILD.insert().values(parent_id=99))
            self.assertRaises(exc.IntegrityError, connection.commit)
        for fault, code in (REFUSE_REQUEST, "OVERLOADED"), (lose_response, "OUTCOME_UNKNOWN"):
            with self.engine.connect() as connection, self.proxy.fail_requests("COMMIT", fault):
                insert_parent(connection, code)
                self.assertRaisesRegex(exc.OperationalError, code, connection.commit)
        with self.engine.begin() as connection:
            insert_parent(connection, "later")
        self.assert_names("OUTCOME_UNKNOWN", "later")

    def test_transaction_whose_error_is_caught_commits_no_part(self) -> None:
        with (
            self.assertRaisesRegex(exc.OperationalError, "ABORTED"),
            self.engine.begin() as connection,
        ):
            insert_parent(connection, "first")
            with self.proxy.fail_requests("second", REFUSE_REQUEST):
                self.assertRaises(exc.OperationalError, insert_parent, connection, "second")
            self.assertRaises(exc.OperationalError, insert_parent, connection, "third")
        with self.engine.begin() as connection:
            insert_parent(connection, "later")
        self.assert_names("later")

    def test_pool_replaces_only_a_connection_that_has_lost_state(self) -> None:
        def set_pragma(connection: Any, record: object) -> None:
            connection.execute("PRAGMA case_sensitive_like = ON")

        def lose_stream(connection: sa.Connection) -> None:
            with self.proxy.fail_requests("SELECT 7", lose_response):
                self.assertRaises(exc.OperationalError, connection.exec_driver_sql, "SELECT 7")

        sa.event.listen(self.engine, "connect", set_pragma)
        like_query = sa.text("SELECT 'a' LIKE 'A'")
        with self.engine.connect() as connection:
            lose_stream(connection)
            self.assertEqual(connection.scalar(like_query), 0)
            connection.exec_driver_sql("CREATE TEMP TABLE scratch (value)")
            lose_stream(connection)
            with self.assertRaisesRegex(exc.OperationalError, "STATE_LOST") as caught:
                connection.scalar(like_query)
            self.assertTrue(caught.exception.connection_invalidated)
        with self.engine.connect() as connection:
            self.assertEqual(connection.scalar(like_query), 0)

    def test_batch_migration_keeps_child_rows(self) -> None:
        self.query_rows("INSERT INTO parent VALUES (1, 'a', 'note')")
        self.query_rows("INSERT INTO child VALUES (1)")
        with self.engine.begin() as connection:
            operations = Operations(MigrationContext.configure(connection))
            with operations.batch_alter_table("parent") as batch:
                batch.drop_column("note")
                batch.alter_column("name", nullable=False, type_=sa.String(20))
        columns = self.query_rows("SELECT name, \"notnull\" FROM pragma_table_info('parent')")
        self.assertEqual(columns, [("id", 0), ("name", 1)])
        self.assertEqual(self.query_rows("SELECT * FROM parent, child"), [(1, "a", 1)])
        self.query_rows("DELETE FROM parent")
        self.assertEqual(self.query_rows("SELECT * FROM child"), [])


class GreenletTest(BlockingTest):
    """Runs the same tests on the async dialect, as `AsyncConnection.run_sync` would."""

    def create_engine(self, query: str = "", **options: Any) -> sa.Engine:
        return create_async_engine(
            self.url + query, pool_size=1, max_overflow=0, **options
        ).sync_engine

    def _callTestMethod(self, method: Callable[[], None]) -> None:
        asyncio.run(greenlet_spawn(method))


class AsyncTest(DialectTestCase):
    async def count_parents(self, engine: AsyncEngine) -> int:
        async with engine.connect() as connection:
            return len([row async for row in await connection.stream(sa.select(Parent))])

    def test_cancelled_task_rolls_back_and_frees_the_pool(self) -> None:
        async def run_tasks() -> None:
            engine = create_async_engine(self.url, pool_size=1, max_overflow=0)
            loop, is_sent = asyncio.get_running_loop(), asyncio.Event()

            def hold_request(body: bytes, forward: object) -> None:
                loop.call_soon_threadsafe(is_sent.set)
                asyncio.run_coroutine_threadsafe(asyncio.wait([task]), loop).result()

            async def insert_names(*names: str) -> None:
                async with engine.begin() as connection:
                    for name in names:
                        await connection.run_sync(insert_parent, name)

            with self.proxy.fail_requests("second", hold_request):
                task = asyncio.create_task(insert_names("first", "second"))
                await is_sent.wait()
                task.cancel()
                await asyncio.wait([task])
            await insert_names("later")
            self.assertEqual(await self.count_parents(engine), 1)
            await engine.dispose()

        asyncio.run(run_tasks())
        self.assert_names("later")


@pytest.mark.parametrize(
    ("suffix", "expected_urls", "expected_options"),
    [
        (":secret@a:80/t/acme", "http://a:80/t/acme", {"token": "secret"}),
        ("[::1]:80/t/acme/?timeout=2", "http://[::1]:80/t/acme/", {"timeout": 2.0}),
        ("acme.example?tls=true", "https://acme.example/", {}),
        ("a/t/x/?host=b:1&host=c", "http://a/t/x/,http://b:1/t/x/,http://c/t/x/", {}),
    ],
)
def test_url_gives_the_arguments_of_connect(
    suffix: str, expected_urls: str, expected_options: dict[str, object]
) -> None:
    engine = sa.create_engine(f"sqlite+pagefill://{suffix}")
    options = {"token": None, "check_same_thread": False} | expected_options
    assert engine.dialect.create_connect_args(engine.url) == ([expected_urls], options)


@pytest.mark.parametrize("suffix", ["/file.db", "secret@a/t/x/", "a/t/x/?authToken=secret"])
def test_invalid_url_is_refused(suffix: str) -> None:
    with pytest.raises(exc.ArgumentError) as caught:
        sa.create_engine(f"sqlite+pagefill://{suffix}")
    assert "secret" not in str(caught.value)
