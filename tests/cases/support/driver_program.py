"""Runs the commands of `driver_workload.py` on one Python driver. Usage: driver_program.py DRIVER URL TIMEOUT_SECONDS

Each line of input is `{"begin": SQL or null, "statements": [SQL], "pause": SECONDS}`, and each line of output is
`{"results", "commit_start", "error", "message"}`. The driver `c` is `sqlite3`, with the C library in LD_LIBRARY_PATH.
"""

import asyncio
import json
import re
import sqlite3
import sys
import time
from contextlib import contextmanager

DRIVER, URL, TIMEOUT_SECONDS = sys.argv[1], sys.argv[2], float(sys.argv[3])


def adapt_connection(connection, wait=lambda result: result):
    def execute(sql):
        if not sql.endswith("; COMMIT"):
            return wait(wait(connection.execute(sql)).fetchall())
        try:
            wait(connection.executescript(sql))
        except Exception:
            wait(connection.rollback())
            raise
        return []

    @contextmanager
    def open_transaction(begin):
        try:
            execute(begin)
            yield
            wait(connection.commit())
        except Exception:
            wait(connection.rollback())
            raise

    return execute, open_transaction


def open_sqlalchemy():
    import sqlalchemy

    hosts = re.findall(r"http://([^/]+)/", URL)
    query = "".join(f"&host={host}" for host in hosts[1:])
    path = URL.rsplit(hosts[-1], 1)[1]
    engine = sqlalchemy.create_engine(f"sqlite+pagefill://{hosts[0]}{path}?timeout={TIMEOUT_SECONDS}{query}")
    transactions = []

    def fetch_rows(connection, sql):
        result = connection.exec_driver_sql(sql)
        return result.fetchall() if result.returns_rows else []

    def execute(sql):
        if transactions:
            return fetch_rows(transactions[0], sql)
        with engine.connect().execution_options(isolation_level="AUTOCOMMIT") as connection:
            return fetch_rows(connection, sql)

    @contextmanager
    def open_transaction(begin):
        with engine.begin() as connection:
            connection.exec_driver_sql(begin)
            transactions.append(connection)
            try:
                yield
            finally:
                transactions.clear()

    return execute, open_transaction


def open_django():
    import django
    from django.conf import settings
    from django.db import connection, transaction

    database = {"ENGINE": "pagefill_django", "NAME": URL, "OPTIONS": {"timeout": TIMEOUT_SECONDS}}
    settings.configure(DATABASES={"default": database})
    django.setup()

    def execute(sql):
        with connection.cursor() as cursor:
            cursor.execute(sql)
            return cursor.fetchall()

    def open_transaction(begin):
        connection.ensure_connection()
        connection.transaction_mode = begin.split()[1]
        return transaction.atomic()

    return execute, open_transaction


def open_driver():
    if DRIVER == "c":
        return adapt_connection(sqlite3.connect(f"{URL}?timeout={TIMEOUT_SECONDS * 1000:.0f}ms", isolation_level=None))
    import pagefill
    import pagefill.aio

    options = {"timeout": TIMEOUT_SECONDS, "isolation_level": None}
    if DRIVER.startswith("dbapi"):
        return adapt_connection(pagefill.connect(URL, seeds_only=DRIVER == "dbapi-seeds-only", **options))
    if DRIVER == "aio":
        wait = asyncio.new_event_loop().run_until_complete
        return adapt_connection(wait(pagefill.aio.connect(URL, **options)), wait)
    return open_sqlalchemy() if DRIVER == "sqlalchemy" else open_django()


def get_error_code(error):
    while not isinstance(error, sqlite3.Error):
        if error.__cause__ is None:
            raise error
        error = error.__cause__
    if isinstance(error, sqlite3.IntegrityError):
        return "SQLITE_CONSTRAINT"
    prefix = re.match("[A-Z_]{6,}", str(error))
    return getattr(error, "code", None) or (prefix[0] if prefix else error.sqlite_errorname)


def run_statements(execute, command, reply):
    for sql in command["statements"]:
        try:
            reply["results"].append([list(row) for row in execute(sql)])
        except Exception as error:
            if get_error_code(error) != "SQLITE_CONSTRAINT":
                raise
            reply["results"].append("SQLITE_CONSTRAINT")
        time.sleep(command["pause"])


def main():
    execute, open_transaction = open_driver()
    for command in map(json.loads, sys.stdin):
        reply = {"results": []}
        try:
            if command["begin"]:
                with open_transaction(command["begin"]):
                    run_statements(execute, command, reply)
                    reply["commit_start"] = time.monotonic()
            else:
                reply["commit_start"] = time.monotonic()
                run_statements(execute, command, reply)
        except Exception as error:  # noqa: BLE001
            reply |= {"error": get_error_code(error), "message": str(error)[:300]}
        print(json.dumps(reply), flush=True)


main()
