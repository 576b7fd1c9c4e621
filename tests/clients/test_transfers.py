"""Programs on each driver transfer amounts in one tenant, whose owner is repeatedly destroyed.

A program reads DATABASE_URL and AUTH_TOKEN from its environment, and commands from its input:

- `transfer ID SOURCE TARGET AMOUNT` runs one transaction. That reads the source's balance, inserts
  a row with a generated sequence number, stores the new balance, and prints
  `debited BALANCE SEQUENCE`. It then rolls back a savepoint with a write, credits the target, and
  prints `credited ROW_COUNT`. It reads a line after each of those, and ends with `committed`.
- `read SQL` prints `value TEXT`.

A failed command ends with `error CODE`. No program retries, or reconnects by itself.
"""

import itertools
import json
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import replace
from typing import Any

import pytest

from cluster import TIMEOUT_SECONDS, send_request
from fault_proxy import FaultProxy, Response
from tenant_case import SOURCE_DIRECTORY, TenantTestCase
from transfer_history import ACCOUNT_COUNT, RETRYABLE_CODES, Read, Transfer, check_history

NODE = ["node", "--import", "tsx", "transfers.ts"]
COMMANDS = {
    "SQLAlchemy": [sys.executable, "../sqlalchemy_transfers.py"],
    "async SQLAlchemy": [sys.executable, "../sqlalchemy_transfers.py", "async"],
    "Django": [sys.executable, "../django_transfers.py"],
    "Knex": NODE,
    "MikroORM": [*NODE, "mikro-orm"],
    "Rust": [os.environ["RUST_TRANSFERS_BINARY"]],
}
MOMENTS = ["between writes", "during COMMIT", "before the response to COMMIT"]
# Each account fills several pages, which a new owner must fetch.
SCHEMA = f"""
    CREATE TABLE account (id INTEGER PRIMARY KEY, padding BLOB, balance INTEGER NOT NULL);
    CREATE TABLE transfer (id INTEGER PRIMARY KEY, transfer_id INTEGER NOT NULL UNIQUE);
    WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT {ACCOUNT_COUNT})
    INSERT INTO account SELECT id, randomblob(20000), 0 FROM ids;
"""
READ_SQL = (
    "SELECT json_array((SELECT coalesce(max(id), 0) FROM transfer),"
    " EXISTS (SELECT 1 FROM transfer WHERE transfer_id = {}),"
    " json((SELECT json_group_array(balance ORDER BY id) FROM account))) AS value"
)


