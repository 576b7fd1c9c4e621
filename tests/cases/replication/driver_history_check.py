"""Runs every Python, C and JavaScript driver under faults, and replays each tenant's history on stock SQLite.

Six servers in three zones have a small and a large tenant at each level. The large ones also get spilled commits and
schema changes. Restores, forks and rounds of `copy` count as reads. Each destructive fault overlaps a transient one.
With `--upgrade`, the servers start as `PAGEFILL_PREVIOUS_BINARY`, and are upgraded with one rollback halfway.

`CLIENT_PYTHON` needs the driver, SQLAlchemy and Django. `--control` injects no fault.
"""

import argparse
import contextlib
import filecmp
import itertools
import json
import os
import pickle
import random
import shutil
import signal
import sqlite3
import struct
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import BINARY, BugFound, Case, Cluster, RequestError, Server, run_case, send_request, wait_until
from support import driver_workload as workload
from support.backup import COPY_BUCKET, SOURCE_BUCKET, query_backup, run_copy
from support.replay_checker import UNKNOWN_OUTCOME, Operation, check_history, list_mutations

CASES = [Case(excluded="a randomized soak test"), Case(flags="--upgrade", excluded="a randomized soak test")]

parser = argparse.ArgumentParser()
parser.add_argument("--seconds", type=float, default=120)
parser.add_argument("--seed", type=int, default=random.randrange(10**6))
parser.add_argument("--faults", help="names of destructive faults, separated by commas")
parser.add_argument("--upgrade", action="store_true")
parser.add_argument("--check-mutations", action="store_true", help="also require that the checker rejects mutations")
OPTIONS, _ = parser.parse_known_args()

INTERPOSER_SOURCE = Path(__file__).resolve().parents[3] / "tools/pagefill-faults/src/interposer.c"
SERVER_FLAGS = ("--worker-threads", 2, "--wal-size", "64MiB", "--page-memory", "256MiB")
TENANTS = {f"{size}-{level}": level for size in ("small", "large") for level in ("bucket", "replicated")}
NATIVE_DRIVERS = ("dbapi", "aio", "sqlalchemy", "django", "c")
PROXY_ADDRESS = "127.0.2.1:8000"
RECOVERY_TIMEOUT_SECONDS = 60
EXPECTED_ERRORS = (
    "OUTCOME_UNKNOWN", "OVERLOADED", "UNAVAILABLE", "TIMEOUT", "STREAM_EXPIRED", "TRANSACTION_", "SQLITE_BUSY",
    "SQLITE_IOERR", "SQLITE_FULL", "SQLITE_ABORT", "TRANSPORT", "HRANA_", "SERVER_ERROR", "CONNECTION",
)  # fmt: skip
STORE_FAULTS = [
    {"kind": "stall", "method": "PUT"}, {"kind": "down"}, {"kind": "lose_reply", "probability": 0.4},
    {"kind": "apply_late", "delay_ms": 2500, "probability": 0.4}, {"kind": "slow", "delay_ms": 700},
    {"kind": "unavailable", "probability": 0.5}, {"kind": "corrupt_body", "probability": 0.2, "key_contains": "/layers/"},
    {"kind": "down", "method": "GET", "key_contains": "/layers/"},
]  # fmt: skip
# The values of `read_fault`, `write_fault` and `sync_fault` in interposer.c.
DISK_STATES = {"stalled": (0, -1, -1), "full": (0, 28, 28), "failed": (5, 5, 5), "healthy": (0, 0, 0)}


