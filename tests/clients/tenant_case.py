"""Tests that each have a tenant of their own, on a cluster that they share."""

import base64
import json
import os
import sqlite3
import subprocess
import threading
import unittest
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

import pagefill

from cluster import TIMEOUT_SECONDS, Cluster, send_request, start_cluster

SOURCE_DIRECTORY = Path(__file__).parent


def decode_value(value: dict[str, Any]) -> object:
    if value["type"] == "blob":
        return base64.b64decode(value["base64"] + "==")
    return int(value["value"]) if value["type"] == "integer" else value.get("value")


class TenantTestCase(unittest.TestCase):
    """Runs the binary that the variable PAGEFILL_BINARY names."""

    serve_flags = ""
    stand_in_flags = ""
    cluster: Cluster
    tenant_count = 0

    @classmethod
    def setUpClass(cls) -> None:
        binary = os.environ["PAGEFILL_BINARY"]
        cls.cluster = cls.enterClassContext(
            start_cluster(binary, cls.serve_flags, cls.stand_in_flags)
        )

    def create_tenant(self, script: str = "", edit: Callable[[bytes], bytes] = bytes) -> None:
        """Imports the database that `script` creates, after `edit` has changed its file."""
        TenantTestCase.tenant_count += 1
        self.tenant = f"tenant-{self.tenant_count}"
        path = self.cluster.directory / f"{self.tenant}.sqlite"
        with closing(sqlite3.connect(path)) as database:
            database.executescript(f"PRAGMA synchronous = OFF; PRAGMA user_version = 1; {script}")
        path.write_bytes(edit(path.read_bytes()))
        self.cluster.run_backup_command("import", path, self.tenant)
        self.token, self.address = (
            self.cluster.create_token(self.tenant),
            self.cluster.addresses["a"],
        )
        # A write gives the tenant an owner; clients then connect to another server.
        self.query_rows("PRAGMA user_version = 2")
        self.owner = self.cluster.get_owner("a", self.tenant)
        self.address = next(
            address for node_id, address in self.cluster.addresses.items() if node_id != self.owner
        )

    def get_url(self, scheme: str = "http") -> str:
        return f"{scheme}://{self.address}/t/{self.tenant}/"

    def connect(self, **options: Any) -> pagefill.Connection:
        return self.enterContext(closing(pagefill.connect(self.get_url(), self.token, **options)))

    def query_rows(self, sql: str) -> Any:
        """Runs `sql` over plain HTTP, so that no driver checks its own writes."""
        requests = [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]
        url = f"{self.get_url()}v3/pipeline"
        response = json.loads(send_request("POST", url, self.token, {"requests": requests}))
        result = response["results"][0]
        self.assertEqual(result["type"], "ok", result)
        return [tuple(map(decode_value, row)) for row in result["response"]["result"]["rows"]]

    def run_javascript(
        self, arguments: list[str], scheme: str, inject_fault: Callable[[], None] | None = None
    ) -> None:
        environment = {"DATABASE_URL": self.get_url(scheme), "AUTH_TOKEN": self.token}
        self.run_program(["node", "--import", "tsx", *arguments], environment, inject_fault)

    def run_program(
        self,
        command: list[str],
        environment: dict[str, str],
        inject_fault: Callable[[], None] | None,
    ) -> None:
        """Runs a program that follows the protocol of test_failovers.py."""
        with subprocess.Popen(
            command,
            cwd=SOURCE_DIRECTORY / "javascript",
            env=os.environ | environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as client:
            timer = threading.Timer(5 * TIMEOUT_SECONDS, client.kill)
            timer.start()
            self.addCleanup(timer.cancel)
            if inject_fault:
                assert client.stdout and client.stdout.readline() == b"failover\n"
                inject_fault()
            output, _ = client.communicate(b"done\n")
        self.assertEqual(client.returncode, 0, output.decode())
