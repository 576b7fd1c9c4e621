"""The package `pagefill-knex`: its Knex dialect, its MikroORM driver and its installation."""

import os
import shutil
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from cluster import allocate_addresses
from tenant_case import SOURCE_DIRECTORY, TenantTestCase

# npm installs from a git URL only if package.json is in the root directory.
PACKAGE_DIRECTORY = SOURCE_DIRECTORY.parents[1]
PROGRAM = """
    const { PagefillClient } = require("pagefill-knex");
    const connection = { url: process.argv[1], authToken: process.argv[2] };
    const database = require("knex")({ client: PagefillClient, connection, useNullAsDefault: true });
    database.transaction((trx) => trx("t").insert({ value: 7 })).finally(() => database.destroy());
"""


class KnexTest(TenantTestCase):
    # A transaction whose response is lost holds the write lock until it is idle for this long.
    serve_flags = "--transaction-idle-timeout 3s"

    def test_results_agree_with_a_local_database(self) -> None:
        self.create_tenant()
        self.run_javascript(["knex-parity.ts"], "http")

    def test_instance_recovers_from_failed_requests(self) -> None:
        self.create_tenant()
        (address,) = allocate_addresses(1, self.enterContext(ExitStack()))
        self.run_javascript(["knex-faults.ts", f"http://{address}/t/acme/"], "http")

    def test_mikro_orm(self) -> None:
        self.create_tenant()
        self.run_javascript(["mikro-orm.ts"], "http")


class InstallationTest(TenantTestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_command(self, *command: str | os.PathLike[str]) -> str:
        return subprocess.check_output(command, cwd=self.directory, text=True).strip()

    def check_installation(self, source: str) -> None:
        self.create_tenant("CREATE TABLE t (value INTEGER)")
        self.run_command("npm", "install", "--prefix", ".", "--prefer-offline", "knex", source)
        self.run_command("node", "--eval", PROGRAM, self.get_url(), self.token)
        self.assertEqual(self.query_rows("SELECT value FROM t"), [(7,)])

    def test_package_installs_from_its_archive(self) -> None:
        archive_name = self.run_command("npm", "pack", "--silent", PACKAGE_DIRECTORY)
        self.check_installation(f"./{archive_name}")

    def test_package_installs_from_a_git_url(self) -> None:
        repository = self.directory / "repository"
        shutil.copytree(PACKAGE_DIRECTORY / "clients" / "knex", repository / "clients" / "knex")
        shutil.copy(PACKAGE_DIRECTORY / "package.json", repository)
        git = ["git", "-C", str(repository), "-c", "user.name=test", "-c", "user.email=test"]
        for arguments in "init", "add .", "commit --message test":
            self.run_command(*git, *arguments.split())
        self.check_installation(f"git+{repository.as_uri()}")
