"""Calls the C library, and runs programs on it.

`C_LIBRARY` is the library's path. PHP, Ruby and Go need the packages of tests/clients/debian-packages.txt.
"""

import ctypes
import functools
import os
import subprocess
from pathlib import Path
from typing import Any

from harness import BINARY, Cluster

LIBRARY_PATH = os.environ.get("C_LIBRARY", str(Path(BINARY).with_name("libpagefill_sqlite3.so")))
SQLITE_ROW, SQLITE_DONE = 100, 101

ELOQUENT_PRELUDE = """
require 'Illuminate/Database/autoload.php';
$manager = new Illuminate\\Database\\Capsule\\Manager();
$manager->addConnection(['driver' => 'sqlite', 'database' => $argv[1]]);
$database = $manager->getConnection();
"""


def create_link_file(cluster: Cluster, url: str) -> Path:
    path = cluster.directory / "app.pagefill"
    path.write_text(url)
    return path


def build_library_environment(cluster: Cluster) -> dict[str, str]:
    """Return an environment in which the C library replaces libsqlite3."""
    link = cluster.directory / "libsqlite3.so.0"
    if not link.exists():
        link.symlink_to(LIBRARY_PATH)
    return os.environ | {"LD_LIBRARY_PATH": str(cluster.directory)}


def build_go_program(cluster: Cluster, source: str) -> Path:
    source_path, program_path = cluster.directory / "program.go", cluster.directory / "program"
    source_path.write_text(source)
    environment = {"GOPATH": "/usr/share/gocode"} | os.environ | {"GO111MODULE": "off"}
    subprocess.run(["go", "build", "-tags", "libsqlite3", "-o", program_path, source_path], env=environment, check=True)
    return program_path


class SqliteError(Exception):
    pass


@functools.cache
def load_library() -> ctypes.CDLL:
    library = ctypes.CDLL(LIBRARY_PATH)
    for name in ("errmsg", "column_name", "column_text"):
        getattr(library, f"sqlite3_{name}").restype = ctypes.c_char_p
    return library


class Database:
    """A connection to a tenant's URL or to a file."""

    def __init__(self, name: Any):
        self.library, self.handle = load_library(), ctypes.c_void_p()
        self.check_code(self.library.sqlite3_open(str(name).encode(), ctypes.byref(self.handle)))

    def get_error_message(self) -> str:
        return self.library.sqlite3_errmsg(self.handle).decode()

    def check_code(self, code: int) -> int:
        if code not in (0, SQLITE_ROW, SQLITE_DONE):
            raise SqliteError(f"code {code}: {self.get_error_message()}")
        return code

    def try_script(self, sql: str) -> int:
        """Return the result code of `sqlite3_exec`."""
        return self.library.sqlite3_exec(self.handle, sql.encode(), None, None, None)

    def execute_script(self, sql: str) -> None:
        self.check_code(self.try_script(sql))

    def prepare_statement(self, sql: str) -> ctypes.c_void_p:
        statement = ctypes.c_void_p()
        self.check_code(self.library.sqlite3_prepare_v2(self.handle, sql.encode(), -1, ctypes.byref(statement), None))
        return statement

    def step_statement(self, sql: str) -> int:
        """Return the result code of the first `sqlite3_step`."""
        statement = self.prepare_statement(sql)
        code = self.library.sqlite3_step(statement)
        self.library.sqlite3_finalize(statement)
        return code

    def query_rows(self, sql: str) -> list[dict[str, str | None]]:
        """Prepare `sql` anew, and read its column names before the first step, as ActiveRecord and Go's driver do."""
        library, statement, rows = self.library, self.prepare_statement(sql), []
        try:
            indexes = range(library.sqlite3_column_count(statement))
            names = [library.sqlite3_column_name(statement, index).decode() for index in indexes]
            while self.check_code(library.sqlite3_step(statement)) == SQLITE_ROW:
                values = [library.sqlite3_column_text(statement, index) for index in indexes]
                rows.append({name: None if value is None else value.decode() for name, value in zip(names, values)})
        finally:
            library.sqlite3_finalize(statement)
        return rows
