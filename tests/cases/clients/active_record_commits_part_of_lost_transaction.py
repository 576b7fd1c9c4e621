"""An ActiveRecord transaction fails, and yet the writes after its nested transaction have committed.

The program rescues the error of `transaction(requires_new: true)`, as it may with a savepoint. `ROLLBACK TO` fails in a
lost transaction, so ActiveRecord discards the connection, and the rest of the outer block autocommits on a new one.

By default the owner is killed and another client inserts a row, so the replay fails. With `--conflict` there is no
fault: another client only changes a row that the transaction has read. `--control` omits the other client's write.
"""

import json
import subprocess
import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import build_library_environment, create_link_file
from support.tenant import start_tenant

CASES = [Case(bug=314), Case(bug=314, flags="--conflict")]

RUBY_PROGRAM = """
require "active_record"
STDOUT.sync = true
ActiveRecord::Base.establish_connection(adapter: "sqlite3", database: ARGV[0])
class Entry < ActiveRecord::Base; end
class Audit < ActiveRecord::Base; end
begin
  Entry.transaction do
    ARGV[1] == "conflict" ? Entry.count : Entry.create!(name: "debit")
    begin
      Audit.transaction(requires_new: true) do
        Audit.count
        puts "ready"
        STDIN.gets
        Audit.create!(name: "transfer")
      end
    rescue ActiveRecord::StatementInvalid
      # The audit record is optional.
    end
    Entry.create!(name: "credit")
  end
  puts "success".to_json
rescue StandardError => error
  puts "#{error.class}: #{error.message}".to_json
end
"""


def check_atomicity(cluster: Cluster, is_control: bool) -> str:
    tables = [f"CREATE TABLE {name} (id INTEGER PRIMARY KEY, name TEXT)" for name in ("entries", "audits")]
    link_path = create_link_file(cluster, start_tenant(cluster, *tables, server_count=3))
    owner, standby, _ = cluster.wait_for_group("app")
    uses_conflict = "--conflict" in sys.argv
    command = ["ruby", "-e", RUBY_PROGRAM, link_path, "conflict" if uses_conflict else "failover"]
    environment = build_library_environment(cluster)
    program = subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert program.stdout and program.stdout.readline() == "ready\n"
    if not uses_conflict:
        owner.stop_process()
    if not is_control:
        cluster.execute_sql("app", "INSERT INTO entries (name) VALUES ('other')", via=standby)
    outcome = json.loads(program.communicate("\n", timeout=90)[0])
    rows = cluster.execute_sql("app", "SELECT name FROM entries WHERE name != 'other' ORDER BY id", via=standby)
    all_rows = [("credit",)] if uses_conflict else [("debit",), ("credit",)]
    expected = all_rows if outcome == "success" else []
    if rows != expected:
        raise BugFound(f"the program saw {outcome!r}; expected the rows {expected}, got {rows}")
    return f"the rows are {rows}, and the program saw {outcome!r}"


run_case(check_atomicity)
