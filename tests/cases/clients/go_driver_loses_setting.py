"""With go-sqlite3, a `PRAGMA foreign_keys = OFF` that is sent with `Query` has no effect, and a DELETE cascades.

SQLite applies the pragma when it prepares it. `--control` sends it with `Exec`. With `--read-only`, the name is the
tenant's URL with `?mode=ro`, and the DELETE succeeds; `--control` adds the prefix `file:`.
"""

import os
import subprocess
import sys
from pathlib import Path

from harness import BINARY, BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS

CASES = [Case(bug=425), Case(bug=425, flags="--read-only", expected_failure="child rows: 0")]

LIBRARY_PATH = os.environ.get("C_LIBRARY", str(Path(BINARY).with_name("libpagefill_sqlite3.so")))
SCHEMA_STATEMENTS = [
    "CREATE TABLE parent(id INTEGER PRIMARY KEY)",
    "CREATE TABLE child(parent_id REFERENCES parent ON DELETE CASCADE)",
    "INSERT INTO parent VALUES (1)",
    "INSERT INTO child VALUES (1)",
]
PROGRAM_SOURCE = """
package main

import ("database/sql"; "fmt"; "os"; _ "github.com/mattn/go-sqlite3")

func main() {
    database, _ := sql.Open("sqlite3", os.Args[1])
    database.SetMaxOpenConns(1)
    if _, err := database.Exec("PRAGMA foreign_keys = ON"); err != nil { panic(err) }
    switch os.Args[2] {
    case "query":
        rows, err := database.Query("PRAGMA foreign_keys = OFF")
        if err != nil { panic(err) }
        rows.Close()
    case "exec":
        if _, err := database.Exec("PRAGMA foreign_keys = OFF"); err != nil { panic(err) }
    }
    _, err := database.Exec("DELETE FROM parent")
    var childCount int
    if err := database.QueryRow("SELECT count(*) FROM child").Scan(&childCount); err != nil { panic(err) }
    fmt.Printf("child rows: %d, error: %v", childCount, err)
}
"""


def check_children(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    (server,) = cluster.start_servers(1, *SMALL_SERVER_FLAGS)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", *SCHEMA_STATEMENTS)
    source_path, program_path, file_path = (cluster.directory / name for name in ("main.go", "main", "local.db"))
    source_path.write_text(PROGRAM_SOURCE)
    environment = {"GOPATH": "/usr/share/gocode"} | os.environ | {"GO111MODULE": "off"}
    subprocess.run(["go", "build", "-tags", "libsqlite3", "-o", program_path, source_path], env=environment, check=True)
    (cluster.directory / "libsqlite3.so.0").symlink_to(LIBRARY_PATH)

    def run_program(name: str, method: str) -> str:
        environment = os.environ | {"LD_LIBRARY_PATH": str(cluster.directory)}
        return subprocess.check_output([program_path, name, method], env=environment, text=True, timeout=60)

    url = f"{server.url}/t/app/"
    if "--read-only" in sys.argv:
        expected = "child rows: 1, error: attempt to write a readonly database"
        actual = run_program(f"{'file:' * is_control}{url}?mode=ro", "none")
    else:
        subprocess.run(["sqlite3", file_path, ";".join(SCHEMA_STATEMENTS)], check=True)
        method = "exec" if is_control else "query"
        expected, actual = run_program(str(file_path), method), run_program(url, method)
    if actual != expected:
        raise BugFound(f"expected {expected!r}, got {actual!r}")
    return actual


run_case(check_children)
