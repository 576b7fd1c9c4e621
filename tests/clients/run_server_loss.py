"""Loses a tenant's owner twice under @libsql/client traffic, and checks the finally filled file.

The fill is throttled, so each new owner takes writes while most pages are missing. The last
server is then killed and restarted on its own disk without the throttle, and completes the fill
under traffic. TMPDIR needs room for five times the tenant's size.
"""

import argparse
import filecmp
import itertools
import json
import os
import sqlite3
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

from cluster import TENANT, Cluster, start_cluster

ROWS_PER_MB = 1000
TIMEOUT_SECONDS = 600


def create_database(path: Path, row_count: int) -> None:
    """Creates rows of 1 kB on average; one in 50 has overflow pages."""
    with closing(sqlite3.connect(path)) as database:
        database.executescript(f"""
            PRAGMA journal_mode = OFF;
            CREATE TABLE writes (sequence INTEGER PRIMARY KEY, write_id TEXT UNIQUE);
            CREATE TABLE items (id INTEGER PRIMARY KEY, score INTEGER, body TEXT);
            WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT {row_count})
            INSERT INTO items
            SELECT id, id * 7919 % 1000003, hex(randomblob(iif(id % 50, 400, 5000))) FROM ids;
            CREATE INDEX items_by_score ON items (score);
        """)


def wait_for_status(cluster: Cluster, predicate: Callable[[Any], bool]) -> Any:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate(status := cluster.get_status(next(iter(cluster.addresses)))):
        assert time.monotonic() < deadline, f"timeout with status {status}"
        time.sleep(0.1)
    return status


def check_owner_is_filling(cluster: Cluster) -> str:
    """Returns the owner, once it has fetched more pages and still lacks at least half."""
    first_status = wait_for_status(cluster, lambda status: status["state"] != "closed")
    missing_count = first_status["missing_page_count"]
    status = wait_for_status(cluster, lambda status: status["missing_page_count"] != missing_count)
    print("owner {owner}: {missing_page_count} of {page_count} pages missing".format(**status))
    assert status["state"] == "incomplete" and status["owner"] in cluster.addresses, status
    assert status["missing_page_count"] > status["page_count"] / 2, status
    return str(status["owner"])


def run_traffic(cluster: Cluster, history_path: Path, row_count: int) -> None:
    urls = [f"http://{address}/t/{TENANT}/" for address in cluster.addresses.values()]
    client = subprocess.Popen(
        ["node", "--import", "tsx", "traffic.ts", str(history_path), str(row_count), *urls],
        cwd=Path(__file__).parent / "javascript",
        env=os.environ | {"AUTH_TOKEN": cluster.create_token(TENANT)},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    )
    timer = threading.Timer(TIMEOUT_SECONDS, client.kill)
    timer.start()
    cluster.stack.enter_context(client)
    cluster.stack.callback(client.kill)
    cluster.stack.callback(timer.cancel)
    assert client.stdin and client.stdout
    for fault_index in range(3):
        assert client.stdout.readline() == b"failover\n", "the client's writes have stopped"
        owner = check_owner_is_filling(cluster) if fault_index > 0 else cluster.get_owner("a")
        if len(cluster.addresses) == 1:
            cluster.kill_server(owner)
            cluster.start_server(owner)
            wait_for_status(cluster, lambda status: status["state"] == "complete")
        else:
            cluster.destroy_server(owner)
        client.stdin.write(b"done\n")
    client.communicate()
    assert client.returncode == 0, f"the client exited with status {client.returncode}"


def replay_history(
    history_path: Path, actual: sqlite3.Connection, replay: sqlite3.Connection
) -> None:
    """Applies the writes to `replay` in the order that `actual` has, and checks every response."""
    events = defaultdict(list)
    for event in map(json.loads, history_path.read_text().splitlines()):
        events[event["type"]].append(event)
    write_ids = dict(actual.execute("SELECT sequence, write_id FROM writes"))
    for event in events["acknowledged"]:
        assert write_ids.get(event["sequence"]) == event["writeId"], f"lost write: {event}"

    statements = {event["writeId"]: event["statements"] for event in events["sent"]}
    replayed_count = 0

    def replay_until(sequence: int) -> None:
        nonlocal replayed_count
        while replayed_count < sequence:
            replayed_count += 1
            for statement in statements[write_ids[replayed_count]]:
                replay.execute(statement)

    for read in sorted(events["read"], key=lambda read: read["row"][0]):
        assert read["row"][0] >= read["minSequence"], f"stale read: {read}"
        replay_until(read["row"][0])
        assert list(replay.execute(read["sql"]).fetchone()) == read["row"], f"wrong read: {read}"
    replay_until(len(write_ids))

    error_counts = Counter(event["code"] for event in events["error"])
    print(f"{len(events['acknowledged'])} writes acknowledged, {len(write_ids)} applied,")
    print(f"{len(events['read'])} reads checked, errors: {dict(error_counts)}")
    assert not any(code.startswith("SQLITE_") for code in error_counts)


def check_filled_file(cluster: Cluster, source_path: Path, history_path: Path) -> None:
    (owner,) = cluster.addresses
    cluster.call_tenant_api("POST", owner, "/checkpoint")
    filled_path = cluster.get_status(owner)["database_path"]
    restored_path = cluster.directory / "restored.sqlite"
    cluster.run_backup_command("restore", restored_path)
    assert filecmp.cmp(filled_path, restored_path, shallow=False), "the restored file differs"
    restored_path.unlink()
    with (
        closing(sqlite3.connect(f"file:{filled_path}?immutable=1", uri=True)) as actual,
        closing(sqlite3.connect(source_path)) as replay,
    ):
        assert actual.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        replay_history(history_path, actual, replay)
        for table in ("writes", "items"):
            sql = f"SELECT * FROM {table} ORDER BY 1"
            for row, expected_row in itertools.zip_longest(
                actual.execute(sql), replay.execute(sql)
            ):
                assert row == expected_row, f"{table} has {row}, expected {expected_row}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="path of the pagefill executable")
    parser.add_argument("--size-mb", type=int, default=256, help="size of the tenant")
    arguments = parser.parse_args()
    row_count = arguments.size_mb * ROWS_PER_MB
    fill_mb_per_s = max(1, arguments.size_mb // 256)
    with start_cluster(arguments.binary, f"--fill-mb-per-s {fill_mb_per_s}") as cluster:
        source_path = cluster.directory / "source.sqlite"
        history_path = cluster.directory / "history.jsonl"
        create_database(source_path, row_count)
        cluster.run_backup_command("import", source_path)
        run_traffic(cluster, history_path, row_count)
        check_filled_file(cluster, source_path, history_path)
    print(f"ok: two servers lost under a tenant of {arguments.size_mb} MB")


if __name__ == "__main__":
    main()
