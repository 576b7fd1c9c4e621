"""An open transaction reads a value that an earlier read has shown to be overwritten, and that never returns.

The store applies the commit that changes a value from 'old' to 'new', but answers none of the owner's log requests from
then on. The owner commits to another table, and then changes the value back. The writes come through a proxy, which
then dies. The standby is briefly cut off from the owner, reads the log, and returns 'new'. A transaction that begins
afterwards on the owner gets 'old'. The owner is then killed, so the last commit is lost and the value stays 'new'.

Expected (docs/guarantees.md): each tenant is linearizable, so the transaction gets 'new' or an error. `--control` makes
the last commit write 'newer'.
"""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote

from harness import STORE_URL, BugFound, Case, Cluster, Resources, Server, decode_value, run_case
from support.http import PIPELINE_PATH, get_address, get_outcome, post_json, post_statements
from support.http_relay import HttpRelay, HttpRequest, HttpResponse, hold_connection
from support.proxy import start_proxy
from support.sql import build_requests, retry_sql
from support.tenant import start_group

CASES = [Case(bug=297)]
RESOURCES = Resources(seconds=60)
QUERY = "SELECT value FROM t WHERE id = 1"
# More than the 12 log records that an owner has in flight, so the last commit is announced to no peer.
FILLER_COUNT = 24


def read_value(server: Server, *statements: str, timeout_ms: int) -> str:
    """Return the first value of the last statement, or the error code."""
    body = {"requests": build_requests(*statements)}
    status, response = post_json(get_address(server), PIPELINE_PATH, body, {"Pagefill-Timeout-Ms": str(timeout_ms)})
    if (outcome := get_outcome(status, response)) != "ok":
        return outcome
    return decode_value(response["results"][-1]["response"]["result"]["rows"][0][0])


def check_reads(cluster: Cluster, is_control: bool) -> str:
    relay = HttpRelay(STORE_URL.removeprefix("http://"))
    cluster.store_flags = ["--store", "s3://pagefill", "--store-endpoint", relay.url]
    owner, standby, _ = start_group(cluster)
    cluster.execute_sql("app", "CREATE TABLE filler(value)", "CREATE TABLE unchanged AS SELECT 1", via=owner)
    proxy_address, proxy = start_proxy(cluster, owner.url), cluster.processes[-1]
    assert post_statements(proxy_address, "INSERT INTO t VALUES (1, 'old')") == "ok"
    time.sleep(3)
    assert post_statements(proxy_address, "INSERT INTO filler VALUES (0)") == "ok"
    time.sleep(0.3)
    put_count, standby_reads_log, link_is_healed = itertools.count(), threading.Event(), threading.Event()

    def stall_owner_log(request: HttpRequest) -> HttpResponse | None:
        client = request.headers["authorization"].split("Credential=")[1].split("/")[0]
        is_log_request = "app/log" in unquote(request.path)
        if is_log_request and client == standby.node_id:
            standby_reads_log.set()
            link_is_healed.wait(5)
        if not is_log_request or client != owner.node_id:
            return relay.forward_request(request)
        if request.method == "PUT" and next(put_count) == 0:
            relay.forward_request(request)
        return hold_connection(request)

    relay.handle_request = stall_owner_log
    executor = ThreadPoolExecutor(FILLER_COUNT + 2)
    executor.submit(post_statements, proxy_address, "UPDATE t SET value = 'new'")
    time.sleep(0.2)
    for index in range(FILLER_COUNT):
        executor.submit(post_statements, proxy_address, f"INSERT INTO filler VALUES ({index})")
        time.sleep(0.02)
    executor.submit(post_statements, proxy_address, f"UPDATE t SET value = '{'newer' if is_control else 'old'}'")
    time.sleep(0.1)
    proxy.kill()

    cluster.cut_link(standby, owner)
    read_value(standby, "SELECT * FROM unchanged", timeout_ms=500)
    # The standby reads the log before it takes over. It then reaches the owner again, and stays the standby.
    standby_reads_log.wait(5)
    cluster.heal_links()
    time.sleep(1.5)
    link_is_healed.set()
    time.sleep(0.5)
    cluster.cut_link(standby, owner)
    first_value = read_value(standby, QUERY, timeout_ms=500)
    second_value = read_value(owner, "BEGIN", QUERY, timeout_ms=1000)
    owner.stop_process()
    final_rows = retry_sql(cluster, "app", QUERY, standby, timeout=40)
    summary = (
        f"the standby returned {first_value!r}, then the transaction {second_value!r}, and the last read {final_rows}"
    )
    if (first_value, second_value, final_rows) == ("new", "old", [("new",)]):
        raise BugFound(f"expected 'new' or an error in the transaction: {summary}")
    return summary


run_case(check_reads)
