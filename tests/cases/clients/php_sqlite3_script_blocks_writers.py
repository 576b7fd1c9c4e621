"""One `SQLite3::exec` of 30,000 INSERTs in a transaction holds the write lock for over 8 s, and other writes fail.

The script is sent in several requests for each statement, although the program sets no authorizer.
`--control` uses PDO, which sends it in one request.
"""

import time

from harness import BugFound, Case, Cluster, RequestError, Resources, run_case
from support.c_library import build_library_environment, create_link_file
from support.tenant import start_tenant

CASES = [Case(bug=444)]

RESOURCES = Resources(seconds=60, cores=1)

PHP_PROGRAM = """
$database = $argv[2] === 'PDO' ? new PDO("sqlite:$argv[1]") : new SQLite3($argv[1]);
$inserts = implode(array_map(fn ($id) => "INSERT INTO items VALUES ($id);", range(1, 30000)));
exit($database->exec("BEGIN; $inserts COMMIT") === false ? 1 : 0);
"""


def check_other_writes(cluster: Cluster, is_control: bool) -> str:
    link_path = create_link_file(cluster, start_tenant(cluster, "CREATE TABLE items (id)", "CREATE TABLE events (id)"))
    command = ["php", "-r", PHP_PROGRAM, link_path, "PDO" if is_control else "SQLite3"]
    started_at = time.monotonic()
    process = cluster.start_process("php", command, build_library_environment(cluster))
    while process.poll() is None:
        try:
            cluster.execute_sql("app", "INSERT INTO events VALUES (1)")
        except RequestError as error:
            duration = time.monotonic() - started_at
            raise BugFound(f"expected other writes to succeed, got {error} {duration:.1f} s into the script") from error
        time.sleep(0.2)
    assert process.returncode == 0 and cluster.execute_sql("app", "SELECT count(*) FROM items") == [(30000,)]
    return f"the script took {time.monotonic() - started_at:.1f} s"


run_case(check_other_writes)
