"""A request that arrived before `revoke` or `quota` runs and commits its writes after that command has returned.

Trigger: a DELETE with the old token waits for the write lock, which a transaction with a new token holds. `revoke`
succeeds, a read shows the rows, and 5 s later the lock is released.
`--pipeline`: no other client. One pipeline runs slow reads for about 40 s, and then the DELETE.
`--quota`: the same pipeline ends in an INSERT of 8 MB, and the command is `quota acme 1MB`.

Expected (docs/security.md): "When the command succeeds, requests with those tokens fail ..., also in open
transactions". (docs/operations.md): `quota` "returns once the tenant's servers enforce it".

`--control` sends the write in a request of its own after the command.
"""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, Cluster, RequestError, Resources, Stream, run_case

CASES = [
    Case(bug=54),
    Case(bug=54, flags="--pipeline"),
    Case(bug=54, flags="--quota"),
]

RESOURCES = Resources(seconds=50, cores=1)

SLOW_READ = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5000000) SELECT count(*) FROM n"


def run_revocation_case(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    cluster.start_store("--no-fsync")
    url = cluster.start_servers(3)[0].url
    cluster.call_admin("PUT", "tenants/acme")

    def create_token() -> str:
        return cluster.run_cli("token", "acme", *cluster.auth_flags).stdout.strip()

    def send_statements(*statements: str) -> str:
        try:
            Stream(f"{url}/t/acme", old_token, timeout=170).execute_sql(*statements, close=True)
            return "ok"
        except RequestError as error:
            return error.code

    def get_state() -> list[tuple]:
        return cluster.execute_sql("acme", "SELECT count(*), sum(length(value)) FROM t", token=new_token)

    old_token = create_token()
    time.sleep(3)
    cutoff = str(int(time.time()) - 1)
    new_token = create_token()
    cluster.execute_sql("acme", "CREATE TABLE t(value)", "INSERT INTO t VALUES (1), (2), (3)", token=new_token)
    is_quota = "--quota" in sys.argv
    write = "INSERT INTO t VALUES (randomblob(8000000))" if is_quota else "DELETE FROM t"
    command = ["quota", "acme", "1MB"] if is_quota else ["revoke", "acme", "--issued-before", cutoff]
    holder, reads = None, []
    if is_quota or "--pipeline" in sys.argv:
        started_at = time.monotonic()
        send_statements(SLOW_READ)
        reads = [SLOW_READ] * round(40 / (time.monotonic() - started_at))
    else:
        holder = cluster.open_stream("acme", token=new_token)
        holder.execute_sql("BEGIN IMMEDIATE")

    def wait_with_open_transaction(condition: Callable[[], bool]) -> None:
        while not condition():
            time.sleep(0.1)
            if holder:
                holder.execute_sql("SELECT 1")

    request = None if is_control else ThreadPoolExecutor().submit(send_statements, *reads, write)
    time.sleep(0.5)
    release_at = time.monotonic() + 5
    operation = ThreadPoolExecutor().submit(cluster.run_cli, *command, "--url", url, *cluster.auth_flags)
    # The command can outlast the idle timeout of the transaction that holds the lock.
    wait_with_open_transaction(operation.done)
    operation.result()
    returned_at = time.monotonic()
    request = request or ThreadPoolExecutor().submit(send_statements, write)
    wait_with_open_transaction(lambda: time.monotonic() >= release_at)
    assert get_state() == [(3, 3)]
    if holder:
        holder.execute_sql("ROLLBACK", close=True)

    outcome, delay = request.result(), time.monotonic() - returned_at
    if (state := get_state()) != [(3, 3)]:
        raise BugFound(
            f"expected 3 rows of 3 bytes, as a read showed 5 s after `{command[0]}`; got {state}, and the write "
            f"returned {outcome} {delay:.0f} s after the command"
        )
    return f"the write returned {outcome}"


run_case(run_revocation_case)
