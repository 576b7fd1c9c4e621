"""Late in a store outage, one abandoned write fails every later read of a `replicated` tenant through the proxy.

Writes are refused once the bucket is 60 s behind, and each refusal takes 1 s. One client stops waiting after 0.3 s.
Other clients then read through the proxy, and directly from a server. `--driver` uses a Python connection with a
timeout of 0.8 s instead of the proxy, and needs `CLIENT_PYTHON`. With `--control` the write waits for its refusal.
"""

import os
import sys
import time
from collections.abc import Callable

from harness import BINARY, BugFound, Case, Cluster, RequestError, Resources, Stream, run_case, wait_until
from support.cluster import create_tenant, start_cluster
from support.http import send_pipeline

CASES = [Case(bug=388), Case(bug=388, flags="--driver")]
RESOURCES = Resources(seconds=100)
PROXY_ADDRESS = "127.0.2.1:8000"
INSERT, SELECT = "INSERT INTO t VALUES (NULL, 'paid')", "SELECT count(*) FROM t"
READ_SECONDS = 15


def start_proxy_client(cluster: Cluster, write_timeout: float) -> Callable[[str], object]:
    seeds = ",".join(server.url for server in cluster.servers.values())
    cluster.start_process("proxy", [BINARY, "proxy", "--listen", PROXY_ADDRESS, "--url", seeds, "--worker-threads", 2])
    url = f"http://{PROXY_ADDRESS}/t/app"
    wait_until(lambda: Stream(url).execute_sql(SELECT, close=True), "the proxy")
    return lambda sql: Stream(url, timeout=write_timeout if sql == INSERT else 70).execute_sql(sql, close=True)


def connect_driver(cluster: Cluster, timeout: float) -> Callable[[str], object]:
    import pagefill

    seeds = ",".join(f"{server.url}/t/app/" for server in cluster.servers.values())
    connection = pagefill.connect(seeds, isolation_level=None, timeout=timeout)

    def execute_sql(sql: str) -> object:
        try:
            return connection.execute(sql).fetchall()
        except pagefill.Error as error:
            raise RequestError(error.code, str(error)) from error

    return execute_sql


def check_reads(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster, 3)
    owner, _, _ = create_tenant(cluster, "app", "replicated")
    if "--driver" in sys.argv:
        execute_sql = connect_driver(cluster, 10 if is_control else 0.8)
    else:
        execute_sql = start_proxy_client(cluster, 10 if is_control else 0.3)
    execute_sql(SELECT)
    cluster.set_store_faults({"kind": "down"})

    def is_write_refused() -> bool:
        time.sleep(1)
        return send_pipeline(owner, "app", INSERT).get_error_code() == "UNAVAILABLE"

    wait_until(is_write_refused, "the refusal of writes", 90)
    execute_sql(SELECT)
    try:
        execute_sql(INSERT)
    except RequestError as error:
        write_code = error.code
    else:
        raise RuntimeError("expected the write to fail")
    # From 2 s after its deadline, no copy of the write can commit.
    time.sleep(3)
    errors, read_count, started_at = [], 0, time.monotonic()
    while time.monotonic() < started_at + READ_SECONDS:
        cluster.execute_sql("app", SELECT, via=owner)
        read_count += 1
        try:
            execute_sql(SELECT)
        except RequestError as error:
            errors.append(error)
        time.sleep(0.2)
    if errors:
        raise BugFound(
            f"expected reads to go on, as they do directly on the owner, but after a write got {write_code}, {len(errors)} of "
            f"{read_count} failed in {time.monotonic() - started_at:.0f} s, the last with {str(errors[-1])[:160]}"
        )
    return f"{read_count} reads succeeded after a write got {write_code}"


if "--driver" in sys.argv and sys.executable != os.environ["CLIENT_PYTHON"]:
    os.execv(os.environ["CLIENT_PYTHON"], [os.environ["CLIENT_PYTHON"], *sys.argv])
run_case(check_reads)
