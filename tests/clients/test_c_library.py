"""Unchanged programs on libpagefill_sqlite3.so, which the variable C_LIBRARY names."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from tenant_case import SOURCE_DIRECTORY, TenantTestCase

PROGRAM_DIRECTORY = SOURCE_DIRECTORY / "c_library"


class LibraryTestCase(TenantTestCase):
    def setUp(self) -> None:
        self.create_tenant()
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.directory / "libsqlite3.so.0").symlink_to(os.environ["C_LIBRARY"])
        self.environment = {"LD_LIBRARY_PATH": str(self.directory)}
        self.url = f"{self.get_url()}?token={self.token}"

    def check_failover(self, *command: str) -> None:
        """The program's only URL is that of the server which is lost within its transaction."""
        link_path = self.directory / "app.pagefill"
        url = self.url.replace(self.address, self.cluster.addresses[self.owner])
        link_path.write_text(f"\ufeff{url}\r\n")
        self.run_program(
            [*command, str(link_path)],
            self.environment,
            lambda: self.cluster.wipe_server(self.owner),
        )
        sql = "SELECT name FROM authors JOIN books ON author_id = authors.id"
        self.assertEqual(self.query_rows(sql), [("done",)])


class ApiTest(LibraryTestCase):
    def run_script(self, script: str, database: str, environment: dict[str, str]) -> list[str]:
        command = [sys.executable, str(PROGRAM_DIRECTORY / script), database]
        output = subprocess.check_output(command, env=os.environ | environment, text=True)
        return output.splitlines()

    def test_tenant_and_file_give_the_results_of_the_system_library(self) -> None:
        self.maxDiff = None
        expected = self.run_script("transcript.py", str(self.directory / "expected.db"), {})
        for database in (str(self.directory / "local.db"), self.url):
            self.assertEqual(self.run_script("transcript.py", database, self.environment), expected)
        self.assertEqual(self.query_rows("SELECT id FROM t ORDER BY id"), [(5,), (6,), (8,)])

    def test_options_and_callbacks_have_the_effects_that_they_have_on_a_file(self) -> None:
        self.maxDiff = None
        expected = self.run_script("options.py", str(self.directory / "local.db"), self.environment)
        self.assertEqual(self.run_script("options.py", self.url, self.environment), expected)

    def test_automatic_extension_reaches_the_tenant_through_its_routines(self) -> None:
        program = self.directory / "extension"
        source = PROGRAM_DIRECTORY / "extension.c"
        subprocess.run(["cc", source, "-o", program, "-lsqlite3"], check=True)
        environment = os.environ | self.environment
        output = subprocess.check_output([program, self.url], env=environment, text=True)
        self.assertRegex(output, "^the client-defined function lower .*\nnot authorized\n$")

    def test_differences_from_a_file_are_errors(self) -> None:
        self.run_script("limits.py", self.url, self.environment)


class RubyTest(LibraryTestCase):
    def test_active_record_continues_through_the_loss_of_the_owner(self) -> None:
        self.check_failover("ruby", str(PROGRAM_DIRECTORY / "active_record.rb"))


class PhpTest(LibraryTestCase):
    def test_eloquent_continues_through_the_loss_of_the_owner(self) -> None:
        self.check_failover("php", str(PROGRAM_DIRECTORY / "eloquent.php"))


class GoTest(LibraryTestCase):
    def test_database_sql_continues_through_the_loss_of_the_owner(self) -> None:
        self.check_failover(os.environ["GO_CLIENT_BINARY"])
