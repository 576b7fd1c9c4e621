"""With `pagefill_django`, one row dated 9999-12-31 fails every `__date`, `__month` or `Trunc` query on its column.

That date commonly stands for "no end". Expected: the results of Django's SQLite backend on a file, in Django's
default time zone. `--control` uses the year 9998.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, run_client
from support.tenant import start_tenant

CASES = [Case(bug=411)]

PYTHON_SOURCE = """
import json, os
from datetime import date, datetime, timezone
import django
from django.conf import settings

settings.configure(DATABASES={"default": {"ENGINE": os.environ["ENGINE"], "NAME": os.environ["URL"]}})
django.setup()
from django.db import OperationalError, connection, models

class Subscription(models.Model):
    ends_at = models.DateTimeField()

    class Meta:
        app_label = "app"

with connection.schema_editor() as editor:
    editor.create_model(Subscription)
Subscription.objects.create(ends_at=datetime(2030, 6, 1, 12, tzinfo=timezone.utc))
Subscription.objects.create(ends_at=datetime(int(os.environ["YEAR"]), 12, 31, tzinfo=timezone.utc))
try:
    row_count = Subscription.objects.filter(ends_at__date=date(2030, 6, 1)).count()
    print(json.dumps([row_count, [value.year for value in Subscription.objects.datetimes("ends_at", "year")]]))
except OperationalError as error:
    print(json.dumps(str(error)))
"""


def check_lookup(cluster: Cluster, is_control: bool) -> str:
    url, year = start_tenant(cluster), "9998" if is_control else "9999"
    command = build_python_command(cluster, PYTHON_SOURCE)
    local_path = str(cluster.directory / "local.sqlite")
    expected = run_client(command, ENGINE="django.db.backends.sqlite3", URL=local_path, YEAR=year)
    actual = run_client(command, ENGINE="pagefill_django", URL=url, YEAR=year)
    if actual != expected:
        raise BugFound(f"expected {expected} as on a file; got {actual!r}")
    return str(actual)


run_case(check_lookup)
