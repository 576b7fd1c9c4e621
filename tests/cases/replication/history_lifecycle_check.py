"""Checks the error semantics of creation, deletion, undeletion, restores and level changes under faults.

Each tenant has one sequential client. The checker keeps every state that explains the responses so far:
a success is applied exactly once, an unknown outcome at most once and at any later time, and any other
error not at all. A state is `(current, deleted)`, where `current` is None or `(txid, value, level)`, a field of
None is not known yet, and `deleted` holds the deleted tenants of the name. It takes the options of
`history_check.py`.
"""

import asyncio
import itertools
import random
from collections import Counter

from history_check import OPTIONS, SERVER_FLAGS, STORE_FLAGS, Run

from harness import BugFound, Case, run_case
from support.history_client import CallError, HttpStream
from support.history_workload import get_time, is_ok

CASES = [Case(excluded="a randomized soak test")]

TENANT_COUNT = int(24 * OPTIONS.load)
MAX_PENDING_COUNT = 6
values = itertools.count(1)


def apply_operation(state, operation):
    """Return the state after `operation`, or None if it cannot succeed in `state`."""
    (current, deleted), (kind, argument) = state, operation
    if (current is None) != (kind in ("create", "undelete")) or (kind == "undelete" and not deleted):
        return None
    if kind == "create":
        return (None, 0, "bucket"), deleted
    if kind == "undelete":
        return deleted[-1], deleted[:-1]
    if kind == "delete":
        return None, deleted[-2:] + (current,)
    txid, value, level = current
    if kind == "level":
        return (txid, value, argument), deleted
    return (txid and txid + 1, argument, level), deleted


def refine_state(state, observed):
    if (
        state is None
        or state[0] is None
        or any(None not in pair and pair[0] != pair[1] for pair in zip(state[0], observed))
    ):
        return None
    return tuple(known if new is None else new for known, new in zip(state[0], observed)), state[1]


class Model:
    def __init__(self):
        self.candidates = {((None, ()), ())}

    def add_late_operations(self):
        frontier = list(self.candidates)
        while frontier:
            state, pending = frontier.pop()
            for index, operation in enumerate(pending):
                candidate = (apply_operation(state, operation), pending[:index] + pending[index + 1 :])
                if candidate[0] and candidate not in self.candidates:
                    self.candidates.add(candidate)
                    frontier.append(candidate)

    def advance(self, transition):
        """Return False if no state explains the response."""
        self.add_late_operations()
        candidates = {(transition(state), pending) for state, pending in self.candidates}
        self.candidates = {candidate for candidate in candidates if candidate[0]}
        return bool(self.candidates)

    def add_pending(self, operation):
        self.add_late_operations()
        self.candidates = {(state, (pending + (operation,))[-MAX_PENDING_COUNT:]) for state, pending in self.candidates}


