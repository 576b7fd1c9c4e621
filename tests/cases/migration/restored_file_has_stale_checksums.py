"""SQLite's checksum VFS cannot read a file that is restored from a tenant with a write, as its checksums are stale.

There is no fault. `--control` omits the write.
"""

import ctypes
import os

import apsw

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=227)]


def check_restored_file(cluster: Cluster, is_control: bool) -> str:
    loader = apsw.Connection(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(os.path.dirname(apsw.__file__) + "/sqlite_extra_binaries/cksumvfs.so")
    source_path, restored_path = cluster.directory / "source.db", cluster.directory / "restored.db"
    source, byte_count = apsw.Connection(str(source_path)), ctypes.c_int(8)
    source.file_control("main", apsw.SQLITE_FCNTL_RESERVE_BYTES, ctypes.addressof(byte_count))
    source.execute("CREATE TABLE orders AS SELECT 1 AS total; VACUUM")
    source.close()
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    cluster.start_servers(1, "--wal-size", "8MiB")
    cluster.run_cli("import", "acme", source_path, *cluster.store_flags)
    if not is_control:
        cluster.execute_sql("acme", "UPDATE orders SET total = 2")
    cluster.run_cli("restore", "acme", restored_path, *cluster.store_flags)
    query, expected = "SELECT total FROM orders", [(1 if is_control else 2,)]
    unverified = apsw.Connection(str(restored_path), vfs="unix")
    assert unverified.execute(query).fetchall() == expected
    unverified.close()
    try:
        assert apsw.Connection(str(restored_path)).execute(query).fetchall() == expected
    except apsw.IOError as error:
        code = apsw.mapping_extended_result_codes[error.extendedresult]
        raise BugFound(f"expected {expected} with the checksum VFS, as without it; got {code}") from error
    return "the checksum VFS reads the restored file"


run_case(check_restored_file)
