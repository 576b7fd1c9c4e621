"""Lost requests and responses, signals, and forks."""

import os
import signal
import sqlite3
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import pagefill
import pytest
from dev_cluster import list_values
from fault_proxy import Fault, FaultProxy

INSERT = "INSERT INTO t (value) VALUES (?)"
FAULTS = [Fault(forwards, status) for forwards in (False, True) for status in (None, 502, 503)]


@pytest.mark.parametrize("autocommit", [pagefill.LEGACY_TRANSACTION_CONTROL, False])
@pytest.mark.parametrize("fault_index", range(3))
@pytest.mark.parametrize("fault", FAULTS)
def test_transaction_is_atomic_even_if_errors_are_ignored(
    url: str, proxy: FaultProxy, fault: Fault, fault_index: int, autocommit: int
) -> None:
    connection = pagefill.connect(proxy.url, autocommit=autocommit)
    steps = [
        lambda: connection.execute(INSERT, [1]),
        lambda: connection.executemany(INSERT, [[2], [3]]),
        connection.commit,
    ]
    codes = []
    for index, run_step in enumerate(steps):
        proxy.fault = fault if index == fault_index else None
        try:
            run_step()
        except sqlite3.OperationalError as error:
            codes.append(error.code)
    assert len(codes) == len(steps) - fault_index
    assert ("OUTCOME_UNKNOWN" in codes) == (fault_index == 2)
    assert connection.in_transaction and connection.has_lost_transaction
    proxy.fault = fault._replace(is_forwarded=False)
    connection.rollback()
    proxy.fault = None
    expected = [1, 2, 3] if fault_index == 2 and fault.is_forwarded else []
    assert [row[0] for row in connection.execute("SELECT value FROM t")] == expected
    connection.commit()
    assert list_values(url) == expected


@pytest.mark.parametrize("fault", FAULTS)
def test_writes_after_a_failed_block_are_stored(url: str, proxy: FaultProxy, fault: Fault) -> None:
    connection = pagefill.connect(proxy.url)
    with pytest.raises(sqlite3.OperationalError, match="^OUTCOME_UNKNOWN"), connection:
        connection.execute(INSERT, [1])
        proxy.fault = fault
    proxy.fault = None
    with connection:
        connection.execute(INSERT, [2])
    assert list_values(url) == ([1, 2] if fault.is_forwarded else [2])


def test_script_that_fails_after_its_commit_is_not_retryable(url: str, proxy: FaultProxy) -> None:
    connection = pagefill.connect(proxy.url)
    connection.execute(INSERT, [1])
    proxy.fault, proxy.spared_count = Fault(is_forwarded=False, status=503), 1
    with pytest.raises(sqlite3.OperationalError, match="^UNAVAILABLE") as caught:
        connection.executescript("SELECT 1")
    assert (caught.value.is_retryable, list_values(url)) == (False, [1])


@contextmanager
def handle_signal(proxy: FaultProxy, handler: Callable[..., object]) -> Iterator[None]:
    """Sends SIGINT while the next request is in flight. The proxy's thread needs the GIL for that."""

    def send_signal() -> None:
        proxy.fault = None
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    previous_handler = signal.signal(signal.SIGINT, handler)
    proxy.fault = Fault(is_forwarded=False, on_silence=send_signal)
    try:
        yield
    finally:
        signal.signal(signal.SIGINT, previous_handler)


def test_keyboard_interrupt_ends_a_request_and_its_transaction(url: str, proxy: FaultProxy) -> None:
    connection = pagefill.connect(proxy.url)
    connection.execute(INSERT, [1])
    with handle_signal(proxy, signal.default_int_handler), pytest.raises(KeyboardInterrupt):
        connection.execute(INSERT, [2])
    with pytest.raises(sqlite3.OperationalError, match="^TRANSACTION_ABORTED"):
        connection.commit()
    connection.rollback()
    with connection:
        connection.execute(INSERT, [3])
    assert list_values(url) == [3]


def test_signal_handler_can_close_the_interrupted_connection(url: str, proxy: FaultProxy) -> None:
    connection = pagefill.connect(proxy.url)

    def shut_down(*arguments: object) -> None:
        with pytest.raises(sqlite3.ProgrammingError, match="signal handler"):
            connection.commit()
        connection.close()
        raise SystemExit

    connection.execute(INSERT, [1])
    with handle_signal(proxy, shut_down), pytest.raises(SystemExit):
        connection.execute(INSERT, [2])
    assert list_values(url) == []


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_child_of_a_fork_leaves_the_parents_transaction_alone(url: str) -> None:
    writer, unused = pagefill.connect(url), pagefill.connect(url)
    writer.execute("PRAGMA recursive_triggers = ON")
    unused.execute("CREATE TEMP TABLE kept AS SELECT 7")
    writer.execute(INSERT, [1])
    queued = pagefill.connect(url, autocommit=False)
    if (process_id := os.fork()) == 0:
        status = 1
        try:
            with pytest.raises(sqlite3.OperationalError, match="another process"):
                writer.commit()
            writer.rollback()
            assert writer.execute("PRAGMA recursive_triggers").fetchone() == (1,)
            assert list_values(url) == []
            assert queued.execute("SELECT 1").fetchone() == (1,)
            with pytest.raises(sqlite3.OperationalError, match="^STATE_LOST"):
                writer.execute("SELECT last_insert_rowid()")
            writer.close()
            del unused
            status = 0
        finally:
            os._exit(status)
    assert os.waitpid(process_id, 0)[1] == 0
    writer.commit()
    assert list_values(url) == [1]
    assert unused.execute("SELECT * FROM kept").fetchone() == (7,)