class Run:
    def __init__(self, cluster: Cluster):
        self.cluster, self.random = cluster, random.Random(OPTIONS.seed)
        self.operations: dict[str, list[Operation]] = {tenant: [] for tenant in TENANTS}
        self.binaries: dict[str, str] = {}
        self.faults: list[tuple[float, str]] = []
        self.violations: list[str] = []
        self.counts: Counter[str] = Counter()
        self.max_recovery_seconds, self.is_stopped = 0.0, threading.Event()

    def record_fault(self, name: str, subject: object = "") -> None:
        self.faults.append((time.monotonic(), name))
        with open(self.cluster.directory / "faults.log", "a") as file:
            print(f"{time.monotonic():.3f} {time.strftime('%T')} {name} {subject}", file=file)

    def set_disk_state(self, node_id: str, state: str) -> None:
        path = self.cluster.directory / f"{node_id}.control"
        with open(path, "r+b" if path.exists() else "wb") as file:
            file.write(struct.pack("6q", 0, *DISK_STATES[state], 0, 0))

    def start_servers(self, node_ids: list[str], fill_mb_per_s: float = 0.3) -> None:
        """With the interposer, each kill drops the write-ahead log's unsynced writes."""
        for node_id in node_ids:
            index, directory = int(node_id[1:]), self.cluster.directory
            self.set_disk_state(node_id, "healthy")
            environment = {
                "LD_PRELOAD": str(directory / "interposer.so"),
                "PAGEFILL_FAULTS_CONTROL": str(directory / f"{node_id}.control"),
                "PAGEFILL_FAULTS_DIRECTORY": str(directory / node_id),
                "PAGEFILL_FAULTS_SOURCE_IP": f"127.0.1.{index}",
                "PAGEFILL_FILL_MB_PER_S": str(fill_mb_per_s),
            } | ({} if OPTIONS.upgrade else {"PAGEFILL_ZONE": f"zone{index % 3}"})
            binary = self.binaries[node_id]
            self.cluster.start_server(node_id, *SERVER_FLAGS, binary=binary, environment=environment, wait=False)
        for server in map(self.cluster.servers.get, node_ids):
            wait_until(lambda: send_request("GET", f"{server.url}/health"), f"the start of {server.node_id}")

    def start_proxy(self) -> None:
        urls = ",".join(server.url for server in self.cluster.servers.values())
        self.proxy = self.cluster.start_process("proxy", [BINARY, "proxy", "--listen", PROXY_ADDRESS, "--url", urls])
        wait_until(lambda: send_request("GET", f"http://{PROXY_ADDRESS}/health"), "the proxy")

    def start_programs(self, tenant: str) -> Iterator[tuple[str, subprocess.Popen[str]]]:
        """Short timeouts make unknown outcomes, which later reads must settle."""
        for driver, timeout in zip(NATIVE_DRIVERS, self.random.sample((0.15, 0.5, 2, 60, 60), 5), strict=True):
            seeds = self.random.sample(list(self.cluster.servers.values()), 4)
            url = ",".join(f"{server.url}/t/{tenant}/" for server in seeds)
            yield driver, workload.start_program(self.cluster, driver, url, timeout)
        for client, scheme in (("knex", "http"), ("libsql-http", "http"), ("libsql-websocket", "ws")):
            url = f"{scheme}://{PROXY_ADDRESS}/t/{tenant}/"
            yield client, workload.start_program(self.cluster, client.split("-")[0], url)

    def read_backups(self) -> None:
        def record_read(tenant: str, kind: str, start: float, read: Callable[[], list[tuple[Any, ...]]]) -> None:
            operation = Operation(next(workload.operation_ids), "cli", kind, [workload.READ_DIGEST], False, start)
            try:
                operation.results = [list(map(list, read()))]
            except (RuntimeError, RequestError) as error:
                operation.error, operation.message = "UNAVAILABLE", str(error)
            operation.end, operation.is_sql = time.monotonic(), False
            self.operations[tenant].append(operation)

        def read_fork(tenant: str) -> list[tuple[Any, ...]]:
            name = f"fork-{next(workload.operation_ids)}"
            self.cluster.run_cli("fork", tenant, name, *self.cluster.store_flags)
            try:
                return query_backup(self.cluster, SOURCE_BUCKET, name, workload.READ_DIGEST)
            finally:
                with contextlib.suppress(RequestError, StopIteration):
                    self.cluster.call_admin("DELETE", f"tenants/{name}")

        for tenant in itertools.cycle(TENANTS):
            if self.is_stopped.wait(1):
                return
            arguments = (tenant, workload.READ_DIGEST)
            record_read(
                tenant, "restore", time.monotonic(), lambda: query_backup(self.cluster, SOURCE_BUCKET, *arguments)
            )
            if OPTIONS.upgrade:
                continue
            record_read(tenant, "fork", time.monotonic(), lambda: read_fork(tenant))
            start = time.monotonic()
            if run_copy(self.cluster)[0].returncode == 0:
                record_read(tenant, "copy", start, lambda: query_backup(self.cluster, COPY_BUCKET, *arguments))
            else:
                self.counts["failed rounds of copy"] += 1

    def wait_for_recovery(self) -> None:
        """After an acknowledged write, every earlier one is on three disks or in the bucket again."""
        start = time.monotonic()
        for tenant, operations in self.operations.items():
            wait_until(
                lambda: any(entry.is_write and not entry.error and entry.start > start for entry in operations[-200:]),
                f"a write of {tenant}",
                RECOVERY_TIMEOUT_SECONDS,
            )
        self.max_recovery_seconds = max(self.max_recovery_seconds, time.monotonic() - start)

    def check_file_names(self, server: Server) -> None:
        """After a crash, a file that does not have the name of an incomplete one must be a valid database."""
        tenant_directory = server.data_directory / "tenants"
        self.counts["incomplete files after a kill"] += len(list(tenant_directory.glob("*/pages.incomplete")))
        for path in tenant_directory.glob("*/database.sqlite"):
            self.counts["complete files after a kill"] += 1
            with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as database:
                if (rows := database.execute("PRAGMA quick_check(3)").fetchall()) != [("ok",)]:
                    self.violations.append(f"{path} has {rows}")

    def kill_servers(self, servers: list[Server], wipes_disks: bool = False) -> None:
        for server in servers:
            server.process.kill()
        for server in servers:
            server.process.wait()
            self.check_file_names(server)
            if wipes_disks:
                shutil.rmtree(server.data_directory)

    def wait_for_large_commit(self, tenant: str) -> None:
        """Return at a random moment of a spilled transaction or of its upload, or after 5 s without one."""
        deadline, access_log = time.monotonic() + 5, self.cluster.directory / "access.log"
        with open(access_log) as file:
            file.seek(0, os.SEEK_END)
            while time.monotonic() < deadline:
                if any(line.startswith("PUT") and tenant in line and "commit-" in line for line in file):
                    self.counts["faults during the upload of a large commit"] += 1
                    return time.sleep(self.random.uniform(0, 0.15))
                time.sleep(0.005)

    def send_heavy_reads(self, tenant: str, deadline: float) -> None:
        sql = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 200000) SELECT count(*) FROM n"
        while time.monotonic() < deadline:
            try:
                if (rows := self.cluster.execute_sql(tenant, sql)) != [(200000,)]:
                    self.violations.append(f"a heavy read returned {rows}")
                self.counts["heavy reads answered"] += 1
            except RequestError as error:
                self.counts[f"heavy reads with {error.code}"] += 1
                time.sleep(0.05)

    @contextlib.contextmanager
    def inject_transient_fault(self, tenant: str, group: list[Server]) -> Iterator[None]:
        name = self.random.choice(("none", "store", "store_of_member", "cut_links", "kill_proxy", "switch_level"))
        if name != "none":
            self.record_fault(name, rule := self.random.choice(STORE_FAULTS))
        if name.startswith("store"):
            client = {"client": self.random.choice(group).node_id} if name == "store_of_member" else {}
            self.cluster.set_store_faults(rule | client)
        elif name == "cut_links":
            for source, target in self.random.sample(list(itertools.permutations(group, 2)), 3):
                self.cluster.cut_link(source, target)
        elif name == "kill_proxy":
            self.proxy.kill()
            self.proxy.wait()
            self.start_proxy()
        elif name == "switch_level":
            for level in sorted(set(TENANTS.values()), key=TENANTS[tenant].__eq__):
                change = {"durability": level}
                wait_until(lambda: self.cluster.call_admin("PATCH", f"tenants/{tenant}", change), "the level change")
        time.sleep(self.random.uniform(0, 0.5))
        yield
        self.cluster.set_store_faults()
        self.cluster.heal_links()

    def inject_fault(self, name: str) -> None:
        tenant = self.random.choice([tenant for tenant in TENANTS if "large" in tenant or "large" not in name])
        servers, group = list(self.cluster.servers.values()), self.cluster.wait_for_group(tenant)
        action, scope = name.split("_")[:2]
        targets = {
            "owner": group[:1],
            "pair": self.random.sample(group, 2),
            "group": group,
            "zone": [server for server in servers if server.index % 3 == group[0].index % 3],
            "fleet": servers,
        }[scope]
        seconds = self.random.choice((0.3, 1.5, 3, 5))
        with self.inject_transient_fault(tenant, group):
            if "large" in name:
                self.wait_for_large_commit(tenant)
            self.record_fault(name, (tenant, [server.node_id for server in targets], seconds))
            deadline = time.monotonic() + seconds
            if action in ("kill", "wipe"):
                self.kill_servers(targets, action == "wipe")
            elif action == "terminate":
                targets[0].process.terminate()
            elif action == "isolate":
                self.cluster.isolate_servers(*targets)
            elif action in DISK_STATES:
                deadline += 3
                for server in targets:
                    self.set_disk_state(server.node_id, action)
            elif action == "overload":
                with ThreadPoolExecutor(80) as pool:
                    list(pool.map(self.send_heavy_reads, list(TENANTS) * 20, itertools.repeat(deadline + 2)))
            while action in ("freeze", "starve") and time.monotonic() < deadline + 3 * (action == "starve"):
                for signal_number, duration in (
                    (signal.SIGSTOP, seconds if action == "freeze" else 0.19),
                    (signal.SIGCONT, 0.01),
                ):
                    for server in targets:
                        server.process.send_signal(signal_number)
                    time.sleep(duration)
            time.sleep(max(0, deadline - time.monotonic()))
        if action == "terminate":
            targets[0].process.wait(90)
        for server in targets:
            self.set_disk_state(server.node_id, "healthy")
        if action in ("kill", "wipe", "terminate"):
            self.start_servers([server.node_id for server in targets])
        if exited := [server.node_id for server in servers if not server.is_running()]:
            raise BugFound(f"{exited} exited during {name}")
        self.wait_for_recovery()

    def inject_faults(self) -> None:
        names = [
            "kill_owner", "wipe_owner", "freeze_owner", "isolate_owner", "terminate_owner", "starve_owner",
            "wipe_owner_large", "freeze_owner_large", "kill_group_large", "stalled_owner_large", "full_owner_large",
            "failed_owner", "stalled_pair", "wipe_pair", "freeze_pair", "isolate_pair", "kill_group", "kill_fleet",
            "wipe_zone", "freeze_zone", "isolate_zone", "overload_fleet",
        ]  # fmt: skip
        names = OPTIONS.faults.split(",") if OPTIONS.faults else names
        deadline = time.monotonic() + OPTIONS.seconds
        while time.monotonic() < deadline:
            for name in self.random.sample(names, len(names)):
                if time.monotonic() < deadline:
                    self.inject_fault(name)

    def replace_servers(self, node_ids: list[str], binary: str, is_crash: bool) -> None:
        """A crash leaves the last `replicated` commits only in the write-ahead logs."""
        servers = [self.cluster.servers[node_id] for node_id in node_ids]
        self.record_fault("upgrade" if binary == BINARY else "rollback", (node_ids, is_crash))
        if is_crash:
            self.cluster.set_store_faults({"kind": "down", "method": "PUT", "key_contains": "-replicated/"})
            time.sleep(1.5)
            servers = list(self.cluster.servers.values())
            self.kill_servers(servers)
            self.cluster.set_store_faults()
        else:
            servers[0].stop_process(signal.SIGTERM)
        self.binaries |= dict.fromkeys(node_ids, binary)
        # The cluster's write version must not rise before a server of the previous release has registered.
        for is_new in (False, True):
            self.start_servers([s.node_id for s in servers if (self.binaries[s.node_id] == BINARY) == is_new])
        self.wait_for_recovery()

    def upgrade_servers(self) -> None:
        node_ids, previous_binary = list(self.binaries), self.binaries["s1"]
        steps = [
            *(([node_id], BINARY, False) for node_id in node_ids[:3]),
            (node_ids[:3], previous_binary, True),
            (node_ids[:3], BINARY, True),
            *(([node_id], previous_binary, False) for node_id in node_ids[:3]),
            *(([node_id], BINARY, False) for node_id in node_ids[:4]),
            (node_ids[4:], BINARY, True),
        ]
        faults = ("kill_owner", "wipe_owner_large", "freeze_owner", "freeze_pair", "isolate_pair", "wipe_pair")
        wait_until(lambda: self.cluster.call_admin("GET", "versions")["write_version"] == 4, "write version 4")
        for step in steps:
            assert self.cluster.call_admin("GET", "versions")["write_version"] == 4
            self.replace_servers(*step)
            self.inject_fault(self.random.choice(faults))
        self.inject_fault("kill_fleet")

    def check_tenant(self, tenant: str) -> list[str]:
        def get_complete_status() -> Any:
            self.cluster.execute_sql(tenant, workload.READ_LOG)
            self.cluster.call_admin("POST", f"tenants/{tenant}/checkpoint")
            status = self.cluster.call_admin("GET", f"tenants/{tenant}")
            return status["state"] == "complete" and status

        operations, restored_path = self.operations[tenant], self.cluster.directory / f"{tenant}.restored"
        (self.cluster.directory / f"{tenant}.pickle").write_bytes(pickle.dumps(operations))
        owner_path = wait_until(get_complete_status, f"the fill of {tenant}")["database_path"]
        self.cluster.run_cli("restore", tenant, restored_path, *self.cluster.store_flags)
        violations = (
            [] if filecmp.cmp(owner_path, restored_path, False) else ["the owner's file differs from a restore"]
        )
        self.cluster.run_cli("verify", tenant, *self.cluster.store_flags)
        replay_violations, replayed, order = workload.check_restore(restored_path, operations)
        violations += replay_violations
        if not OPTIONS.upgrade and query_backup(self.cluster, COPY_BUCKET, tenant, workload.READ_DIGEST) != (
            replayed.execute(workload.READ_DIGEST).fetchall()
        ):
            violations.append("the copy differs from the replay")
        errors = [entry for entry in operations if entry.error and not entry.error.startswith(EXPECTED_ERRORS)]
        violations += [f"unexpected error: {entry}" for entry in errors[:3]]
        if OPTIONS.check_mutations and not violations and tenant == "small-bucket":
            for name, history in list_mutations(operations, order).items():
                found = check_history(workload.create_database(":memory:"), *history)
                assert any(violation.startswith(name) for violation in found), f"the checker misses: {name}"
        return [f"{tenant}: {violation}" for violation in violations]

    def print_summary(self) -> None:
        operations = [entry for entries in self.operations.values() for entry in entries]
        writes = [entry for entry in operations if entry.is_write]
        interrupted_commits = [
            write
            for write in writes
            if write.commit_start and any(write.commit_start < fault_time < write.end for fault_time, _ in self.faults)
        ]
        summary = {
            "faults": len(self.faults),
            "operations": len(operations),
            "acknowledged writes": sum(not write.error for write in writes),
            "acknowledged reads": sum(not entry.error and not entry.is_write for entry in operations),
            "unknown writes": sum(write.error == UNKNOWN_OUTCOME for write in writes),
            "unknown writes that reads must settle": sum(write.is_settled_by_reads for write in writes),
            "commits in flight at a fault": len(interrupted_commits),
            "longest recovery in seconds": round(self.max_recovery_seconds, 1),
            "faults by name": Counter(name for _, name in self.faults),
            "successes by client": Counter(entry.client for entry in operations if not entry.error),
            "successes by kind": Counter(entry.kind for entry in operations if not entry.error),
            "errors": Counter(entry.error for entry in operations if entry.error),
        }
        print(json.dumps(summary | self.counts), flush=True)

    def run_check(self, is_control: bool) -> str:
        cluster, directory = self.cluster, self.cluster.directory
        subprocess.run(["cc", "-shared", "-fPIC", INTERPOSER_SOURCE, "-o", directory / "interposer.so"], check=True)
        cluster.start_store("--no-fsync", "--access-log", directory / "access.log")
        first_binary = os.environ["PAGEFILL_PREVIOUS_BINARY"] if OPTIONS.upgrade else BINARY
        self.binaries = {f"s{index}": first_binary for index in range(1, 7)}
        self.start_servers(list(self.binaries))
        self.start_proxy()
        workload.create_database(directory / "source.sqlite").close()
        for tenant, level in TENANTS.items():
            command = [first_binary, "import", tenant, directory / "source.sqlite", *cluster.store_flags]
            assert cluster.start_process("import", command).wait() == 0
            cluster.call_admin("PATCH", f"tenants/{tenant}", {"durability": level})
        with ThreadPoolExecutor(64) as pool:
            tasks = [pool.submit(self.read_backups)]
            for tenant, operations in self.operations.items():
                weights = workload.LARGE_WEIGHTS if "large" in tenant else workload.SMALL_WEIGHTS
                for client, process in self.start_programs(tenant):
                    settles_writes = client in NATIVE_DRIVERS or client == "knex"
                    arguments = (client, process, weights, settles_writes, operations, self.is_stopped)
                    tasks.append(pool.submit(workload.run_client, *arguments))
            try:
                self.wait_for_recovery()
                if is_control:
                    time.sleep(OPTIONS.seconds)
                else:
                    self.upgrade_servers() if OPTIONS.upgrade else self.inject_faults()
            finally:
                self.is_stopped.set()
        self.print_summary()
        for task in tasks:
            task.result()
        self.kill_servers(list(cluster.servers.values()))
        self.start_servers(list(self.binaries), fill_mb_per_s=100)
        for tenant in TENANTS:
            wait_until(lambda: cluster.execute_sql(tenant, workload.READ_LOG), f"a read of {tenant}")
        if not OPTIONS.upgrade and (result := run_copy(cluster)[0]).returncode != 0:
            self.violations.append(f"the last round of copy failed: {result.stderr[-500:]}")
        with ThreadPoolExecutor() as pool:
            self.violations += itertools.chain.from_iterable(pool.map(self.check_tenant, TENANTS))
        for path in directory.glob("*.log"):
            lines = path.read_text(errors="replace").splitlines()
            self.violations += [f"{path.name}: {line}" for line in lines if "panicked" in line]
        for violation in self.violations:
            print(f"VIOLATION {violation[:2500]}")
        if self.violations:
            raise BugFound(f"seed {OPTIONS.seed} has {len(self.violations)} violations")
        return f"seed {OPTIONS.seed}"


random.seed(OPTIONS.seed)
run_case(lambda cluster, is_control: Run(cluster).run_check(is_control))
