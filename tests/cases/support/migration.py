"""Runs Litestream, `import` and the commands of release 0.1.0.

`LITESTREAM_BINARY` names Litestream 0.5, and `PAGEFILL_OLD_BINARY` names the build of release 0.1.0.
"""

import json
import os
import re
import sqlite3
import subprocess
import sys
from pathlib import Path
from typing import Any

from harness import BINARY, STORE_URL, BugFound, Cluster, Server, wait_until
from support.tenant import try_statement

LITESTREAM_BINARY = os.environ.get("LITESTREAM_BINARY", "litestream")
OLD_BINARY = os.environ.get("PAGEFILL_OLD_BINARY", "pagefill-0.1.0")
# Its checksum is valid, and no follower has it.
UNUSED_TOKEN = "0000000000000000b28a"


def load_requested_sqlite() -> None:
    """With `--sqlite=VERSION`, restart this script on that build in `SQLITE_BUILDS`, in place of the system's."""
    for version in (flag.removeprefix("--sqlite=") for flag in sys.argv if flag.startswith("--sqlite=")):
        library = f"{os.environ['SQLITE_BUILDS']}/{version}/lib/libsqlite3.so.0"
        if os.environ.pop("LD_PRELOAD", None) != library:
            os.execve(sys.executable, sys.orig_argv, os.environ | {"LD_PRELOAD": library})
        assert sqlite3.sqlite_version == version, f"expected SQLite {version}, got {sqlite3.sqlite_version}"


def open_database(path: Path) -> sqlite3.Connection:
    """Return an autocommit connection to `path` in WAL mode."""
    connection = sqlite3.connect(path, isolation_level=None, timeout=30, check_same_thread=False)
    connection.execute("PRAGMA journal_mode = WAL")
    return connection


def describe_bucket_replica(prefix: str) -> dict[str, Any]:
    """Return Litestream's configuration for `s3://replicas/PREFIX` in the stand-in store."""
    return {
        "type": "s3", "bucket": "replicas", "path": prefix, "endpoint": STORE_URL, "region": "us-east-1",
        "force-path-style": True, "access-key-id": "litestream", "secret-access-key": "any",
    }  # fmt: skip


def start_litestream(
    cluster: Cluster, replicas: dict[Path, dict[str, Any]], **settings: Any
) -> subprocess.Popen[bytes]:
    """Start Litestream, and wait until it has read each database. Its control socket is `litestream.sock`."""
    configuration = settings | {
        "socket": {"enabled": True, "path": "litestream.sock"},
        "dbs": [{"path": str(path), "replica": replica} for path, replica in replicas.items()],
    }
    configuration_path = cluster.directory / "litestream.yml"
    configuration_path.write_text(json.dumps(configuration))
    command = [LITESTREAM_BINARY, "replicate", "-config", configuration_path]
    environment = {"AWS_EC2_METADATA_DISABLED": "true"}
    process = cluster.start_process("litestream", command, environment, cwd=cluster.directory)
    for path in replicas:
        local_directory = path.with_name(f".{path.name}-litestream")
        wait_until(lambda: any(local_directory.glob("ltx/0/*.ltx")), f"Litestream's first read of {path.name}")
    wait_until((cluster.directory / "litestream.sock").exists, "Litestream's control socket")
    return process


def sync_litestream(cluster: Cluster, path: Path) -> None:
    command = [LITESTREAM_BINARY, "sync", "-wait", "-socket", "litestream.sock", str(path)]
    subprocess.run(command, env={}, cwd=cluster.directory, check=True, stdout=subprocess.DEVNULL)


def start_import(cluster: Cluster, name: str, *arguments: Any) -> subprocess.Popen[bytes]:
    """Start `pagefill import ARGUMENTS` with its output in `NAME.log`. `name` is also its access key id."""
    return cluster.start_process(name, [BINARY, "import", *cluster.store_flags, *arguments])


def read_cutover_token(cluster: Cluster) -> str:
    """Return the token in the log of the follower that has written last, or else `UNUSED_TOKEN`."""
    paths = sorted(cluster.directory.glob("*.log"), key=lambda path: path.stat().st_mtime_ns)
    tokens = re.findall(r"--token (\w{20})", "".join(path.read_text(errors="replace") for path in paths))
    return tokens[-1] if tokens else UNUSED_TOKEN


def run_cutover(cluster: Cluster, *paths: Path, check: bool = True) -> subprocess.CompletedProcess[str]:
    return cluster.run_cli("cutover", "--token", read_cutover_token(cluster), *paths, check=check)


def run_old_cli(cluster: Cluster, *arguments: Any) -> str:
    """Run a command of release 0.1.0, and return its standard output."""
    command = [OLD_BINARY, *map(str, arguments)]
    result = subprocess.run(command, env=cluster.build_environment("cli"), capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{command[1:]} exited with {result.returncode}: {result.stderr[-500:]}")
    return result.stdout.strip()


def check_single_writer(cluster: Cluster, server: Server, path: Path, undo_status: int) -> str:
    """Require that the source at `path` and the tenant `app` do not both accept a write after an undo."""
    try:
        open_database(path).execute("INSERT INTO t VALUES ('source')")
        source_outcome = "ok"
    except sqlite3.Error as error:
        source_outcome = str(error)
    tenant_outcome = try_statement(cluster, "INSERT INTO t VALUES ('tenant')", via=server) or "ok"
    summary = f"undo status {undo_status}, write to the source: {source_outcome}, to the tenant: {tenant_outcome}"
    if source_outcome == tenant_outcome == "ok":
        raise BugFound(f"expected at most one side to accept writes: {summary}")
    return summary
