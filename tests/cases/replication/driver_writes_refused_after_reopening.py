"""Without any fault, a driver's writes fail with "the key is too old" for 2 s after their tenant is reopened.

Since the tenant's last transaction, 2,100 requests with an `Idempotency-Key` have changed no row, as a job poller's do.
`--control` sends 2,000 of them.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS, create_tenant
from support.http import build_pipeline, send_http

CASES = [Case(bug=400)]
CLIENT_PROGRAM = """
import sys, pagefill
try:
    pagefill.connect(sys.argv[1], isolation_level=None).execute("INSERT INTO t (value) VALUES ('ready')")
    print("ok")
except pagefill.Error as error:
    print(error)
"""


def check_write(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync", "--worker-threads", 2)
    servers = cluster.start_servers(3, *SMALL_SERVER_FLAGS, "--tenant-idle-timeout", "2s")
    owner, _, _ = create_tenant(cluster, "app")

    def poll_jobs(index: int) -> int:
        body = build_pipeline("UPDATE t SET value = 'taken' WHERE value = 'ready'")
        return send_http("POST", f"{owner.url}/t/app/v3/pipeline", body, headers={"Idempotency-Key": index}).status

    with ThreadPoolExecutor(40) as executor:
        assert set(executor.map(poll_jobs, range(2000 if is_control else 2100))) == {200}
    wait_until(lambda: cluster.call_admin("GET", "tenants")[0]["owner"] is None, "the closure")
    time.sleep(3)
    seeds = ",".join(f"{server.url}/t/app/" for server in servers)
    result = subprocess.check_output([os.environ["CLIENT_PYTHON"], "-c", CLIENT_PROGRAM, seeds], text=True).strip()
    if result != "ok":
        raise BugFound(f"expected the write to succeed, got {result}")
    return "the write succeeds"


run_case(check_write)
