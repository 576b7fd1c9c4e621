"""A WebSocket client that is killed in a transaction leaves the write lock held until the idle timeout.

Expected: its disconnect ends the transaction.

The client writes in a loop through a server that is not the owner, so some kills fall while a reply of the owner is in
transit. With `--control`, the client uses the owner. With `--pause`, the owner is stopped while one statement is sent and
the client is killed, so it reads the request and its cancellation together.
"""

import multiprocessing
import random
import signal
import sys
import time
from multiprocessing.synchronize import Event

from harness import BugFound, Case, Cluster, Resources, Server, run_case
from support.websocket import HranaSocket

CASES = [Case(bug=193), Case(bug=193, flags="--pause")]

RESOURCES = Resources(seconds=80)

KILL_COUNT = 60
IDLE_TIMEOUT_S = 5


def write_in_transaction(server: Server, has_lock: Event, may_write: Event) -> None:
    socket = HranaSocket(server, "shop")
    socket.exchange_message({"type": "hello", "jwt": None})
    socket.send_request({"type": "open_stream", "stream_id": 1})
    socket.send_request({"type": "execute", "stream_id": 1, "stmt": {"sql": "BEGIN IMMEDIATE"}})
    has_lock.set()
    may_write.wait()
    while True:
        socket.send_request({"type": "execute", "stream_id": 1, "stmt": {"sql": "INSERT INTO orders VALUES (1)"}})


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_servers(3, "--worker-threads", "2", "--transaction-idle-timeout", f"{IDLE_TIMEOUT_S}s")
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE orders (id)")
    owner, _, witness = cluster.wait_for_group("shop")
    max_wait_s = 0.0
    for index in range(KILL_COUNT):
        has_lock, may_write = multiprocessing.Event(), multiprocessing.Event()
        arguments = (owner if is_control else witness, has_lock, may_write)
        client = multiprocessing.Process(target=write_in_transaction, args=arguments)
        client.start()
        assert has_lock.wait(30)
        if "--pause" in sys.argv:
            owner.process.send_signal(signal.SIGSTOP)
        may_write.set()
        time.sleep(0.004 if "--pause" in sys.argv else random.uniform(0.05, 0.1))
        client.kill()
        client.join()
        time.sleep(0.003)
        owner.process.send_signal(signal.SIGCONT)
        sent_at = time.monotonic()
        cluster.execute_sql("shop", "INSERT INTO orders VALUES (2)")
        max_wait_s = max(max_wait_s, time.monotonic() - sent_at)
        if max_wait_s > IDLE_TIMEOUT_S - 1:
            raise BugFound(f"after kill {index + 1}, a write waited {max_wait_s:.1f} s")
    assert cluster.execute_sql("shop", "SELECT count(*) FROM orders") == [(KILL_COUNT,)]
    return f"after {KILL_COUNT} kills, a write waited at most {max_wait_s:.2f} s"


run_case(run_scenario)
