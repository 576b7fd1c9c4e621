"""After a schema change fails, a Django connection stays inside the schema editor's `atomic()`.

Triggers: by default, the tenant's owner is killed during the schema change. With `--timeout`, the editor's final
`PRAGMA foreign_key_check` exceeds `--statement-timeout`. `--control` has neither.
Expected: the schema change raises and is rolled back, and later requests of the same thread store their rows.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=233)]

CLIENT_SOURCE = """
import json, os, signal, time
import django
from django.conf import settings

settings.configure(
    DATABASES={"default": {"ENGINE": "pagefill_django", "NAME": os.environ["URL"], "AUTH_TOKEN": os.environ["TOKEN"]}},
)
django.setup()
from django.core.signals import request_finished, request_started
from django.db import Error, connection, models

class Item(models.Model):
    class Meta:
        app_label, db_table = "shop", "items"

class Tag(models.Model):
    class Meta:
        app_label = "shop"

def handle_request(view):
    request_started.send(None)
    try:
        view()
    except Error as error:
        return repr(error)[:110]
    finally:
        request_finished.send(None)

def change_schema():
    with connection.schema_editor() as editor:
        editor.create_model(Tag)
        if os.environ["OWNER_PID"]:
            os.kill(int(os.environ["OWNER_PID"]), signal.SIGKILL)

errors = {}
def change_schema_and_write():
    try:
        change_schema()
    except Error as error:
        errors["schema"] = repr(error)[:110]
    Item.objects.create(id=1)

errors[1] = handle_request(change_schema_and_write)
for item_id in 2, 3, 4:
    time.sleep(2)
    errors[item_id] = handle_request(lambda: Item.objects.create(id=item_id))
print(json.dumps([errors, connection.in_atomic_block]))
"""


def check_connection(cluster: Cluster, is_control: bool) -> str:
    has_timeout = "--timeout" in sys.argv
    start_cluster(cluster, *(["--statement-timeout", "300ms"] if has_timeout and not is_control else []))
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE items (id INTEGER PRIMARY KEY)", token=token)
    if has_timeout:
        cluster.execute_sql(
            "acme",
            "CREATE TABLE parents (id TEXT PRIMARY KEY)",
            "INSERT INTO parents VALUES ('a')",
            "CREATE TABLE children (first_id REFERENCES parents, second_id REFERENCES parents)",
            token=token,
        )
        numbers = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 50000)"
        for _ in range(12):
            cluster.execute_sql("acme", *[f"{numbers} INSERT INTO children SELECT 'a', 'a' FROM n"] * 8, token=token)
    owner, _, witness = cluster.wait_for_group("acme")
    errors, in_atomic_block = run_client(
        build_python_command(cluster, CLIENT_SOURCE),
        URL=f"{witness.url}/t/acme/",
        TOKEN=token,
        OWNER_PID="" if is_control or has_timeout else str(owner.process.pid),
    )
    stored_ids = [row[0] for row in cluster.execute_sql("acme", "SELECT id FROM items", token=token)]
    acknowledged_ids = [int(key) for key, error in errors.items() if error is None]
    result = f"{acknowledged_ids=} {stored_ids=} {in_atomic_block=} {errors=}"
    if stored_ids != acknowledged_ids or stored_ids[-3:] != [2, 3, 4]:
        raise BugFound(f"expected ids 2 to 4 and every acknowledged id to be stored; got {result}")
    return result


run_case(check_connection)
