"""Runs a cluster under load and overlapping faults, and checks the recorded history of every tenant.

Each round has a period of faults, a recovery, and a quiet period in which no request may fail. At most two
disks are wiped in a round. At the end the logs are read from the bucket, `history_checker` checks each
history, and each complete local file is compared with `pagefill restore`.

Usage: history_check.py [--seconds N] [--servers N] [--racks N] [--injectors N] [--faults A,B] [--seed N]
`--control` injects no fault. With `--single`, each round has one fault, and the longest gaps are printed.
"""

import argparse
import asyncio
import filecmp
import itertools
import json
import pickle
import random
import re
import shutil
import signal
import sqlite3
import subprocess
from collections import Counter, defaultdict

from harness import FIRST_GROUP_ID, BugFound, Case, run_case
from support.history_checker import check_history, list_undetected_mutations
from support.history_client import CallError, HttpClient, HttpStream
from support.history_workload import SCHEMA, Workload, build_database, get_time, is_ok

CASES = [Case(excluded="a randomized soak test")]


parser = argparse.ArgumentParser()
parser.add_argument("--seconds", type=float, default=100)
parser.add_argument("--servers", type=int, default=5)
parser.add_argument("--racks", type=int, default=5)
parser.add_argument("--injectors", type=int, default=3)
parser.add_argument("--faults")
parser.add_argument("--seed", type=int, default=random.randrange(10**6))
parser.add_argument("--load", type=float, default=1)
parser.add_argument("--duration-scale", type=float, default=1)
parser.add_argument("--single", action="store_true")
parser.add_argument("--no-undo", action="store_true", help="no restore or deletion, as a short retention requires")
parser.add_argument("--server-flags", default="")
parser.add_argument("--store-flags", default="")
OPTIONS, _ = parser.parse_known_args()
SERVER_FLAGS = [
    "--fill-mb-per-s",
    "0.05",
    "--worker-threads",
    "2",
    "--wal-size",
    "64MiB",
    *OPTIONS.server_flags.split(),
]
STORE_FLAGS = ["--no-fsync", *OPTIONS.store_flags.split()]
# Name, level, documents, page size, auto-vacuum, writes and reads a second, and whether it has interactive writes.
TENANTS = [
    ("hot-bucket", "bucket", 12000, 4096, "NONE", 30, 60, False),
    ("hot-replicated", "replicated", 12000, 4096, "NONE", 50, 60, True),
    ("switched", "switched", 6000, 1024, "FULL", 15, 30, True),
    ("small", "replicated", 50, 16384, "NONE", 15, 30, True),
    ("warm-bucket", "bucket", 6000, 4096, "INCREMENTAL", 5, 15, True),
    ("idle", "replicated", 6000, 4096, "NONE", 0.3, 0.5, True),
    ("restored", "switched", 6000, 4096, "NONE", 10, 30, True),
    ("recreated", "switched", 0, 4096, "NONE", 8, 15, True),
]
TENANTS = TENANTS[:-2] if OPTIONS.no_undo else TENANTS
STORE_FAULTS = [
    [{"kind": "down"}], [{"kind": "stall"}], [{"kind": "slow", "delay_ms": 1500}],
    [{"kind": "slow", "delay_ms": 6000, "probability": 0.1}], [{"kind": "unavailable", "probability": 0.5}],
    [{"kind": "internal_error", "probability": 0.3}], [{"kind": "lose_reply", "probability": 0.4}],
    [{"kind": "apply_late", "delay_ms": 2500, "probability": 0.4}], [{"kind": "apply_late", "delay_ms": 9000, "probability": 0.3}],
    [{"kind": "conflict", "probability": 0.4}], [{"kind": "down", "method": "PUT"}], [{"kind": "stall", "method": "PUT"}],
    [{"kind": "down", "method": "GET"}], [{"kind": "stall", "method": "LIST"}], [{"kind": "access_denied"}],
    [{"kind": "bare_status", "status": 404, "probability": 0.3}], [{"kind": "stall", "key_contains": "/log/"}],
    [{"kind": "stall", "key_contains": "manifest"}], [{"kind": "down", "key_contains": "/layers/", "method": "GET"}],
    [{"kind": kind, "probability": 0.1} for kind in ("cut_body", "short_body", "corrupt_body", "stall_body")],
]  # fmt: skip
FAULT_WEIGHTS = {
    "kill": 3, "wipe": 3, "terminate": 2, "drain": 1, "pause": 5, "isolate": 3, "cut": 6, "cut_store": 1,
    "store": 2, "server_store": 5, "kill_store": 0.3, "kill_all": 0.2, "kill_pair": 1, "lossy": 2,
}  # fmt: skip


