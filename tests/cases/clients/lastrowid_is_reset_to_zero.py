"""The Python and Rust clients' last insert rowid becomes 0 after a later statement that inserts nothing.

The server reports `last_insert_rowid: "0"` for an UPDATE on a new stream, and the client replaces the id that it
had stored. A child row then gets parent 0. `--control` leaves the UPDATE out.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=107)]

CLIENT_SOURCE = """
import json, os
import libsql

def insert_order(url):
    connection = libsql.connect(url, auth_token=os.environ["TOKEN"], isolation_level=None)
    connection.cursor().executescript('''
        CREATE TABLE orders (id INTEGER PRIMARY KEY, name TEXT);
        CREATE TABLE items (order_id INTEGER);
        CREATE TABLE stock (quantity INTEGER);
        INSERT INTO stock VALUES (10);
        INSERT INTO orders VALUES (41, 'earlier');
    ''')
    cursor = connection.execute("INSERT INTO orders (name) VALUES ('new')")
    if os.environ["IS_CONTROL"] != "True":
        connection.execute("UPDATE stock SET quantity = quantity - 1")
    connection.execute("INSERT INTO items VALUES (?)", (cursor.lastrowid,))
    return connection.execute("SELECT order_id FROM items").fetchone()[0]

print(json.dumps([insert_order(":memory:"), insert_order(os.environ["URL"])]))
"""


def check_last_rowid(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    command = build_python_command(cluster, CLIENT_SOURCE)
    expected_id, stored_id = run_client(command, URL=f"{server.url}/t/acme/", TOKEN=token, IS_CONTROL=str(is_control))
    if stored_id != expected_id:
        raise BugFound(f"expected lastrowid {expected_id}, as on a local database, got {stored_id}")
    return f"lastrowid {stored_id}"


run_case(check_last_rowid)
