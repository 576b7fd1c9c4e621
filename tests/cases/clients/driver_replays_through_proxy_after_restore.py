"""The Python driver, connected to `pagefill proxy`, replays a transaction that a restore in place has ended.

`--control` connects the driver to the servers.
"""

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_python
from support.proxy import start_tenant_proxy
from support.tenant import list_seed_urls, start_group

CASES = [Case(bug=306)]

PROGRAM = """
import json, os, threading, urllib.request
import pagefill

def restore_tenant():
    url, body = f"{os.environ['SERVER_URL']}/admin/v1/tenants/app/restore", {"txid": int(os.environ["TXID"])}
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    urllib.request.urlopen(request).read()

connection = pagefill.connect(os.environ["URL"])
connection.execute("INSERT INTO t VALUES (100, 'written before the restore')")
restore = threading.Thread(target=restore_tenant)
restore.start()
try:
    for index in range(300):
        if not restore.is_alive():
            break
        restore.join(0.1)
        connection.execute("INSERT INTO t VALUES (?, 'written later')", [101 + index])
    connection.commit()
    outcome = "success"
except pagefill.Error as error:
    outcome = error.code
    connection.rollback()
restore.join()
print(json.dumps(outcome))
"""


def check_transaction(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    txid = cluster.call_admin("GET", "tenants/app")["txid"]
    cluster.execute_sql("app", "INSERT INTO t VALUES (1, 'removed by the restore')")
    url = list_seed_urls(cluster) if is_control else start_tenant_proxy(cluster)
    outcome = run_python(cluster, PROGRAM, URL=url, SERVER_URL=owner.url, TXID=str(txid))
    rows = cluster.execute_sql("app", "SELECT * FROM t WHERE id <= 100")
    if (1, "removed by the restore") in rows:
        raise RuntimeError("the restore had no effect")
    if rows:
        raise BugFound(f"expected an empty table after the restore, got {rows}; the transaction's outcome: {outcome}")
    return f"the table is empty; the transaction's outcome: {outcome}"


run_case(check_transaction)
