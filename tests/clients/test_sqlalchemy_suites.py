"""The dialect suites of SQLAlchemy and Alembic give the same results on a tenant as on a file."""

import subprocess
import sys
from xml.etree import ElementTree

from tenant_case import SOURCE_DIRECTORY, TenantTestCase

SUITE_TIMEOUT_SECONDS = 600
# The tests that pass only on a file, by a part of their name, with the error that they get.
# docs/orms.md lists each difference.
EXPECTED_ERRORS = {
    # Its schema has an invalid foreign key, and a file has foreign keys off.
    "UnicodeSchemaTest": "foreign key mismatch",
    # These need a second isolation level.
    "test_non_default_isolation_level": "no non-default isolation level",
    "test_dialect_user_setting_is_restored": "list index out of range",
}


class SuiteTestCase(TenantTestCase):
    serve_flags = "--transaction-idle-timeout 60s"
    stand_in_flags = "--first-byte-ms 0 --no-fsync"

    def run_suite(self, module: str, url: str) -> dict[str, str]:
        """Returns the error or the reason to skip for each test, or "" if it passes."""
        report_path = self.cluster.directory / "report.xml"
        report_path.unlink(missing_ok=True)
        subprocess.run(
            [sys.executable, "-m", "pytest", module, "--dburi", url, "--junit-xml", report_path],
            cwd=SOURCE_DIRECTORY / "sqlalchemy_suite",
            capture_output=True,
            timeout=SUITE_TIMEOUT_SECONDS,
            check=False,
        )
        results: dict[str, str] = {}
        for case in ElementTree.parse(report_path).iter("testcase"):
            # A class's name ends with the driver and its version.
            name = f"{case.attrib['classname'].split('_sqlite+')[0]}.{case.attrib['name']}"
            messages = [f"{child.tag}: {child.get('message')}" for child in case]
            results[name] = results.get(name, "") + "".join(messages)
        return results

    def compare_with_file(self, module: str, driver: str, min_pass_count: int) -> None:
        self.create_tenant()
        expected = self.run_suite(module, f"sqlite:///{self.cluster.directory}/{driver}.sqlite")
        address = self.cluster.addresses[self.owner]
        actual = self.run_suite(
            module, f"sqlite+{driver}://:{self.token}@{address}/t/{self.tenant}/"
        )
        passing_names = [name for name, result in expected.items() if not result]
        differences = {
            name: actual.get(name, "missing") for name in passing_names if actual.get(name) != ""
        }
        print(f"{len(passing_names)} tests pass on a file, and {len(differences)} of them differ")
        self.assertGreaterEqual(len(passing_names), min_pass_count)
        unexpected = {
            name: result
            for name, result in differences.items()
            if not any(part in name and error in result for part, error in EXPECTED_ERRORS.items())
        }
        self.assertEqual(unexpected, {})


class BlockingSuiteTest(SuiteTestCase):
    def test_sqlalchemy_suite(self) -> None:
        self.compare_with_file("suite_sqlalchemy.py", "pagefill", 1200)


class AsyncSuiteTest(SuiteTestCase):
    def test_sqlalchemy_suite(self) -> None:
        self.compare_with_file("suite_sqlalchemy.py", "pagefill_async", 1200)


class AlembicSuiteTest(SuiteTestCase):
    def test_alembic_suite(self) -> None:
        self.compare_with_file("suite_alembic.py", "pagefill", 50)
