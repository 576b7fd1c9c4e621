"""Behind a load balancer, `pagefill_django` reports a committed `atomic()` as failed, without OUTCOME_UNKNOWN.

The server is killed while the COMMIT's upload is in flight, and nginx answers 502. The program follows docs/orms.md:
it repeats the block unless the error names OUTCOME_UNKNOWN. `--control` connects without nginx.

"""

import subprocess
import time

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, start_nginx

CASES = [Case(bug=121)]

CLIENT_SOURCE = """
import sys
import django
from django.conf import settings

settings.configure(DATABASES={"default": {"ENGINE": "pagefill_django", "NAME": sys.argv[1]}})
django.setup()
from django.db import OperationalError, connection, transaction

try:
    with transaction.atomic():
        connection.cursor().execute("INSERT INTO payments VALUES (100)")
        print("inserted", flush=True)
        input()
except OperationalError as error:
    print(repr(str(error)[:70]), flush=True)
    input()
    if "OUTCOME_UNKNOWN" not in str(error):
        with transaction.atomic():
            connection.cursor().execute("INSERT INTO payments VALUES (100)")
"""


def check_outcome(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE payments (amount)")
    url = server.url if is_control else f"http://{start_nginx(cluster)}"
    command = [*build_python_command(cluster, CLIENT_SOURCE), f"{url}/t/acme/"]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    assert client.stdout.readline() == "inserted\n"
    cluster.set_store_faults({"kind": "slow", "delay_ms": 800, "method": "PUT"})
    client.stdin.write("\n")
    time.sleep(0.4)
    server.stop_process()
    message = client.stdout.readline()
    time.sleep(1)
    cluster.set_store_faults()
    cluster.start_server("s1")
    assert cluster.execute_sql("acme", "SELECT count(*) FROM payments") == [(1,)], "the COMMIT was not uploaded"
    client.communicate("\n", timeout=60)
    [(row_count,)] = cluster.execute_sql("acme", "SELECT count(*) FROM payments")
    if row_count != 1:
        raise BugFound(f"expected 1 payment, got {row_count}: the first block committed and raised {message}")
    return f"1 payment after {message}"


run_case(check_outcome)
