"""Runs drivers, a proxy and plain HTTP clients on delayed links under faults, and replays each history on stock SQLite.

Four servers have a tenant at each durability level. The proxy and one driver reach them only through a gateway that
buffers requests. Most clients have short timeouts, so that many outcomes are unknown and later reads must settle
them. Each kind of fault occurs once in a round, and the next waits for a number of commits, not for a time. No verdict
depends on a duration below 60 s. `--control` injects no fault.
"""

import argparse
import contextlib
import json
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

from harness import BugFound, Case, Cluster, Resources, run_case, wait_until
from support import driver_workload as workload
from support.cluster import SMALL_SERVER_FLAGS
from support.http_relay import HttpRelay, HttpRequest, HttpResponse, answer_gateway_timeout
from support.http_workload import run_operation
from support.links import Network
from support.network import reject_connections
from support.proxy import start_proxy
from support.replay_checker import UNKNOWN_OUTCOME, Operation, check_history, list_mutations

CASES = [Case(flags="--seed 1")]
RESOURCES = Resources(seconds=100, cores=2, memory_gib=2)

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--round-count", type=int, default=1)
parser.add_argument("--faults", help="names of faults, separated by commas")
OPTIONS, _ = parser.parse_known_args()

SERVER_FLAGS = (*SMALL_SERVER_FLAGS, "--fill-mb-per-s", 0.3)
TENANTS = ("bucket", "replicated")
FAULTS = (
    "kill_owner", "wipe_owner", "freeze_owner", "isolate_owner", "stall_owner_links", "lose_packets",
    "delay_store_writes", "delay_gateway", "delay_gateway_and_kill_proxy", "refuse_gateway",
)  # fmt: skip
PEER_DELAY_MS, LONG_PEER_DELAY_MS = 15, 35
# How long a router waits past a request's deadline.
ROUTER_GRACE_SECONDS = 0.1
LONG_TIMEOUT_SECONDS = 60
# It outlasts a short timeout and the 2 s after it, within which a driver reports an unknown outcome.
GATEWAY_DELAY_SECONDS = 4
COMMITS_PER_RECOVERY = 5
BURST_SIZE = 40
WEIGHTS = {"autocommit": 30, "transaction": 10, "read": 25, "read_log": 30, "read_transaction": 5}
# The errors of docs/failover.md that these faults can cause, and those of a lost connection to the proxy.
EXPECTED_ERRORS = (
    UNKNOWN_OUTCOME, "OVERLOADED", "UNAVAILABLE", "TIMEOUT", "STREAM_EXPIRED", "TRANSACTION_ABORTED", "SQLITE_BUSY",
    "SQLITE_IOERR", "TRANSPORT",
)  # fmt: skip


