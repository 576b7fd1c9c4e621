"""Behind a proxy that removes `User-Agent`, `django-libsql-backend` must be refused, so that no application works on it.

With `--lost-commit`, one `atomic()` block loses its connection during its commit, as when the proxy restarts. Every
later update then reports one changed row, and is never sent, so no server can refuse it. `--control` keeps the header.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import PythonClient
from support.http import get_address
from support.http_relay import HttpRelay, HttpRequest, HttpResponse
from support.tenant import start_group

CASES = [Case(bug=334), Case(bug=334, flags="--lost-commit", expected_failure=r"are lost after 2 requests")]

PROGRAM = """
import contextlib, json, sys
import django
from django.conf import settings

settings.configure(DATABASES={"default": {"ENGINE": "django_libsql", "NAME": sys.argv[1], "AUTH_TOKEN": "unused"}})
django.setup()
from django.db import connection, models, transaction

class Job(models.Model):
    id = models.IntegerField(primary_key=True)
    value = models.TextField()

    class Meta:
        app_label, db_table = "queue", "t"

outcomes = {}
for job_id in range(1, 6):
    try:
        with transaction.atomic() if job_id == 2 else contextlib.nullcontext():
            row_count = Job.objects.filter(id=job_id).update(value="done")
        outcomes[job_id] = row_count
    except Exception as error:
        outcomes[job_id] = type(error).__name__
connection.close()
print(json.dumps(outcomes))
"""


def check_updates(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    cluster.execute_sql("app", "INSERT INTO t SELECT value, 'new' FROM json_each('[1, 2, 3, 4, 5]')")
    relay = HttpRelay(get_address(owner))

    paths = []

    def remove_user_agent(request: HttpRequest) -> HttpResponse | None:
        paths.append(request.path)
        if not is_control:
            del request.headers["user-agent"]
        return (
            None if request.path.endswith("/batch") and "--lost-commit" in sys.argv else relay.forward_request(request)
        )

    relay.handle_request = remove_user_agent
    outcomes = PythonClient(cluster, PROGRAM, f"{relay.url}/t/app/").read_json()
    done_ids = [job_id for (job_id,) in cluster.execute_sql("app", "SELECT id FROM t WHERE value = 'done'")]
    if lost_ids := [job_id for job_id, outcome in outcomes.items() if outcome == 1 and int(job_id) not in done_ids]:
        raise BugFound(f"the acknowledged updates {lost_ids} are lost after {len(paths)} requests; outcomes {outcomes}")
    if done_ids:
        raise BugFound(f"expected a refusal of every update, got the outcomes {outcomes}")
    return f"outcomes {outcomes}, stored {done_ids}"


run_case(check_updates)
