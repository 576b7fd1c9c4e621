"""A connection that has dropped its only temporary table fails with STATE_LOST for ever after a failover.

SQLite keeps `temp.sqlite_sequence` after a table with AUTOINCREMENT is dropped, and the driver counts it as a temporary
object. `--active-record` uses `create_table(temporary: true)`, whose default key has AUTOINCREMENT. `--idle` waits for
the stream's idle timeout instead of killing the owner. `--control` uses a table without AUTOINCREMENT.

With `--knex` there is no fault: a script that drops such a table fails with STREAM_STATE_DISCARDED after it has run.
"""

import subprocess
import sys
import time

from harness import BugFound, Case, Cluster, run_case
from support.c_library import build_library_environment, create_link_file
from support.driver_programs import run_knex, start_driver
from support.tenant import list_seed_urls, start_group

CASES = [
    Case(bug=544),
    Case(bug=544, flags="--active-record"),
    Case(bug=544, flags="--knex"),
]
STREAM_IDLE_TIMEOUT_SECONDS = 60

RUBY_PROGRAM = """
require "active_record"
STDOUT.sync = true
ActiveRecord::Base.establish_connection(adapter: "sqlite3", database: ARGV[0])
connection = ActiveRecord::Base.connection
connection.create_table(:users) { |table| table.string :name }
connection.create_table(:staging, temporary: true, id: ARGV[1] == "control" ? false : :primary_key) do |table|
  table.string :name
end
connection.drop_table(:staging)
class User < ActiveRecord::Base; end
puts "ready"
STDIN.gets
2.times do
  ActiveRecord::Base.clear_active_connections!
  puts User.count
rescue StandardError => error
  puts error.message
end
"""

KNEX_PROGRAM = """
const database = knex({ client: PagefillClient, connection: { url: process.env.URL }, useNullAsDefault: true });
await database.schema.createTable("users", (table) => table.increments());
const connection = await database.client.acquireConnection();
const script = `CREATE TEMP TABLE staging (id INTEGER PRIMARY KEY ${process.env.KEYWORD}); DROP TABLE staging`;
return connection.exec(script).then(() => null, (error) => error.message);
"""


def expire_stream(cluster: Cluster) -> None:
    if "--idle" in sys.argv:
        time.sleep(STREAM_IDLE_TIMEOUT_SECONDS + 10)
    else:
        cluster.wait_for_group("app")[0].stop_process()


def count_with_active_record(cluster: Cluster, is_control: bool) -> list[str]:
    command = ["ruby", "-e", RUBY_PROGRAM, create_link_file(cluster, list_seed_urls(cluster)), "control" * is_control]
    environment = build_library_environment(cluster)
    program = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.processes.append(program)
    assert program.stdout and program.stdout.readline() == "ready\n"
    expire_stream(cluster)
    return program.communicate("\n", timeout=90)[0].splitlines()


def count_with_python(cluster: Cluster, is_control: bool) -> list[str]:
    driver, keyword = start_driver(cluster, list_seed_urls(cluster)), "" if is_control else "AUTOINCREMENT"
    for sql in (f"CREATE TEMP TABLE staging (id INTEGER PRIMARY KEY {keyword})", "DROP TABLE staging"):
        assert driver.exchange_line(sql) == []
    expire_stream(cluster)
    return [str(driver.exchange_line("SELECT count(*) FROM t")).strip("[]") for _ in range(2)]


def check_counts(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    if "--knex" in sys.argv:
        keyword = "" if is_control else "AUTOINCREMENT"
        if message := run_knex(cluster, KNEX_PROGRAM, URL=f"{owner.url}/t/app/", KEYWORD=keyword):
            raise BugFound(f"expected the script to succeed, got {message}")
        return "the script has succeeded"
    counts = (count_with_active_record if "--active-record" in sys.argv else count_with_python)(cluster, is_control)
    if counts != ["0", "0"]:
        raise BugFound(f"expected the count 0 twice on a connection without temporary tables, got {counts}")
    return "the connection has continued"


run_case(check_counts)
