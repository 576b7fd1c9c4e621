"""A read of a local page waits for a disk whose reads stall, although the bucket has that page.

A fanotify listener leaves each read of the tenant's file unanswered. Expected: the query gets its pages from the
bucket. `--control` allows every read.
"""

import ctypes
import os
import signal
import struct
import threading

from harness import BugFound, Case, Cluster, RequestError, run_case, wait_until
from support.cluster import SMALL_SERVER_FLAGS
from support.tenant import start_tenant_server

CASES = [
    Case(bug=502, expected_failure="expected a row within 8 s", excluded="It needs the permission events of fanotify")
]
FAN_CLOEXEC, FAN_CLASS_CONTENT, FAN_MARK_ADD, FAN_ACCESS_PERM, FAN_ALLOW, AT_FDCWD = 1, 4, 1, 0x20000, 1, -100
EVENT = struct.Struct("IBBHQii")
TIMEOUT = 8


def intercept_reads(path: str, may_read: threading.Event) -> None:
    """Make each read of `path` through a later descriptor wait for `may_read`."""
    libc = ctypes.CDLL(None, use_errno=True)
    listener = libc.fanotify_init(FAN_CLOEXEC | FAN_CLASS_CONTENT, os.O_RDONLY)
    status = libc.fanotify_mark(listener, FAN_MARK_ADD, ctypes.c_uint64(FAN_ACCESS_PERM), AT_FDCWD, path.encode())
    assert listener >= 0 and status == 0, os.strerror(ctypes.get_errno())

    def allow_reads() -> None:
        while event := os.read(listener, EVENT.size):
            descriptor = EVENT.unpack(event)[5]
            may_read.wait()
            os.write(listener, struct.pack("iI", descriptor, FAN_ALLOW))
            os.close(descriptor)

    threading.Thread(target=allow_reads, daemon=True).start()


def check_read(cluster: Cluster, is_control: bool) -> str:
    server = start_tenant_server(cluster, "CREATE TABLE documents AS SELECT randomblob(1000000) AS body")
    cluster.call_admin("POST", "tenants/app/snapshot")

    def wait_for_file() -> str:
        wait_until(lambda: cluster.call_admin("POST", "tenants/app/checkpoint")["state"] == "complete", "the fill")
        return cluster.call_admin("GET", "tenants/app")["database_path"]

    path, may_read = wait_for_file(), threading.Event()
    server.stop_process(signal.SIGTERM)
    may_read.set()
    intercept_reads(path, may_read)
    cluster.start_server(server.node_id, *SMALL_SERVER_FLAGS)
    cluster.execute_sql("app", "SELECT count(*) FROM sqlite_schema")
    assert wait_for_file() == path
    if not is_control:
        may_read.clear()
    stream = cluster.open_stream("app")
    stream.timeout = TIMEOUT
    try:
        assert stream.execute_sql("SELECT length(hex(body)) FROM documents", close=True) == [(2_000_000,)]
    except RequestError as error:
        raise BugFound(f"expected a row within {TIMEOUT} s, got {error}") from error
    finally:
        may_read.set()
    return "the query was answered"


run_case(check_read)
