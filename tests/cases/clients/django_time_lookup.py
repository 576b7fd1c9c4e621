"""With `pagefill_django`, a `__time` lookup misses a row whose datetime was written by `Now()`.

Expected: the row, as with Django's SQLite backend on a file. `--control` writes the datetime from Python.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client

CASES = [Case(bug=177)]

PYTHON_SOURCE = """
import json, os
import django
from django.conf import settings

settings.configure(TIME_ZONE="UTC", DATABASES={"default": {"ENGINE": os.environ["ENGINE"], "NAME": os.environ["URL"]}})
django.setup()
from django.db import connection, models
from django.db.models.functions import Now
from django.utils import timezone

class Event(models.Model):
    created = models.DateTimeField(db_default=Now())

    class Meta:
        app_label = "app"

with connection.schema_editor() as editor:
    editor.create_model(Event)
Event.objects.create(**({"created": timezone.now()} if os.environ["IS_CONTROL"] else {}))
time = Event.objects.get().created.time()
lookups = ["exact", "gte", "lt"]
print(json.dumps({name: Event.objects.filter(**{f"created__time__{name}": time}).count() for name in lookups}))
"""


def check_lookup(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1")
    cluster.call_admin("PUT", "tenants/acme")
    variables = {"IS_CONTROL": "1" * is_control}
    command = build_python_command(cluster, PYTHON_SOURCE)
    local_path = str(cluster.directory / "local.sqlite")
    expected = run_client(command, ENGINE="django.db.backends.sqlite3", URL=local_path, **variables)
    actual = run_client(command, ENGINE="pagefill_django", URL=f"{server.url}/t/acme/", **variables)
    if actual != expected:
        raise BugFound(f"expected the row counts {expected} as on a file; got {actual}")
    return str(actual)


run_case(check_lookup)
