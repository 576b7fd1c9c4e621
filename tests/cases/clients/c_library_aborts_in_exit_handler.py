"""A C program aborts if it uses or closes a tenant's connection in an `atexit` handler, and its last write is lost.

A C++ object with static storage is destroyed at the same point. With `--thread`, a `pthread_key_create` destructor
closes a thread's connection, which aborts the whole running process. `--control` runs the same function before the exit.
"""

import subprocess
import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import build_library_environment
from support.tenant import start_tenant

CASES = [Case(bug=391), Case(bug=391, flags="--thread")]

C_PROGRAM = """
#include <pthread.h>
#include <sqlite3.h>
#include <stdlib.h>

static sqlite3 *database;
static pthread_key_t key;

static void close_database(void) {
    sqlite3_exec(database, "INSERT INTO events VALUES ('stop')", NULL, NULL, NULL);
    sqlite3_close(database);
}

static void destroy_key(void *value) { close_database(); }

static void *run_job(void *url) {
    sqlite3_open(url, &database);
    sqlite3_exec(database, "INSERT INTO events VALUES ('start')", NULL, NULL, NULL);
    if (IS_CONTROL) close_database();
    else if (USES_THREAD) pthread_setspecific(key, database);
    else atexit(close_database);
    return NULL;
}

int main(int argument_count, char **arguments) {
    pthread_t thread;
    if (!USES_THREAD) return run_job(arguments[1]) != NULL;
    pthread_key_create(&key, destroy_key);
    pthread_create(&thread, NULL, run_job, arguments[1]);
    return pthread_join(thread, NULL);
}
"""


def check_exit(cluster: Cluster, is_control: bool) -> str:
    url, program_path = start_tenant(cluster, "CREATE TABLE events (name)"), cluster.directory / "program"
    definitions = [f"-DIS_CONTROL={int(is_control)}", f"-DUSES_THREAD={int('--thread' in sys.argv)}"]
    command = ["cc", "-x", "c", "-", *definitions, "-o", program_path, "-lsqlite3", "-lpthread"]
    subprocess.run(command, input=C_PROGRAM, text=True, check=True)
    environment = build_library_environment(cluster) | {"RUST_BACKTRACE": "0"}
    result = subprocess.run(
        [program_path, url], env=environment, capture_output=True, text=True, timeout=60, check=False
    )
    rows = cluster.execute_sql("app", "SELECT name FROM events")
    if result.returncode != 0 or len(rows) != 2:
        panic_message = result.stderr.splitlines()[2:3]
        raise BugFound(f"expected status 0 and 2 rows, got {result.returncode} and {rows}: {panic_message}")
    return "the program has exited with status 0"


run_case(check_exit)
