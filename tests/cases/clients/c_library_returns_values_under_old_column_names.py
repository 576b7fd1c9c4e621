"""After another connection drops a column, a newly prepared `*` returns its values under the old column names.

The connection has already run a statement on the new schema, after which a file gives the new names.
By default the statement is `UPDATE ... RETURNING *`, which stays wrong on every run. With `--active-record`
it is a query of ActiveRecord. `--control` drops the column on the same connection.
"""

import json
import os
import subprocess
import sys
from typing import Any

from harness import BugFound, Case, Cluster, run_case
from support.c_library import LIBRARY_PATH, Database
from support.tenant import start_tenant

CASES = [Case(bug=335), Case(bug=335, flags="--active-record")]

SCHEMA = """CREATE TABLE accounts (id INTEGER PRIMARY KEY, legacy_code, balance, credit_limit);
            INSERT INTO accounts VALUES (1, 0, 25, 5000)"""
MIGRATION = "ALTER TABLE accounts DROP COLUMN legacy_code"
RUBY_PROGRAM = f"""
require 'active_record'
require 'json'
name, is_control = ARGV[0], ARGV[1] == 'True'
other = SQLite3::Database.new(name)
other.execute_batch({json.dumps(SCHEMA)})
ActiveRecord::Base.establish_connection(adapter: 'sqlite3', database: name)
class Account < ActiveRecord::Base; end
read_accounts = -> {{ Account.where('id > 0').map {{ |account| account.slice(:balance, :credit_limit) }} }}
read_accounts.call
(is_control ? Account.connection : other).execute('{MIGRATION}')
Account.reset_column_information
Account.count
puts read_accounts.call.to_json
"""


def run_updates(name: Any, is_control: bool) -> Any:
    application, other = Database(name), Database(name)
    sql = "UPDATE accounts SET balance = balance WHERE id = 1 RETURNING *"
    other.execute_script(SCHEMA)
    application.query_rows(sql)
    (application if is_control else other).execute_script(MIGRATION)
    application.query_rows("SELECT count(*) FROM accounts")
    return [application.query_rows(sql) for _ in range(3)]


def run_active_record(cluster: Cluster, name: Any, is_control: bool) -> Any:
    command = ["ruby", "-rsqlite3", "-e", RUBY_PROGRAM, str(name), str(is_control)]
    environment = os.environ | {"LD_LIBRARY_PATH": str(cluster.directory)}
    return json.loads(subprocess.check_output(command, env=environment, timeout=60))


def check_column_names(cluster: Cluster, is_control: bool) -> str:
    link_path = cluster.directory / "app.pagefill"
    link_path.write_text(start_tenant(cluster))
    (cluster.directory / "libsqlite3.so.0").symlink_to(LIBRARY_PATH)
    expected, actual = (
        run_active_record(cluster, name, is_control) if "--active-record" in sys.argv else run_updates(name, is_control)
        for name in (cluster.directory / "local.db", link_path)
    )
    if actual != expected:
        raise BugFound(f"a file returns {expected}, and the tenant returns {actual}")
    return f"both return {actual}"


run_case(check_column_names)
