"""`cutover --undo` corrupts a database of the checksum VFS whose cutover was refused.

`import --all --cutover` refuses that database and cuts over another. The operator deletes the tenant, and runs
`cutover --undo` on all files. `--control` omits the refused file from the undo.
By default the application was killed and left a WAL. With `--closed` or `--running`, the case passes.
"""

import os
import sqlite3
import subprocess
import sys

from harness import BugFound, Case, run_case

CASES = [Case(bug=227)]

PRELUDE = """
import apsw, os, sys
loader = apsw.Connection(":memory:")
loader.enable_load_extension(True)
loader.load_extension(os.path.dirname(apsw.__file__) + "/sqlite_extra_binaries/cksumvfs.so")
connection = apsw.Connection(sys.argv[1])
"""
APPLICATION = """
import ctypes
byte_count = ctypes.c_int(8)
connection.file_control("main", apsw.SQLITE_FCNTL_RESERVE_BYTES, ctypes.addressof(byte_count))
connection.execute("CREATE TABLE orders (id); VACUUM; PRAGMA journal_mode = WAL").fetchall()
connection.execute("INSERT INTO orders VALUES (1), (2)")
print(connection.execute("PRAGMA checksum_verification").fetchall()[0][0], flush=True)
sys.stdin.read()
connection.close()
"""
READER = """
connection.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)
print(connection.execute("SELECT count(*) FROM orders").fetchall())
"""


def read_source(path):
    command = [os.environ["CLIENT_PYTHON"], "-c", PRELUDE + READER, path]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return (result.stdout + result.stderr).strip().splitlines()[-1]


def run_scenario(cluster, is_control):
    cluster.start_store("--first-byte-ms", "2-5", "--no-fsync")
    cluster.start_servers(1, "--wal-size", "8MiB")
    source_directory = cluster.directory / "sources"
    source_directory.mkdir()
    plain_path, checksum_path = source_directory / "plain.db", source_directory / "checked.db"
    connection = sqlite3.connect(plain_path)
    connection.executescript("PRAGMA journal_mode = WAL; CREATE TABLE orders (id)")
    connection.close()
    command = [os.environ["CLIENT_PYTHON"], "-c", PRELUDE + APPLICATION, checksum_path]
    application = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    cluster.processes.append(application)
    assert application.stdout.readline().strip() == b"1"
    if not {"--closed", "--running"} & set(sys.argv):
        application.kill()
        application.wait()
    elif "--closed" in sys.argv:
        application.communicate()
    result = cluster.run_cli("import", *cluster.store_flags, "--all", source_directory, "--cutover", check=False)
    assert "checksum VFS" in result.stdout + result.stderr, result
    assert read_source(checksum_path) == "[(2,)]"
    cluster.call_admin("DELETE", "tenants/plain")
    paths = [plain_path] if is_control else [plain_path, checksum_path]
    undo = cluster.run_cli("cutover", "--undo", *cluster.store_flags, *paths, check=False)
    if (actual := read_source(checksum_path)) != "[(2,)]":
        raise BugFound(f"the undo exited with {undo.returncode}; expected [(2,)] from the source, got {actual}")
    return "the source is readable"


run_case(run_scenario)
