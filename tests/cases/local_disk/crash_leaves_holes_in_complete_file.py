"""A crash during the checkpoint of a growing commit leaves a file with holes under the name `database.sqlite`.

Trigger: a complete tenant commits 100 MB of new rows. The owner is killed while it writes them to its file.

Expected: the file "is named `database.sqlite` only while it is complete", so it is whole or `pages.incomplete`.
Actual: `database.sqlite` has the new length, and zeroed pages in place of the new ones.

`--control` kills the owner after the checkpoint.
"""

import os
import sqlite3
import time
from pathlib import Path

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.cluster import import_database
from support.sql import generate_series

CASES = [Case(bug=47)]

PAGE_SIZE = 4096


def check_file_name(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    insert = "INSERT INTO orders(details) SELECT randomblob(1000) FROM series"
    import_database(
        cluster,
        "shop",
        "CREATE TABLE orders(id INTEGER PRIMARY KEY, details BLOB)",
        f"{generate_series(1000)} {insert}",
    )
    (server,) = cluster.start_servers(1)
    cluster.execute_sql("shop", "DELETE FROM orders WHERE id = 1")
    wait_until(lambda: cluster.call_admin("POST", "tenants/shop/checkpoint")["state"] == "complete", "the fill")
    path = Path(cluster.call_admin("GET", "tenants/shop")["database_path"])
    # The descriptor follows the file through a rename.
    descriptor = os.open(path, os.O_RDONLY)
    initial_length = os.fstat(descriptor).st_size

    cluster.execute_sql("shop", f"{generate_series(100_000)} {insert}")
    deadline = time.monotonic() + 10
    while os.fstat(descriptor).st_size == initial_length and time.monotonic() < deadline:
        pass
    os.close(descriptor)
    if is_control:
        cluster.call_admin("POST", "tenants/shop/checkpoint")
    time.sleep(0.01)
    server.stop_process()

    if not path.exists() and not is_control:
        return "the file is not named database.sqlite"
    with open(path, "rb") as file:
        zeroed_count = sum(page == bytes(PAGE_SIZE) for page in iter(lambda: file.read(PAGE_SIZE), b""))
    try:
        integrity = sqlite3.connect(f"file:{path}?immutable=1", uri=True).execute("PRAGMA quick_check(1)").fetchone()[0]
    except sqlite3.DatabaseError as error:
        integrity = str(error)
    if zeroed_count > 0 or integrity != "ok":
        raise BugFound(f"expected a whole {path.name}, got {zeroed_count} zeroed pages; quick_check: {integrity!r}")
    return f"{path.name} is whole"


run_case(check_file_name)
