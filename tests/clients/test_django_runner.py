"""`manage.py test` with the backend `pagefill_django`."""

import os
import subprocess
import sys
import tempfile

from cluster import TIMEOUT_SECONDS
from fault_proxy import FaultProxy
from tenant_case import SOURCE_DIRECTORY, TenantTestCase


class RunnerTest(TenantTestCase):
    def run_tests(self, binary: str, *flags: str) -> str:
        """Also checks that the run leaves no file, and never contacts the application's tenant."""
        self.create_tenant()
        proxy = self.enterContext(FaultProxy(self.address))
        directory = self.enterContext(tempfile.TemporaryDirectory())
        variables = {
            "DATABASE_URL": f"http://{proxy.address}/t/{self.tenant}/",
            "AUTH_TOKEN": self.token,
            "PAGEFILL_STORE_ENDPOINT": f"http://{proxy.address}",
            "TEST_BINARY": binary,
            "TMPDIR": directory,
        }
        result = subprocess.run(
            [sys.executable, "django_project.py", "test", "django_project", *flags],
            cwd=SOURCE_DIRECTORY,
            env=os.environ | variables,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=2 * TIMEOUT_SECONDS,
            check=False,
        )
        self.assertEqual((proxy.socket_count, os.listdir(directory)), (0, []), result.stdout)
        return result.stdout

    def test_tests_run_on_a_private_tenant(self) -> None:
        for flags in [], ["--keepdb"], ["--parallel", "2"]:
            with self.subTest(flags):
                output = self.run_tests(self.cluster.binary, *flags)
                self.assertRegex(output, r"Ran 3 tests .*\n\nOK\n")

    def test_missing_binary_is_reported(self) -> None:
        self.assertIn("needs the executable 'missing'", self.run_tests("missing"))
