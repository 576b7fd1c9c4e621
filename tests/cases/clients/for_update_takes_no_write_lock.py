"""SQLAlchemy's `with_for_update()` takes no write lock if the URL has `autocommit=false`, so two workers get one row.

`--nested` omits that option, and calls `begin_nested()` first. `--control` does neither.
`CLIENT_PYTHON` needs SQLAlchemy.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_python
from support.tenant import start_group

CASES = [Case(bug=320), Case(bug=320, flags="--nested")]

PROGRAM = """
import json, os, threading, time
import sqlalchemy

engine = sqlalchemy.create_engine(os.environ["URL"])
jobs = sqlalchemy.table("t", sqlalchemy.column("id"), sqlalchemy.column("value"))
started_jobs, errors = [], []

def run_worker():
    try:
        with engine.begin() as connection:
            if os.environ["IS_NESTED"]:
                connection.begin_nested()
            for (job_id,) in connection.execute(sqlalchemy.select(jobs.c.id).where(jobs.c.value == "pending").with_for_update()).all():
                started_jobs.append(job_id)
                time.sleep(1)
                connection.execute(jobs.update().where(jobs.c.id == job_id).values(value="done"))
    except sqlalchemy.exc.DBAPIError as error:
        errors.append(error.orig.code)

workers = [threading.Thread(target=run_worker) for _ in range(2)]
for worker in workers:
    worker.start()
for worker in workers:
    worker.join()
print(json.dumps([started_jobs, errors]))
"""


def check_workers(cluster: Cluster, is_control: bool) -> str:
    owner, _, _ = start_group(cluster)
    cluster.execute_sql("app", "INSERT INTO t VALUES (1, 'pending')")
    is_nested = "--nested" in sys.argv and not is_control
    url = f"sqlite+pagefill://{owner.host}:8080/t/app/" + ("" if is_control or is_nested else "?autocommit=false")
    started_jobs, errors = run_python(cluster, PROGRAM, URL=url, IS_NESTED="1" if is_nested else "")
    if started_jobs != [1]:
        raise BugFound(f"expected one worker to lock job 1, got the jobs {started_jobs} and the errors {errors}")
    return f"one worker locked the job; errors: {errors}"


run_case(check_workers)
