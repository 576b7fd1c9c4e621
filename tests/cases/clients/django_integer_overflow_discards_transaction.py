"""`pagefill_django`: one integer above 2**63 - 1 in a nested `atomic()` discards the outer block without an error.

The program follows Django's pattern for skipping a bad row: a nested `atomic()` inside `try`. The outer block
returns normally. Expected: its two valid rows are committed, as on a file. In `--control` the bad row violates NOT NULL.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client

CASES = [Case(bug=147)]

PYTHON_SOURCE = """
import json, os
import django
from django.conf import settings

settings.configure(DATABASES={"default": {"ENGINE": os.environ["ENGINE"], "NAME": os.environ["NAME"]}})
django.setup()
from django.db import connection, models, transaction

class Entry(models.Model):
    number = models.BigIntegerField()
    class Meta:
        app_label = "shop"

with connection.schema_editor() as editor:
    editor.create_model(Entry)
errors = []
with transaction.atomic():
    for number in json.loads(os.environ["NUMBERS"]):
        try:
            with transaction.atomic():
                Entry.objects.create(number=number)
        except Exception as error:
            errors.append(repr(error))
print(json.dumps({"numbers": list(Entry.objects.values_list("number", flat=True)), "errors": errors}))
"""


def check_import(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    command = build_python_command(cluster, PYTHON_SOURCE)
    variables = {"NUMBERS": f"[1, 2, {'null' if is_control else 2**63}]"}
    path = str(cluster.directory / "local.sqlite")
    expected = run_client(command, ENGINE="django.db.backends.sqlite3", NAME=path, **variables)
    assert expected["numbers"] == [1, 2], expected
    actual = run_client(command, ENGINE="pagefill_django", NAME=f"{server.url}/t/acme/", **variables)
    if actual["numbers"] != [1, 2]:
        raise BugFound(f"the outer atomic() returned normally; expected the numbers [1, 2] as on a file; got {actual}")
    return str(actual)


run_case(check_import)
