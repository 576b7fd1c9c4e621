"""Checks one tenant's recorded history against the order of its commits.

Every write appends a row `(seq, op, txn, key, claim)` to the table `log`, and sets the register `key` to `op`.
A *segment* is the log before a restore in place or a deletion, or the final log. The segments give the
sequence of all states. Each observation must hold in a state that real time allows, so that the history is
linearizable.

A transaction is `{id, kind, start, end, commit, rows, reads, pipeline}`. `commit` and each row's `outcome` are
`ok`, `failed` or `unknown`. An observation is `{kind, start, end, conditions}`, where a condition is
`[key, is_equal, value]`.
"""

import bisect
import heapq
from collections import defaultdict


def list_row_changes(row):
    seq, op, _, key, claim = row
    return {key: op, "head": op, "seq": seq} | ({f"claim{claim}": 1} if claim is not None else {})


class States:
    def __init__(self, segments):
        """`segments` holds `(initial_rows, rows, lifecycle_operation)`; `rows` starts with `initial_rows`."""
        self.changes, self.count, self.violations = defaultdict(lambda: ([0], [0])), 1, []
        self.row_positions, self.rows, self.lifecycle_positions = defaultdict(list), {}, []
        self.transaction_positions = defaultdict(list)
        for index, (initial_rows, rows, operation) in enumerate(segments):
            if rows[: len(initial_rows)] != initial_rows:
                self.violations.append(("history rewritten", f"segment {index} does not extend its initial state"))
            if index:
                values = dict.fromkeys(self.changes, 0)
                for row in initial_rows:
                    values |= list_row_changes(row)
                self.lifecycle_positions.append((self.add_state(values), operation))
            groups = []
            for offset, row in enumerate(rows[len(initial_rows) :], len(initial_rows) + 1):
                if row[0] != offset:
                    self.violations.append(("log gap", f"row {row} is at index {offset}"))
                if not groups or groups[-1][-1][2] != row[2]:
                    groups.append([])
                groups[-1].append(row)
            for group in groups:
                position = self.add_state({key: value for row in group for key, value in list_row_changes(row).items()})
                self.transaction_positions[group[0][2]].append(position)
                for row in group:
                    self.row_positions[row[1]].append(position)
                    self.rows[row[1]] = row

    def add_state(self, values):
        for key, value in values.items():
            positions, history = self.changes[key]
            if history[-1] != value:
                positions.append(self.count)
                history.append(value)
        self.count += 1
        return self.count - 1

    def find_position(self, conditions, position):
        """Return the first position from `position` on at which all `conditions` hold, or None."""
        while True:
            start = position
            for key, is_equal, value in conditions:
                positions, history = self.changes[key]
                index = bisect.bisect_right(positions, position) - 1
                while index < len(history) and (history[index] == value) != is_equal:
                    index += 1
                if index == len(history):
                    return None
                position = max(position, positions[index])
            if position == start:
                return position


def check_history(transactions, observations, segments):
    """Return the violations as `(name, details)`."""
    states = States(segments)
    violations, events, pipelines = states.violations, [], defaultdict(list)
    sent_ops = {row["op"] for transaction in transactions for row in transaction["rows"]}
    violations += [("unsent row", row) for op, row in states.rows.items() if op not in sent_ops]
    for transaction in transactions:
        positions = states.transaction_positions.get(transaction["id"], [])
        has_ok_row = any(row["outcome"] == "ok" for row in transaction["rows"])
        if transaction.get("pipeline") and transaction["commit"] == "unknown":
            pipelines[transaction["pipeline"]].append((bool(positions), transaction))
        if len(positions) > 1:
            violations.append(("transaction applied twice or in parts", (positions, transaction)))
        if positions and transaction["commit"] == "failed":
            violations.append(("failed transaction applied", transaction))
        if not positions and transaction["commit"] == "ok" and has_ok_row:
            violations.append(("lost transaction", transaction))
        for row in transaction["rows"] if positions else []:
            count = len(states.row_positions.get(row["op"], []))
            if count > 1 or (count, row["outcome"]) in ((0, "ok"), (1, "failed")):
                violations.append((f"row with outcome {row['outcome']} applied {count} times", (row, transaction)))
            elif count and row.get("seq", states.rows[row["op"]][0]) != states.rows[row["op"]][0]:
                violations.append(("wrong RETURNING value", (states.rows[row["op"]], transaction)))
        if positions:
            if states.find_position(transaction["reads"], positions[0] - 1) != positions[0] - 1:
                violations.append(("transaction's reads differ from the state before it", (positions, transaction)))
            end = transaction["end"] if transaction["commit"] == "ok" else float("inf")
            events.append((transaction["start"], end, positions[0], transaction))
    for members in pipelines.values():
        if len({is_applied for is_applied, _ in members}) > 1:
            violations.append(("partial pipeline", members))
    for position, operation in states.lifecycle_positions:
        if operation:
            events.append(
                (
                    operation["start"],
                    operation["end"] if operation["outcome"] == "ok" else float("inf"),
                    position,
                    operation,
                )
            )
    events += [(entry["start"], entry["end"], None, entry) for entry in observations]
    events.sort(key=lambda event: event[0])
    finished, floor, witness = [], 0, None
    for index, (start, end, position, entry) in enumerate(events):
        while finished and finished[0][0] < start:
            _, earlier_position, earlier_index = heapq.heappop(finished)
            if earlier_position > floor:
                floor, witness = earlier_position, events[earlier_index][3]
        if position is None:
            position = states.find_position(entry["conditions"], floor)
            if position is None:
                earliest = states.find_position(entry["conditions"], 0)
                name = "read of a state that never existed" if earliest is None else "stale read"
                violations.append((name, {"read": entry, "earliest": earliest, "floor": floor, "witness": witness}))
                continue
        elif position <= floor:
            violations.append(
                (
                    "write ordered before an earlier result",
                    {"write": entry, "position": position, "floor": floor, "witness": witness},
                )
            )
        heapq.heappush(finished, (end, position, index))
    return violations


def list_undetected_mutations(transactions, observations, segments):
    """Corrupt a valid history in several ways, and return the ways that `check_history` accepts."""
    committed = [
        entry
        for entry in transactions
        if entry["commit"] == "ok" and len(entry["rows"]) == 1 and entry["rows"][0]["outcome"] == "ok"
    ]
    reads = [entry for entry in observations if any(key == "head" and value for key, _, value in entry["conditions"])]
    if len(committed) < 20 or len(reads) < 5 or len(segments) > 1:
        return []
    first, late_time = committed[0], max(entry["end"] for entry in observations) + 1
    others, rows = [entry for entry in transactions if entry is not first], segments[0][1]
    mutations = {
        "failed transaction applied": (others + [first | {"commit": "failed"}], observations, segments),
        "write ordered before an earlier result": (
            others + [first | {"start": late_time, "end": late_time + 1}],
            observations,
            segments,
        ),
        "stale read": (transactions, observations + [reads[0] | {"start": late_time, "end": late_time + 1}], segments),
        "read of a state that never existed": (
            transactions,
            observations + [reads[0] | {"conditions": [["head", True, -1]]}],
            segments,
        ),
        "lost transaction": (transactions, [], [([], [row for row in rows if row[2] != first["id"]], None)]),
        "transaction applied twice or in parts": (
            transactions,
            [],
            [([], rows + [(len(rows) + 1, *rows[0][1:])], None)],
        ),
    }
    return [
        name for name, arguments in mutations.items() if name not in {found for found, _ in check_history(*arguments)}
    ]
