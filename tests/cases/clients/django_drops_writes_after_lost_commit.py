"""After a server dies during one Django commit, later writes of that connection succeed and are never sent.

The driver lets `RemoteDisconnected` escape from its commit, Django rolls back only after a `DatabaseError`, and
the driver stays in its transaction and buffers every later write. `--control` kills the server between two commits.
"""

import json
import subprocess
import threading
import time

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_python_command, create_tenant, start_cluster

CASES = [Case(bug=105, expected_failure=r"the acknowledged updates of jobs .* are lost")]

CLIENT_SOURCE = """
import json, sys
import django
from django.conf import settings

settings.configure(DATABASES={"default": {"ENGINE": "django_libsql", "NAME": sys.argv[1], "AUTH_TOKEN": sys.argv[2]}})
django.setup()
from django.db import models, transaction

class Job(models.Model):
    id = models.IntegerField(primary_key=True)
    state = models.TextField()

    class Meta:
        app_label, db_table = "queue", "jobs"

for line in sys.stdin:
    try:
        with transaction.atomic():
            Job.objects.filter(id=int(line)).update(state="done")
        print(json.dumps("ok"), flush=True)
    except Exception as error:
        print(json.dumps(repr(error)), flush=True)
"""


def check_later_writes(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    insert = "INSERT INTO jobs SELECT value, 'new' FROM json_each('[1, 2, 3, 4, 5]')"
    cluster.execute_sql("acme", "CREATE TABLE jobs (id INTEGER PRIMARY KEY, state TEXT)", insert, token=token)
    command = [*build_python_command(cluster, CLIENT_SOURCE), f"{server.url}/t/acme/", token]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.processes.append(client)
    outcomes = {}

    def finish_job(job_id: int) -> None:
        print(job_id, file=client.stdin, flush=True)
        outcomes[job_id] = json.loads(client.stdout.readline())

    finish_job(1)
    if is_control:
        server.stop_process()
        finish_job(2)
    else:
        # Another transaction holds the write lock, so that the commit is certainly in flight at the kill.
        stream = cluster.open_stream("acme", token=token)
        stream.execute_sql("BEGIN IMMEDIATE")
        thread = threading.Thread(target=finish_job, args=(2,))
        thread.start()
        time.sleep(0.5)
        server.stop_process()
        thread.join()
    cluster.start_server(server.node_id)
    time.sleep(6)
    for job_id in (3, 4, 5):
        finish_job(job_id)
    client.stdin.close()
    client.wait(30)
    done_ids = [row[0] for row in cluster.execute_sql("acme", "SELECT id FROM jobs WHERE state = 'done'", token=token)]
    if lost_ids := [job_id for job_id, outcome in outcomes.items() if outcome == "ok" and job_id not in done_ids]:
        raise BugFound(f"the acknowledged updates of jobs {lost_ids} are lost; outcomes {outcomes}, stored {done_ids}")
    return f"outcomes {outcomes}, stored {done_ids}"


run_case(check_later_writes)
