"""Helpers for the scripts that test `copy`, `fork`, `restore` and the undo commands."""

import json
import sqlite3
import subprocess
import tempfile
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from harness import BINARY, STORE_URL, Cluster, Server

SOURCE_BUCKET = "pagefill"
COPY_BUCKET = "recovery"


def build_store_flags(bucket: str) -> list[str]:
    return ["--store", f"s3://{bucket}", "--store-endpoint", STORE_URL]


def list_keys(bucket: str, substring: str = "") -> list[str]:
    """Return the keys of `bucket` in the stand-in store that contain `substring`."""
    keys: list[str] = []
    while True:
        query = urllib.parse.urlencode({"list-type": 2} | ({"start-after": keys[-1]} if keys else {}))
        with urllib.request.urlopen(f"{STORE_URL}/{bucket}?{query}") as response:
            root = ElementTree.fromstring(response.read())
        page = [element.text for element in root.iter() if element.tag.split("}")[-1] == "Key"]
        if not page:
            return [key for key in keys if substring in key]
        keys += page


def send_object_request(method: str, bucket: str, key: str, body: bytes | None = None) -> bytes:
    request = urllib.request.Request(f"{STORE_URL}/{bucket}/{urllib.parse.quote(key)}", body, method=method)
    with urllib.request.urlopen(request) as response:
        return response.read()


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


def start_server_on_bucket(cluster: Cluster, node_id: str, bucket: str, *flags: Any) -> Server:
    previous_flags, cluster.store_flags = cluster.store_flags, build_store_flags(bucket)
    try:
        return cluster.start_server(node_id, *flags)
    finally:
        cluster.store_flags = previous_flags
