"""The databases of `manage.py test`: tenants of a private server on this machine.

The tests never contact the application's cluster, so they need no token and cannot change its data.
"""

import json
import os
import shutil
import subprocess
import tempfile
import urllib.request
import weakref
from contextlib import ExitStack
from functools import cached_property
from typing import Any

from django.core.exceptions import ImproperlyConfigured
from django.db.backends.base.creation import BaseDatabaseCreation

# A `TestCase` keeps one transaction open for all of its tests, also while a debugger waits.
SERVE_ARGUMENTS = ["--transaction-idle-timeout", "24h", "--transaction-timeout", "24h"]
ADMIN_TIMEOUT_SECONDS = 60


class TestServer:
    """Runs `pagefill dev` in a temporary directory until `stop` is called or Python exits."""

    def __init__(self, binary: str) -> None:
        path = shutil.which(binary)
        if path is None:
            raise ImproperlyConfigured(
                f"the test database needs the executable {binary!r}; put `pagefill` on PATH, or its"
                ' path in "TEST": {"BINARY": ...}'
            )
        stack = ExitStack()
        self.stop = weakref.finalize(self, stack.close)
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="pagefill-test-"))
        process = subprocess.Popen(
            [path, "dev", "--servers", "1", "--json", "--dir", directory, "--", *SERVE_ARGUMENTS],
            # The application's PAGEFILL_* and AWS_* variables can name its real bucket.
            env={"PAGEFILL_FIRST_BYTE_MS": "0", "TMPDIR": directory},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
        )
        stack.enter_context(process)
        stack.callback(process.terminate)
        line = process.stdout and process.stdout.readline()
        if not line:
            raise RuntimeError(f"`{path} dev` exited with status {process.wait()}")
        self.url: str = json.loads(line)["servers"][0]["url"]

    def create_tenant(self, tenant: str, **settings: object) -> None:
        request = urllib.request.Request(
            f"{self.url}/admin/v1/tenants/{tenant}",
            json.dumps(settings).encode(),
            {"Content-Type": "application/json"},
            method="PUT",
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(request, timeout=ADMIN_TIMEOUT_SECONDS).close()


class DatabaseCreation(BaseDatabaseCreation):  # type: ignore[misc]
    @cached_property
    def server(self) -> TestServer:
        return TestServer(
            os.fspath(self.connection.settings_dict["TEST"].get("BINARY", "pagefill"))
        )

    def test_db_signature(self) -> tuple[str]:
        return (self.connection.settings_dict["NAME"],)

    def _get_test_db_name(self) -> str:
        return f"{self.server.url}/t/test/"

    def _create_test_db(self, verbosity: int, autoclobber: bool, keepdb: bool = False) -> str:
        self.server.create_tenant("test")
        return self._get_test_db_name()

    def get_test_db_clone_settings(self, suffix: object) -> dict[str, Any]:
        settings = self.connection.settings_dict
        return {**settings, "NAME": f"{settings['NAME'].rstrip('/')}-{suffix}/"}

    def _clone_test_db(self, suffix: str, verbosity: int, keepdb: bool = False) -> None:
        self.server.create_tenant(f"test-{suffix}", seed={"tenant": "test"})

    def _destroy_test_db(self, test_database_name: str, verbosity: int) -> None:
        """Django destroys the clones first."""
        if test_database_name == self._get_test_db_name():
            self.server.stop()
            del self.server
