"""Django's `save()` of a new object with a primary key, and `loaddata`, succeed and store no row.

Inside `atomic()` the driver buffers Django's probing UPDATE and reports 1 changed row, so Django skips the INSERT.
The server runs the UPDATE, changes 0 rows and answers 200. `loaddata` always runs inside `atomic()`.
`--control` saves outside `atomic()` and loads no fixture.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=104)]

CLIENT_SOURCE = """
import contextlib, io, json, os, pathlib
import django
from django.conf import settings

settings.configure(
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth"],
    DATABASES={"default": {"ENGINE": "django_libsql", "NAME": os.environ["URL"], "AUTH_TOKEN": os.environ["TOKEN"]}},
)
django.setup()
from django.contrib.auth.models import Group
from django.core.management import call_command
from django.db import transaction

call_command("migrate", verbosity=0)
is_control = os.environ["IS_CONTROL"] == "True"
acknowledged_ids, output = [], io.StringIO()
with contextlib.suppress(django.db.Error):
    with contextlib.nullcontext() if is_control else transaction.atomic():
        Group(pk=1, name="saved").save()
    acknowledged_ids.append(1)
if not is_control:
    path = pathlib.Path(__file__).with_name("groups.json")
    path.write_text(json.dumps([{"model": "auth.group", "pk": pk, "fields": {"name": f"g{pk}"}} for pk in (2, 3, 4)]))
    with contextlib.suppress(django.db.Error):
        call_command("loaddata", path, stdout=output)
        acknowledged_ids += [2, 3, 4]
print(json.dumps([acknowledged_ids, output.getvalue()]))
"""


def check_saved_rows(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    command = build_python_command(cluster, CLIENT_SOURCE)
    expected_ids, output = run_client(command, URL=f"{server.url}/t/acme/", TOKEN=token, IS_CONTROL=str(is_control))
    stored_ids = [row[0] for row in cluster.execute_sql("acme", "SELECT id FROM auth_group ORDER BY id", token=token)]
    if stored_ids != expected_ids:
        raise BugFound(f"expected the acknowledged ids {expected_ids}, got {stored_ids}; loaddata printed {output!r}")
    return f"stored ids {stored_ids}"


run_case(check_saved_rows)
