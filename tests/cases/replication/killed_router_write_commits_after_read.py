"""Writes commit after a read that began after their router's death has shown them absent.

A router has forwarded queued writes, and is killed. Once its process has been reaped, a client reads from the owner.
The owner is paused from just before the kill until that read has been sent, for some tens of milliseconds.
`--no-pause` omits the pause. `--lost-reset` omits it too, and drops the router's TCP resets.
`--control` keeps the faults, and waits 2.1 s before the read.
"""

import http.client
import json
import signal
import subprocess
import sys
import time

from harness import BugFound, Case, Resources, run_case

CASES = [
    Case(bug=33),
    Case(bug=33, flags="--lost-reset"),
]

RESOURCES = Resources(seconds=50)

ROUND_COUNT = 12
WRITE_COUNT = 700
WRITE = (
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000) INSERT INTO t SELECT max(i) FROM n"
)
READ = "SELECT count(*) FROM t"


def send_sql(connection, sql):
    requests = [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]
    connection.request("POST", "/t/app/v3/pipeline", json.dumps({"requests": requests}).encode())


def receive_count(connection):
    response = json.load(connection.getresponse())
    assert "results" in response, response
    return int(response["results"][0]["response"]["result"]["rows"][0][0]["value"])


def run_round(cluster, is_control):
    """Return the row counts of the settling read and of a later one, and the duration of the pause in ms."""
    group = cluster.wait_for_group("app")
    owner = group[0]
    [router] = [server for server in cluster.servers.values() if server not in group]
    reader = http.client.HTTPConnection(owner.host, 8080, timeout=30)
    send_sql(reader, READ)
    receive_count(reader)
    transaction = cluster.open_stream("app", owner)
    transaction.execute_sql("BEGIN IMMEDIATE")
    writers = [http.client.HTTPConnection(router.host, 8080) for _ in range(WRITE_COUNT)]
    for writer in writers:
        send_sql(writer, WRITE)
    time.sleep(0.3)
    transaction.execute_sql("ROLLBACK", close=True)
    has_pause = "--no-pause" not in sys.argv and "--lost-reset" not in sys.argv
    start = time.monotonic()
    if has_pause:
        owner.process.send_signal(signal.SIGSTOP)
    router.process.kill()
    router.process.wait()
    if not is_control:
        send_sql(reader, READ)
    owner.process.send_signal(signal.SIGCONT)
    pause_ms = round((time.monotonic() - start) * 1000) * has_pause
    if is_control:
        time.sleep(2.1)
        send_sql(reader, READ)
    settled_count = receive_count(reader)
    for connection in [reader, *writers]:
        connection.close()
    cluster.start_server(router.node_id, "--worker-threads", "4")
    [(final_count,)] = cluster.execute_sql("app", READ, via=owner)
    return settled_count, final_count, pause_ms


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4, "--worker-threads", "4")
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t (value)")
    if "--lost-reset" in sys.argv:
        chain = "chain input { type filter hook input priority 0; tcp dport 8081 tcp flags & rst == rst drop; }"
        subprocess.run(["nft", "-f", "-"], input=f"table ip partition {{ {chain}; }}", text=True, check=True)
    rounds = [run_round(cluster, is_control) for _ in range(ROUND_COUNT)]
    if violations := [entry for entry in rounds if entry[0] != entry[1]]:
        raise BugFound(
            f"expected no commit after the settling read; got one in {len(violations)} of {ROUND_COUNT} rounds: "
            f"(rows in that read, rows later, pause in ms) {violations}"
        )
    return str(rounds)


run_case(run_scenario)
