"""Checks a tenant's history by replaying it on stock SQLite.

Every write inserts its id into the table `log`, so the final table is the order of the commits. Each committed write
must return in that order what its client got. Each read, and each transaction that did not commit, must return what
its client got in one state that real time allows.
"""

import dataclasses
import math
import sqlite3
from collections import Counter
from dataclasses import dataclass, field
from typing import Any

CONSTRAINT_ERROR = "SQLITE_CONSTRAINT"
UNKNOWN_OUTCOME = "OUTCOME_UNKNOWN"
MAX_VIOLATION_COUNT = 10


@dataclass
class Operation:
    id: int
    client: str
    kind: str
    statements: list[str]
    is_write: bool
    start: float = 0
    end: float = 0
    commit_start: float | None = None
    results: list[Any] = field(default_factory=list)
    """The rows, or `CONSTRAINT_ERROR`, of each statement that got a response."""
    error: str | None = None
    message: str = ""
    is_settled_by_reads: bool = False
    """Whether a SQL read that begins after this write's unknown outcome decides it."""
    is_sql: bool = True
    """False for the read of a backup, which settles no write."""


def run_statement(database: sqlite3.Connection, sql: str) -> Any:
    try:
        return [list(row) for row in database.execute(sql)]
    except sqlite3.IntegrityError:
        return CONSTRAINT_ERROR


def is_true_of_state(database: sqlite3.Connection, operation: Operation) -> bool:
    """The rowids that an uncommitted transaction has generated may differ. Only `RETURNING seq` shows them."""
    database.execute("BEGIN")
    try:
        return all(
            run_statement(database, sql) == result or sql.endswith("RETURNING seq")
            for sql, result in zip(operation.statements, operation.results, strict=False)
        )
    finally:
        database.execute("ROLLBACK")


def check_outcomes(operations: list[Operation], order: list[int]) -> list[str]:
    writes, counts = {entry.id: entry for entry in operations if entry.is_write}, Counter(order)
    violations = [f"unsent write: {write_id}" for write_id in counts.keys() - writes.keys()]
    for write in writes.values():
        if counts[write.id] > 1:
            violations.append(f"duplicate write: {write}")
        elif counts[write.id] == 0 and write.error is None:
            violations.append(f"lost write: {write}")
        elif counts[write.id] == 1 and write.error not in (None, UNKNOWN_OUTCOME):
            violations.append(f"refused write was applied: {write}")
    return violations


def check_history(database: sqlite3.Connection, operations: list[Operation], order: list[int]) -> list[str]:
    """Take `database` from the initial state to the final one, and return the violations."""
    if violations := check_outcomes(operations, order):
        return violations[:MAX_VIOLATION_COUNT]
    by_id, applied_ids = {entry.id: entry for entry in operations}, set(order)
    writes = [by_id[write_id] for write_id in order]
    reads = [entry for entry in operations if entry.id not in applied_ids and entry.results]
    reads.sort(key=lambda read: read.start)
    # The earliest time at which a write from this position on was acknowledged, or was settled as applied.
    acknowledged_at, settled_at = [math.inf], [math.inf]
    for write in reversed(writes):
        acknowledged_at.append(min(acknowledged_at[-1], math.inf if write.error else write.end))
        settled_at.append(min(settled_at[-1], write.end if write.is_settled_by_reads else math.inf))
    acknowledged_at.reverse()
    settled_at.reverse()
    for position, write in enumerate([*writes, None]):
        # Each read takes the earliest state that explains it, which constrains the others least.
        unplaced, first_end, index = [], math.inf, 0
        while index < len(reads) and (read := reads[index]).start < min(acknowledged_at[position], first_end):
            index += 1
            is_too_late = read.is_sql and read.start > settled_at[position]
            if not is_too_late and is_true_of_state(database, read):
                continue
            if write is None or read.end < write.start:
                unknown = [entry for entry in writes if entry.is_settled_by_reads and entry.end < read.start]
                detail = f"; it must show the write with an unknown outcome {unknown[-1]}" if unknown else ""
                violations.append(f"wrong or stale read, in no state up to {position}: {read}{detail}")
            else:
                unplaced.append(read)
                first_end = min(first_end, read.end)
        reads[:index] = unplaced
        if write and write.start > acknowledged_at[position + 1]:
            violations.append(f"write at {position} precedes one that was acknowledged before it began: {write}")
        if write is None or len(violations) >= MAX_VIOLATION_COUNT:
            break
        database.execute("BEGIN")
        expected = [run_statement(database, sql) for sql in write.statements]
        database.execute("COMMIT")
        if expected[: len(write.results)] != write.results:
            violations.append(f"wrong result of the write at {position}, expected {expected}: {write}")
    return violations


def list_mutations(operations: list[Operation], order: list[int]) -> dict[str, tuple[list[Operation], list[int]]]:
    """Return invalid variants of a valid history, by the start of the violation that each must cause."""

    def replace_operation(operation: Operation, **changes: Any) -> list[Operation]:
        return [dataclasses.replace(entry, **changes) if entry is operation else entry for entry in operations]

    write = next(entry for entry in operations if entry.kind == "autocommit" and not entry.error)
    read = next(entry for entry in operations if entry.kind == "read_log" and not entry.error)
    late_time = max(entry.end for entry in operations) + 1
    return {
        "lost write": (operations, [write_id for write_id in order if write_id != write.id]),
        "duplicate write": (operations, [*order, write.id]),
        "refused write": (replace_operation(write, error="OVERLOADED"), order),
        "wrong result": (replace_operation(write, results=[[[-1]]]), order),
        "write at": (replace_operation(write, start=late_time, end=late_time + 1), order),
        "wrong or stale read": (replace_operation(read, start=late_time, end=late_time + 1), order),
    }
