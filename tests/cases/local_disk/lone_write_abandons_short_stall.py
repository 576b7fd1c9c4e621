"""A write fails after a disk stall of 5 s although no other writer waits, because it counts as its own waiter.

Trigger: the disk of TMPDIR and the data directory is frozen (`fsfreeze`) for 10 s, and the tenant's only client sends
CREATE INDEX. Expected: it outlasts a stall of under 30 s. `--control` sends it in a transaction that already holds
the write lock, during the same stall.
"""

import threading
import time

from harness import BugFound, Case, Cluster, RequestError, run_case
from support.disk import enter_mount_namespace
from support.power_loss import Disk
from support.processes import run_command
from support.sql import generate_series

CASES = [Case(bug=530)]

STALL_DURATION_S = 10


def check_write(cluster: Cluster, is_control: bool) -> str:
    enter_mount_namespace()
    cluster.start_store("--no-fsync")
    disk = Disk(cluster.directory / "s1", "200M")
    flags = ["--wal-size", "8MiB", "--transaction-idle-timeout", "60s"]
    cluster.start_server("s1", *flags, environment={"TMPDIR": str(disk.directory)})
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", f"CREATE TABLE item AS {generate_series(20000)} SELECT randomblob(500) body FROM series")
    stream = cluster.open_stream("app")
    if is_control:
        stream.execute_sql("BEGIN IMMEDIATE")
    run_command("fsfreeze", "--freeze", disk.directory)
    timer = threading.Timer(STALL_DURATION_S, run_command, ["fsfreeze", "--unfreeze", disk.directory])
    timer.start()
    started_at = time.monotonic()
    try:
        stream.execute_sql("CREATE INDEX item_body ON item (body)", *["COMMIT"] * is_control, close=True)
    except RequestError as error:
        raise BugFound(f"expected the only writer to outlast a stall of {STALL_DURATION_S} s; got {error}") from error
    finally:
        duration_s = time.monotonic() - started_at
        timer.join()
    return f"the write committed after {duration_s:.0f} s"


run_case(check_write)