class Run:
    def __init__(self, cluster):
        self.cluster, self.http, self.started_at = cluster, HttpClient(), get_time()
        self.workloads, self.events, self.fault_counts, self.violations = {}, [], Counter(), []
        self.busy_nodes, self.paused_nodes, self.store_faults, self.groups = set(), set(), {}, {}
        self.wipe_budget, self.is_running, self.rule_ids = 2, True, itertools.count()
        self.quiet_periods, self.lifecycle, self.admin_calls, self.gaps = [], defaultdict(list), [], []
        self.is_store_restarting, self.quiet_get_rates = False, []

    def log_event(self, text):
        self.events.append((get_time(), text))
        with open(self.cluster.directory / "events.txt", "a") as file:
            print(f"{get_time():.3f} {text}", file=file)

    def choose_host(self):
        servers = list(self.cluster.servers.values())
        server = random.choice(servers)
        if server.node_id in self.busy_nodes and (
            OPTIONS.single or random.random() < (0.97 if server.node_id in self.paused_nodes else 0.5)
        ):
            server = random.choice([other for other in servers if other.node_id not in self.busy_nodes] or servers)
        return server.host

    async def call_admin(self, method, path, body=None, timeout=120):
        start, error = get_time(), None
        try:
            return await self.http.send_request(self.choose_host(), method, f"/admin/v1/{path}", body, timeout)
        except CallError as caught:
            error = str(caught)[:400]
            raise
        finally:
            if method != "GET":
                self.admin_calls.append((start, get_time(), f"admin/{method} {path}", error))

    async def poll_groups(self):
        async def poll_group(tenant):
            while self.is_running:
                try:
                    self.groups[tenant] = await self.call_admin("GET", f"tenants/{tenant}", timeout=1)
                except CallError:
                    pass
                await asyncio.sleep(0.3)

        await asyncio.gather(*map(poll_group, self.workloads))

    def choose_victims(self, count=1):
        """Return members of one tenant's group, the owner most often."""
        group = self.groups.get(random.choice(list(self.workloads)), {})
        members = [
            group.get(role)
            for role in random.choice(
                [("owner", "standby", "witness")] * 2
                + [("owner", "witness"), ("standby", "witness"), ("witness", "owner")]
            )
        ]
        others = random.sample(list(self.cluster.servers), len(self.cluster.servers))
        return [self.cluster.servers[node] for node in dict.fromkeys(members + others) if node][:count]

    async def restart_server(self, server):
        deadline = get_time() + 150
        while get_time() < deadline:
            if not server.is_running():
                self.cluster.start_server(server.node_id, *SERVER_FLAGS, wait=False)
            try:
                return await self.http.send_request(server.host, "GET", "/health", timeout=1)
            except CallError:
                await asyncio.sleep(0.2)
        self.violations.append(("a server did not start", server.node_id))

    async def stop_server(self, server, signal_number=signal.SIGKILL):
        start = get_time()
        server.process.send_signal(signal_number)
        while server.is_running():
            await asyncio.sleep(0.02)
            if get_time() - start > 70:
                self.violations.append(("a server did not exit within 70 s of SIGTERM", server.node_id))
                server.process.kill()

    async def apply_rules(self, rules, duration):
        name = f"cut{next(self.rule_ids)}"
        script = f"table ip {name} {{ chain output {{ type filter hook output priority 0; {'; '.join(rules)}; }}; }}"
        await asyncio.to_thread(subprocess.run, ["nft", "-f", "-"], input=script, text=True, check=True)
        await asyncio.sleep(duration)
        await asyncio.to_thread(subprocess.run, ["nft", "delete", "table", "ip", name], check=True)

    async def send_store_faults(self):
        faults = [fault for faults in self.store_faults.values() for fault in faults]
        try:
            await self.http.send_request("127.0.0.1", "PUT", "/_faults", faults, port=9000)
        except CallError as error:
            assert error.status is None, error

    async def inject_fault(self, name):
        duration = random.choice([0.06, 0.15, 0.5, 1, 1.7, 2.2, 3, 4, 6, 9]) * OPTIONS.duration_scale
        duration = 14 * OPTIONS.duration_scale if OPTIONS.single else duration
        victims = self.choose_victims(2)
        server, servers = victims[0], list(self.cluster.servers.values())
        action = random.choice(["drop", "drop", "reject with tcp reset"])

        listing = await asyncio.to_thread(subprocess.check_output, ["ss", "-Htnp", "dport", "8081"], text=True)

        def build_rule(source, target, verdict=action):
            """A closed socket has no group id, so the existing connections are also selected by source port."""
            lines = [line.split() for line in listing.splitlines() if f"pid={source.process.pid}," in line]
            ports = ", ".join({fields[3].split(":")[1] for fields in lines if fields[4] == f"{target.host}:8081"})
            rule = f"meta skgid {FIRST_GROUP_ID + source.index} ip daddr {target.host} tcp dport 8081 {verdict}"
            return rule + (
                f"; ip daddr {target.host} tcp sport {{ {ports} }} tcp dport 8081 drop"
                if ports and verdict == "drop"
                else ""
            )

        stopped = {"kill_all": servers, "kill_pair": victims}.get(
            name, [server] if name in ("kill", "wipe", "terminate", "drain", "pause") else []
        )
        if any(entry.node_id in self.busy_nodes for entry in stopped) or (name == "wipe" and not self.wipe_budget):
            return
        self.busy_nodes.update(entry.node_id for entry in stopped)
        self.fault_counts[name] += 1
        label = f"{name} {server.node_id} {duration:.2f}s"
        if name == "pause":
            self.log_event(label)
            self.paused_nodes.add(server.node_id)
            server.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(duration)
            server.process.send_signal(signal.SIGCONT)
            self.paused_nodes.discard(server.node_id)
        elif stopped:
            self.wipe_budget -= name == "wipe"
            self.log_event(label + " " + ",".join(entry.node_id for entry in stopped))
            if name == "drain":
                try:
                    await self.call_admin("POST", f"nodes/{server.node_id}/drain")
                except CallError:
                    pass
            signal_number = signal.SIGTERM if name in ("terminate", "drain") else signal.SIGKILL
            await asyncio.gather(*(self.stop_server(entry, signal_number) for entry in stopped))
            if name == "wipe":
                await asyncio.to_thread(shutil.rmtree, server.data_directory)
            await asyncio.sleep(duration)
            await asyncio.gather(*map(self.restart_server, stopped))
        elif name in ("isolate", "cut", "lossy"):
            inside = victims[: random.choice([1, 1, 2])]
            pairs = (
                [(first, second) for first in inside for second in servers if second not in inside]
                if name != "cut"
                else [tuple(victims)]
            )
            direction = random.choice(["both", "both", "out", "in"])
            pairs = pairs * (direction != "in") + [pair[::-1] for pair in pairs] * (direction != "out")
            verdict = f"numgen random mod 100 < {random.choice([2, 20])} {action}" if name == "lossy" else action
            self.log_event(
                f"{label} {verdict} " + " ".join(f"{first.node_id}>{second.node_id}" for first, second in pairs)
            )
            await self.apply_rules([build_rule(*pair, verdict) for pair in pairs], duration) if pairs else None
        elif name == "cut_store":
            self.log_event(f"{label} {action} with peers")
            rules = [f"meta skgid {FIRST_GROUP_ID + server.index} tcp dport 9000 {action}"]
            await self.apply_rules(
                rules
                + [
                    build_rule(*pair)
                    for other in servers
                    if other is not server
                    for pair in ((server, other), (other, server))
                ],
                duration,
            )
        elif name in ("store", "server_store"):
            faults = [
                fault | ({"client": server.node_id} if name == "server_store" else {})
                for fault in random.choice(STORE_FAULTS)
            ]
            self.log_event(f"{label} {json.dumps(faults)}")
            fault_id = next(self.rule_ids)
            self.store_faults[fault_id] = faults
            await self.send_store_faults()
            await asyncio.sleep(duration * (1 if OPTIONS.single else random.choice([1, 1, 2])))
            del self.store_faults[fault_id]
            await self.send_store_faults()
        elif name == "kill_store" and not self.is_store_restarting:
            self.log_event(label)
            self.is_store_restarting = True
            self.store_process.kill()
            await asyncio.to_thread(self.store_process.wait)
            await asyncio.sleep(duration)
            self.store_process = await asyncio.to_thread(self.cluster.start_store, *STORE_FLAGS)
            self.is_store_restarting = False
        self.log_event(f"end of {label}")
        self.busy_nodes.difference_update(entry.node_id for entry in stopped)

    async def run_injector(self, weights, deadline):
        while get_time() < deadline:
            await asyncio.sleep(random.random() * 1.5 * OPTIONS.duration_scale)
            await self.inject_fault(random.choices(list(weights), list(weights.values()))[0])

    async def wait_for_recovery(self):
        """Return once every tenant has committed with a whole group, or record a violation after 60 s."""
        start = get_time()
        for server in self.cluster.servers.values():
            if not server.is_running():
                self.violations.append(
                    ("a server exited", (server.node_id, server.process.returncode, server.log_path.read_text()[-600:]))
                )
                await self.restart_server(server)
        roles = ["owner", "standby", "witness"][: min(OPTIONS.servers, 3)]

        async def wait_for_tenant(tenant):
            result, status, available_at = None, None, None
            while get_time() < start + 60:
                stream = HttpStream(self.http, self.choose_host, tenant)
                [result] = await stream.run_statements(
                    ["PRAGMA application_id = " + str(random.randrange(1 << 30))], close=True
                )
                available_at = available_at or (get_time() - start if is_ok(result) else None)
                try:
                    status = await self.call_admin("GET", f"tenants/{tenant}")
                    if is_ok(result) and all(status[role] for role in roles):
                        return available_at, get_time() - start, tenant
                except CallError:
                    pass
                await asyncio.sleep(0.3)
            self.violations.append(
                (
                    "no recovery 60 s after the faults",
                    (start, tenant, str(result), status and status | {"presence_map": None}),
                )
            )
            return available_at or 60, 60, tenant

        times = await asyncio.gather(*map(wait_for_tenant, self.workloads))
        self.log_event(
            f"recovered: first write {max(times)[0]:.1f}s ({max(times)[2]}), whole groups {max(entry[1] for entry in times):.1f}s"
        )

    async def run_rounds(self, is_control):
        weights = {
            name: weight
            for name, weight in FAULT_WEIGHTS.items()
            if not OPTIONS.faults or name in OPTIONS.faults.split(",")
        }
        deadline = get_time() + OPTIONS.seconds
        while get_time() < deadline and not is_control:
            self.wipe_budget = 2 if OPTIONS.racks >= 3 else 100
            if OPTIONS.single:
                groups, start, event_count = dict(self.groups), get_time(), len(self.events)
                await self.inject_fault(random.choices(list(weights), list(weights.values()))[0])
                self.gaps.append((start, get_time(), self.events[event_count][1], groups))
            else:
                round_deadline = min(deadline, get_time() + 25)
                await asyncio.gather(*(self.run_injector(weights, round_deadline) for _ in range(OPTIONS.injectors)))
            await self.wait_for_recovery()
            await asyncio.sleep(2)
            self.quiet_periods.append((get_time(), get_time() + 3))
            before = await self.http.send_request("127.0.0.1", "GET", "/_stats", port=9000)
            await asyncio.sleep(4)
            after = await self.http.send_request("127.0.0.1", "GET", "/_stats", port=9000)
            self.quiet_get_rates.append((after["get_count"] - before["get_count"]) // 4)
        if is_control:
            self.quiet_periods.append((get_time(), deadline))
            await asyncio.sleep(OPTIONS.seconds)

    async def run_operations(self):
        """Changes levels, and requests compactions, snapshots and collections."""

        async def run_operation():
            tenant, level, *_ = random.choice(TENANTS)
            try:
                if level == "switched":
                    await self.call_admin(
                        "PATCH", f"tenants/{tenant}", {"durability": random.choice(["bucket", "replicated"])}
                    )
                elif random.random() < 0.3:
                    await self.call_admin(
                        "POST", f"tenants/{tenant}/{random.choice(['compact', 'snapshot', 'gc', 'checkpoint'])}"
                    )
            except CallError:
                pass

        async with asyncio.TaskGroup() as group:
            while self.is_running:
                group.create_task(run_operation())
                await asyncio.sleep(random.random() * 1.5)

    async def run_exports(self):
        """A `pagefill restore` of the latest state is a read of its tenant."""
        while self.is_running:
            await asyncio.sleep(random.random() * 2)
            tenant, start = (
                random.choice(["small", "small", "idle", "switched", "hot-replicated", *list(self.workloads)[-2:]]),
                get_time(),
            )
            try:
                rows = await self.read_log(tenant)
            except RuntimeError as error:
                self.admin_calls.append(
                    (
                        start,
                        get_time(),
                        f"admin/export/{tenant}",
                        "pagefill restore: " + str(error).split("exited with")[1].strip(),
                    )
                )
                continue
            self.workloads[tenant].counts["exports"] += 1
            conditions = [["head", True, rows[-1][1] if rows else 0], ["seq", True, len(rows)]]
            self.workloads[tenant].observations.append(
                {"kind": "export", "start": start, "end": get_time(), "conditions": conditions}
            )

    async def call_lifecycle(self, tenant, kind, method, path, body=None):
        operation = {"kind": kind, "start": get_time(), "body": body}
        try:
            operation.update(response=await self.call_admin(method, f"tenants/{tenant}{path}", body), outcome="ok")
        except CallError as error:
            operation.update(outcome="unknown" if error.is_unknown else "failed", code=error.code, error=str(error))
        self.lifecycle[tenant].append(operation | {"end": get_time()})
        self.log_event(f"{tenant} {operation}")
        return operation

    async def run_restores(self, tenant="restored"):
        while self.is_running:
            await asyncio.sleep(random.uniform(2, 9))
            if random.random() < 0.25:
                await self.call_lifecycle(tenant, "delete", "DELETE", "")
                await asyncio.sleep(random.random())
                while (await self.call_lifecycle(tenant, "undelete", "POST", "/undelete"))["outcome"] != "ok":
                    if is_ok(
                        (await HttpStream(self.http, self.choose_host, tenant).run_statements(["SELECT 1"], True))[0]
                    ):
                        break
                    await asyncio.sleep(0.5)
                continue
            try:
                points = (await self.call_admin("GET", f"tenants/{tenant}/restore-points?limit=40", timeout=20))[
                    "restore_points"
                ]
            except CallError:
                continue
            if points:
                await self.call_lifecycle(
                    tenant, "restore", "POST", "/restore", {"txid": random.choice(points)["txid"]}
                )

    async def create_schema(self, tenant):
        while True:
            results = await HttpStream(self.http, self.choose_host, tenant).run_batch(
                ["BEGIN", *SCHEMA, "COMMIT"], True, True
            )
            if is_ok(results[-1]) or "already exists" in str(results[1]):
                return
            if "TENANT_NOT_FOUND" in str(results[0]):
                await self.call_lifecycle(tenant, "create", "PUT", "")
            await asyncio.sleep(0.3)

    async def run_recreations(self, tenant="recreated"):
        while self.is_running:
            await asyncio.sleep(random.uniform(4, 12))
            await self.call_lifecycle(tenant, "delete", "DELETE", "")
            await self.call_lifecycle(tenant, "create", "PUT", "")
            await self.create_schema(tenant)

    async def read_log(self, tenant, *flags, keeps_file=False):
        path = self.cluster.directory / f"{tenant}-{next(self.rule_ids)}.restored"
        await asyncio.to_thread(self.cluster.run_cli, "restore", tenant, path, *self.cluster.store_flags, *flags)
        connection = sqlite3.connect(f"file:{path}?immutable=1", uri=True)
        has_log = connection.execute("SELECT 1 FROM sqlite_master WHERE name = 'log'").fetchall()
        rows = connection.execute("SELECT * FROM log ORDER BY seq").fetchall() if has_log else []
        if keeps_file and (report := connection.execute("PRAGMA integrity_check").fetchall()) != [("ok",)]:
            self.violations.append(("integrity_check failed", (tenant, report[:3])))
        connection.close()
        return (rows, path) if keeps_file else path.unlink() or rows

    def match_operation(self, tenant, kind, operations, is_match):
        """Remove and return the recorded operation that explains a restore or a deletion."""
        candidates = [
            entry for entry in operations if entry["kind"] == kind and entry["outcome"] != "failed" and is_match(entry)
        ]
        if not candidates:
            self.violations.append((f"a {kind} was applied that had failed, or was applied twice", tenant))
            return None
        operation = min(candidates, key=lambda entry: entry["outcome"] != "ok")
        operations.remove(operation)
        return operation

    async def read_segments(self, tenant, final_rows):
        operations = list(self.lifecycle[tenant])
        if tenant == "restored":
            points, query = {}, ""
            while True:
                page = (await self.call_admin("GET", f"tenants/{tenant}/restore-points?limit=10000{query}"))[
                    "restore_points"
                ]
                points |= {point["txid"]: point for point in page}
                if len(page) < 10000:
                    break
                query = f"&txid={min(points)}"
            restores = [point for _, point in sorted(points.items()) if point["restored_txid"] is not None]
            segments, initial_rows, operation, semaphore = [], [], None, asyncio.Semaphore(3)

            async def read_state(txid):
                async with semaphore:
                    return await self.read_log(tenant, "--txid", txid)

            logs = await asyncio.gather(
                *(
                    asyncio.gather(*map(read_state, (point["txid"] - 1, point["txid"], point["restored_txid"])))
                    for point in restores
                )
            )
            for point, (before, after, source) in zip(restores, logs):
                segments.append((initial_rows, before, operation))
                if after != source:
                    self.violations.append(("a restored state differs from its source", point))
                initial_rows, operation = after, None
                if not (
                    point["restored_txid"] == point["txid"] - 1
                    and any(entry["kind"] == "undelete" for entry in operations)
                ) or any(
                    entry["kind"] == "restore" and entry.get("response", {}).get("txid") == point["txid"]
                    for entry in operations
                ):
                    operation = self.match_operation(
                        tenant,
                        "restore",
                        operations,
                        lambda entry: (
                            entry["body"]["txid"] == point["restored_txid"]
                            and entry.get("response", point)["txid"] == point["txid"]
                        ),
                    )
            self.violations += [
                ("an acknowledged restore is missing", entry)
                for entry in operations
                if entry["kind"] == "restore" and entry["outcome"] == "ok"
            ]
            return segments + [(initial_rows, final_rows, operation)]
        if tenant == "recreated":
            deleted, segments = (
                (await self.call_admin("GET", f"tenants/{tenant}/restore-points"))["deleted_tenants"],
                [],
            )
            deletions = [entry for entry in operations if entry["kind"] == "delete"]
            outcomes = Counter(entry["outcome"] for entry in deletions)
            if not outcomes["ok"] <= len(deleted) <= outcomes["ok"] + outcomes["unknown"]:
                self.violations.append(("wrong number of deleted tenants", (len(deleted), outcomes)))
            for entry in sorted(deleted, key=lambda entry: entry["epoch"]):
                await self.call_admin("DELETE", f"tenants/{tenant}")
                await self.call_admin("POST", f"tenants/{tenant}/undelete", {"epoch": entry["epoch"]})
                segments.append(([], await self.read_log(tenant), None))
            return segments + [([], final_rows, None)]
        return [([], final_rows, None)]

    async def check_tenant(self, tenant):
        workload, deadline = self.workloads[tenant], get_time() + 40
        # No query reads free pages, and the capped fill would take minutes for them.
        await HttpStream(self.http, self.choose_host, tenant).run_statements(["PRAGMA incremental_vacuum"], True)
        while True:
            await HttpStream(self.http, self.choose_host, tenant).run_statements(
                ["SELECT sum(length(body)), (SELECT count(*) FROM log) FROM documents", "PRAGMA integrity_check"], True
            )
            status = await self.call_admin("POST", f"tenants/{tenant}/checkpoint")
            if status["state"] == "complete" or get_time() > deadline:
                break
            await asyncio.sleep(1)
        local_path = self.cluster.directory / f"{tenant}.local"
        shutil.copyfile(status["database_path"], local_path)
        rows, path = await self.read_log(tenant, keeps_file=True)
        identity = "incomplete" if status["state"] != "complete" else filecmp.cmp(local_path, path, False)
        if not identity:
            self.violations.append(("the local file differs from the restore", tenant))
        if (
            result := await asyncio.to_thread(
                self.cluster.run_cli, "verify", tenant, *self.cluster.store_flags, check=False
            )
        ).returncode:
            self.violations.append(("verify failed", (tenant, result.stderr[-400:])))
        segments = await self.read_segments(tenant, rows)
        arguments = (workload.transactions, workload.observations, segments)
        record = pickle.dumps((*arguments, workload.requests, self.lifecycle[tenant]))
        (self.cluster.directory / f"{tenant}.pickle").write_bytes(record)
        violations = check_history(*arguments) + workload.violations + self.check_existence(tenant)
        assert violations or not (undetected := list_undetected_mutations(*arguments)), undetected
        self.violations += [(f"{tenant}: {name}", details) for name, details in violations]
        outcomes = Counter(entry["commit"] for entry in workload.transactions if entry["rows"])
        print(
            f"{tenant}: transactions {dict(outcomes)}, observations {len(workload.observations)}, segments {len(segments)}, epoch {status['epoch']}, identical {identity}, violations {len(violations)}",
            flush=True,
        )

    def check_existence(self, tenant):
        """TENANT_NOT_FOUND needs an overlapping deletion, and no request succeeds while the tenant is deleted."""
        possible, certain, violations, operations = [], [], [], self.lifecycle[tenant]
        for index, operation in enumerate(operations):
            if operation["kind"] == "delete" and operation["outcome"] != "failed":
                later = [entry for entry in operations[index + 1 :] if entry["kind"] in ("create", "undelete")]
                end = next((entry["end"] for entry in later if entry["outcome"] == "ok"), float("inf"))
                possible.append((operation["start"], end if operation["outcome"] == "ok" else end + 60))
                if operation["outcome"] == "ok" and later:
                    certain.append((operation["end"], later[0]["start"]))
        for request in self.workloads[tenant].requests:
            start, end, _, error = request
            if "TENANT_NOT_FOUND" in (error or "") and not any(
                start < last and end > first for first, last in possible
            ):
                violations.append(("TENANT_NOT_FOUND for an existing tenant", request))
            if not error and any(start > first and end < last for first, last in certain):
                violations.append(("success on a deleted tenant", request))
        return violations

    def report_errors(self):
        errors, quiet_errors, slow = Counter(), Counter(), []
        for tenant, requests in [
            *((tenant, workload.requests) for tenant, workload in self.workloads.items()),
            ("admin", self.admin_calls),
        ]:
            for start, end, kind, error in requests:
                if end - start > 45:
                    slow.append((round(end - start), round(start, 1), tenant, kind, error))
                if not error or re.match("SQLITE_(CONSTRAINT|MISMATCH)|NOT_SENT", error):
                    continue
                text = re.sub(r"[0-9a-f]{2}/[\w/.-]+|\d+", "N", error)[:190]
                errors[("admin " if tenant == "admin" else "") + text] += 1
                if (
                    tenant not in ("restored", "recreated")
                    and "SQLITE_BUSY" not in error
                    and any(first < start < last and end < last + 1 for first, last in self.quiet_periods)
                ):
                    quiet_errors[tenant, kind.split("/")[-1], text] += 1
                if re.search("CORRUPT|NOTADB|INTERNAL:|NOT_JSON|malformed", error):
                    self.violations.append(("unexpected error", (tenant, start, kind, error)))
        print("errors:", *(f"\n  {count:6} {text}" for text, count in errors.most_common(70)))
        print("errors in quiet periods:", *(f"\n  {count:6} {text}" for text, count in quiet_errors.most_common(20)))
        print("GETs a second in quiet periods:", self.quiet_get_rates)
        self.violations += [("a request took over 45 s", entry) for entry in sorted(slow, reverse=True)]
        for start, end, label, groups in self.gaps:
            columns = []
            for tenant in ("hot-bucket", "hot-replicated", "switched", "small"):
                gaps = []
                for prefix in ("write_single", "read_single"):
                    times = sorted(
                        entry[1]
                        for entry in self.workloads[tenant].requests
                        if entry[2].startswith(prefix) and not entry[3] and start < entry[1] < end
                    )
                    gaps.append(max(second - first for first, second in zip([start, *times], [*times, end])))
                columns.append(
                    f"{tenant}[{','.join(str(groups.get(tenant, {}).get(role)) for role in ('owner', 'standby', 'witness'))}] w{gaps[0]:.1f} r{gaps[1]:.1f}"
                )
            print(f"gap {start:.0f} {label[:150]}\n      " + "  ".join(columns))

    async def run_all(self, is_control):
        cluster = self.cluster
        self.store_process = cluster.start_store(*STORE_FLAGS)
        for index in range(OPTIONS.servers):
            cluster.start_server(f"s{index + 1}", *SERVER_FLAGS, rack=f"rack{index % OPTIONS.racks}", wait=False)
        await asyncio.gather(*map(self.restart_server, cluster.servers.values()))

        async def create_tenant(tenant, level, row_count, page_size, auto_vacuum, write_rate, read_rate, has_streams):
            path = cluster.directory / f"{tenant}.source"
            build_database(path, row_count, page_size, auto_vacuum)
            await asyncio.to_thread(cluster.run_cli, "import", tenant, path, *cluster.store_flags)
            path.unlink()
            if level == "replicated":
                await self.call_admin("PATCH", f"tenants/{tenant}", {"durability": level})
            blob_sizes = (10, 10, 50_000, 300_000, 5_000_000) if tenant in ("small", "warm-bucket") else (10, 30_000)
            self.workloads[tenant] = Workload(
                self.http,
                self.choose_host,
                tenant,
                row_count,
                write_rate * OPTIONS.load,
                read_rate * OPTIONS.load,
                blob_sizes,
                has_streams,
            )

        await asyncio.gather(*(create_tenant(*entry) for entry in TENANTS))
        await self.wait_for_recovery()
        routines = [self.poll_groups(), self.run_operations(), self.run_exports()] + (
            [] if OPTIONS.no_undo else [self.run_restores(), self.run_recreations()]
        )
        tasks = [
            asyncio.create_task(routine)
            for routine in routines + [workload.run_requests() for workload in self.workloads.values()]
        ]
        await asyncio.sleep(2)
        await self.run_rounds(is_control)
        self.is_running = False
        for workload in self.workloads.values():
            workload.is_running = False
        await asyncio.wait_for(asyncio.gather(*tasks), 200)
        self.report_errors()
        for tenant, result in zip(
            self.workloads, await asyncio.gather(*map(self.check_tenant, self.workloads), return_exceptions=True)
        ):
            if result:
                self.violations.append((f"{tenant}: the final check failed", repr(result)))
        for path in cluster.directory.glob("s*.log"):
            self.violations += [
                ("panic", f"{path.name}: {line[:300]}")
                for line in path.read_text(errors="replace").splitlines()
                if "panicked" in line
            ]
        print("faults:", sum(self.fault_counts.values()), dict(self.fault_counts))
        print(
            "requests:",
            sum(len(workload.requests) for workload in self.workloads.values()),
            dict(sum((workload.counts for workload in self.workloads.values()), Counter())),
        )
        print(
            "lifecycle:",
            dict(
                Counter((entry["kind"], entry["outcome"]) for entries in self.lifecycle.values() for entry in entries)
            ),
            "level changes:",
            sum("PATCH" in call[2] and not call[3] for call in self.admin_calls),
        )
        print("recoveries:", [text[11:] for _, text in self.events if text.startswith("recovered")])
        shown = Counter()
        for name, details in self.violations:
            shown[name] += 1
            if shown[name] <= 3:
                print("VIOLATION", name, str(details)[:1500])
        if self.violations:
            raise BugFound(f"seed {OPTIONS.seed}: {dict(shown)}")
        return f"seed {OPTIONS.seed}"


if __name__ == "__main__":
    random.seed(OPTIONS.seed)
    run_case(lambda cluster, is_control: asyncio.run(Run(cluster).run_all(is_control)))
