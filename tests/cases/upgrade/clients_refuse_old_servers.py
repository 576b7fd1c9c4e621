"""A driver sends a write without its key to servers of `0fdca77`, which can then apply it twice, late or in another history.

It must refuse them with an error that names the upgrade step. With `--proxy` the client is the proxy, and the request
has an application's key. With `--previous-proxy` the servers are current, and the driver calls a proxy of
`PAGEFILL_PREVIOUS_BINARY`, which forwards no keys. `--control` runs only programs of this release.
"""

import json
import os
import sys

from harness import BINARY, BugFound, Case, Cluster, run_case, send_request, wait_until
from support.cluster import SMALL_SERVER_FLAGS
from support.driver_programs import run_python
from support.http import build_pipeline, send_http

CASES = [Case(bug=311), Case(bug=310, flags="--proxy"), Case(bug=306, flags="--previous-proxy")]
PROXY_URL = "http://127.0.0.1:8000"
INSERT = "INSERT INTO t VALUES ('payment')"

PROGRAM = """
import json, os
import pagefill

results = []
for begin in ("", "BEGIN IMMEDIATE; ", "SELECT 1; BEGIN; "):
    try:
        pagefill.connect(os.environ["URL"]).executescript(begin + os.environ["INSERT"] + ("; COMMIT" if begin else ""))
        results.append("ok")
    except pagefill.Error as error:
        results.append(str(error))
print(json.dumps(results))
"""


def check_refusal(cluster: Cluster, is_control: bool) -> str:
    has_old_proxy = "--previous-proxy" in sys.argv
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    binary = BINARY if is_control or has_old_proxy else os.environ["PAGEFILL_0FDCA77_BINARY"]
    url = cluster.start_server("s1", *SMALL_SERVER_FLAGS, binary=binary).url
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t(value)")
    if has_old_proxy or "--proxy" in sys.argv:
        binary = os.environ["PAGEFILL_PREVIOUS_BINARY"] if has_old_proxy and not is_control else BINARY
        cluster.start_process("proxy", [binary, "proxy", "--url", url])
        wait_until(lambda: send_request("GET", f"{PROXY_URL}/health"), "the proxy")
        url = PROXY_URL
    if "--proxy" in sys.argv:
        headers = {"Idempotency-Key": "payment-1"}
        response = send_http("POST", f"{url}/t/app/v2/pipeline", build_pipeline(INSERT), headers=headers)
        results = ["ok" if response.status == 200 else json.loads(response.text)["message"]]
    else:
        results = run_python(cluster, PROGRAM, URL=f"{url}/t/app/", INSERT=INSERT)
    [(row_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM t")
    if is_control:
        assert results == ["ok"] * row_count, results
    elif row_count or not all("`pagefill proxy`" in text and "0059abb1" in text for text in results):
        raise BugFound(f"expected refusals with the upgrade step, got {results} and {row_count} rows")
    return results[0]


run_case(check_refusal)
