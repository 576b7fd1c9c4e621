"""Two Ruby threads whose write transactions overlap stop their process for 5 s, and the first loses its transaction.

Ruby's driver keeps the interpreter's lock during `sqlite3_step`, and relies on a busy handler that sleeps in Ruby.
The C library never calls that handler, so the transaction that has the write lock cannot send its `COMMIT`.
`--control` runs the same transactions in one thread.
"""

import json
import os
import subprocess
from typing import Any

from harness import BugFound, Case, Cluster, run_case
from support.c_library import LIBRARY_PATH
from support.tenant import start_tenant

CASES = [Case(bug=393)]

TRANSACTION_COUNT = 6
RUBY_PROGRAM = """
require 'active_record'
require 'json'
ActiveRecord::Base.establish_connection(adapter: 'sqlite3', database: ARGV[0], pool: 5)
class Order < ActiveRecord::Base; end
Order.connection.execute('CREATE TABLE orders (id INTEGER PRIMARY KEY, state TEXT)')
Order.create!
thread_count, transaction_count = ARGV[1].to_i, ARGV[2].to_i
errors, started_at = [], Time.now
threads = Array.new(thread_count) do
  Thread.new do
    # Rails 8 installs such a handler for the `timeout` of its database.yml.
    Order.connection.raw_connection.busy_handler { |count| sleep 0.001; count < 5000 }
    (transaction_count / thread_count).times do
      Order.transaction do
        order = Order.create!(state: 'new')
        sleep 0.001 # Stands for any I/O, such as a line of the log.
        order.update!(state: 'paid')
      end
    rescue ActiveRecord::StatementInvalid => error
      errors << error.message[0, 100]
    end
  end
end
threads.each(&:join)
puts({ committed: Order.where(state: 'paid').count, seconds: (Time.now - started_at).round(1), errors: errors.uniq }.to_json)
"""


def run_transactions(cluster: Cluster, name: Any, thread_count: int) -> Any:
    command = ["ruby", "-e", RUBY_PROGRAM, str(name), str(thread_count), str(TRANSACTION_COUNT)]
    environment = os.environ | {"LD_LIBRARY_PATH": str(cluster.directory)}
    return json.loads(subprocess.check_output(command, env=environment, timeout=110))


def check_threads(cluster: Cluster, is_control: bool) -> str:
    link_path = cluster.directory / "app.pagefill"
    link_path.write_text(start_tenant(cluster))
    (cluster.directory / "libsqlite3.so.0").symlink_to(LIBRARY_PATH)
    names, thread_count = (cluster.directory / "local.db", link_path), 1 if is_control else 2
    expected, actual = (run_transactions(cluster, name, thread_count) for name in names)
    assert expected["committed"] == TRANSACTION_COUNT, expected
    if actual["committed"] != TRANSACTION_COUNT:
        raise BugFound(f"of {TRANSACTION_COUNT} transactions, a file gives {expected}, and the tenant gives {actual}")
    return f"the tenant gives {actual}"


run_case(check_threads)
