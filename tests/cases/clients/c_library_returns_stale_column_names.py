"""On the C library, ActiveRecord gets values under the wrong column names after another connection's migration.

The connection has run other statements since the migration, and prepares each query anew. Expected: the rows that
the same program gets on a file. `--returning` checks the third `UPDATE ... RETURNING *` instead of the first
`SELECT *`. `--control` does not run the queries before the migration.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.c_library import build_library_environment, create_link_file
from support.clients import run_client
from support.driver_programs import write_file
from support.tenant import start_tenant

CASES = [Case(bug=335), Case(bug=335, flags="--returning")]

RUBY_SOURCE = """
require 'active_record'
require 'json'
require 'sqlite3'

migrator = SQLite3::Database.new(ARGV.fetch(0))
migrator.execute_batch(<<~SQL)
  CREATE TABLE posts (id INTEGER PRIMARY KEY);
  CREATE TABLE users (id INTEGER PRIMARY KEY, legacy TEXT, email TEXT, role TEXT);
  INSERT INTO users VALUES (1, 'unused', 'address', 'viewer');
SQL
ActiveRecord::Base.establish_connection(adapter: 'sqlite3', database: ARGV.fetch(0))
class User < ActiveRecord::Base; end
class Post < ActiveRecord::Base; end

def fetch_user
  return User.where('email LIKE ?', 'a%').first.attributes if ENV['USES_RETURNING'].empty?

  Array.new(3) { User.connection.exec_query('UPDATE users SET role = role RETURNING *').first }.last
end

fetch_user if ENV['IS_CONTROL'].empty?
migrator.execute('ALTER TABLE users DROP COLUMN legacy')
3.times { Post.create! }
Post.count
User.reset_column_information
puts fetch_user.to_json
"""


def check_columns(cluster: Cluster, is_control: bool) -> str:
    link_path = str(create_link_file(cluster, start_tenant(cluster)))
    library_variables = build_library_environment(cluster)
    command = ["ruby", str(write_file(cluster, "client.rb", RUBY_SOURCE))]
    variables = {"IS_CONTROL": "1" * is_control, "USES_RETURNING": "1" * ("--returning" in sys.argv)}
    expected = run_client([*command, str(cluster.directory / "local.sqlite")], **variables)
    actual = run_client([*command, link_path], **variables, **library_variables)
    if actual != expected:
        raise BugFound(f"expected the row {expected} as on a file; got {actual}")
    return str(actual)


run_case(check_columns)
