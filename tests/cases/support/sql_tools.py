"""Runs `shell` and `migrate` on the tenant `app`."""

import subprocess
from pathlib import Path

from harness import BINARY, Cluster


def run_shell(cluster: Cluster, script: str, *flags: str, tenant: str = "app") -> subprocess.CompletedProcess[str]:
    """Run `pagefill shell` with `script` as its standard input."""
    command = [BINARY, "shell", tenant, "--url", cluster.get_running_server().url, *flags]
    environment = cluster.build_environment("cli")
    return subprocess.run(
        command, input=script, env=environment, capture_output=True, text=True, timeout=110, check=False
    )


def run_migrate(cluster: Cluster, directory: Path) -> subprocess.CompletedProcess[str]:
    return cluster.run_cli("migrate", directory, "--url", cluster.get_running_server().url, check=False)


def apply_migration(cluster: Cluster, sql: str) -> subprocess.CompletedProcess[str]:
    """Run `pagefill migrate` on a directory whose only file contains `sql`."""
    directory = cluster.directory / "migrations"
    directory.mkdir()
    (directory / "001_change.sql").write_bytes(sql.encode())
    return run_migrate(cluster, directory)
