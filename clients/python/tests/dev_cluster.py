"""Runs `pagefill dev` with a store that has no latency."""

import json
import os
import subprocess
import tempfile
import urllib.request
import uuid
from collections.abc import Iterator
from contextlib import contextmanager

import pagefill

HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@contextmanager
def start_server(*serve_arguments: str) -> Iterator[str]:
    """Yields the URL of one server of the binary that `PAGEFILL_BINARY` names."""
    with tempfile.TemporaryDirectory() as directory:
        command = [os.environ["PAGEFILL_BINARY"], "dev", "--servers", "1", "--json"]
        command += ["--dir", directory, "--", *serve_arguments]
        environment = {"PAGEFILL_FIRST_BYTE_MS": "0", "TMPDIR": directory}
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
            try:
                yield json.loads(process.stdout.readline())["servers"][0]["url"]
            finally:
                process.terminate()


def create_tenant(server_url: str) -> str:
    """Returns the URL of a new, empty tenant."""
    tenant = uuid.uuid4().hex
    request = urllib.request.Request(f"{server_url}/admin/v1/tenants/{tenant}", method="PUT")
    HTTP_OPENER.open(request, timeout=60).close()
    return f"{server_url}/t/{tenant}/"


def list_values(url: str) -> list[object]:
    """Returns the committed values of the table `t`."""
    return [row[0] for row in pagefill.connect(url).execute("SELECT value FROM t ORDER BY id")]
