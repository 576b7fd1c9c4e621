"""A Django `atomic()` block ends without an error, and stores nothing, after the server has rolled it back.

The block imports rows, each in an inner `atomic()` whose `DatabaseError` it catches. By default it exceeds
`--transaction-timeout`. With `--rollback-trigger`, it catches the error of one `create()` whose trigger runs
`RAISE(ROLLBACK)`. `--control` has neither trigger.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, create_tenant, run_client, start_cluster

CASES = [
    Case(bug=213),
    Case(bug=213, flags="--rollback-trigger"),
]

CLIENT_SOURCE = """
import json, os, time
import django
from django.conf import settings

settings.configure(
    DATABASES={"default": {"ENGINE": "pagefill_django", "NAME": os.environ["URL"], "AUTH_TOKEN": os.environ["TOKEN"]}},
)
django.setup()
from django.db import DatabaseError, models, transaction

class Item(models.Model):
    class Meta:
        app_label, db_table = "shop", "items"

imported_ids, caught_errors, block_error = [], [], None
try:
    with transaction.atomic():
        for item_id in range(1, 9):
            try:
                with transaction.atomic():
                    Item.objects.create(id=item_id)
                    time.sleep(float(os.environ["DELAY_SECONDS"]))
                imported_ids.append(item_id)
            except DatabaseError as error:
                caught_errors.append(str(error)[:40])
        if os.environ["HAS_ROLLBACK"]:
            try:
                Item.objects.create(id=-1)
            except DatabaseError as error:
                caught_errors.append(str(error)[:40])
except DatabaseError as error:
    block_error = str(error)
print(json.dumps([imported_ids, caught_errors, block_error]))
"""


def check_block(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster, "--transaction-timeout", "5s")[0]
    token = create_tenant(cluster, "acme")
    trigger = "CREATE TRIGGER positive BEFORE INSERT ON items WHEN new.id < 0 BEGIN SELECT RAISE(ROLLBACK, 'id'); END"
    cluster.execute_sql("acme", "CREATE TABLE items (id INTEGER PRIMARY KEY)", trigger, token=token)
    has_rollback = "--rollback-trigger" in sys.argv and not is_control
    imported_ids, caught_errors, block_error = run_client(
        build_python_command(cluster, CLIENT_SOURCE),
        URL=f"{server.url}/t/acme/",
        TOKEN=token,
        DELAY_SECONDS="0" if is_control or has_rollback else "0.67",
        HAS_ROLLBACK="1" * has_rollback,
    )
    stored_ids = [row[0] for row in cluster.execute_sql("acme", "SELECT id FROM items", token=token)]
    if stored_ids != (expected := [] if block_error else imported_ids):
        raise BugFound(f"expected ids {expected} with {block_error=}, got {stored_ids}; {caught_errors=}")
    return f"{stored_ids=} {block_error=}"


run_case(check_block)
