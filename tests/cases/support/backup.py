"""Runs `copy` and `restore`, and queries their output."""

import json
import sqlite3
import subprocess
import tempfile
import uuid
from pathlib import Path
from typing import Any

from harness import BINARY, Cluster, Server
from support.store import build_store_flags

SOURCE_BUCKET = "pagefill"
COPY_BUCKET = "recovery"


def run_copy(
    cluster: Cluster, source: str = SOURCE_BUCKET, destination: str = COPY_BUCKET
) -> tuple[subprocess.CompletedProcess[str], dict[str, Any]]:
    """Run one round of `copy`. Return the process result and the round's JSON report."""
    result = cluster.run_cli("copy", *build_store_flags(source), "--to", f"s3://{destination}", "--json", check=False)
    return result, json.loads(result.stdout or "{}")


def start_copy(cluster: Cluster, name: str, *flags: str) -> subprocess.Popen[bytes]:
    """Start `copy` in the background. `name` is its access key id and the name of its log file."""
    command = [BINARY, "copy", *build_store_flags(SOURCE_BUCKET), "--to", f"s3://{COPY_BUCKET}", "--json", *flags]
    return cluster.start_process(name, command)


def query_backup(cluster: Cluster, bucket: str, tenant: str, sql: str, *flags: Any) -> list[tuple[Any, ...]]:
    """Run `restore` with `flags`, and return the rows of `sql` in the restored file."""
    with tempfile.TemporaryDirectory(dir=cluster.directory) as output_directory:
        path = Path(output_directory) / "restored.db"
        cluster.run_cli("restore", tenant, path, *build_store_flags(bucket), *flags)
        connection = sqlite3.connect(path)
        try:
            return connection.execute(sql).fetchall()
        finally:
            connection.close()


def start_server_on_bucket(cluster: Cluster, node_id: str, bucket: str, *flags: Any, **options: Any) -> Server:
    previous_flags, cluster.store_flags = cluster.store_flags, build_store_flags(bucket)
    try:
        return cluster.start_server(node_id, *flags, **options)
    finally:
        cluster.store_flags = previous_flags


def try_query_backup(cluster: Cluster, bucket: str, tenant: str, sql: str, *flags: Any) -> list[tuple[Any, ...]] | str:
    """Run `restore` with `flags`. Return the rows of `sql` in the restored file, or the error of `restore`."""
    with tempfile.TemporaryDirectory(dir=cluster.directory) as output_directory:
        path = Path(output_directory) / "restored.db"
        result = cluster.run_cli("restore", tenant, path, *build_store_flags(bucket), *flags, check=False)
        if result.returncode != 0:
            return result.stderr.strip()
        connection = sqlite3.connect(path)
        try:
            return connection.execute(sql).fetchall()
        finally:
            connection.close()


def count_restored_rows(cluster: Cluster, tenant: str, *flags: str) -> int | str:
    """Return the row count of table `t` in the output of `pagefill restore`, or its error message."""
    output_path = cluster.directory / f"{uuid.uuid4().hex}.sqlite"
    result = cluster.run_cli("restore", tenant, output_path, *cluster.store_flags, *flags, check=False)
    if result.returncode != 0:
        return result.stderr.strip()[-300:]
    connection = sqlite3.connect(output_path)
    try:
        return connection.execute("SELECT count(*) FROM t").fetchone()[0]
    finally:
        connection.close()