class LifecycleRun(Run):
    async def wait_for_recovery(self):
        for server in self.cluster.servers.values():
            if not server.is_running():
                self.violations.append(("a server exited", (server.node_id, server.log_path.read_text()[-600:])))
                await self.restart_server(server)
        await asyncio.sleep(4)

    async def send_operation(self, tenant, kind, argument, restore_points):
        """Return what the response shows of `(txid, value, level)` afterwards."""
        path = f"tenants/{tenant}"
        if kind in ("read", "write"):
            statements = (
                [f"PRAGMA user_version = {argument}"]
                if kind == "write"
                else ["BEGIN", "PRAGMA user_version", "PRAGMA data_version", "COMMIT"]
            )
            results = await HttpStream(self.http, self.choose_host, tenant).run_batch(statements, True, True)
            if error := next((result for result in results if not is_ok(result)), None):
                raise error
            return (None, None, None) if kind == "write" else (results[2]["rows"][0][0], results[1]["rows"][0][0], None)
        if kind == "restore":
            return (
                (await self.call_admin("POST", f"{path}/restore", {"txid": restore_points[argument]}))["txid"],
                None,
                None,
            )
        if kind == "undelete":
            return (await self.call_admin("POST", f"{path}/undelete"))["txid"], None, None
        if kind == "level":
            await self.call_admin("PATCH", path, {"durability": argument})
        else:
            await self.call_admin({"create": "PUT", "delete": "DELETE"}[kind], path)
        return None, None, None

    async def run_client(self, tenant):
        model, restore_points, trace, exists = Model(), {}, [], False
        while self.is_running:
            await asyncio.sleep(random.random() * 0.4)
            weights = {"read": 5, "write": 4, "restore": 2.5 * bool(restore_points), "level": 1.5, "delete": 0.7}
            if not exists:
                weights = {"read": 1, "create": 1, "undelete": all(state[1] for state, _ in model.candidates)}
            [kind] = random.choices(list(weights), list(weights.values()))
            argument = {"write": next(values), "level": random.choice(["bucket", "replicated", "replicated"])}.get(kind)
            argument = random.choice(list(restore_points)[-4:]) if kind == "restore" else argument
            operation, start, before = (kind, argument), get_time(), set(model.candidates)
            try:
                outcome = await self.send_operation(tenant, kind, argument, restore_points)
                is_explained = model.advance(
                    lambda state: (
                        apply_operation(state, operation)
                        if kind == "delete"
                        else refine_state(state if kind == "read" else apply_operation(state, operation), outcome)
                    )
                )
                exists = kind != "delete"
                if kind == "read":
                    restore_points[outcome[1]] = outcome[0]
            except CallError as error:
                outcome, is_explained = error, True
                if kind == "level" or (error.is_unknown and kind != "read"):
                    model.add_pending(operation)
                elif error.code == "TENANT_EXISTS":
                    is_explained, exists = model.advance(lambda state: state if state[0] else None), True
                elif error.code == "TENANT_NOT_FOUND":
                    is_explained, exists = (
                        model.advance(lambda state: None if state[0] or (kind == "undelete" and state[1]) else state),
                        False,
                    )
            if kind in ("delete", "create", "undelete"):
                restore_points.clear()
            self.counts[kind, getattr(outcome, "code", "ok")] += 1
            trace.append(f"{start:.2f}-{get_time():.2f} {kind} {argument} -> {str(outcome)[:230]}")
            if get_time() - start > 50:
                self.violations.append(("a request took over 50 s", (tenant, trace[-1])))
            if not is_explained:
                self.violations.append(
                    (
                        f"no state explains a {kind}",
                        f"{tenant}, states {list(before)[:3]}\n    " + "\n    ".join(trace[-7:]),
                    )
                )
                return

    async def run_all(self, is_control):
        self.store_process, self.counts = self.cluster.start_store(*STORE_FLAGS), Counter()
        for index in range(OPTIONS.servers):
            self.cluster.start_server(f"s{index + 1}", *SERVER_FLAGS, rack=f"rack{index % OPTIONS.racks}", wait=False)
        await asyncio.gather(*map(self.restart_server, self.cluster.servers.values()))
        self.workloads = dict.fromkeys(f"t{index}" for index in range(TENANT_COUNT))
        tasks = [asyncio.create_task(self.run_client(tenant)) for tenant in self.workloads]
        await self.run_rounds(is_control)
        self.is_running = False
        await asyncio.gather(*tasks)
        for path in self.cluster.directory.glob("s*.log"):
            self.violations += [
                ("panic", f"{path.name}: {line[:300]}")
                for line in path.read_text(errors="replace").splitlines()
                if "panicked" in line
            ]
        print("faults:", sum(self.fault_counts.values()), dict(self.fault_counts))
        print("requests:", sum(self.counts.values()), dict(sorted(self.counts.items())))
        for name, details in self.violations[:12]:
            print("VIOLATION", name, details)
        if self.violations:
            raise BugFound(f"seed {OPTIONS.seed}: {dict(Counter(name for name, _ in self.violations))}")
        return f"seed {OPTIONS.seed}"


random.seed(OPTIONS.seed)
run_case(lambda cluster, is_control: asyncio.run(LifecycleRun(cluster).run_all(is_control)))
