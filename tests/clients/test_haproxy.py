"""deploy/haproxy.cfg under writes, while servers are stopped, killed and frozen."""

import itertools
import json
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from cluster import TIMEOUT_SECONDS, allocate_addresses, send_request, wait_until_ready
from tenant_case import SOURCE_DIRECTORY, TenantTestCase

WRITER_COUNT = 8
WRITES_PER_PHASE = 100


class HAProxyTest(TenantTestCase):
    def start_haproxy(self, ends_sessions: bool) -> str:
        (address,) = allocate_addresses(1, self.cluster.stack)
        config = (SOURCE_DIRECTORY / "../../deploy/haproxy.cfg").read_text()
        config = config.replace("127.0.0.1:8000", address)
        for index, server_address in enumerate(self.cluster.addresses.values(), 1):
            config = config.replace(f"server-{index}.example:8080", server_address)
        if not ends_sessions:
            config = config.replace(" on-marked-down shutdown-sessions", "")
        self.assertNotIn(".example", config)
        path = self.cluster.directory / "haproxy.cfg"
        path.write_text(config)
        process = self.enterContext(subprocess.Popen(["/usr/sbin/haproxy", "-db", "-f", path]))
        self.addCleanup(process.kill)
        wait_until_ready(f"http://{address}/health")
        return address

    def run_writer(self, url: str) -> None:
        while not self.is_stopped.is_set():
            write_id, started_at = next(self.write_ids), time.monotonic()
            sql = f"INSERT INTO t VALUES ({write_id})"
            body = {"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]}
            try:
                response = json.loads(send_request("POST", url, self.token, body))
                is_acknowledged = response["results"][0]["type"] == "ok"
            except OSError as error:
                print(f"write {write_id}: {error}", getattr(error, "read", bytes)())
                is_acknowledged = False
            self.writes.append((write_id, is_acknowledged, time.monotonic() - started_at))

    def wait_for_writes(self) -> None:
        expected_count = len(self.writes) + WRITES_PER_PHASE
        deadline = time.monotonic() + TIMEOUT_SECONDS / 2
        while len(self.writes) < expected_count:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)

    def count_failures(self, name: str, inject_fault: Callable[[str], object]) -> int:
        """Applies `inject_fault` to the owner, waits for further writes, and restarts that server."""
        self.wait_for_writes()
        owner, start_index = self.cluster.get_owner("a", self.tenant), len(self.writes)
        inject_fault(owner)
        self.wait_for_writes()
        writes = self.writes[start_index:]
        failure_count = sum(not is_acknowledged for _, is_acknowledged, _ in writes)
        print(f"{name}: {failure_count} failed, slowest {max(write[2] for write in writes):.2f} s")
        self.cluster.kill_server(owner)
        self.cluster.start_server(owner)
        return failure_count

    @contextmanager
    def run_writers(self, ends_sessions: bool) -> Iterator[None]:
        """Checks at the end that each acknowledged write is applied, and none twice."""
        self.create_tenant("CREATE TABLE t (id)")
        url = f"http://{self.start_haproxy(ends_sessions)}/t/{self.tenant}/v2/pipeline"
        self.write_ids, self.is_stopped = itertools.count(), threading.Event()
        self.writes: list[tuple[int, bool, float]] = []
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            futures = [executor.submit(self.run_writer, url) for _ in range(WRITER_COUNT)]
            try:
                yield
            finally:
                self.is_stopped.set()
        for future in futures:
            future.result()
        applied_ids = [row[0] for row in self.query_rows("SELECT id FROM t")]
        self.assertEqual(len(applied_ids), len(set(applied_ids)))
        self.assertLessEqual({write[0] for write in self.writes if write[1]}, set(applied_ids))

    def test_writes_succeed_while_a_server_stops_or_crashes(self) -> None:
        # On a busy machine a live server can fail its checks, which would end its requests.
        with self.run_writers(ends_sessions=False):
            self.assertEqual(self.count_failures("stop", self.cluster.stop_server), 0)
            self.assertEqual(self.count_failures("kill", self.cluster.wipe_server), 0)

    def test_writers_continue_after_a_server_freezes(self) -> None:
        def freeze_server(node_id: str) -> None:
            self.cluster.processes[node_id].send_signal(signal.SIGSTOP)

        with self.run_writers(ends_sessions=True):
            self.count_failures("freeze", freeze_server)