class Run:
    def __init__(self, cluster: Cluster):
        self.cluster, self.generator = cluster, random.Random(OPTIONS.seed)
        self.operations: dict[str, list[Operation]] = {tenant: [] for tenant in TENANTS}
        self.is_stopped, self.pool = threading.Event(), ThreadPoolExecutor(256)
        self.tasks: list[Future[None]] = []
        self.network = Network(cluster)
        cluster.start_store("--first-byte-ms", "5-20", "--no-fsync", "--worker-threads", 2)
        self.servers = cluster.start_servers(4, *SERVER_FLAGS)
        self.gateway = HttpRelay(f"{self.servers[0].host}:8080")
        self.start_proxy()
        workload.create_database(source_path := cluster.directory / "source.sqlite").close()
        for tenant in TENANTS:
            cluster.run_cli("import", tenant, source_path, *cluster.store_flags)
            wait_until(lambda: cluster.call_admin("PATCH", f"tenants/{tenant}", {"durability": tenant}), "the level")
        self.network.set_peer_links(delay_ms=PEER_DELAY_MS, jitter_ms=3)
        for server in self.servers:
            self.network.set_link(0, server.index, delay_ms=2, jitter_ms=4)
            self.network.set_link(server.index, 0, delay_ms=2, jitter_ms=4)

    def start_proxy(self) -> None:
        self.proxy_address = start_proxy(self.cluster, self.gateway.url, "--seeds-only")
        self.proxy = self.cluster.processes[-1]

    def run_http_client(self, client: str, tenant: str, urls: list[str], kinds: list[str]) -> None:
        while not self.is_stopped.wait(random.uniform(0, 0.06)):
            url, timeout_ms = f"{random.choice(urls)}/t/{tenant}/", random.choice((100, 300, 2000))
            self.operations[tenant].append(run_operation(client, url, random.choice(kinds), timeout_ms))

    def start_clients(self, tenant: str) -> None:
        seeds = ",".join(f"{server.url}/t/{tenant}/" for server in self.servers)
        proxy_url, script_weights = f"http://{self.proxy_address}", WEIGHTS | {"script": 150}
        for driver, url, timeout, weights in [
            ("dbapi", seeds, LONG_TIMEOUT_SECONDS, WEIGHTS | {"script": 3}),
            ("aio", seeds, 0.3, WEIGHTS),
            ("c", seeds, 1, WEIGHTS),
            ("dbapi-seeds-only", f"{self.gateway.url}/t/{tenant}/", 0.5, script_weights),
            ("knex", f"{proxy_url}/t/{tenant}/", 1, WEIGHTS | {"autocommit": 100}),
        ]:
            process = workload.start_program(self.cluster, driver, url, timeout)
            arguments = (driver, process, weights, True, self.operations[tenant], self.is_stopped)
            self.tasks.append(self.pool.submit(workload.run_client, *arguments))
        for client, urls, kinds in [
            ("http", [server.url for server in self.servers], ["autocommit", "read_log", "read_log"]),
            ("http-proxy", [proxy_url], ["transaction", "read"]),
        ]:
            self.tasks.append(self.pool.submit(self.run_http_client, client, tenant, urls, kinds))

    def wait_for_commits(self) -> None:
        """After these, every earlier commit is on three disks or in the bucket again."""
        start = time.monotonic()
        for tenant, operations in self.operations.items():
            wait_until(
                lambda: (
                    sum(entry.is_write and not entry.error and entry.start > start for entry in list(operations))
                    >= COMMITS_PER_RECOVERY
                ),
                f"{COMMITS_PER_RECOVERY} commits of {tenant}",
            )

    def stall_links(self, tenant: str) -> None:
        """Hold the owner's packets for about a takeover, while a router's writes time out around the stall's end."""
        group, round_trip = self.cluster.wait_for_group(tenant), 2 * LONG_PEER_DELAY_MS / 1000
        router = next(server for server in self.servers if server not in group)
        stall_start = time.monotonic() + 0.05 + round_trip
        stall_end = stall_start + 0.05 + self.generator.uniform(3, 8) * round_trip

        def send_write(expires_at: float) -> None:
            timeout_ms = max(1, round((expires_at - ROUTER_GRACE_SECONDS - time.monotonic()) * 1000))
            self.operations[tenant].append(run_operation("http", f"{router.url}/t/{tenant}/", "autocommit", timeout_ms))

        writes = self.pool.map(send_write, [stall_end + random.uniform(0, round_trip) for _ in range(BURST_SIZE)])
        time.sleep(max(0, stall_start - time.monotonic()))
        self.network.set_node_links(group[0].index, release_time=stall_end)
        list(writes)

    @contextlib.contextmanager
    def delay_gateway(self) -> Iterator[None]:
        """The gateway answers each request with 504, and still forwards a write's first copy after `GATEWAY_DELAY_SECONDS`."""
        deliveries: dict[bytes, Future[None]] = {}

        def deliver_request(request: HttpRequest) -> None:
            time.sleep(GATEWAY_DELAY_SECONDS)
            self.gateway.forward_request(request)

        def delay_request(request: HttpRequest) -> HttpResponse:
            if (b"INSERT INTO log" in request.body or b"COMMIT" in request.body) and request.body not in deliveries:
                deliveries[request.body] = self.pool.submit(deliver_request, request)
            return answer_gateway_timeout(request)

        self.gateway.handle_request = delay_request
        yield
        self.gateway.handle_request = self.gateway.forward_request
        for delivery in list(deliveries.values()):
            delivery.exception()

    def inject_fault(self, name: str) -> None:
        cluster, tenant = self.cluster, self.generator.choice(TENANTS)
        owner, seconds = cluster.wait_for_group(tenant)[0], self.generator.choice((0.3, 1, 2))
        with open(cluster.directory / "faults.log", "a") as file:
            print(f"{time.monotonic():.3f} {name} {tenant} {owner.node_id} {seconds}", file=file)
        match name:
            case "kill_owner" | "wipe_owner":
                owner.stop_process(wipe_disk=name == "wipe_owner")
                time.sleep(seconds)
                cluster.start_server(owner.node_id, *SERVER_FLAGS)
            case "freeze_owner":
                owner.process.send_signal(signal.SIGSTOP)
                time.sleep(seconds)
                owner.process.send_signal(signal.SIGCONT)
            case "isolate_owner":
                cluster.isolate_servers(owner)
                time.sleep(seconds)
                cluster.heal_links()
            case "stall_owner_links":
                self.network.set_peer_links(delay_ms=LONG_PEER_DELAY_MS)
                for _ in range(6):
                    self.stall_links(tenant)
                    self.wait_for_commits()
                self.network.set_peer_links(delay_ms=PEER_DELAY_MS)
            case "lose_packets":
                self.network.set_node_links(owner.index, includes_clients=True, loss=0.2)
                time.sleep(seconds)
                self.network.set_node_links(owner.index, includes_clients=True, loss=0)
            case "delay_store_writes":
                cluster.set_store_faults({"kind": "apply_late", "delay_ms": 1500, "probability": 0.4})
                time.sleep(seconds)
                cluster.set_store_faults()
            case "delay_gateway":
                with self.delay_gateway():
                    # The first copies arrive while their settlements still cannot.
                    time.sleep(GATEWAY_DELAY_SECONDS + 0.5)
            case "delay_gateway_and_kill_proxy":
                with self.delay_gateway():
                    time.sleep(0.3)
                    self.proxy.kill()
                    self.proxy.wait()
                self.start_proxy()
            case "refuse_gateway":
                for _ in range(4):
                    reject_connections(self.gateway.port)
                    time.sleep(0.2)
                    cluster.heal_links()
                    self.wait_for_commits()
        if exited := [server.node_id for server in self.servers if not server.is_running()]:
            raise BugFound(f"{exited} exited during {name}")

    def check_tenant(self, tenant: str) -> list[str]:
        operations, path = self.operations[tenant], self.cluster.directory / f"{tenant}.restored"
        wait_until(lambda: self.cluster.call_admin("PATCH", f"tenants/{tenant}", {"durability": "bucket"}), "the level")
        self.cluster.run_cli("restore", tenant, path, *self.cluster.store_flags)
        violations, _, order = workload.check_restore(path, operations)
        for entry in operations:
            if entry.error and entry.error not in EXPECTED_ERRORS:
                violations.append(f"unexpected error: {entry}")
            elif entry.error == UNKNOWN_OUTCOME and entry.client == "dbapi":
                violations.append(f"unknown outcome, although the tenant was reachable within the timeout: {entry}")
        if not violations and tenant == TENANTS[0]:
            for name, history in list_mutations(operations, order).items():
                found = check_history(workload.create_database(":memory:"), *history)
                assert any(violation.startswith(name) for violation in found), f"the checker misses: {name}"
        return [f"{tenant}: {violation}" for violation in violations]

    def run_check(self, is_control: bool) -> str:
        names = OPTIONS.faults.split(",") if OPTIONS.faults else FAULTS
        try:
            for tenant in TENANTS:
                self.start_clients(tenant)
            self.wait_for_commits()
            for _ in range(OPTIONS.round_count):
                for name in self.generator.sample(names, len(names)):
                    if not is_control:
                        self.inject_fault(name)
                    self.wait_for_commits()
        finally:
            self.is_stopped.set()
        for task in self.tasks:
            task.result()
        violations = [violation for found in self.pool.map(self.check_tenant, TENANTS) for violation in found]
        for path in self.cluster.directory.glob("*.log"):
            lines = path.read_text(errors="replace").splitlines()
            violations += [f"{path.name}: {line}" for line in lines if "panicked" in line]
        operations = [entry for entries in self.operations.values() for entry in entries]
        summary = json.dumps(Counter(entry.error or "ok" for entry in operations))
        for violation in violations[:20]:
            print(f"VIOLATION {violation[:1500]}")
        if violations:
            raise BugFound(f"{len(violations)} violations among {summary}, first {violations[0][:300]}")
        return summary


random.seed(OPTIONS.seed)
run_case(lambda cluster, is_control: Run(cluster).run_check(is_control))
