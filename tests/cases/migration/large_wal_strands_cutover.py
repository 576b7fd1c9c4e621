"""`cutover` exits with 0, but `import --follow` waits forever if the WAL is above Litestream's `truncate-page-n`.

Trigger: a reader has kept the WAL from being reset. The script sets the threshold to 2,000 pages; its default is
about 500 MB. Litestream's TRUNCATE checkpoint fails on the fenced file, and it uploads nothing while that lasts.

Expected (M8, M14, bug 78): `cutover` fails, or the import ends. `--control` keeps the WAL below the threshold.
"""

import json
import subprocess
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.migration import LITESTREAM_BINARY, open_database, run_cutover, start_import
from support.processes import read_log

CASES = [Case(bug=117)]

WAIT_SECONDS = 70


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    path, replica_path = cluster.directory / "acme.db", cluster.directory / "replica"
    source = open_database(path)
    source.executescript("CREATE TABLE files (body); INSERT INTO files VALUES (1)")
    database = {"path": str(path), "truncate-page-n": 2000, "replica": {"type": "file", "path": str(replica_path)}}
    (cluster.directory / "litestream.yml").write_text(json.dumps({"dbs": [database]}))
    command = [LITESTREAM_BINARY, "replicate", "-config", "litestream.yml"]
    cluster.start_process("litestream", command, cwd=cluster.directory)
    time.sleep(4)
    follower = start_import(cluster, "follower", "acme", replica_path, "--follow")
    wait_until(lambda: "Following" in read_log(cluster, "follower"), "the follower")
    reader = open_database(path)
    reader.execute("BEGIN")
    reader.execute("SELECT count(*) FROM files").fetchall()
    source.execute("INSERT INTO files VALUES (randomblob(?))", [5_000_000 if is_control else 10_000_000])
    time.sleep(3)
    cutover = run_cutover(cluster, path, check=False)
    reader.close()
    if cutover.returncode != 0:
        return f"`cutover` failed: {cutover.stderr}"
    try:
        return f"the import exited with {follower.wait(WAIT_SECONDS)}"
    except subprocess.TimeoutExpired:
        errors = [line for line in read_log(cluster, "litestream").splitlines() if "ERROR" in line]
        raise BugFound(
            f"expected the import to end; `cutover` exited with 0, and {WAIT_SECONDS} s later the import's output is "
            f"{read_log(cluster, 'follower').strip()!r}; Litestream logs {errors[-1:]}"
        ) from None


run_case(run_scenario)
