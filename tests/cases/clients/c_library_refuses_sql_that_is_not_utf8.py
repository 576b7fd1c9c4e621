"""The C library refuses SQL with a Latin-1 string literal, which a file stores. `--control` uses UTF-8."""

import ctypes
import os
from pathlib import Path

from harness import BINARY, BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=426)]

LIBRARY_PATH = os.environ.get("C_LIBRARY", str(Path(BINARY).with_name("libpagefill_sqlite3.so")))


def check_insert(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    (server,) = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    library = ctypes.CDLL(LIBRARY_PATH)
    library.sqlite3_errmsg.restype = ctypes.c_char_p
    sql = "CREATE TABLE t(value); INSERT INTO t VALUES ('caf\u00e9')".encode("utf-8" if is_control else "latin-1")

    def run_script(name: str) -> str:
        handle = ctypes.c_void_p()
        assert library.sqlite3_open(name.encode(), ctypes.byref(handle)) == 0
        library.sqlite3_exec(handle, sql, None, None, None)
        return library.sqlite3_errmsg(handle).decode()

    expected, actual = run_script(str(cluster.directory / "local.db")), run_script(f"{server.url}/t/app/")
    if actual != expected:
        raise BugFound(f"expected {expected!r}, as on a file, got {actual!r}")
    return actual


run_case(check_insert)
