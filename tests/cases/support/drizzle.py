"""Applies a Drizzle schema with the unmodified drizzle-kit."""

import json
import os
import subprocess
from pathlib import Path

IMPORTS = """
import { sql } from "drizzle-orm";
import { check, index, integer, real, sqliteTable, text } from "drizzle-orm/sqlite-core";
"""


def apply_schema(project_directory: Path, url: str, token: str, schema: str, commands: list[str]) -> bool:
    """Run each of `commands`, such as `generate` and `migrate`. Return whether all exited with status 0."""
    if not project_directory.exists():
        project_directory.mkdir()
        (project_directory / "node_modules").symlink_to(os.path.abspath(os.environ["CLIENT_NODE_MODULES"]))
    credentials = {"url": url, "authToken": token}
    config = {"dialect": "turso", "schema": "schema.ts", "out": "migrations", "dbCredentials": credentials}
    (project_directory / "config.json").write_text(json.dumps(config))
    (project_directory / "schema.ts").write_text(IMPORTS + schema)
    with open(project_directory / "drizzle-kit.log", "a") as log:
        return all(
            subprocess.run(
                ["node", "node_modules/drizzle-kit/bin.cjs", *command.split(), "--config=config.json"],
                cwd=project_directory, stdin=subprocess.DEVNULL, stdout=log, stderr=log, timeout=60, check=False,
            ).returncode == 0
            for command in commands
        )  # fmt: skip