class Workload:
    """Drives each program from a thread, and records their answers."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.transfer_ids = itertools.count(1)
        self.transfers: list[Transfer] = []
        self.reads: list[Read] = []
        self.max_sequence = 0
        self.is_stopped = False
        self.lock = threading.Lock()
        self.current_transfers: dict[str, Transfer] = {}
        # Each runs once, while its program waits between two writes of a transaction.
        self.hooks: dict[str, Callable[[], None]] = {}

    def run_program(self, name: str, process: subprocess.Popen[str]) -> None:
        def send_line(line: str) -> list[str]:
            assert process.stdin and process.stdout
            print(line, file=process.stdin, flush=True)
            words = process.stdout.readline().split()
            assert words, f"{name} has exited"
            return words

        while not self.is_stopped:
            transfer = self.run_transfer(name, send_line)
            self.run_read(transfer, send_line)

    def run_transfer(self, name: str, send_line: Callable[[str], list[str]]) -> Transfer:
        source, target = self.random.sample(range(ACCOUNT_COUNT), 2)
        transfer_id, amount = next(self.transfer_ids), self.random.randrange(2, 10**6)
        transfer = Transfer(name, transfer_id, source, target, amount, self.max_sequence)
        self.current_transfers[name] = transfer
        word, *values = send_line(f"transfer {transfer_id} {source} {target} {amount}")
        while word in ("debited", "credited"):
            if word == "debited":
                transfer.source_balance, transfer.sequence = map(int, values)
                self.hooks.pop(name, lambda: None)()
            else:
                (transfer.credited_row_count,) = map(int, values)
            word, *values = send_line("continue")
        transfer.outcome = values[0] if word == "error" else word
        if transfer.outcome == "committed":
            self.observe_sequence(transfer.sequence or 0)
        self.transfers.append(transfer)
        return transfer

    def run_read(self, transfer: Transfer, send_line: Callable[[str], list[str]]) -> None:
        min_sequence = self.max_sequence
        word, value = send_line(f"read {READ_SQL.format(transfer.transfer_id)}")
        if word == "error":
            assert value in RETRYABLE_CODES, f"a read of {transfer.program} failed with {value}"
            return
        sequence, is_applied, balances = json.loads(value)
        self.observe_sequence(sequence)
        self.reads.append(
            Read(
                transfer.program, transfer.transfer_id, min_sequence, sequence, is_applied, balances
            )
        )

    def observe_sequence(self, sequence: int) -> None:
        with self.lock:
            self.max_sequence = max(self.max_sequence, sequence)


class TransferTestCase(TenantTestCase):
    durability: str
    # Whether JavaScript programs have a `pagefill proxy`.
    has_failover = False

    def wait_until(self, predicate: Callable[[], object]) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not predicate():
            for future in self.futures:
                if future.done():
                    future.result()
            self.assertLess(time.monotonic(), deadline, self.workload.transfers[-20:])
            time.sleep(0.01)

    def wait_for_commits(self) -> None:
        """Returns once every program has committed again."""
        start = len(self.workload.transfers)

        def get_committing_programs() -> set[str]:
            transfers = self.workload.transfers[start:]
            return {transfer.program for transfer in transfers if transfer.outcome == "committed"}

        self.wait_until(lambda: get_committing_programs() == COMMANDS.keys())

    def start_programs(self) -> None:
        """Each program has a proxy that prefers another server, the owner included."""
        addresses = list(self.cluster.addresses.values())
        executor = self.enterContext(ThreadPoolExecutor(len(COMMANDS)))
        self.futures: list[Future[None]] = []
        self.proxies: dict[str, FaultProxy] = {}
        for name, command in COMMANDS.items():
            addresses = addresses[1:] + addresses[:1]
            self.proxies[name] = self.enterContext(FaultProxy(*addresses))
            self.proxies[name].forwards_repeats = True
            address = self.proxies[name].address
            if self.has_failover and command[0] == "node":
                address = self.cluster.start_proxy(address)
            url = f"http://{address}/t/{self.tenant}/"
            process = subprocess.Popen(
                command,
                cwd=SOURCE_DIRECTORY / "javascript",
                env=os.environ | {"DATABASE_URL": url, "AUTH_TOKEN": self.token},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            self.addCleanup(process.wait)
            self.addCleanup(process.kill)
            self.futures.append(executor.submit(self.workload.run_program, name, process))

    def wait_for_complete_group(self) -> str:
        """Returns the owner, once the tenant has its durability level again."""

        def is_complete() -> bool:
            status = self.cluster.get_status("a", self.tenant)
            is_replicated = self.durability == "replicated"
            return status["standby"] is not None and status["is_replicating"] == is_replicated

        self.wait_until(is_complete)
        return self.cluster.get_owner("a", self.tenant)

    def destroy_owner(self, owner: str, program: str, moment: str) -> None:
        """Destroys `owner` at one of the `MOMENTS` in a transaction of `program`."""
        proxy, is_destroyed = self.proxies[program], threading.Event()

        def wipe_owner() -> None:
            self.cluster.wipe_server(owner)
            is_destroyed.set()

        def fail_commit(body: bytes, forward: Callable[[bytes], Response]) -> Response | None:
            proxy.rule = ("", None)
            if moment == "during COMMIT":
                # A commit takes about 1 ms with replicas, and 30 to 80 ms with the store.
                max_seconds = 0.002 if self.durability == "replicated" else 0.08
                threading.Timer(self.workload.random.uniform(0, max_seconds), wipe_owner).start()
                return forward(body)
            status, response = forward(body)
            if status != 200 or b'"code"' in response:
                proxy.rule = ("COMMIT", fail_commit)
                return status, response
            self.workload.current_transfers[program].is_acknowledged_to_proxy = True
            wipe_owner()
            return None

        addresses = proxy.upstream_addresses
        if moment == "between writes":
            self.workload.hooks[program] = wipe_owner
        else:
            # Another server would forward the COMMIT again, and hide the loss.
            proxy.upstream_addresses = (self.cluster.addresses[owner], *addresses)
            proxy.rule = ("COMMIT", fail_commit)
        self.wait_until(is_destroyed.is_set)
        proxy.upstream_addresses = addresses

    def check_transfers(self) -> None:
        seed = random.randrange(2**32)
        print(f"seed {seed}")
        self.workload = Workload(seed)
        self.create_tenant(SCHEMA)
        url = f"http://{self.address}/admin/v1/tenants/{self.tenant}"
        send_request("PATCH", url, self.cluster.admin_token, {"durability": self.durability})
        self.start_programs()
        self.wait_for_commits()
        for program, moment in itertools.product(COMMANDS, MOMENTS):
            owner = self.wait_for_complete_group()
            self.destroy_owner(owner, program, moment)
            self.wait_for_commits()
            self.cluster.start_server(owner)
        self.workload.is_stopped = True
        for future in self.futures:
            future.result(TIMEOUT_SECONDS)

        transfers, reads = self.workload.transfers, self.workload.reads
        print(f"{len(transfers)} transfers and {len(reads)} reads")
        for name in COMMANDS:
            print(name, dict(Counter(item.outcome for item in transfers if item.program == name)))
        applied_ids = self.query_rows("SELECT transfer_id FROM transfer ORDER BY id")
        balances = self.query_rows("SELECT balance FROM account ORDER BY id")
        check_history(
            transfers, reads, [row[0] for row in applied_ids], [row[0] for row in balances]
        )
        # Only a JavaScript program without a proxy has nothing that repeats a COMMIT.
        for item in transfers:
            if self.has_failover or COMMANDS[item.program][0] != "node":
                self.assertNotEqual(item.outcome, "OUTCOME_UNKNOWN", item)
        self.assertEqual(self.query_rows("PRAGMA integrity_check"), [("ok",)])


class BucketTransferTest(TransferTestCase):
    durability = "bucket"

    def test_every_answer_holds_through_the_loss_of_owners(self) -> None:
        self.check_transfers()


class ReplicatedTransferTest(TransferTestCase):
    durability = "replicated"

    def test_every_answer_holds_through_the_loss_of_owners(self) -> None:
        self.check_transfers()


class BucketFailoverTest(BucketTransferTest):
    has_failover = True


class ReplicatedFailoverTest(ReplicatedTransferTest):
    has_failover = True


BALANCES = [-5, 5] + [0] * (ACCOUNT_COUNT - 2)
EMPTY_BALANCES = [0] * ACCOUNT_COUNT


@pytest.mark.parametrize(
    ("expected_message", "transfer_changes", "read_changes", "applied_ids", "balances"),
    [
        ("lost", {}, {}, [], EMPTY_BALANCES),
        (
            "lost",
            {"outcome": "OUTCOME_UNKNOWN", "is_acknowledged_to_proxy": True},
            {},
            [],
            EMPTY_BALANCES,
        ),
        ("applied", {"outcome": "STREAM_EXPIRED"}, {}, [7], BALANCES),
        ("applied at 2", {}, {}, [7, 7], BALANCES),
        ("partial transaction", {}, {}, [7], [-5, *EMPTY_BALANCES[1:]]),
        ("unexpected error", {"outcome": "SQLITE_ERROR"}, {}, [], EMPTY_BALANCES),
        ("wrong row count", {"credited_row_count": 0}, {}, [7], BALANCES),
        ("wrong balance:", {"source_balance": 1}, {}, [7], BALANCES),
        ("stale: Transfer", {"min_sequence": 1}, {}, [7], BALANCES),
        ("stale: Read", {}, {"sequence": 0}, [7], BALANCES),
        ("wrong balances", {}, {"balances": EMPTY_BALANCES}, [7], BALANCES),
        (
            "unsettled",
            {"outcome": "OUTCOME_UNKNOWN"},
            {"is_transfer_applied": False},
            [7],
            BALANCES,
        ),
    ],
)
def test_checker_finds_a_planted_violation(
    expected_message: str,
    transfer_changes: dict[str, Any],
    read_changes: dict[str, Any],
    applied_ids: list[int],
    balances: list[int],
) -> None:
    transfer = Transfer("program", 7, 0, 1, 5, 0, 0, 1, 1, "committed")
    read = Read("program", 7, 1, 1, True, BALANCES)
    check_history([transfer], [read], [7], BALANCES)
    transfer, read = replace(transfer, **transfer_changes), replace(read, **read_changes)
    with pytest.raises(AssertionError, match=expected_message):
        check_history([transfer], [read], applied_ids, balances)


@pytest.mark.parametrize(
    ("min_sequence", "source_balance", "is_valid"),
    [(0, -15, True), (0, -10, True), (0, -5, False), (3, -10, False), (0, 1, False)],
)
def test_checker_allows_a_lost_transaction_only_the_pending_commits(
    min_sequence: int, source_balance: int, is_valid: bool
) -> None:
    transfers = [
        Transfer("first", index + 1, 0, 1, 5, index, -5 * index, index + 1, 1, "committed")
        for index in range(3)
    ]
    transfers.append(
        Transfer("second", 9, 0, 1, 5, min_sequence, source_balance, 4, 1, "STREAM_EXPIRED")
    )
    with nullcontext() if is_valid else pytest.raises(AssertionError, match="wrong balance:"):
        check_history(transfers, [], [1, 2, 3], [-15, 15, *EMPTY_BALANCES[2:]])
