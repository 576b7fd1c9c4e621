import sqlite3
from collections.abc import Iterator
from contextlib import closing

import pagefill
import pytest
from dev_cluster import create_tenant, start_server
from fault_proxy import FaultProxy, start_proxy


@pytest.fixture(scope="session")
def server_url() -> Iterator[str]:
    # A transaction that the driver fails to roll back then blocks the test's next write.
    with start_server("--transaction-idle-timeout", "5m") as url:
        yield url


@pytest.fixture
def url(server_url: str) -> str:
    url = create_tenant(server_url)
    with closing(pagefill.connect(url)) as connection:
        connection.execute("CREATE TABLE t (id INTEGER PRIMARY KEY, value UNIQUE)")
    return url


@pytest.fixture
def connection(url: str) -> Iterator[pagefill.Connection]:
    with closing(pagefill.connect(url)) as connection:
        yield connection


@pytest.fixture
def local() -> Iterator[sqlite3.Connection]:
    """A database of `sqlite3` with the same table."""
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.execute("PRAGMA foreign_keys = ON")
        connection.execute("CREATE TABLE t (id INTEGER PRIMARY KEY, value UNIQUE)")
        yield connection


@pytest.fixture
def proxy(url: str) -> Iterator[FaultProxy]:
    with start_proxy(url) as proxy:
        yield proxy
