"""A SELECT outside a transaction must not fail while servers are restarted one at a time with SIGTERM.

Trigger: four clients repeat a cursor of about 8 MB through nginx, while the tenant's owner is
restarted up to six times. The streams have no transaction, temporary object, pragma or stored SQL.
Expected: no request fails with STREAM_EXPIRED.
Control: the result has 0.4 MB, and so fits one chunk of a cursor.
"""

import signal
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.clients import create_tenant, start_cluster, start_nginx
from support.sql import run_cursor

CASES = [Case(bug=83)]

RESOURCES = Resources(seconds=50, cores=3)


def run_restart_case(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster)
    token = create_tenant(cluster, "acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE documents AS WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 2000) "
        "SELECT hex(randomblob(2000)) AS body FROM ids",
        token=token,
    )
    url, lines = f"http://{start_nginx(cluster)}/t/acme", []
    sql = f"SELECT body FROM documents LIMIT {100 if is_control else 2000}"

    def repeat_query() -> None:
        while True:
            try:
                last_entry = run_cursor(url, sql, token)[-1]
                lines.append("ok" if last_entry["type"] == "step_end" else str(last_entry))
            except RequestError as error:
                lines.append(str(error))

    for _ in range(4):
        threading.Thread(target=repeat_query, daemon=True).start()
    for restart_count in range(1, 7):
        time.sleep(3)
        owner = cluster.wait_for_group("acme")[0]
        owner.stop_process(signal.SIGTERM)
        cluster.start_server(owner.node_id)
        if errors := [line for line in lines if "STREAM_EXPIRED" in line]:
            raise BugFound(f"expected no failed SELECT, got {len(errors)} after {restart_count} restarts: {errors[0]}")
    assert lines.count("ok") > 20, lines[-3:]
    return f"{lines.count('ok')} of {len(lines)} queries succeeded"


if __name__ == "__main__":
    run_case(run_restart_case)
