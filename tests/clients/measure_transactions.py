"""Counts the transactions a second of 16 ORM processes that each use another row of one page.

Usage: measure_transactions.py PATH_TO_PAGEFILL
A transaction reads a row, updates it, and inserts a row with a generated id. The store has its
default latency.
"""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from multiprocessing import get_context
from typing import Any

import django
import pagefill
import sqlalchemy as sa
from django.conf import settings
from django.db import models, transaction
from sqlalchemy import orm

from cluster import TENANT, send_request, start_cluster

CLIENT_COUNT = 16
STARTUP_SECONDS = 5
DURATION_SECONDS = 4
SCHEMA = """
    CREATE TABLE account (id INTEGER PRIMARY KEY AUTOINCREMENT, balance INTEGER NOT NULL);
    CREATE TABLE entry (id INTEGER PRIMARY KEY AUTOINCREMENT, account_id INTEGER NOT NULL);
"""
Transaction = Callable[[int], None]
Connect = Callable[[str, str], Transaction]


class Base(orm.DeclarativeBase):
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)


class Account(Base):
    __tablename__ = "account"
    balance: orm.Mapped[int]


class Entry(Base):
    __tablename__ = "entry"
    account_id: orm.Mapped[int]


def connect_sqlalchemy(query: str, address: str, token: str) -> Transaction:
    engine = sa.create_engine(f"sqlite+pagefill://:{token}@{address}/t/{TENANT}/?{query}")

    def run_transaction(account_id: int) -> None:
        with orm.Session(engine) as session, session.begin():
            session.get_one(Account, account_id).balance += 1
            session.add(Entry(account_id=account_id))

    return run_transaction


def create_django_model(table: str, field_name: str) -> Any:
    meta = type("Meta", (), {"app_label": "bank", "db_table": table})
    attributes = {"__module__": __name__, "Meta": meta, field_name: models.IntegerField()}
    return type(table, (models.Model,), attributes)


def connect_django(mode: str, address: str, token: str) -> Transaction:
    database = {
        "ENGINE": "pagefill_django",
        "NAME": f"http://{address}/t/{TENANT}/",
        "AUTH_TOKEN": token,
        "OPTIONS": {"transaction_mode": mode},
    }
    settings.configure(DATABASES={"default": database})
    django.setup()
    accounts = create_django_model("account", "balance").objects
    entries = create_django_model("entry", "account_id").objects

    def run_transaction(account_id: int) -> None:
        with transaction.atomic():
            account = accounts.get(pk=account_id)
            account.balance += 1
            account.save()
            entries.create(account_id=account_id)

    return run_transaction


def count_transactions(connect: Callable[[], Transaction], start: float, account_id: int) -> int:
    run_transaction, transaction_count = connect(), 0
    time.sleep(start - time.monotonic())
    while time.monotonic() < start + DURATION_SECONDS:
        run_transaction(account_id)
        transaction_count += 1
    return transaction_count


def measure_rate(connect: Connect, address: str, token: str) -> tuple[int, float]:
    """Returns the number of transactions, and their rate."""
    start = time.monotonic() + STARTUP_SECONDS
    run_client = partial(count_transactions, partial(connect, address, token), start)
    with ProcessPoolExecutor(CLIENT_COUNT, get_context("spawn")) as pool:
        transaction_count = sum(pool.map(run_client, range(CLIENT_COUNT)))
        return transaction_count, transaction_count / (time.monotonic() - start)


def main(binary: str) -> None:
    programs: dict[str, Connect] = {
        "Django": partial(connect_django, "DEFERRED"),
        "Django, IMMEDIATE": partial(connect_django, "IMMEDIATE"),
        "SQLAlchemy": partial(connect_sqlalchemy, ""),
        "SQLAlchemy, autocommit=false": partial(connect_sqlalchemy, "autocommit=false"),
    }
    with start_cluster(binary) as cluster:
        cluster.call_tenant_api("PUT", "a")
        address, token = cluster.addresses["a"], cluster.create_token(TENANT)
        url = f"http://{address}/t/{TENANT}/"
        admin_url = f"http://{address}/admin/v1/tenants/{TENANT}"
        with closing(pagefill.connect(url, token, autocommit=True)) as connection:
            connection.executescript(SCHEMA)
            for account_id in range(CLIENT_COUNT):
                connection.execute("INSERT INTO account VALUES (?, 0)", [account_id])
            expected_count = 0
            for level in "bucket", "replicated":
                send_request("PATCH", admin_url, cluster.admin_token, {"durability": level})
                for name, connect in programs.items():
                    transaction_count, rate = measure_rate(connect, address, token)
                    expected_count += transaction_count
                    sql = "SELECT sum(balance), (SELECT count(*) FROM entry) FROM account"
                    assert connection.execute(sql).fetchone() == (expected_count, expected_count)
                    print(f"{level}, {name}: {rate:.0f} a second")


if __name__ == "__main__":
    main(*sys.argv[1:])
