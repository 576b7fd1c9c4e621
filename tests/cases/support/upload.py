"""Builds SQLite files, and uploads them as tenants."""

import sqlite3

from harness import Cluster
from support.http import Response, send_http


def build_database(cluster: Cluster, script: str) -> bytes:
    path = cluster.directory / "upload.db"
    path.unlink(missing_ok=True)
    connection = sqlite3.connect(path, isolation_level=None)
    connection.executescript(script)
    connection.close()
    return path.read_bytes()


def upload_database(cluster: Cluster, tenant: str, content: bytes, query: str = "", timeout: float = 60) -> Response:
    url = f"{cluster.get_running_server().url}/admin/v1/tenants/{tenant}/database{query}"
    return send_http("PUT", url, content, cluster.admin_token, timeout=timeout)
