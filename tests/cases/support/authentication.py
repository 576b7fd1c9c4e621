"""Starts clusters that require tokens, and creates TLS certificates."""

import ssl
import subprocess
from pathlib import Path
from typing import Any

from harness import Cluster, Server


def start_cluster(cluster: Cluster, server_count: int, *flags: Any) -> list[Server]:
    """Start a store and servers that require tokens."""
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    return cluster.start_servers(server_count, "--worker-threads", 4, *flags)


def issue_token(cluster: Cluster, tenant: str, **fields: Any) -> str:
    return cluster.call_admin("POST", f"tenants/{tenant}/tokens", fields)["token"]


def create_tenant(cluster: Cluster, tenant: str, **settings: Any) -> str:
    """Create `tenant` with the table `t(value)`, and return a token for it."""
    cluster.call_admin("PUT", f"tenants/{tenant}", settings)
    token = issue_token(cluster, tenant)
    cluster.execute_sql(tenant, "CREATE TABLE t(value)", token=token)
    return token


def create_certificate(directory: Path, name: str) -> tuple[str, str]:
    """Return a self-signed certificate for the common name `name`, and its key, as PEM text."""
    certificate_path, key_path = directory / f"{name}.crt", directory / f"{name}.key"
    command = [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:prime256v1",
        "-nodes",
        "-days",
        "1",
    ]
    command += ["-subj", f"/CN={name}", "-out", str(certificate_path), "-keyout", str(key_path)]
    subprocess.run(command, capture_output=True, check=True)
    return certificate_path.read_text(), key_path.read_text()


def fetch_certificate(host: str) -> str | None:
    """Return the PEM certificate of `host`, or None if the connection fails."""
    try:
        return ssl.get_server_certificate((host, 8080), timeout=3)
    except OSError:
        return None
