"""A driver's write waits for its whole timeout and gets `OUTCOME_UNKNOWN`, while its tenant serves other writers.

Other clients commit about 250 times a second, and 2,500 times after the connection's last write. Then the owner and
the standby fall silent, or, with `--client-outage`, the client's connections are reset for 13 s. The write that follows
never runs, and no server can decide its timed key. With `--control` only the owner falls silent, or the outage lasts 5 s.
"""

import os
import signal
import subprocess
import sys
import threading
import time

from harness import BINARY, BugFound, Case, Cluster, RequestError, Resources, Stream, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS, create_tenant

CASES = [Case(bug=309, expected_failure="."), Case(bug=309, flags="--client-outage", expected_failure=".")]
RESOURCES = Resources(seconds=70, cores=1)
CLIENT_GROUP_ID = 62000
CLIENT_PROGRAM = """
import sys, pagefill
connection = pagefill.connect(sys.argv[1], isolation_level=None, timeout=30)
for line in sys.stdin:
    try:
        connection.execute("INSERT INTO t (value) VALUES (?)", [line.strip()])
        print("ok", flush=True)
    except pagefill.Error as error:
        print(error, flush=True)
"""


def check_write(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    servers = cluster.start_servers(5, *SMALL_SERVER_FLAGS)
    create_tenant(cluster, "app")
    proxy_seeds = ",".join(server.url for server in servers)
    cluster.start_process("proxy", [BINARY, "proxy", "--url", proxy_seeds, "--worker-threads", 2])
    seeds = ",".join(f"{server.url}/t/app/" for server in servers)
    client = subprocess.Popen(
        [os.environ["CLIENT_PYTHON"], "-c", CLIENT_PROGRAM, seeds],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1, group=CLIENT_GROUP_ID,
    )  # fmt: skip
    cluster.processes.append(client)

    def write_with_driver(value: str) -> str:
        print(value, file=client.stdin)
        return client.stdout.readline().strip()

    commit_times: list[float] = []

    def write_through_proxy() -> None:
        for _ in range(1000):
            try:
                Stream("http://127.0.0.1:8000/t/app").execute_sql("INSERT INTO t (value) VALUES ('other')", close=True)
                commit_times.append(time.monotonic())
            except RequestError:
                pass
            time.sleep(0.04)

    for _ in range(3):
        assert write_with_driver("early") == "ok"
    for _ in range(30):
        threading.Thread(target=write_through_proxy, daemon=True).start()
    wait_until(lambda: len(commit_times) > 2500, "2,500 commits")
    owner, standby, witness = cluster.wait_for_group("app")
    if "--client-outage" in sys.argv:
        rule = f"meta skgid {CLIENT_GROUP_ID} tcp dport 8080 reject with tcp reset"
        chain = f"chain output {{ type filter hook output priority 0; {rule}; }}"
        subprocess.run(["nft", "-f", "-"], input=f"table ip partition {{ {chain}; }}", text=True, check=True)
        threading.Timer(5 if is_control else 13, cluster.heal_links).start()
    else:
        for server in [owner] if is_control else [owner, standby]:
            server.process.send_signal(signal.SIGSTOP)
    started_at = time.monotonic()
    result = write_with_driver("checked")
    duration, other_count = time.monotonic() - started_at, sum(time > started_at for time in commit_times)
    [(row_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM t WHERE value = 'checked'", via=witness)
    refusal_count = sum(server.log_path.read_text().count("too old to tell") for server in servers)
    if "OUTCOME_UNKNOWN" in result or row_count != (result == "ok"):
        raise BugFound(
            f"expected a known outcome, as the tenant took {other_count} other writes meanwhile; got {result!r} after "
            f"{duration:.1f} s, with {row_count} rows, and {refusal_count} copies refused as too old"
        )
    return f"the write returned {result!r} after {duration:.1f} s"


run_case(check_write)
