"""Runs programs that use the Python package, the Rust driver or the Knex dialect.

`CLIENT_PYTHON` names a Python with the package, and `CLIENT_NODE_MODULES` has `knex` and `@libsql/client`.
"""

import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

import harness
from harness import Cluster
from support.clients import build_python_command, run_client


def write_file(cluster: Cluster, name: str, text: str) -> Path:
    path = cluster.directory / name
    path.write_text(text)
    return path


REPOSITORY_ROOT = Path(harness.__file__).resolve().parents[2]


def run_program(command: list[Any], environment: dict[str, str] | None = None, timeout: float = 100) -> Any:
    """Return the last output line of `command` as JSON."""
    output = subprocess.check_output(list(map(str, command)), env=environment, text=True, timeout=timeout)
    return json.loads(output.splitlines()[-1])


def build_rust_program(cluster: Cluster, name: str, source: str) -> Path:
    directory = cluster.directory / name
    (directory / "src").mkdir(parents=True)
    (directory / "src" / "main.rs").write_text(source)
    (directory / "Cargo.toml").write_text(f"""
        [package]
        name = "{name}"
        edition = "2024"
        [dependencies]
        pagefill-client = {{ path = "{REPOSITORY_ROOT}/crates/pagefill-client" }}
        [profile.dev]
        debug = false
        [workspace]
    """)
    shutil.copy(REPOSITORY_ROOT / "Cargo.lock", directory)
    subprocess.run(["cargo", "build", "--offline", "--quiet", "--jobs", "4"], cwd=directory, check=True)
    return Path(os.environ.get("CARGO_TARGET_DIR", directory / "target")) / "debug" / name


KNEX_DIRECTORY = Path(harness.__file__).resolve().parents[2] / "clients" / "knex"


def run_python(cluster: Cluster, source: str, **variables: str) -> Any:
    """Return the last output line of `source` as JSON."""
    return run_client(build_python_command(cluster, source), **variables)


def build_knex_command(cluster: Cluster, source: str) -> list[str]:
    """`source` is the body of an async function, with `knex` and `PagefillClient`. Its result is printed as JSON."""
    path = cluster.directory / "knex_client.cjs"
    path.write_text(f"""
        const knex = require("knex");
        const {{ PagefillClient }} = require({json.dumps(str(KNEX_DIRECTORY))});
        (async () => {{ {source} }})().then((result) => {{ console.log(JSON.stringify(result)); process.exit(0); }});
    """)
    return ["env", f"NODE_PATH={os.path.abspath(os.environ['CLIENT_NODE_MODULES'])}", "node", str(path)]


def run_knex(cluster: Cluster, source: str, **variables: str) -> Any:
    return run_client(build_knex_command(cluster, source), **variables)


class PythonClient:
    """Runs `source` in `CLIENT_PYTHON`. It reads lines from standard input, and prints lines of JSON."""

    def __init__(self, cluster: Cluster, source: str, *arguments: Any, environment: dict[str, str] | None = None):
        command = [os.environ["CLIENT_PYTHON"], "-u", "-c", source, *map(str, arguments)]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
        self.process = subprocess.Popen(command, env=os.environ | (environment or {}), **pipes)
        cluster.processes.append(self.process)

    def send_line(self, line: str = "") -> None:
        print(line, file=self.process.stdin)

    def read_json(self) -> Any:
        return json.loads(self.process.stdout.readline())

    def exchange_line(self, line: str = "") -> Any:
        self.send_line(line)
        return self.read_json()


SQL_PROGRAM = """
import json, sys
import pagefill

connection = pagefill.connect(sys.argv[1], isolation_level=None, **json.loads(sys.argv[2]))
for line in sys.stdin:
    try:
        print(json.dumps(connection.execute(line).fetchall()))
    except pagefill.Error as error:
        print(json.dumps(error.code))
"""


def start_driver(cluster: Cluster, url: str, environment: dict[str, str] | None = None, **options: Any) -> PythonClient:
    """Start a connection of the Python driver. Each line is a statement, and returns its rows or its error code."""
    return PythonClient(cluster, SQL_PROGRAM, url, json.dumps(options), environment=environment)
