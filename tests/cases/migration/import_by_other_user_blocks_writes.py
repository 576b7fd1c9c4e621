"""A plain `import` by another user leaves `-wal` and `-shm` files that stop the application's writes.

Trigger: a WAL-mode file of mode 0644 in a shared directory, whose application opens a connection for each request.
The operator's account can read the file but not write it. SQLite falls back to a read-only connection, creates both
files under that account, and cannot remove them. They stay after the import has exited with 0.

Expected (M1, M5): the import does not affect the source, and "Writers continue".
`--control` runs the import as the application's user. Needs the `sqlite3` program.
"""

import os
import subprocess

from harness import BINARY, BugFound, Case, Cluster, run_case

CASES = [Case(bug=78)]


APPLICATION_USER_ID, OPERATOR_USER_ID, GROUP_ID = 62001, 62002, 62000


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.directory.chmod(0o755)
    directory = cluster.directory / "data"
    directory.mkdir()
    os.chown(directory, APPLICATION_USER_ID, GROUP_ID)
    directory.chmod(0o775)

    def run_as_user(user_id: int, *command: str) -> subprocess.CompletedProcess[str]:
        environment = cluster.build_environment("cli") | {"TMPDIR": str(directory)}
        return subprocess.run(
            command,
            user=user_id,
            group=GROUP_ID,
            umask=0o022,
            cwd=directory,
            env=environment,
            capture_output=True,
            text=True,
            check=False,
        )

    def run_application(sql: str) -> subprocess.CompletedProcess[str]:
        return run_as_user(APPLICATION_USER_ID, "sqlite3", "-init", "/dev/null", "acme.db", sql)

    run_application("PRAGMA journal_mode = WAL; CREATE TABLE orders (total)").check_returncode()
    user_id = APPLICATION_USER_ID if is_control else OPERATOR_USER_ID
    run_as_user(user_id, BINARY, "import", *cluster.store_flags, "acme", "acme.db").check_returncode()
    results = [run_application("INSERT INTO orders VALUES (1)") for _ in range(3)]
    if results[-1].returncode != 0:
        owners = {path.name: path.stat().st_uid for path in directory.iterdir()}
        raise BugFound(
            f"expected the INSERT to work; got {results[-1].stderr.splitlines()[-1]!r}; file owners: {owners}"
        )
    return "the application can write after the import"


run_case(run_scenario)
