"""Upgrades a cluster of the previous release one server at a time, under load and with faults and a rollback.

`PAGEFILL_PREVIOUS_BINARY` names a build of commit 0059abb1. Clients write through every server. While the versions are
mixed, each server forwards a level change and a write that outlasts its lease, one server of each version is killed,
and links are cut so that requests are relayed. The first two servers are rolled back, and upgraded again.

Expected: an acknowledged write is stored once, a refused one never, and no write fails in a graceful restart. After
the last upgrade the write version is the highest of this release. `--control` injects no fault.
"""

import itertools
import os
import random
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, Server, run_case, wait_until

CASES = [Case(bug=9)]

RESOURCES = Resources(seconds=190, cores=3)

PREVIOUS_BINARY = os.environ["PAGEFILL_PREVIOUS_BINARY"]
PREVIOUS_WRITE_VERSION = 4
FLAGS = ("--worker-threads", "2")
TENANTS = [f"t{index}" for index in range(6)]
UNKNOWN_CODES = ("OUTCOME_UNKNOWN", "TRANSPORT")


class Load:
    """Inserts unique ids through `servers`, and records the outcome of each."""

    def __init__(self, cluster: Cluster, servers: list[Server]):
        self.cluster, self.servers = cluster, list(servers)
        self.phase, self.is_stopped = "restart", threading.Event()
        self.outcomes: list[tuple[str, int, str, str]] = []
        self.row_ids = itertools.count()

    def insert_rows(self, tenant: str) -> None:
        while not self.is_stopped.wait(0.01):
            row_id, server, outcome = next(self.row_ids), random.choice(self.servers), "ok"
            try:
                self.cluster.execute_sql(tenant, f"INSERT INTO item VALUES ({row_id})", via=server)
                rows = self.cluster.execute_sql(
                    tenant, f"SELECT count(*) FROM item WHERE id = {row_id}", via=random.choice(self.servers)
                ) if self.phase == "restart" else [(1,)]  # fmt: skip
                outcome = "ok" if rows == [(1,)] else "STALE_READ"
            except RequestError as error:
                outcome = error.code
            self.outcomes.append((tenant, row_id, outcome, self.phase))

    def restart_server(self, server: Server, signal_number: int, **options: str) -> None:
        if signal_number == signal.SIGTERM:
            self.servers = [other for other in self.servers if other is not server]
            time.sleep(1)
        server.stop_process(signal_number)
        assert signal_number != signal.SIGTERM or server.process.returncode == 0, server.process.returncode
        self.cluster.start_server(server.node_id, *FLAGS, **options)
        self.servers = list(self.cluster.servers.values())
        time.sleep(4)


def run_mixed_requests(cluster: Cluster, servers: list[Server]) -> None:
    for server, level in zip(servers, itertools.cycle(("replicated", "bucket"))):
        cluster.call_admin("PATCH", "tenants/t0", {"durability": level}, via=server)
        assert cluster.call_admin("GET", "tenants/t0")["durability"] == level
    holder = cluster.open_stream("idle")
    holder.execute_sql("BEGIN IMMEDIATE")
    with ThreadPoolExecutor(len(servers)) as pool:
        writes = pool.map(
            lambda server: cluster.execute_sql("idle", "INSERT INTO item VALUES (0)", via=server), servers
        )
        time.sleep(3)
        holder.execute_sql("COMMIT", close=True)
        list(writes)


def inject_faults(cluster: Cluster, load: Load, new: Server, old: Server) -> None:
    load.phase = "fault"
    time.sleep(1)
    load.restart_server(new, signal.SIGKILL)
    load.restart_server(old, signal.SIGKILL, binary=PREVIOUS_BINARY)
    cluster.cut_link(new, old)
    cluster.cut_link(old, new)
    time.sleep(6)
    cluster.heal_links()
    time.sleep(15)
    load.phase = "restart"


def check_upgrade(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = [cluster.start_server(f"s{index}", *FLAGS, binary=PREVIOUS_BINARY) for index in range(5)]
    for index, tenant in enumerate([*TENANTS, "idle"]):
        cluster.call_admin("PUT", f"tenants/{tenant}")
        cluster.execute_sql(tenant, "CREATE TABLE item (id)", "CREATE INDEX by_id ON item (id)")
        cluster.call_admin("PATCH", f"tenants/{tenant}", {"durability": ("bucket", "replicated")[index % 2]})
    load = Load(cluster, servers)
    with ThreadPoolExecutor(3 * len(TENANTS)) as pool:
        writers = pool.map(load.insert_rows, 3 * TENANTS)
        try:
            for server in servers[:2]:
                load.restart_server(server, signal.SIGTERM)
            for server in servers[:2]:
                run_mixed_requests(cluster, servers)
                load.restart_server(server, signal.SIGTERM, binary=PREVIOUS_BINARY)
            for server in servers:
                assert cluster.call_admin("GET", "versions")["write_version"] <= PREVIOUS_WRITE_VERSION
                load.restart_server(server, signal.SIGTERM)
                run_mixed_requests(cluster, servers)
                if server in servers[1:3] and not is_control:
                    inject_faults(cluster, load, server, servers[-1])
            [version] = {versions["max"] for versions in cluster.call_admin("GET", "versions")["nodes"].values()}
            wait_until(lambda: cluster.call_admin("GET", "versions")["write_version"] == version, "the write version")
        finally:
            load.is_stopped.set()
        list(writers)
    stored = Counter(
        (tenant, row[0]) for tenant in TENANTS for row in cluster.execute_sql(tenant, "SELECT id FROM item")
    )
    summary = f"(phase, outcome): {dict(Counter((phase, outcome) for _, _, outcome, phase in load.outcomes))}"
    for tenant, row_id, outcome, phase in load.outcomes:
        expected_counts = [1] if outcome == "ok" else [0, 1] if outcome in UNKNOWN_CODES else [0]
        if stored[tenant, row_id] not in expected_counts or (phase == "restart" and outcome != "ok"):
            raise BugFound(f"row {row_id} of {tenant} got {outcome} and has {stored[tenant, row_id]} copies; {summary}")
    return summary


run_case(check_upgrade)
