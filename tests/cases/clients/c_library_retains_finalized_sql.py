"""The C library keeps the text of 2,048 finalized statements, whatever their size. `--control` opens a local file."""

import ctypes
import os
import resource
from pathlib import Path

from harness import BINARY, BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=429)]

LIBRARY_PATH = os.environ.get("C_LIBRARY", str(Path(BINARY).with_name("libpagefill_sqlite3.so")))
STATEMENT_COUNT = 300
MAX_GROWTH_MIB = 100
SQLITE_ROW = 100


def get_peak_mib() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


def check_memory(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    (server,) = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    library, handle, statement = ctypes.CDLL(LIBRARY_PATH), ctypes.c_void_p(), ctypes.c_void_p()
    name = str(cluster.directory / "local.db") if is_control else f"{server.url}/t/app/"
    assert library.sqlite3_open(name.encode(), ctypes.byref(handle)) == 0
    initial_mib = get_peak_mib()
    for index in range(STATEMENT_COUNT):
        sql = f"SELECT length('{index}{'x' * (1 << 20)}') AS length".encode()
        assert library.sqlite3_prepare_v2(handle, sql, -1, ctypes.byref(statement), None) == 0
        assert library.sqlite3_step(statement) == SQLITE_ROW
        library.sqlite3_finalize(statement)
    if (growth_mib := get_peak_mib() - initial_mib) > MAX_GROWTH_MIB:
        raise BugFound(
            f"expected under {MAX_GROWTH_MIB} MiB after {STATEMENT_COUNT} statements of 1 MiB, got {growth_mib} MiB"
        )
    return f"the process grew by {growth_mib} MiB"


run_case(check_memory)
